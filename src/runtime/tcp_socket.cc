#include "runtime/tcp_socket.h"

#include <fmt/format.h>
#include <linux/tcp.h>
#include <netdb.h>

#include <cstring>

#include "absl/strings/numbers.h"
#include "base/status_macros.h"
#include "runtime/retry_while_in_use.h"
#include "runtime/socket_error.h"

namespace sidewinder {
namespace {

// An idle connection to a vanished peer is closed after about a minute.
constexpr int kKeepaliveIdleSeconds = 30;
constexpr int kKeepaliveIntervalSeconds = 10;
constexpr int kKeepaliveProbeCount = 3;
constexpr int kPeerTimeoutSeconds = kKeepaliveIdleSeconds + kKeepaliveProbeCount * kKeepaliveIntervalSeconds;
// BBR paces large writes with timers, which slow the sending thread; see journal/data-path.md. Every kernel
// lets every user select Reno. A route's `congctl lock` overrides this.
constexpr std::string_view kCongestionControl = "reno";

absl::StatusOr<std::vector<SocketAddress>> GetAddresses(const std::string& address, int flags) {
  const size_t colon_index = address.rfind(':');
  uint32_t port = 0;
  if (colon_index == std::string::npos || !absl::SimpleAtoi(address.substr(colon_index + 1), &port) ||
      port > UINT16_MAX)
    return absl::InvalidArgumentError(fmt::format("address={} is not of the form HOST:PORT", address));
  std::string host = address.substr(0, colon_index);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);

  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int error = getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &entries); error != 0)
    return absl::UnavailableError(fmt::format("cannot resolve address={}: {}", address, gai_strerror(error)));
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    addresses.push_back({.length = entry->ai_addrlen});
    std::memcpy(addresses.back().get(), entry->ai_addr, entry->ai_addrlen);
  }
  freeaddrinfo(entries);
  return addresses;
}

void SetOption(const FileDescriptor& socket, int level, int name, int value) {
  setsockopt(socket.get(), level, name, &value, sizeof(value));
}

// The kernel doubles the value.
void SetSendBufferSize(const FileDescriptor& socket, uint64_t size) {
  SetOption(socket, SOL_SOCKET, SO_SNDBUF, static_cast<int>(size / 2));
}

absl::StatusOr<FileDescriptor> CreateTcpSocket(const SocketAddress& address) {
  FileDescriptor descriptor(socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.IsOpen()) return CreateSocketError("socket", errno);
  SetOption(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
  setsockopt(descriptor.get(), IPPROTO_TCP, TCP_CONGESTION, kCongestionControl.data(),
             kCongestionControl.size());
  SetSendBufferSize(descriptor, SendWindow::kMaxSize);
  SetOption(descriptor, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetOption(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  SetOption(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  SetOption(descriptor, IPPROTO_TCP, TCP_KEEPCNT, kKeepaliveProbeCount);
  return descriptor;
}

uint16_t GetPort(const SocketAddress& address) {
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  sockaddr_in prefix;
  std::memcpy(&prefix, &address.storage, sizeof(prefix));
  return ntohs(prefix.sin_port);
}

}  // namespace

absl::StatusOr<std::vector<SocketAddress>> ParseNumericAddress(const std::string& address) {
  return GetAddresses(address, AI_NUMERICHOST);
}

absl::StatusOr<std::vector<SocketAddress>> ResolveAddress(const std::string& address) {
  return GetAddresses(address, 0);
}

absl::StatusOr<FileDescriptor> StartTcpConnect(SocketAddress address) {
  absl::StatusOr<FileDescriptor> socket = CreateTcpSocket(address);
  if (socket.ok() && connect(socket->get(), address.get(), address.length) != 0 && errno != EINPROGRESS)
    return CreateSocketError("connect", errno);
  return socket;
}

absl::StatusOr<FileDescriptor> ListenOnTcpAddress(const std::string& address) {
  SW_ASSIGN_OR_RETURN(std::vector<SocketAddress> addresses, ResolveAddress(address));
  SocketAddress& local_address = addresses.front();
  SW_ASSIGN_OR_RETURN(FileDescriptor socket, CreateTcpSocket(local_address));
  SetOption(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  // Keepalive covers only idle connections. Linux would retransmit a reply to a dead peer for 15 minutes.
  SetOption(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, kPeerTimeoutSeconds * 1000);
  const auto bind_socket = [&] { return bind(socket.get(), local_address.get(), local_address.length); };
  if (RetryWhileInUse(EADDRINUSE, bind_socket) != 0 || listen(socket.get(), SOMAXCONN) != 0)
    return CreateSocketError("cannot listen on address=" + address, errno);
  return socket;
}

void AdjustSendWindow(const FileDescriptor& socket, SendWindow& window, MonotonicTime current_time) {
  tcp_info info{};
  socklen_t length = sizeof(info);
  getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &length);
  const uint64_t previous_size = window.size();
  window.Adjust(std::chrono::microseconds(info.tcpi_rtt - std::min(info.tcpi_rtt, info.tcpi_min_rtt)),
                current_time);
  // With fewer segments in flight, the receiver would delay each acknowledgement.
  const uint64_t min_size = std::min(uint64_t{3} * info.tcpi_snd_mss, SendWindow::kMaxSize);
  if (window.size() != previous_size) SetSendBufferSize(socket, std::max(window.size(), min_size));
}

uint16_t GetLocalPort(const FileDescriptor& socket) {
  SocketAddress address;
  getsockname(socket.get(), address.get(), &address.length);
  return GetPort(address);
}

std::string FormatSocketAddress(SocketAddress address) {
  char host[NI_MAXHOST];
  if (getnameinfo(address.get(), address.length, host, sizeof(host), nullptr, 0, NI_NUMERICHOST) != 0)
    return "unknown";
  return address.storage.ss_family == AF_INET6 ? fmt::format("[{}]:{}", host, GetPort(address))
                                               : fmt::format("{}:{}", host, GetPort(address));
}

std::string FormatPeerAddress(const FileDescriptor& socket) {
  SocketAddress address;
  return getpeername(socket.get(), address.get(), &address.length) == 0 ? FormatSocketAddress(address)
                                                                        : "unknown";
}

}  // namespace sidewinder
