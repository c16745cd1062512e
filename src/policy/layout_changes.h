#pragma once

#include <vector>

#include "policy/volume_health.h"

// Transitions that change a volume's layout. Each change raises its revision; send the owner the result.
namespace sidewinder {

void RaiseLayoutRevision(pb::VolumeRecord& volume, uint64_t unix_milliseconds);

// Refuses to shrink the volume.
absl::Status GrowVolume(pb::VolumeRecord& volume, uint64_t size_bytes, uint64_t unix_milliseconds);

// Adds `replacement`, which must already exist on its server, and marks `old_replica_id` as retiring.
// `old_replica_id` is 0 for a volume that lacks a replica. FailedPrecondition if that replica is gone
// or already retiring, if the second replica has to come first, or if the layout is full.
absl::Status AddReplacement(pb::VolumeRecord& volume, ReplicaId old_replica_id,
                            const pb::ReplicaLocation& replacement, uint64_t unix_milliseconds,
                            bool is_for_outage = false);

// Keeps the retiring `old_replica_id`, and marks its replacement as retiring. Has no effect once the stored
// set names `replacement_id`.
void CancelMove(pb::VolumeRecord& volume, ReplicaId old_replica_id, ReplicaId replacement_id,
                uint64_t unix_milliseconds);

// Takes a replica that is outside the stored set out of the layout. Its data is kept.
void RemoveStaleReplica(pb::VolumeRecord& volume, ReplicaId replica_id, uint64_t unix_milliseconds);

// Adds one of VolumeRecord.removed_stale_replicas to the layout as a retiring replica. Requires a free slot.
void ReturnKeptReplica(pb::VolumeRecord& volume, ReplicaId replica_id, uint64_t unix_milliseconds);

// True if DeleteExpendableReplicas would delete one.
bool HasDeletableReplica(const pb::VolumeRecord& volume, const VolumeHealth& health,
                         const Topology& topology);

// Deletes the expendable ones of VolumeRecord.removed_stale_replicas. Store the returned tombstones in the
// same transaction. One whose disk is unavailable stays, since the volume may need it by the time that the
// disk returns.
std::vector<pb::Tombstone> DeleteExpendableReplicas(pb::VolumeRecord& volume, const VolumeHealth& health,
                                                    const Topology& topology);

// Sets VolumeLayout.has_mismatch from the last scrub.
void UpdateMismatchFlag(pb::VolumeRecord& volume, uint64_t unix_milliseconds);

pb::Tombstone MakeTombstone(VolumeId volume_id, const pb::ReplicaLocation& replica);

}  // namespace sidewinder
