#pragma once

#include <sys/socket.h>

#include <string>
#include <vector>

#include "base/send_window.h"
#include "base/types.h"
#include "runtime/file_descriptor.h"

namespace sidewinder {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t length = sizeof(storage);

  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
};

// Both take HOST:PORT or [IPV6]:PORT, and return at least one address. Only ResolveAddress accepts a host
// name, and it may block.
absl::StatusOr<std::vector<SocketAddress>> ParseNumericAddress(const std::string& address);
absl::StatusOr<std::vector<SocketAddress>> ResolveAddress(const std::string& address);

// Both return a non-blocking socket with TCP_NODELAY and keepalive, which accepted sockets inherit.
absl::StatusOr<FileDescriptor> StartTcpConnect(SocketAddress address);
// May block.
absl::StatusOr<FileDescriptor> ListenOnTcpAddress(const std::string& address);

// Gives `window` the kernel's round trip times, which a busy peer process does not raise, and applies its
// size.
void AdjustSendWindow(const FileDescriptor& socket, SendWindow& window, MonotonicTime current_time);

uint16_t GetLocalPort(const FileDescriptor& socket);
// Returns IPV4:PORT or [IPV6]:PORT.
std::string FormatSocketAddress(SocketAddress address);
std::string FormatPeerAddress(const FileDescriptor& socket);

}  // namespace sidewinder
