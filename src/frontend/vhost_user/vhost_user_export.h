#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/block_device.h"
#include "base/guest_tracker.h"
#include "runtime/unix_socket.h"

namespace sidewinder {

struct VhostUserOptions {
  // `guest_id` identifies the client's process. The connection keeps `registration` until it ends.
  using SessionStarter =
      absl::AnyInvocable<void(FileDescriptor socket, uint64_t guest_id, std::shared_ptr<void> registration)>;

  std::string serial;  // The guest sees its first 20 bytes as the disk's serial number.
  std::filesystem::perms permissions = UnixListener::kOwnerOnly;
  // May drop the client, or start its session later, but not after the export's destruction.
  std::function<void(FileDescriptor, SessionStarter)> admit_client = [](FileDescriptor socket,
                                                                        SessionStarter start_session) {
    start_session(std::move(socket), 0, nullptr);
  };
  // True while a write waits for another host. A stop then leaves the requests in the rings.
  std::function<bool()> has_held_write = [] { return false; };
  // Gives each connection a Proxy, which the program must support. Its files begin with this path, in a
  // directory that no front end may use.
  std::optional<std::filesystem::path> proxy_path_prefix;
  // A connection that a proxy holds for an earlier export with the same directory and key counts as this
  // export's, if `list_lost_guests` names its client.
  uint64_t proxy_lock_key = 0;
  std::function<std::vector<uint64_t>()> list_lost_guests = [] { return std::vector<uint64_t>(); };
  GuestTracker* guest_tracker = nullptr;  // Optional. Must outlive the export.
};

// Serves a BlockDevice as a vhost-user-blk back end, to one front end (such as QEMU) at a time. Belongs to
// one event loop.
//
// Requests that are in flight when the export is destroyed, or its process is killed, are not failed: the
// next export at the same path runs them again once the front end or its proxy has reconnected. So destroy
// the export before the device starts to fail requests with Aborted.
class VhostUserExport {
 public:
  // `device` must outlive the export.
  static absl::StatusOr<std::unique_ptr<VhostUserExport>> Listen(UringEventLoop& loop,
                                                                 const std::filesystem::path& socket_path,
                                                                 BlockDevice& device,
                                                                 const VhostUserOptions& options);
  virtual ~VhostUserExport() = default;

  // Makes the guest read the device's size again.
  virtual void NotifyResize() = 0;
  virtual bool IsConnected() const = 0;
  // Ends the connection now if the front end has closed it.
  virtual void CloseDroppedConnection() = 0;
  // Ends the connection, for its proxy too, if its client is `guest_id`.
  virtual void CloseProcessConnection(uint64_t guest_id) = 0;
};

}  // namespace sidewinder
