#pragma once

// What a daemon and a proxy exchange besides the front end's messages. A proxy keeps running its release's
// code through upgrades, so any incompatible change requires a new kProxyVersion.

#include <filesystem>

#include "runtime/file_descriptor.h"

namespace sidewinder::vhost_user {

inline constexpr int kProxyVersion = 1;

// The payload of kProxyState: what a session cannot derive from the replayed settings.
struct ProxyState {
  uint64_t connection_id = 0;  // Random, and never 0.
  // The front end has read the configuration before its first start, so this is its first connection.
  uint8_t is_first_connection = 0;
  // The front end has started queues only while its VM runs. A reconnect starts those of a stopped VM too.
  uint8_t is_run_state_known = 0;
  // The front end has set a dirty log, and the current one replaces none of a lost connection.
  uint8_t has_complete_log = 0;
  uint8_t padding[5] = {};
};

// The payload of the reply to kProxyState.
struct ProxyPermissions {
  uint64_t may_answer_first_start = 0;
};

// The files of one volume that its daemons and proxies share.
struct ProxyPaths {
  // In a directory that no front end may use.
  std::filesystem::path GetPrivateSocketPath() const {
    return prefix.string() + ".proxy" + std::to_string(kProxyVersion);
  }
  // Holds the decimal `connection_id` of a connection whose dirty log has ended while it had no daemon.
  std::filesystem::path GetLogEndPath() const { return prefix.string() + ".log-end"; }

  std::filesystem::path prefix;
  std::filesystem::path public_socket_path;
};

// A name of the socket at `path` that fits sun_path, however long its directory's name is.
class ShortSocketPath {
 public:
  explicit ShortSocketPath(const std::filesystem::path& path);

  // Valid in this process, while this object lives.
  const std::filesystem::path& path() const { return path_; }

 private:
  FileDescriptor directory_;
  std::filesystem::path path_;
};

}  // namespace sidewinder::vhost_user
