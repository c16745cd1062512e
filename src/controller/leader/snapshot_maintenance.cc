#include "controller/leader/snapshot_maintenance.h"

#include "base/status_macros.h"
#include "controller/operations/assignment_delivery.h"
#include "controller/operations/repair_execution.h"
#include "controller/operations/snapshot_operations.h"
#include "policy/snapshot_health.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

// The revert outlives the call, and the next one joins it.
constexpr Duration kRevertCallTimeout = 5s;

// Omits the replicas whose server does not answer.
ReplicaListings ListLayoutReplicas(const ControllerContext& context, const pb::VolumeRecord& volume) {
  ReplicaListings listings;
  for (const pb::ReplicaLocation& replica : volume.layout().replicas()) {
    if (!context.cache.ReadIndex(
            [&](const FleetIndex& index) { return CanListReplica(volume, replica, index.topology()); }))
      continue;
    absl::StatusOr<pb::StoredReplica> stored =
        context.nodes.GetStoredReplica(volume.layout().volume_id(), replica);
    if (stored.ok()) listings[replica.replica_id()] = *std::move(stored);
  }
  return listings;
}

// Returns whether it has deleted a copy. A replica that fails a deletion does not delay the others again.
bool DeleteOrderedCopies(const ControllerContext& context, const pb::VolumeRecord& volume,
                         const ReplicaListings& listings) {
  bool has_deleted = false;
  for (const auto& [replica_id, stored] : listings) {
    for (const pb::SnapshotCopy& copy : stored.snapshots()) {
      const SnapshotId snapshot_id = copy.description().snapshot_id();
      if (!ContainsId(volume.layout().deleted_snapshot_ids(), snapshot_id)) continue;
      if (!context.nodes.DeleteSnapshot(stored.volume_id(), *FindReplica(volume, replica_id), snapshot_id)
               .ok())
        break;
      has_deleted = true;
    }
  }
  return has_deleted;
}

// A listing says nothing about a snapshot that was recorded or deleted after it.
bool HaveSameSnapshots(const pb::VolumeRecord& first, const pb::VolumeRecord& second) {
  return first.catalog().SerializeAsString() == second.catalog().SerializeAsString() &&
         std::ranges::equal(first.layout().deleted_snapshot_ids(), second.layout().deleted_snapshot_ids());
}

absl::Status ReconcileCatalog(const ControllerContext& context, pb::VolumeRecord& volume) {
  // An owner that does not know of a deletion could start to copy that snapshot again.
  const bool has_owner_layout =
      !volume.layout().deleted_snapshot_ids().empty() &&
      context.cache.ReadIndex([&](const FleetIndex& index) {
        return volume.owner_host().empty() || index.topology().IsHostUp(volume.owner_host());
      }) &&
      DeliverAssignments(context, volume).ok();
  ReplicaListings listings = ListLayoutReplicas(context, volume);
  if (DeleteOrderedCopies(context, volume, listings)) listings = ListLayoutReplicas(context, volume);
  ReplicaListings all_listings = listings;
  context.cache.ReadIndex([&](const FleetIndex& index) {
    for (const pb::ReplicaLocation& replica : volume.layout().replicas()) {
      if (IsReplicaGone(volume, replica, index.topology())) all_listings.try_emplace(replica.replica_id());
    }
  });
  const auto apply_listings = [&](pb::VolumeRecord& current, Transaction& transaction) {
    if (!HaveSameSnapshots(volume, current)) return absl::OkStatus();
    const uint64_t unix_milliseconds = GetUnixMilliseconds();
    if (has_owner_layout) DropSnapshotTombstones(current, all_listings, unix_milliseconds);
    ApplySnapshotListings(current, listings, unix_milliseconds);
    AddSnapshotCreationEvents(context, volume.catalog(), transaction);
    RemoveSnapshotsIf(
        current, [&](const auto& snapshot) { return IsSnapshotExpired(snapshot, unix_milliseconds); },
        unix_milliseconds);
    return absl::OkStatus();
  };
  SW_ASSIGN_OR_RETURN(volume, context.store.UpdateVolume(volume.layout(), apply_listings));
  return absl::OkStatus();
}

absl::Status ContinueRevertCopy(const ControllerContext& context, pb::VolumeRecord& volume) {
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
  const absl::Status status =
      context.nodes.RevertAttachment(volume.owner_host(), volume.layout(), kRevertCallTimeout);
  if (absl::IsDeadlineExceeded(status)) return absl::OkStatus();
  if (!status.ok() && !absl::IsDataLoss(status) && !absl::IsResourceExhausted(status)) return status;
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

absl::Status RemoveRevertFromLabels(const ControllerContext& context, const pb::VolumeRecord& volume) {
  const IdList labelled_ids = LabelReplicas(context, volume);
  const auto record_labels = [&](pb::VolumeRecord& current, Transaction&) {
    if (current.layout().revision() == volume.layout().revision()) RecordRevertLabels(current, labelled_ids);
    return absl::OkStatus();
  };
  return context.store.UpdateVolume(volume.layout(), record_labels).status();
}

}  // namespace

absl::Status MaintainSnapshots(const ControllerContext& context, const std::string& name) {
  SW_ASSIGN_OR_RETURN(pb::VolumeRecord volume, context.store.ReadVolume(name));
  SW_RETURN_IF_ERROR(ReconcileCatalog(context, volume));
  if (volume.layout().revert_snapshot_id() != 0 && IsBeingReverted(volume) &&
      volume.catalog().revert_error().empty())
    SW_RETURN_IF_ERROR(ContinueRevertCopy(context, volume));
  if (volume.layout().revert_snapshot_id() != 0 || volume.catalog().revert_label_replica_ids().empty())
    return absl::OkStatus();
  return RemoveRevertFromLabels(context, volume);
}

}  // namespace sidewinder
