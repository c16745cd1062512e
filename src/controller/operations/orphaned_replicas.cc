#include "controller/operations/orphaned_replicas.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "controller/operations/request_history.h"
#include "policy/layout_changes.h"
#include "policy/replica_labels.h"
#include "policy/restored_layout.h"
#include "policy/snapshot_health.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

pb::Tombstone MakeOrphanTombstone(const std::string& server, const pb::OrphanedReplica& orphan) {
  pb::Tombstone tombstone;
  tombstone.set_volume_id(orphan.volume_id());
  tombstone.mutable_replica()->set_server(server);
  tombstone.mutable_replica()->set_disk_id(orphan.disk_id());
  tombstone.mutable_replica()->set_replica_id(orphan.replica_id());
  return tombstone;
}

bool IsKnownReplica(const FleetIndex& index, const pb::OrphanedReplica& replica) {
  if (index.tombstones().contains(MakeTombstoneKey(MakeOrphanTombstone("", replica)))) return true;
  const SharedVolume volume = index.FindVolumeById(replica.volume_id());
  // An unverified record may lack any of its replicas.
  return volume && (!index.topology().IsVerified(*volume) || IsReplicaStored(*volume, replica.replica_id()));
}

pb::Event MakeOrphanEvent(const ControllerContext& context, const char* kind, const std::string& server,
                          const pb::OrphanedReplica& orphan) {
  return MakeEvent({.kind = kind,
                    .volume = orphan.volume_name(),
                    .server = server,
                    .detail = fmt::format("no volume names replica_id={:016x} on disk_id={:016x}",
                                          orphan.replica_id(), orphan.disk_id()),
                    .actor = context.actor});
}

// True for the replica of a move or an uncommitted creation that no host has opened. A salvage has only one
// replica, and fills it itself. The labels of earlier releases do not show a commit.
bool IsUnusedReplica(const pb::StoredReplica& stored) {
  pb::ReplicaLabel label;
  if (stored.fence().generation() != 0 || stored.open() || !label.ParseFromString(stored.label()))
    return false;
  if (stored.has_record()) return stored.record().ByteSizeLong() == 0;
  return label.disk_hashes_size() == GetLabelReplicaCount(label) && label.etcd_term_id() == 0 &&
         GetHighestGeneration(stored) == 0;
}

// Adds `stored` to the holders of each snapshot that it has, and of which no other copy is available. Returns
// false if there is none.
bool AddHolderOfLastCopies(pb::VolumeRecord& volume, const pb::StoredReplica& stored,
                           const Topology& topology) {
  bool has_last_copy = false;
  for (pb::SnapshotRecord& snapshot : *volume.mutable_catalog()->mutable_snapshots()) {
    const auto is_copy = [&](const pb::SnapshotCopy& copy) {
      return IsCompleteCopy(copy) && copy.description().snapshot_id() == snapshot.snapshot_id();
    };
    if (std::ranges::none_of(stored.snapshots(), is_copy) ||
        !ListAvailableCopies(volume, snapshot, topology).empty())
      continue;
    snapshot.add_holder_ids(static_cast<uint32_t>(stored.replica_id()));
    has_last_copy = true;
  }
  return has_last_copy;
}

// A clone has data from its creation on, and a restore of etcd may have lost its commit. A server
// before 3.1.0 shows a clone only by its inherited data.
bool MayBeLostClone(const pb::StoredReplica& stored, const pb::ReplicaLocation& replica,
                    const Topology& topology) {
  return topology.cluster.restore_id() != 0 && !stored.has_record() &&
         (stored.is_clone() || topology.GetSnapshotReport(replica).inherited_bytes > 0);
}

