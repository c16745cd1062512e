#pragma once

#include <cstdint>
#include <string>

#include "absl/status/statusor.h"

namespace sidewinder {

struct HostPort {
  std::string host;  // A name or an IP address, without brackets.
  uint16_t port = 0;

  bool IsWildcard() const { return host == "0.0.0.0" || host == "::"; }
  bool IsLoopback() const;
};

// True for a DNS name or an IPv4 address.
bool IsHostName(const std::string& host);

// Parses "HOST:PORT" or "[IPV6]:PORT" without resolving the host.
absl::StatusOr<HostPort> ParseHostPort(const std::string& address);

absl::Status MakeListenError(const std::string& address);

}  // namespace sidewinder
