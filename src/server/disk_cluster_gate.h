#pragma once

#include <map>
#include <mutex>

#include "base/cluster_id.h"
#include "proto/node.pb.h"
#include "store/store.h"

namespace sidewinder {

// Decides which disks belong to the server's cluster. A rebooted server does not know its cluster, and its
// disks cannot decide that, since any of them may be foreign. So they wait for a controller. Thread-safe.
class DiskClusterGate {
 public:
  // Calls `callback` once the disk with `identity` may be mounted, or with FailedPrecondition if it
  // is foreign. Waits on `timer`, whose loop must be the caller's.
  void CheckDisk(uint32_t disk_index, const StoreIdentity& identity, Timer& timer, StatusCallback callback);

  // Sets `disk_cluster_ids` and `disk_ids`. Requires `report`.
  void AddToHeartbeat(pb::ServerHeartbeat& heartbeat) const;
  size_t GetWaitingDiskCount() const;

  static bool IsForeignDiskError(const absl::Status& status);

 private:
  mutable std::mutex mutex_;
  std::map<uint32_t, StoreIdentity> waiting_disks_;  // By disk index.
};

}  // namespace sidewinder
