#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <optional>

#include "frontend/nbd/nbd_server.h"
#include "frontend/vhost_user/vhost_user_export.h"
#include "runtime/unix_socket.h"

namespace sidewinder {

// sun_path holds 107 bytes, and "/<16 digits>.vhost" takes 23.
inline constexpr size_t kMaxSocketDirectoryLength = 84;

struct GuestSocketConfig {
  std::filesystem::path directory;
  std::optional<gid_t> group_id;  // May connect, in addition to the daemon's user.
};

// The front ends of one volume. While requests are outstanding, destroy it only together with `device`.
class GuestSockets {
 public:
  GuestSockets(UringEventLoop& loop, const GuestSocketConfig& config, VolumeId volume_id,
               const std::string& volume_name, BlockDevice& device);

  // Both are idempotent. Listen sets `options.permissions`. Close also ends the connections.
  absl::Status Listen(VhostUserOptions options);
  void Close();

  // Tells a vhost-user guest. NBD has no such message, and reports the size to new connections.
  void NotifyResize();

  bool HasClient() const;
  // The same, but first closes the connections of clients that have hung up.
  bool HasGuest();
  bool IsListening() const { return nbd_listener_ != nullptr; }
  const std::filesystem::path& nbd_path() const { return nbd_path_; }
  const std::filesystem::path& vhost_user_path() const { return vhost_user_path_; }

 private:
  void AcceptNbdConnection(FileDescriptor socket);
  std::filesystem::perms GetPermissions() const;
  absl::Status SetGroup(const std::filesystem::path& path) const;

  UringEventLoop& loop_;
  const std::optional<gid_t> group_id_;
  BlockDevice& device_;
  const std::filesystem::path nbd_path_;
  const std::filesystem::path vhost_user_path_;
  NbdServer nbd_server_;
  std::unique_ptr<UnixListener> nbd_listener_;
  std::unique_ptr<VhostUserExport> vhost_user_export_;
};

}  // namespace sidewinder
