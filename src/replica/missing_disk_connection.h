#pragma once

#include "replica/access_guard.h"
#include "replica/disk_group.h"
#include "replica/host_connection.h"

namespace sidewinder {

// A connection for a disk that the server has not mounted. Refuses each request, and closes once the disk has
// been mounted, so that the host reconnects to the right thread.
class MissingDiskConnection final : public HostConnection {
 public:
  MissingDiskConnection(std::unique_ptr<Connection> connection, const DiskGroup& group, DiskId disk_id,
                        std::unique_ptr<HostPeer> peer)
      : HostConnection(std::move(connection)), group_(group), disk_id_(disk_id), peer_(std::move(peer)) {}

 private:
  void HandleRequest(Frame request) override;

  const DiskGroup& group_;
  const DiskId disk_id_;
  const std::unique_ptr<HostPeer> peer_;  // Counts the connection against its host's limit.
};

}  // namespace sidewinder
