#include "controller/leader/revert_execution.h"

#include "base/status_macros.h"
#include "controller/operations/assignment_delivery.h"
#include "controller/operations/repair_execution.h"
#include "policy/snapshot_health.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

// The revert outlives the call, and the next one joins it.
constexpr Duration kRevertCallTimeout = 5s;

// True if no in-sync replica can store a write, even once every server answers.
bool HaveMembersFailed(const ControllerContext& context, const pb::VolumeRecord& volume) {
  return context.cache.ReadIndex([&](const FleetIndex& index) {
    return std::ranges::none_of(volume.layout().replicas(), [&](const pb::ReplicaLocation& replica) {
      const ReplicaCondition condition = index.topology().GetReplicaCondition(volume, replica);
      return IsInSync(volume.membership(), replica.replica_id()) &&
             (condition == ReplicaCondition::kAvailable || condition == ReplicaCondition::kUnreachable);
    });
  });
}

pb::RevertAttachmentRequest MakeRevertRequest(const ControllerContext& context,
                                              const pb::VolumeRecord& volume) {
  pb::RevertAttachmentRequest request;
  request.set_volume_id(volume.layout().volume_id());
  request.set_snapshot_id(volume.layout().revert_snapshot_id());
  context.cache.ReadIndex([&](const FleetIndex& index) {
    for (const pb::ReplicaLocation& replica : volume.layout().replicas()) {
      const ReplicaCondition condition = index.topology().GetReplicaCondition(volume, replica);
      if (condition == ReplicaCondition::kLost || condition == ReplicaCondition::kMissing)
        request.add_lost_replica_ids(replica.replica_id());
    }
  });
  return request;
}

// Has no effect if the layout or the owner has changed since `volume` was read.
absl::Status StoreRevertResult(const ControllerContext& context, pb::VolumeRecord& volume,
                               const absl::Status& status) {
  const auto store_result = [&](pb::VolumeRecord& current, Transaction& transaction) {
    if (current.generation() != volume.generation() ||
        current.layout().revision() != volume.layout().revision())
      return absl::OkStatus();
    if (status.ok()) FinishRevertCopy(current, GetUnixMilliseconds());
    current.mutable_catalog()->set_revert_error(std::string(status.message()));
    transaction.events.push_back(MakeEvent({.kind = status.ok() ? "volume_reverted" : "revert_failed",
                                            .volume = volume.layout().name(),
                                            .detail = std::string(status.message())}));
    return absl::OkStatus();
  };
  SW_ASSIGN_OR_RETURN(volume, context.store.UpdateVolume(volume.layout(), store_result));
  return absl::OkStatus();
}

absl::Status ContinueRevertCopy(const ControllerContext& context, pb::VolumeRecord& volume) {
  if (HaveMembersFailed(context, volume))
    return StoreRevertResult(context, volume, absl::DataLossError("no in-sync replica has a working disk"));
  // Otherwise a restore of etcd could expose a partly reverted volume.
  const IdList labelled_ids = LabelReplicas(context, volume);
  const auto is_unlabelled_source = [&](const ReplicaAssessment& replica) {
    return replica.IsSource() && !ContainsId(labelled_ids, replica.location->replica_id());
  };
  if (labelled_ids.empty() || context.cache.ReadIndex([&](const FleetIndex& index) {
        return std::ranges::any_of(AssessVolume(volume, index.topology()).replicas, is_unlabelled_source);
      }))
    return absl::UnavailableError("a replica has not stored the revert in its label");
  SW_RETURN_IF_ERROR(DeliverAssignments(context, volume, 1s).status());
  SW_ASSIGN_OR_RETURN(volume,
                      context.store.ReadVolume(volume.layout().name()));  // With the owner's generation.
  if (!volume.is_repair() || volume.layout().revert_snapshot_id() == 0) return absl::OkStatus();
  const absl::Status status = context.nodes.RevertAttachment(
      volume.owner_host(), MakeRevertRequest(context, volume), kRevertCallTimeout);
  if (absl::IsDeadlineExceeded(status)) return absl::OkStatus();
  if (!status.ok() && !absl::IsDataLoss(status) && !absl::IsResourceExhausted(status)) return status;
  return StoreRevertResult(context, volume, status);
}

absl::Status RemoveRevertFromLabels(const ControllerContext& context, const pb::VolumeRecord& volume) {
  const IdList labelled_ids = LabelReplicas(context, volume);
  const auto record_labels = [&](pb::VolumeRecord& current, Transaction&) {
    if (current.layout().revision() != volume.layout().revision()) return absl::OkStatus();
    RecordRevertLabels(current, labelled_ids);
    // A guest can still read such disks. Each gets its label as soon as it works again.
    if (HaveMembersFailed(context, current)) current.mutable_catalog()->clear_revert_snapshot_id();
    return absl::OkStatus();
  };
  return context.store.UpdateVolume(volume.layout(), record_labels).status();
}

}  // namespace

absl::Status ContinueRevert(const ControllerContext& context, pb::VolumeRecord volume) {
  if (volume.layout().revert_snapshot_id() != 0 && IsBeingReverted(volume) &&
      volume.catalog().revert_error().empty())
    SW_RETURN_IF_ERROR(ContinueRevertCopy(context, volume));
  if (volume.layout().revert_snapshot_id() != 0 || volume.catalog().revert_label_replica_ids().empty())
    return absl::OkStatus();
  return RemoveRevertFromLabels(context, volume);
}

}  // namespace sidewinder