// The stored list can be 30 minutes old.
absl::Status CheckOrphansUnused(const ControllerContext& context, const std::string& server,
                                const pb::admin::DeleteOrphansReply& orphans) {
  if (orphans.replicas().empty()) return absl::OkStatus();
  SW_ASSIGN_OR_RETURN(const ServerInventory inventory, context.nodes.ListReplicas(server));
  for (const pb::StoredReplica& stored : inventory.replicas.replicas()) {
    const auto orphan =
        std::ranges::find(orphans.replicas(), stored.replica_id(), &pb::OrphanedReplica::replica_id);
    if (orphan == orphans.replicas().end() || !(stored.open() || stored.is_copy_target())) continue;
    return absl::FailedPreconditionError(
        fmt::format("replica_id={:016x} of the former volume {} is in use; if etcd has lost that volume, run "
                    "`controller declare-restore`",
                    stored.replica_id(), orphan->volume_name()));
  }
  return absl::OkStatus();
}

}  // namespace

std::vector<pb::OrphanedReplica> FindOrphanedReplicas(const FleetCache& cache,
                                                      const pb::ListReplicasReply& listing) {
  std::vector<pb::OrphanedReplica> orphans;
  for (const pb::StoredReplica& stored : listing.replicas()) {
    pb::OrphanedReplica replica;
    replica.set_replica_id(stored.replica_id());
    replica.set_disk_id(stored.disk_id());
    replica.set_volume_id(stored.volume_id());
    if (cache.ReadIndex([&](const FleetIndex& index) { return IsKnownReplica(index, replica); })) continue;
    if (pb::ReplicaLabel label; label.ParseFromString(stored.label())) {
      replica.set_volume_name(label.volume_name());
      replica.set_size_bytes(std::min(label.size_bytes(), kMaxVolumeSize));
    }
    orphans.push_back(std::move(replica));
  }
  return orphans;
}

absl::StatusOr<bool> DiscardUnusedOrphan(const ControllerContext& context, const std::string& server,
                                         const pb::OrphanedReplica& orphan, const pb::StoredReplica& stored) {
  const pb::Tombstone tombstone = MakeOrphanTombstone(server, orphan);
  if (!IsUnusedReplica(stored) || context.cache.ReadIndex([&](const FleetIndex& index) {
        return MayBeLostClone(stored, tombstone.replica(), index.topology());
      }))
    return false;
  if (!stored.has_record())
    SW_RETURN_IF_ERROR(CancelCreation(context, orphan.volume_name(), orphan.volume_id()));
  if (!context.cache.SynchronizeWithEtcd()) return absl::UnavailableError("etcd does not answer");
  const SharedVolume cached = context.cache.FindVolumeById(orphan.volume_id());
  if (!cached) {
    SW_RETURN_IF_ERROR(context.store.ApplyOperations({MakePutOperation(tombstone)}));
    return true;
  }
  // A delayed step that would add the replica needs the revision for which it was planned.
  const auto discard = [&](pb::VolumeRecord& volume, Transaction& transaction) {
    if (IsReplicaStored(volume, orphan.replica_id())) return absl::OkStatus();
    RaiseLayoutRevision(volume, GetUnixMilliseconds());
    transaction.tombstones.push_back(tombstone);
    return absl::OkStatus();
  };
  SW_RETURN_IF_ERROR(context.store.UpdateVolume(cached->layout(), discard).status());
  return true;
}

