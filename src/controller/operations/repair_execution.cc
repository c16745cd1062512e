#include "controller/operations/repair_execution.h"

#include <spdlog/spdlog.h>

#include "base/status_macros.h"
#include "controller/fleet_view.h"
#include "controller/operations/assignment_delivery.h"
#include "controller/operations/attachment_operations.h"
#include "policy/layout_changes.h"
#include "protocol/messages.h"
#include "service/parallel.h"

namespace sidewinder {
namespace {

void AddStepEvents(const ControllerContext& context, const RepairStep& step, Transaction& transaction) {
  const std::string& name = step.volume->layout().name();
  if (step.replica_count != 0)
    transaction.events.push_back(MakeReplicaCountEvent(context, transaction.value.volume()));
  if (step.kind == RepairStep::Kind::kReplace) {
    const pb::ReplicaLocation* old_replica = FindReplica(*step.volume, step.old_replica_id);
    transaction.events.push_back(MakeEvent({.kind = "replica_move_started",
                                            .volume = name,
                                            .server = old_replica == nullptr ? "" : old_replica->server(),
                                            .detail = fmt::format("to {} disk {}: {}", step.replica.server(),
                                                                  step.replica.disk_index(), step.reason),
                                            .actor = context.actor}));
  } else if (step.kind == RepairStep::Kind::kCancelMove) {
    transaction.events.push_back(MakeEvent({.kind = "replica_move_cancelled",
                                            .volume = name,
                                            .server = step.replica.server(),
                                            .detail = step.reason}));
  } else if (step.kind == RepairStep::Kind::kResumeOwner) {
    transaction.events.push_back(MakeEvent({.kind = "owner_resumed", .volume = name, .host = step.host}));
  } else if (step.kind == RepairStep::Kind::kAttach) {
    if (const std::string& owner = step.volume->owner_host(); !owner.empty())
      transaction.events.push_back(MakeEvent({.kind = "owner_suspended", .volume = name, .host = owner}));
    transaction.events.push_back(MakeEvent({.kind = "repair_attached", .volume = name, .host = step.host}));
  }
  const pb::VolumeRecord& volume = transaction.value.volume();
  for (const pb::ReplicaLocation* replica : ListStoredReplicas(volume)) {
    if (FindReplica(*step.volume, replica->replica_id()) != nullptr &&
        FindReplica(volume, replica->replica_id()) == nullptr)
      transaction.events.push_back(
          MakeEvent({.kind = "replica_kept", .volume = name, .server = replica->server()}));
  }
  for (const pb::Tombstone& tombstone : transaction.tombstones) {
    transaction.events.push_back(
        MakeEvent({.kind = "replica_removed", .volume = name, .server = tombstone.replica().server()}));
  }
}

absl::Status CreateReplacement(const ControllerContext& context, const RepairStep& step) {
  const LabelUpdate update = context.cache.ReadIndex([&](const FleetIndex& index) {
    return PlanAnnouncement(*step.volume, step.replica, index.topology());
  });
  SW_RETURN_IF_ERROR(
      context.nodes.CreateReplica(update.layout, step.replica, /*is_replacement=*/true, step.parent));
  if (!WriteLabels(context, update).empty()) return absl::OkStatus();
  if (HasLaterLayout(context, update.layout))
    return absl::AbortedError(fmt::format("the layout of volume {} has changed", update.layout.name()));
  return absl::FailedPreconditionError(fmt::format("no replica of volume {} answers", update.layout.name()));
}

}  // namespace

bool HasLaterLayout(const ControllerContext& context, const pb::VolumeLayout& layout) {
  const absl::StatusOr<pb::VolumeRecord> current = context.store.ReadVolume(layout.name());
  return current.ok() && current->layout().revision() > layout.revision();
}

IdList WriteLabels(const ControllerContext& context, const LabelUpdate& update) {
  IdList labelled_ids;
  std::mutex mutex;
  RunInParallel(update.replicas.size(), NodeClient::kFanOut, [&](size_t index) {
    if (!context.nodes.SetReplicaLabel(update.layout, update.replicas[index]).ok()) return;
    const std::lock_guard lock(mutex);
    labelled_ids.Add(update.replicas[index].replica_id());
  });
  return labelled_ids;
}

IdList LabelReplicas(const ControllerContext& context, const pb::VolumeRecord& volume) {
  const LabelUpdate update =
      context.cache.ReadIndex([&](const FleetIndex& index) { return PlanLabels(volume, index.topology()); });
  IdList labelled_ids = WriteLabels(context, update);
  if (labelled_ids.size() == std::ssize(update.replicas)) return labelled_ids;
  // A server refuses the label once it has that of a later layout.
  const absl::StatusOr<pb::VolumeRecord> current = context.store.ReadVolume(volume.layout().name());
  if (!current.ok() || current->layout().volume_id() != volume.layout().volume_id() ||
      current->layout().revision() <= volume.layout().revision())
    return labelled_ids;
  return LabelReplicas(context, *current);
}

absl::StatusOr<pb::VolumeRecord> ExecuteRepairStep(const ControllerContext& context, const RepairStep& step,
                                                   uint64_t request_id) {
  const pb::VolumeLayout& layout = step.volume->layout();
  if (step.kind == RepairStep::Kind::kResumeOwner && step.volume->is_repair()) {
    // After a clean detach, the owner needs only one replica.
    SW_RETURN_IF_ERROR(EndRepairAttachment(context, layout.name()));
    SW_ASSIGN_OR_RETURN(const pb::VolumeRecord detached, context.store.ReadVolume(layout.name()));
    if (detached.is_repair())
      return absl::AbortedError(fmt::format("volume {} has another repair", layout.name()));
    RepairStep next_step = step;
    next_step.volume = std::make_shared<const pb::VolumeRecord>(detached);
    return ExecuteRepairStep(context, next_step, request_id);
  }
  const bool adds_replica = step.kind == RepairStep::Kind::kReplace;
  Reservation reservation;
  if (adds_replica) {
    // A label has no room to announce a replica that a full layout would refuse.
    pb::VolumeRecord trial = *step.volume;
    SW_RETURN_IF_ERROR(ApplyRepairStep(trial, step, /*unix_milliseconds=*/0));
    SW_ASSIGN_OR_RETURN(reservation,
                        context.reserver.ReserveLocation(
                            layout, step.replica, GetCopySource(*step.volume, step.old_replica_id),
                            /*ignores_overcommit_limit=*/step.cause == pb::MOVE_CAUSE_FULL_DISK));
    if (const absl::Status status = CreateReplacement(context, step); !status.ok()) {
      DiscardReplica(context, layout.volume_id(), step.replica);
      return status;
    }
  }
  const bool removes_replicas = step.kind == RepairStep::Kind::kRemoveRetired;
  Topology topology;
  LiveVolume live;
  if (removes_replicas) {
    const FleetView view(context);
    topology = view.ProbeVolumeServers(step.volume);
    live = std::move(view.QueryOwners({step.volume}, topology).front());
  }
  auto volume = context.store.UpdateVolume(layout, [&](pb::VolumeRecord& current, Transaction& transaction) {
    // An attempt whose reply was lost may have committed.
    if (adds_replica && FindReplica(current, step.replica.replica_id()) != nullptr) return absl::OkStatus();
    SW_RETURN_IF_ERROR(ApplyRepairStep(current, step, GetUnixMilliseconds()));
    if (removes_replicas)
      transaction.tombstones =
          RemoveRetiredReplicas(current, topology, live.status.get(), GetUnixMilliseconds());
    RememberRequest(current, request_id);
    AddStepEvents(context, step, transaction);
    return absl::OkStatus();
  });
  if (volume.ok()) {
    DeliverAssignments(context, *volume).IgnoreError();  // The host's next heartbeat causes a retry.
    if (HasLabelChanged(*step.volume, *volume)) LabelReplicas(context, *volume);
  } else if (adds_replica && !IsOutcomeUnknown(volume.status())) {
    DiscardReplica(context, layout.volume_id(), step.replica);
  }
  return volume;
}

pb::Event MakeReplicaCountEvent(const ControllerContext& context, const pb::VolumeRecord& volume) {
  return MakeEvent({.kind = "replica_count_set",
                    .volume = volume.layout().name(),
                    .detail = fmt::format("replica_count={}", GetReplicaCount(volume.layout())),
                    .actor = context.actor});
}

void DiscardReplica(const ControllerContext& context, VolumeId volume_id,
                    const pb::ReplicaLocation& replica) {
  const absl::Status status =
      context.store.ApplyOperations({MakePutOperation(MakeTombstone(volume_id, replica))});
  if (!status.ok()) {
    spdlog::warn("unused replica {:016x} may remain on {}: {}", replica.replica_id(), replica.server(),
                 status.ToString());
  }
}

}  // namespace sidewinder
