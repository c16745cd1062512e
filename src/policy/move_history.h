#pragma once

#include "policy/repair_planner.h"

// VolumeRecord.moves and VolumeRecord.failed_targets. They are in etcd, so that every controller can say why
// a replica moves, and a new leader repeats no mistake of the previous one.
namespace sidewinder {

// Records what `step` has changed since `previous_layout`: a new replica, or a resync that was given up.
void UpdateMoveHistory(pb::VolumeRecord& volume, const pb::VolumeLayout& previous_layout,
                       const RepairStep& step, uint64_t unix_milliseconds);

pb::VolumeRecord::Move MakeMoveRecord(const RepairStep& step, uint64_t unix_milliseconds);

// `target` is the replica that `move` adds.
pb::admin::Move DescribeMove(const pb::VolumeRecord& volume, const pb::VolumeRecord::Move& move,
                             const pb::ReplicaLocation& target);
// Describes each replica that is still being filled, or whose predecessor is still in the layout.
std::vector<pb::admin::Move> ListActiveMoves(const pb::VolumeRecord& volume, const VolumeHealth& health,
                                             const Topology& topology);

// Returns the move that added `replica_id`, or null.
const pb::VolumeRecord::Move* FindMoveTo(const pb::VolumeRecord& volume, ReplicaId replica_id);
// Returns the latest move that replaces `old_replica_id`, or null.
const pb::VolumeRecord::Move* FindMoveFrom(const pb::VolumeRecord& volume, ReplicaId old_replica_id);

}  // namespace sidewinder