absl::StatusOr<bool> KeepOrphanWithLastCopy(const ControllerContext& context, const std::string& server,
                                            const pb::OrphanedReplica& orphan,
                                            const pb::StoredReplica& stored) {
  const SharedVolume cached = context.cache.FindVolumeById(orphan.volume_id());
  if (!cached || stored.snapshots().empty() || stored.rolled_back()) return false;
  pb::ReplicaLocation replica = MakeOrphanTombstone(server, orphan).replica();
  const auto keep = [&](pb::VolumeRecord& volume, Transaction& transaction) {
    if (IsReplicaStored(volume, replica.replica_id()) ||
        ContainsId(volume.layout().lost_replica_ids(), replica.replica_id()) || !UsesSnapshots(volume))
      return absl::OkStatus();
    const bool is_needed = context.cache.ReadIndex([&](const FleetIndex& index) {
      const pb::ServerRecord* record = index.topology().FindServer(server);
      if (record == nullptr) return false;
      replica.set_data_address(record->registration().data_address());
      replica.set_disk_index(index.topology().GetDiskReport(replica).index());
      return AddHolderOfLastCopies(volume, stored, index.topology());
    });
    if (!is_needed) return absl::OkStatus();
    *volume.add_removed_stale_replicas() = replica;
    transaction.events.push_back(
        MakeEvent({.kind = "replica_kept", .volume = volume.layout().name(), .server = server}));
    return absl::OkStatus();
  };
  SW_ASSIGN_OR_RETURN(const pb::VolumeRecord volume, context.store.UpdateVolume(cached->layout(), keep));
  return IsReplicaStored(volume, replica.replica_id());
}

absl::Status StoreOrphanedReplicas(const ControllerContext& context, const std::string& server,
                                   const std::vector<pb::OrphanedReplica>& orphans) {
  std::vector<etcd::RequestOp> events;  // Too many for the record's transaction.
  const auto store = [&](pb::ServerRecord& record, Transaction&) {
    events.clear();
    for (const pb::OrphanedReplica& orphan : orphans) {
      if (std::ranges::count(record.orphaned_replicas(), orphan.replica_id(),
                             &pb::OrphanedReplica::replica_id) == 0)
        events.push_back(MakePutOperation(MakeOrphanEvent(context, "replica_orphaned", server, orphan)));
    }
    record.mutable_orphaned_replicas()->Assign(orphans.begin(), orphans.end());
    return absl::OkStatus();
  };
  SW_RETURN_IF_ERROR(context.store.UpdateServer(server, store).status());
  return context.store.ApplyOperations(events);
}

absl::StatusOr<pb::admin::DeleteOrphansReply> DeleteOrphanedReplicas(
    const ControllerContext& context, const pb::admin::DeleteOrphansRequest& request) {
  if (!context.cache.SynchronizeWithEtcd()) return absl::UnavailableError("etcd does not answer");
  SW_RETURN_IF_ERROR(context.cache.CheckReady());
  const FleetSnapshot fleet = context.cache.TakeSnapshot();
  const pb::ServerRecord* server = fleet.topology.FindServer(request.server());
  if (server == nullptr) return MakeNotFoundError("server", request.server());
  if (IsRestoreInProgress(fleet)) {
    return absl::FailedPreconditionError(
        "etcd was restored, and these replicas may belong to volumes that are not yet recovered");
  }
  pb::admin::DeleteOrphansReply reply;
  std::vector<etcd::RequestOp> operations;
  for (const pb::OrphanedReplica& orphan : server->orphaned_replicas()) {
    if (context.cache.ReadIndex([&](const FleetIndex& index) { return IsKnownReplica(index, orphan); }))
      continue;
    *reply.add_replicas() = orphan;
    operations.push_back(MakePutOperation(MakeOrphanTombstone(request.server(), orphan)));
    operations.push_back(
        MakePutOperation(MakeOrphanEvent(context, "orphan_deleted", request.server(), orphan)));
  }
  SW_RETURN_IF_ERROR(CheckOrphansUnused(context, request.server(), reply));
  if (!reply.replicas().empty() && !request.allow_data_loss()) {
    return absl::FailedPreconditionError(fmt::format(
        "deleting the {} orphaned replicas of {} destroys their data; pass --allow-data-loss to confirm",
        reply.replicas_size(), request.server()));
  }
  SW_RETURN_IF_ERROR(context.store.ApplyOperations(operations));
  SW_RETURN_IF_ERROR(StoreOrphanedReplicas(context, request.server(), {}));
  return reply;
}

}  // namespace sidewinder
