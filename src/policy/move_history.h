#pragma once

#include "policy/repair_planner.h"

// VolumeRecord.moves and VolumeRecord.failed_targets. They are in etcd, so that every controller can say why
// a replica moves, and a new leader repeats no mistake of the previous one.
namespace sidewinder {

// Records what `step` has changed since `previous_layout`: a new replica, or a resync that was given up.
void UpdateMoveHistory(pb::VolumeRecord& volume, const pb::VolumeLayout& previous_layout,
                       const RepairStep& step, uint64_t unix_milliseconds);

// Returns the move that added `replica_id`, or null.
const pb::VolumeRecord::Move* FindMoveTo(const pb::VolumeRecord& volume, ReplicaId replica_id);
// Returns the latest move that replaces `old_replica_id`, or null.
const pb::VolumeRecord::Move* FindMoveFrom(const pb::VolumeRecord& volume, ReplicaId old_replica_id);

}  // namespace sidewinder
