#pragma once

#include <map>

#include "controller/context.h"

namespace sidewinder {

// For each replica that no layout names, the number of consecutive audits that have found it.
using OrphanAuditCounts = std::map<ReplicaId, int>;

// Compares the replicas on a server's mounted disks with the layouts. Records which are missing, rolled back
// or orphaned, rewrites outdated labels, and records a restore of etcd if a fence is ahead of it. Never
// deletes a replica.
absl::Status AuditServer(const ControllerContext& context, const std::string& server,
                         OrphanAuditCounts& orphan_counts);

// Deletes the replicas of `tombstones`, and then the tombstones.
absl::Status ReclaimReplicas(const ControllerContext& context, const std::vector<pb::Tombstone>& tombstones);

}  // namespace sidewinder
