#pragma once

#include <map>

#include "controller/context.h"

namespace sidewinder {

// The replicas of one server that etcd does not know.
struct OrphanSightings {
  std::map<ReplicaId, MonotonicTime>
      report_times;  // From when each counts as orphaned. Belongs to the audit.
  std::atomic<MonotonicTime> next_audit_time = MonotonicTime::max();  // An audit sets it to request another.
};

// Compares the replicas on a server's mounted disks with the layouts. Records which are missing, rolled back
// or orphaned, rewrites outdated labels, and records a restore of etcd if a fence is ahead of it. Never
// deletes a replica.
absl::Status AuditServer(const ControllerContext& context, const std::string& server,
                         OrphanSightings& sightings);

// Deletes the replicas of `tombstones`, and then the tombstones.
absl::Status ReclaimReplicas(const ControllerContext& context, const std::vector<pb::Tombstone>& tombstones);

}  // namespace sidewinder
