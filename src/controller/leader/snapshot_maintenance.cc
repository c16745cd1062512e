#include "controller/leader/snapshot_maintenance.h"

#include "base/status_macros.h"
#include "controller/leader/revert_execution.h"
#include "controller/operations/assignment_delivery.h"
#include "controller/operations/snapshot_operations.h"
#include "policy/layout_changes.h"
#include "policy/server_record.h"
#include "policy/snapshot_health.h"
#include "policy/unknown_cuts.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

bool IsAbsentFromMountedDisk(const ControllerContext& context, const pb::ReplicaLocation& replica) {
  const absl::StatusOr<ServerInventory> inventory = context.nodes.ListReplicas(replica.server());
  return inventory.ok() && FindDiskById(inventory->report, replica.disk_id()) != nullptr &&
         std::ranges::count(inventory->replicas.replicas(), replica.replica_id(),
                            &pb::StoredReplica::replica_id) == 0;
}

// Omits the replicas whose server does not answer.
ReplicaListings ListVolumeCopies(const ControllerContext& context, const pb::VolumeRecord& volume) {
  ReplicaListings listings;
  for (const pb::ReplicaLocation* replica : ListStoredReplicas(volume)) {
    if (!context.cache.ReadIndex(
            [&](const FleetIndex& index) { return CanListReplica(volume, *replica, index.topology()); }))
      continue;
    absl::StatusOr<pb::StoredReplica> stored =
        context.nodes.GetStoredReplica(volume.layout().volume_id(), *replica);
    if (stored.ok()) {
      listings[replica->replica_id()] = *std::move(stored);
    } else if (absl::IsNotFound(stored.status()) &&
               ContainsId(volume.unlisted_replica_ids(), replica->replica_id()) &&
               IsAbsentFromMountedDisk(context, *replica)) {
      listings[replica->replica_id()].set_rolled_back(true);  // This keeps it among the holders.
    }
  }
  return listings;
}

// The owner would copy the snapshots that were deleted while the replica was outside the layout.
void ReturnBackfillSource(const ControllerContext& context, const ReplicaListings& listings,
                          pb::VolumeRecord& volume, Transaction& transaction) {
  const pb::ReplicaLocation* replica = context.cache.ReadIndex(
      [&](const FleetIndex& index) { return FindKeptBackfillSource(volume, index.topology()); });
  const auto listing = replica == nullptr ? listings.end() : listings.find(replica->replica_id());
  if (listing == listings.end() || listing->second.rolled_back()) return;
  transaction.events.push_back(
      MakeEvent({.kind = "replica_returned", .volume = volume.layout().name(), .server = replica->server()}));
  DeleteUnknownSnapshots(volume, listing->second, GetUnixMilliseconds());
  ReturnKeptReplica(volume, listing->first, GetUnixMilliseconds());
}

// Returns whether it has deleted a copy. A replica that fails a deletion does not delay the others again.
bool DeleteOrderedCopies(const ControllerContext& context, const pb::VolumeRecord& volume,
                         const ReplicaListings& listings) {
  bool has_deleted = false;
  for (const auto& [replica_id, stored] : listings) {
    if (FindReplica(volume, replica_id) == nullptr) continue;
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

// `volume` must have been read after `listings`. No id enters the layout, which a node could otherwise grow.
void DeleteAbandonedCuts(const ControllerContext& context, const pb::VolumeRecord& volume,
                         const ReplicaListings& listings) {
  for (const auto& [replica_id, stored] : listings) {
    const pb::ReplicaLocation* replica = FindReplica(volume, replica_id);
    for (const pb::SnapshotCopy& copy : stored.snapshots()) {
      if (replica != nullptr && IsCompleteCopy(copy) &&
          ClassifyCut(volume, copy.description()) == CutVerdict::kAbandoned &&
          !context.nodes.DeleteSnapshot(stored.volume_id(), *replica, copy.description().snapshot_id()).ok())
        break;
    }
  }
}

// A listing says nothing about a snapshot that was recorded or deleted after it.
bool HaveSameSnapshots(const pb::VolumeRecord& first, const pb::VolumeRecord& second) {
  return first.catalog().SerializeAsString() == second.catalog().SerializeAsString() &&
         std::ranges::equal(first.unlisted_replica_ids(), second.unlisted_replica_ids()) &&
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
  ReplicaListings listings = ListVolumeCopies(context, volume);
  if (DeleteOrderedCopies(context, volume, listings)) listings = ListVolumeCopies(context, volume);
  ReplicaListings all_listings = listings;
  context.cache.ReadIndex([&](const FleetIndex& index) {
    for (const pb::ReplicaLocation& replica : volume.layout().replicas()) {
      if (IsReplicaGone(volume, replica, index.topology())) all_listings.try_emplace(replica.replica_id());
    }
  });
  const auto apply_listings = [&](pb::VolumeRecord& current, Transaction& transaction) {
    if (!HaveSameSnapshots(volume, current)) return absl::OkStatus();
    const uint64_t unix_milliseconds = GetUnixMilliseconds();
    // Release 3.0.0 could store more deletions than an owner accepts.
    if (has_owner_layout || current.layout().deleted_snapshot_ids_size() > kMaxAdoptedSnapshotCount)
      DropSnapshotTombstones(current, all_listings, unix_milliseconds);
    ApplySnapshotListings(current, listings);
    AddSnapshotCreationEvents(context, volume.catalog(), transaction);
    RemoveSnapshotsIf(
        current, [&](const auto& snapshot) { return IsSnapshotExpired(snapshot, unix_milliseconds); },
        unix_milliseconds);
    ReturnBackfillSource(context, listings, current, transaction);
    return absl::OkStatus();
  };
  const int previous_replica_count = volume.layout().replicas_size();
  SW_ASSIGN_OR_RETURN(volume, context.store.UpdateVolume(volume.layout(), apply_listings));
  // The host's next heartbeat causes a retry.
  if (volume.layout().replicas_size() > previous_replica_count)
    DeliverAssignments(context, volume).IgnoreError();
  DeleteAbandonedCuts(context, volume, listings);
  return absl::OkStatus();
}

}  // namespace

absl::Status RenameGroupMember(const ControllerContext& context, const OutdatedGroupMember& member) {
  const auto rename = [&](pb::VolumeRecord& volume, Transaction&) {
    RenameOutdatedGroupMember(volume, member.snapshot_id);
    return absl::OkStatus();
  };
  return context.store.UpdateVolume(member.volume->layout(), rename).status();
}

absl::Status MaintainSnapshots(const ControllerContext& context, const std::string& name) {
  SW_ASSIGN_OR_RETURN(pb::VolumeRecord volume, context.store.ReadVolume(name));
  SW_RETURN_IF_ERROR(ReconcileCatalog(context, volume));
  return ContinueRevert(context, std::move(volume));
}

}  // namespace sidewinder
