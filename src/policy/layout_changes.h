#pragma once

#include <vector>

#include "policy/volume_record.h"

// Transitions that change a volume's layout. Each change raises its revision; send the owner the result.
namespace sidewinder {

void RaiseLayoutRevision(pb::VolumeRecord& volume, uint64_t unix_milliseconds);

// Refuses to shrink the volume.
absl::Status GrowVolume(pb::VolumeRecord& volume, uint64_t size_bytes, uint64_t unix_milliseconds);

// Adds `replacement`, which must already exist on its server, and marks `old_replica_id` as retiring.
// `old_replica_id` is 0 for a volume that lacks a second replica. FailedPrecondition if that replica is gone
// or already retiring, if the second replica has to come first, or if the layout is full.
absl::Status AddReplacement(pb::VolumeRecord& volume, ReplicaId old_replica_id,
                            const pb::ReplicaLocation& replacement, uint64_t unix_milliseconds);

// True for a retiring replica outside the stored set, once the set has two replicas that are not retiring, or
// at once if the replica never held a complete copy. A rejoin goes through etcd first, so it cannot race
// this.
bool IsReplicaRemovable(const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica);

// Removes those replicas. Store the returned tombstones in the same transaction.
std::vector<pb::Tombstone> RemoveRetiredReplicas(pb::VolumeRecord& volume, uint64_t unix_milliseconds);

// Requires a replica of the layout that is outside the stored set. A lost replica gets no tombstone: its
// data is kept for a salvage.
std::vector<pb::Tombstone> RemoveStaleReplica(pb::VolumeRecord& volume, ReplicaId replica_id,
                                              uint64_t unix_milliseconds);

pb::Tombstone MakeTombstone(VolumeId volume_id, const pb::ReplicaLocation& replica);

}  // namespace sidewinder
