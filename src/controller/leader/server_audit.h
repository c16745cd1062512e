#pragma once

#include "controller/context.h"

namespace sidewinder {

// Compares the replicas on a server's mounted disks with the layouts. Records which are missing or rolled
// back, rewrites outdated labels, and records a restore of etcd if a fence is ahead of it. Never deletes a
// replica.
absl::Status AuditServer(const ControllerContext& context, const std::string& server);

// Deletes the replicas of `tombstones`, and then the tombstones.
absl::Status ReclaimReplicas(const ControllerContext& context, const std::vector<pb::Tombstone>& tombstones);

}  // namespace sidewinder
