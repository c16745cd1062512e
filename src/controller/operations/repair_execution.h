#pragma once

#include "controller/context.h"
#include "policy/repair_planner.h"
#include "policy/replica_labels.h"

namespace sidewinder {

// Creates the step's replica if it has one, commits the step and tells the hosts. Aborted if the volume has
// changed since the planning. A replica is created only before a layout names it, so a missing one never
// reappears empty.
absl::StatusOr<pb::VolumeRecord> ExecuteRepairStep(const ControllerContext& context, const RepairStep& step,
                                                   uint64_t request_id = 0);

pb::Event MakeReplicaCountEvent(const ControllerContext& context, const pb::VolumeRecord& volume);

// Orders the deletion of a replica that is certain never to enter a layout.
void DiscardReplica(const ControllerContext& context, VolumeId volume_id, const pb::ReplicaLocation& replica);

// Writes the label of `volume` to its available replicas, and returns those that have stored it or
// that of a later layout.
IdList LabelReplicas(const ControllerContext& context, const pb::VolumeRecord& volume);

// True if etcd has a later revision than `layout`, so that servers may refuse a label of `layout`.
bool HasLaterLayout(const ControllerContext& context, const pb::VolumeLayout& layout);

// Returns the replicas that have stored the label.
IdList WriteLabels(const ControllerContext& context, const LabelUpdate& update);

}  // namespace sidewinder
