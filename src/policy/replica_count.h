#pragma once

#include "policy/topology.h"

// Changes of VolumeLayout.replica_count. They use the steps of a move, so the membership protocol sees only a
// rejoin or a retirement. See journal/three-replicas.md.
namespace sidewinder {

absl::Status ValidateReplicaCount(uint32_t replica_count);

// A host of release 2.0.1 would drop a retiring replica as soon as two others are in sync, and has no quorum
// mode.
bool CanServeLayout(const pb::HostRegistration& host, const pb::VolumeLayout& layout);
// FailedPrecondition if the host is registered and cannot.
absl::Status CheckHostServesLayout(const std::string& host, const pb::VolumeLayout& layout,
                                   const Topology& topology);

// Sets the count and adds `replica`, as AddReplacement does.
absl::Status RaiseReplicaCount(pb::VolumeRecord& volume, int replica_count,
                               const pb::ReplicaLocation& replica, uint64_t unix_milliseconds);

// Sets the count, and marks the least useful replicas beyond it as retiring. Each keeps getting writes until
// the others are in sync, and its data until it is expendable.
void LowerReplicaCount(pb::VolumeRecord& volume, int replica_count, const Topology& topology,
                       uint64_t unix_milliseconds);

}  // namespace sidewinder
