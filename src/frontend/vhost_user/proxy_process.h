#pragma once

#include <filesystem>

#include "absl/status/statusor.h"
#include "frontend/vhost_user/proxy_protocol.h"

namespace sidewinder::vhost_user {

// The program must call RunProxyProcess if it is started under this name with two arguments.
inline constexpr char kProxyProgramName[] = "sidewinder-vhost-proxy";

// A read lock on one byte of a directory, which shows later daemons that a proxy holds a connection.
struct ProxyLock {
  // Holds the lock until every copy of the result is closed.
  FileDescriptor Acquire() const;
  bool IsHeld() const;

  std::filesystem::path directory;
  uint64_t key = 0;  // Selects the byte.
};

// Starts a Proxy for `frontend_socket` in a process that outlives this one, and holds `lock`. Returns the
// daemon's end of their connection, which a Session takes over if the process does not start.
absl::StatusOr<FileDescriptor> StartProxyProcess(const FileDescriptor& frontend_socket,
                                                 const ProxyPaths& paths, const ProxyLock& lock);

// The body of that process.
void RunProxyProcess(const char* path_prefix, const char* public_socket_path);

}  // namespace sidewinder::vhost_user
