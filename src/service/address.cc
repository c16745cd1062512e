#include "service/address.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "absl/strings/ascii.h"

namespace sidewinder {

bool IsHostName(const std::string& host) {
  return !host.empty() && std::ranges::all_of(host, [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '-' || character == '_';
  });
}

bool HostPort::IsLoopback() const {
  in_addr address;
  if (inet_pton(AF_INET, host.c_str(), &address) == 1) return ntohl(address.s_addr) >> 24 == IN_LOOPBACKNET;
  return host == "localhost" || host == "::1";
}

absl::StatusOr<HostPort> ParseHostPort(const std::string& address) {
  const absl::Status error = absl::InvalidArgumentError(
      fmt::format("\"{}\" is not an address; use HOST:PORT with a port from 1 to 65535", address));
  const size_t separator = address.rfind(':');
  if (separator == std::string::npos) return error;
  HostPort result{.host = address.substr(0, separator)};
  const char* end = address.data() + address.size();
  if (std::from_chars(address.data() + separator + 1, end, result.port).ptr != end || result.port == 0) {
    return error;
  }
  if (IsHostName(result.host)) return result;
  if (!result.host.starts_with('[') || !result.host.ends_with(']')) return error;
  result.host = result.host.substr(1, result.host.size() - 2);
  in6_addr ipv6_address;
  if (inet_pton(AF_INET6, result.host.c_str(), &ipv6_address) != 1) return error;
  return result;
}

absl::Status MakeListenError(const std::string& address) {
  return absl::FailedPreconditionError(fmt::format(
      "cannot listen on {}; check that the address belongs to this machine and the port is free", address));
}

}  // namespace sidewinder
