#include "service/identity.h"

#include <algorithm>
#include <array>

namespace sidewinder {
namespace {
constexpr std::array<std::string_view, 6> kRoleNames = {"host",  "server", "controller",
                                                        "admin", "etcd",   "orchestrator"};
}  // namespace

bool IsApiClient(Role role) { return role == Role::kAdmin || role == Role::kOrchestrator; }

std::string GetRoleName(Role role) { return std::string(kRoleNames[static_cast<size_t>(role)]); }

std::optional<Role> ParseRole(std::string_view name) {
  const auto iterator = std::ranges::find(kRoleNames, name);
  if (iterator == kRoleNames.end()) return std::nullopt;
  return static_cast<Role>(iterator - kRoleNames.begin());
}

std::string GetRoleDnsName(Role role) { return GetRoleName(role) + ".sidewinder"; }

}  // namespace sidewinder
