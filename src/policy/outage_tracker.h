#pragma once

#include "absl/container/flat_hash_set.h"
#include "policy/control_policy.h"
#include "policy/topology.h"

namespace sidewinder {

// True while so many servers are down or without a working disk that a shared cause, such as a switch or a
// power feed, is likely. Rebuilding their replicas would load and fill the remaining servers for nothing.
// Servers in maintenance do not count, and those of the worst failure domain count as one.
bool AreRebuildsSuspended(const Topology& topology, const ControlPolicy& policy);

// Decides which disks have been unavailable for long enough to rebuild their replicas. It counts only time
// that it has observed, so a new leader errs toward waiting.
class OutageTracker {
 public:
  void ObserveTopology(const Topology& topology, const ControlPolicy& policy, MonotonicTime current_time);
  bool IsRebuildDue(const pb::ReplicaLocation& replica) const {
    return due_disk_ids_.contains({replica.server(), replica.disk_id()}) ||
           due_disk_ids_.contains({replica.server(), kAllDisks});
  }

 private:
  using DiskKey = std::pair<std::string, DiskId>;  // A server can report the id of another server's disk.
  static constexpr DiskId kAllDisks = ~DiskId{0};

  // When each disk stopped working, and when it began to fail alone on a working server.
  absl::flat_hash_map<DiskKey, MonotonicTime> outage_start_times_;
  absl::flat_hash_map<DiskKey, MonotonicTime> failure_start_times_;
  absl::flat_hash_set<DiskKey> due_disk_ids_;
};

}  // namespace sidewinder
