#include "controller/leader/server_audit.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "control/restore.h"
#include "control/server_record.h"

namespace sidewinder {
namespace {

// `stored` is null if the disk lacks the replica.
absl::Status AuditReplica(const ControllerContext& context, const pb::VolumeRecord& cached,
                          const pb::ReplicaLocation& replica, const pb::StoredReplica* stored) {
  const bool is_missing = stored == nullptr;
  const auto is_ahead_of = [&](const pb::VolumeRecord& volume) {
    return !is_missing && IsReplicaAheadOfEtcd(volume, *stored);
  };
  pb::ReplicaLabel label;
  if (!is_missing && label.ParseFromString(stored->label()) &&
      label.size_bytes() < cached.layout().size_bytes()) {
    SW_RETURN_IF_ERROR(context.nodes.SetReplicaLabel(cached.layout(), replica));
  }
  if (pb::VolumeRecord copy = cached;
      !ApplyReplicaAudit(copy, replica.replica_id(), stored) && !is_ahead_of(cached)) {
    return absl::OkStatus();
  }
  const auto apply_audit = [&](pb::VolumeRecord& volume, Transaction& transaction) {
    if (FindReplica(volume, replica.replica_id()) == nullptr) return absl::OkStatus();
    if (volume.membership().SerializeAsString() != cached.membership().SerializeAsString()) {
      return absl::AbortedError("the membership is newer than the listing");
    }
    ApplyReplicaAudit(volume, replica.replica_id(), stored);
    if (is_missing) {
      transaction.events.push_back(MakeEvent(
          {.kind = "replica_missing", .volume = volume.layout().name(), .server = replica.server()}));
    }
    return absl::OkStatus();
  };
  SW_ASSIGN_OR_RETURN(const pb::VolumeRecord volume,
                      context.store.UpdateVolume(cached.layout(), apply_audit));
  if (!is_ahead_of(volume)) return absl::OkStatus();
  return context.restore_detector.RecordRestore(
      fmt::format("server {} holds later history of volume {}", replica.server(), volume.layout().name()),
      volume.restore_epoch());
}

// Reports at the second audit, because the first may have overlapped the replica's creation or deletion.
void ReportOrphans(const ControllerContext& context, const std::string& server,
                   const pb::ListReplicasReply& listing, OrphanAuditCounts& orphan_counts) {
  OrphanAuditCounts previous_counts = std::exchange(orphan_counts, {});
  for (const pb::StoredReplica& stored : listing.replicas()) {
    const ReplicaId replica_id = stored.replica_id();
    const SharedVolume volume = context.cache.FindVolumeById(stored.volume_id());
    if (volume && FindReplica(*volume, replica_id) != nullptr) continue;
    orphan_counts[replica_id] = previous_counts[replica_id] + 1;
    if (orphan_counts[replica_id] != 2) continue;
    pb::ReplicaLabel label;
    if (!label.ParseFromString(stored.label())) label.Clear();
    const std::string detail =
        fmt::format("no volume names replica_id={:016x} on disk_id={:016x}", replica_id, stored.disk_id());
    context.store.RecordEvent(MakeEvent(
        {.kind = "replica_orphaned", .volume = label.volume_name(), .server = server, .detail = detail}));
  }
}

}  // namespace

absl::Status AuditServer(const ControllerContext& context, const std::string& server,
                         OrphanAuditCounts& orphan_counts) {
  // A replica exists before a layout names it, so one that a later listing lacks is missing.
  const FleetSnapshot fleet = context.cache.TakeSnapshot();
  SW_ASSIGN_OR_RETURN(const ServerInventory inventory, context.nodes.ListReplicas(server));
  ReportOrphans(context, server, inventory.replicas, orphan_counts);
  absl::flat_hash_map<ReplicaId, const pb::StoredReplica*> stored_replicas;
  for (const auto& stored : inventory.replicas.replicas()) stored_replicas[stored.replica_id()] = &stored;
  absl::Status status;
  for (const SharedVolume& volume : fleet.volumes) {
    for (const auto& replica : volume->layout().replicas()) {
      if (replica.server() == server && fleet.topology.IsVerified(*volume) &&
          FindDiskById(inventory.report, replica.disk_id())) {
        status.Update(AuditReplica(context, *volume, replica, stored_replicas[replica.replica_id()]));
      }
    }
  }
  return status;
}

absl::Status ReclaimReplicas(const ControllerContext& context, const std::vector<pb::Tombstone>& tombstones) {
  for (const pb::Tombstone& tombstone : tombstones) {
    // After a restore of etcd, the verification may put the replica back into its layout.
    const SharedVolume volume = context.cache.FindVolumeById(tombstone.volume_id());
    if (volume && (volume->restore_epoch() < context.cache.GetRestoreEpoch() || IsDeletionDeferred(*volume)))
      continue;
    const ReplicaId replica_id = tombstone.replica().replica_id();
    if (!volume || (FindReplica(*volume, replica_id) == nullptr &&
                    !ContainsId(volume->layout().lost_replica_ids(), replica_id))) {
      const absl::Status status = context.nodes.DeleteReplica(
          tombstone.replica(), volume ? volume->membership() : pb::MembershipRecord());
      // NotFound means that the server or the disk was removed.
      if (!absl::IsNotFound(status)) SW_RETURN_IF_ERROR(status);
    }
    SW_RETURN_IF_ERROR(context.store.ApplyOperations({MakeDeleteOperation(MakeTombstoneKey(tombstone))}));
  }
  return absl::OkStatus();
}

}  // namespace sidewinder
