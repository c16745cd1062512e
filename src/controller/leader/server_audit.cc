#include "controller/leader/server_audit.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "controller/operations/orphaned_replicas.h"
#include "controller/operations/restore_operations.h"
#include "policy/etcd_history.h"
#include "policy/restore.h"
#include "policy/server_record.h"

namespace sidewinder {
namespace {

// Exceeds the time from a replica's creation until a layout names it.
constexpr Duration kOrphanConfirmationDelay = 10s;

// A label may be all that shows a creation or a change which etcd has lost. Returns Aborted once a restore is
// recorded, since the audit's records are then old.
absl::Status CheckLabelPosition(const ControllerContext& context, const std::string& server,
                                const pb::StoredReplica& stored) {
  pb::ReplicaLabel label;
  const uint64_t restore_id = context.cache.GetRestoreId();
  // The recovery from `restore_id` covers an earlier term.
  if (!label.ParseFromString(stored.label()) || label.etcd_term_id() < restore_id) return absl::OkStatus();
  SW_RETURN_IF_ERROR(
      context.restore_detector.CheckLabelPosition(context.cache, server, GetLabelPosition(label)));
  return context.cache.GetRestoreId() == restore_id ? absl::OkStatus()
                                                    : absl::AbortedError("etcd was restored");
}

absl::Status UpdateOutdatedLabel(const ControllerContext& context, const pb::VolumeRecord& cached,
                                 const pb::ReplicaLocation& replica, const pb::StoredReplica& stored) {
  pb::ReplicaLabel label;
  if (!label.ParseFromString(stored.label())) return absl::OkStatus();
  const auto [is_available, is_lost] = context.cache.ReadIndex([&](const FleetIndex& index) {
    // A lost term can have a higher id than the restore, and would show another one after each restart.
    return std::pair(index.topology().GetReplicaCondition(cached, replica) == ReplicaCondition::kAvailable,
                     IsLabelPositionLost(GetLabelPosition(label), index.topology().cluster));
  });
  if (!is_available || (!is_lost && !IsLabelOutdated(stored, cached))) return absl::OkStatus();
  // A revision that a restore of etcd has lost would supersede every label of the present layout.
  const auto skip_lost_revision = [&](pb::VolumeRecord& current, Transaction&) {
    if (label.layout_revision() > current.layout().revision())
      current.mutable_layout()->set_revision(label.layout_revision() + 1);
    return absl::OkStatus();
  };
  pb::VolumeRecord volume = cached;
  if (label.layout_revision() > volume.layout().revision() && label.layout_revision() < kMaxCounter) {
    SW_ASSIGN_OR_RETURN(volume, context.store.UpdateVolume(volume.layout(), skip_lost_revision));
  }
  const absl::Status status = context.nodes.SetReplicaLabel(volume.layout(), replica);
  return absl::IsAborted(status) ? absl::OkStatus() : status;
}

// `stored` is null if the disk lacks the replica.
absl::Status AuditReplica(const ControllerContext& context, const pb::VolumeRecord& cached,
                          const pb::ReplicaLocation& replica, const pb::StoredReplica* stored) {
  const bool is_missing = stored == nullptr;
  const auto is_ahead_of = [&](const pb::VolumeRecord& volume) {
    return !is_missing && IsReplicaAheadOfEtcd(volume, *stored);
  };
  if (!is_missing && !is_ahead_of(cached))
    SW_RETURN_IF_ERROR(UpdateOutdatedLabel(context, cached, replica, *stored));
  const auto update_record = [&](pb::VolumeRecord& volume) {
    const bool has_grown = !is_missing && AdoptClaimedSize(volume, GetProvenSize(*stored));
    return ApplyReplicaAudit(volume, replica.replica_id(), stored) || has_grown;
  };
  if (pb::VolumeRecord copy = cached; !update_record(copy) && !is_ahead_of(cached)) return absl::OkStatus();
  const auto apply_audit = [&](pb::VolumeRecord& volume, Transaction& transaction) {
    if (FindReplica(volume, replica.replica_id()) == nullptr) return absl::OkStatus();
    if (volume.membership().SerializeAsString() != cached.membership().SerializeAsString()) {
      return absl::AbortedError("the membership is newer than the listing");
    }
    update_record(volume);
    if (is_missing) {
      transaction.events.push_back(MakeEvent(
          {.kind = "replica_missing", .volume = volume.layout().name(), .server = replica.server()}));
    }
    return absl::OkStatus();
  };
  SW_ASSIGN_OR_RETURN(const pb::VolumeRecord volume,
                      context.store.UpdateVolume(cached.layout(), apply_audit));
  if (!is_ahead_of(volume)) return absl::OkStatus();
  // A server accepts only a signed generation, but a host can store any record in it.
  if ((context.access.UsesGrants() && !HasLaterGrant(volume, *stored)) ||
      PrecedesRestore(std::max(GetHighestGeneration(*stored), stored->grant().assignment_sequence()),
                      volume.restore_id()))
    return RevokeVerification(context, volume.layout());
  return context.restore_detector.RecordRestore(
      fmt::format("server {} holds later history of volume {}", replica.server(), volume.layout().name()),
      volume.restore_id());
}

// A disk that is mounting or is in `failed_disk_ids` leaves the audit incomplete, but blocks no other disk.
absl::Status RecordAuditAfterRestart(const ControllerContext& context, const std::string& server,
                                     const pb::ServerReport& report, const IdList& failed_disk_ids,
                                     uint64_t term_id) {
  pb::ServerRecord::PartialAudit audit;
  audit.set_term_id(term_id);
  for (const pb::DiskReport& disk : report.disks()) {
    if (disk.state() != pb::DiskReport::MOUNTING && !ContainsId(failed_disk_ids, disk.disk_id()))
      audit.add_disk_ids(disk.disk_id());
  }
  const bool is_complete = audit.disk_ids_size() == report.disks_size();
  const auto store = [&](pb::ServerRecord& record, Transaction&) {
    if (is_complete) {
      record.set_audited_term_id(term_id);
      record.clear_partial_audit();
    } else {
      *record.mutable_partial_audit() = audit;
    }
    return absl::OkStatus();
  };
  SW_RETURN_IF_ERROR(context.store.UpdateServer(server, store).status());
  return is_complete ? absl::OkStatus()
                     : absl::UnavailableError(fmt::format("server {} is still mounting a disk", server));
}

// An audit can overlap a replica's creation or deletion, so a replica is reported only once it stays unknown.
absl::Status ReportOrphans(const ControllerContext& context, const std::string& server,
                           const FleetSnapshot& fleet, const pb::ListReplicasReply& listing,
                           OrphanSightings& sightings) {
  const MonotonicTime current_time = GetMonotonicTime();
  auto previous_times = std::exchange(sightings.report_times, {});
  if (const pb::ServerRecord* record = fleet.topology.FindServer(server)) {
    for (const auto& orphan : record->orphaned_replicas()) previous_times[orphan.replica_id()] = current_time;
  }
  const bool may_discard = !IsRestoreInProgress(fleet) && !fleet.topology.cluster.has_unconfirmed_restart();
  std::vector<pb::OrphanedReplica> confirmed_orphans;
  for (const pb::OrphanedReplica& orphan : FindOrphanedReplicas(context.cache, listing)) {
    const auto stored =
        std::ranges::find(listing.replicas(), orphan.replica_id(), &pb::StoredReplica::replica_id);
    if (!previous_times.contains(orphan.replica_id()))
      SW_RETURN_IF_ERROR(CheckLabelPosition(context, server, *stored));
    // A salvage names its replica only after the copy, which can take hours.
    if (stored->is_copy_target()) previous_times.erase(orphan.replica_id());
    previous_times.try_emplace(orphan.replica_id(), current_time + kOrphanConfirmationDelay);
    const MonotonicTime report_time = previous_times.at(orphan.replica_id());
    sightings.report_times[orphan.replica_id()] = report_time;
    if (report_time > current_time) {
      sightings.next_audit_time = report_time;
      continue;
    }
    SW_ASSIGN_OR_RETURN(const bool is_kept, KeepOrphanWithLastCopy(context, server, orphan, *stored));
    if (is_kept) continue;
    bool is_discarded = false;
    if (may_discard) {
      SW_ASSIGN_OR_RETURN(is_discarded, DiscardUnusedOrphan(context, server, orphan, *stored));
    }
    if (!is_discarded) confirmed_orphans.push_back(orphan);
  }
  return StoreOrphanedReplicas(context, server, confirmed_orphans);
}

}  // namespace

absl::Status AuditServer(const ControllerContext& context, const std::string& server,
                         OrphanSightings& sightings) {
  // A replica exists before a layout names it, so one that a later listing lacks is missing.
  const FleetSnapshot fleet = context.cache.TakeSnapshot();
  SW_ASSIGN_OR_RETURN(const ServerInventory inventory, context.nodes.ListReplicas(server));
  absl::flat_hash_map<ReplicaId, const pb::StoredReplica*> stored_replicas;
  for (const auto& stored : inventory.replicas.replicas()) {
    stored_replicas[stored.replica_id()] = &stored;
    // Before any label is rewritten.
    if (context.cache.FindVolumeById(stored.volume_id()))
      SW_RETURN_IF_ERROR(CheckLabelPosition(context, server, stored));
  }
  absl::Status status;
  IdList failed_disk_ids;
  for (const SharedVolume& volume : fleet.volumes) {
    for (const auto& replica : volume->layout().replicas()) {
      if (replica.server() == server && fleet.topology.IsVerified(*volume) &&
          FindDiskById(inventory.report, replica.disk_id())) {
        const absl::Status result =
            AuditReplica(context, *volume, replica, stored_replicas[replica.replica_id()]);
        if (!result.ok()) SetIdPresent(failed_disk_ids, replica.disk_id(), true);
        status.Update(result);
      }
    }
  }
  const absl::Status orphan_status = ReportOrphans(context, server, fleet, inventory.replicas, sightings);
  status.Update(orphan_status);
  if (const uint64_t term_id = fleet.topology.cluster.unconfirmed_restart().term_id();
      orphan_status.ok() && term_id != 0)
    status.Update(RecordAuditAfterRestart(context, server, inventory.report, failed_disk_ids, term_id));
  return status;
}

absl::Status ReclaimReplicas(const ControllerContext& context, const std::vector<pb::Tombstone>& tombstones) {
  for (const pb::Tombstone& tombstone : tombstones) {
    const SharedVolume volume = context.cache.FindVolumeById(tombstone.volume_id());
    const TombstoneAction action = DecideTombstone(tombstone, volume.get(), context.cache.GetRestoreId());
    if (action == TombstoneAction::kWait) continue;
    if (action == TombstoneAction::kDeleteReplica) {
      const absl::Status status =
          context.nodes.DeleteReplica(tombstone, volume ? volume->membership() : pb::MembershipRecord());
      // NotFound means that the server or the disk was removed, or that the replica is of another volume.
      if (!absl::IsNotFound(status)) SW_RETURN_IF_ERROR(status);
    }
    SW_RETURN_IF_ERROR(context.store.ApplyOperations({MakeDeleteOperation(MakeTombstoneKey(tombstone))}));
  }
  return absl::OkStatus();
}

}  // namespace sidewinder
