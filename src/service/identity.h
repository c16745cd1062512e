#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace sidewinder {

enum class Role { kHost, kServer, kController, kAdmin, kEtcd, kOrchestrator };

// What a certificate states: CN is `name` and OU is `role`.
struct Identity {
  std::string name;
  Role role = Role::kHost;

  bool operator==(const Identity&) const = default;
};

// True for the clients of the admin API, which serve no calls themselves.
bool IsApiClient(Role role);

std::string GetRoleName(Role role);
std::optional<Role> ParseRole(std::string_view name);

// Returns "<role>.sidewinder". Every certificate has this DNS name in addition to its node name.
std::string GetRoleDnsName(Role role);

}  // namespace sidewinder
