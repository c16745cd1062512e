#include "policy/snapshot_health.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "base/units.h"
#include "policy/owner_suspension.h"
#include "policy/placement.h"
#include "policy/redundancy.h"
#include "policy/snapshot_copies.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

// Disregards the changes of the layout's replicas.
bool NeedsListing(const pb::VolumeRecord& volume, const Topology& topology) {
  if (volume.unlisted_replica_ids().empty() && volume.removed_stale_replicas().empty()) return false;
  return std::ranges::any_of(ListStoredReplicas(volume), [&](const pb::ReplicaLocation* replica) {
    const bool is_outdated = FindReplica(volume, replica->replica_id()) == nullptr && UsesSnapshots(volume) &&
                             topology.GetSnapshotReport(*replica).digest != 0 &&
                             !IsListingCurrent(volume, *replica, topology);
    return (is_outdated || ContainsId(volume.unlisted_replica_ids(), replica->replica_id())) &&
           CanListReplica(volume, *replica, topology);
  });
}

// An owner could get nothing from `replica` that the layout's other replicas lack.
bool HasOtherBackfillSource(const pb::SnapshotRecord& snapshot, const VolumeCopies& copies,
                            const ReplicaCopies& replica) {
  return std::ranges::any_of(copies, [&](const ReplicaCopies& other) {
    return other.location != replica.location && other.is_in_layout && other.IsAvailable(snapshot) &&
           (replica.HasDamage(snapshot) || !other.HasDamage(snapshot));
  });
}

// True if the reliable replicas that are not retiring lack the volume's count of copies of a snapshot that
// `replica` may hold.
bool LacksReplacementCopies(const pb::VolumeRecord& volume, const VolumeHealth& health,
                            const Topology& topology, const pb::ReplicaLocation& replica, bool is_permanent) {
  // Only an in-sync replica gets snapshots.
  if (ContainsId(volume.incomplete_replica_ids(), replica.replica_id())) return false;
  const ReplicaCopies own = AssessReplicaCopies(volume, replica, topology);
  const bool is_known = !own.is_in_layout || IsListingCurrent(volume, replica, topology);
  // It may have a snapshot that the catalog lacks.
  if (!is_known && CanListReplica(volume, replica, topology)) return true;
  const VolumeCopies copies = AssessVolumeCopies(volume, topology);
  return std::ranges::any_of(volume.catalog().snapshots(), [&](const pb::SnapshotRecord& snapshot) {
    if (IsSnapshotPending(snapshot)) return own.is_in_layout;
    const auto has_proven_copy = [&](const ReplicaAssessment& other) {
      return !other.location->retiring() && IsReplicaReliable(other, topology) &&
             copies[&other - health.replicas.data()].CanReplace(snapshot, own, is_permanent);
    };
    return (!is_known || IsSnapshotHolder(snapshot, replica)) &&
           health.CountServers(has_proven_copy) < GetReplicaCount(volume.layout());
  });
}

// A merge changes the space of a snapshot, and not the digest.
bool IsSpaceOutdated(const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica,
                     const Topology& topology) {
  const SnapshotReport report = topology.GetSnapshotReport(replica);
  const auto* entry = FindCatalogListing(volume, replica);
  return entry != nullptr && report.incomplete_count == 0 &&
         entry->allocated_mib() * kMiB != report.allocated_bytes;
}

bool IsCatalogOutdated(const pb::VolumeRecord& volume, const Topology& topology, uint64_t unix_milliseconds) {
  if (NeedsListing(volume, topology) || FindKeptBackfillSource(volume, topology) != nullptr) return true;
  const pb::SnapshotCatalog& catalog = volume.catalog();
  const bool has_tombstones = volume.has_catalog() && !volume.layout().deleted_snapshot_ids().empty();
  bool can_drop_tombstones =
      has_tombstones && (volume.owner_host().empty() || topology.IsHostUp(volume.owner_host()));
  for (const pb::ReplicaLocation& replica : volume.layout().replicas()) {
    const auto* entry = FindCatalogListing(volume, replica);
    if (!CanListReplica(volume, replica, topology)) {
      can_drop_tombstones &= IsReplicaGone(volume, replica, topology);
    } else if (!IsListingCurrent(volume, replica, topology) || IsSpaceOutdated(volume, replica, topology) ||
               (entry == nullptr ? has_tombstones : entry->has_deleted_copy()) ||
               ContainsId(catalog.revert_label_replica_ids(), replica.replica_id())) {
      return true;
    }
  }
  return can_drop_tombstones || (IsBeingReverted(volume) && catalog.revert_error().empty()) ||
         std::ranges::any_of(catalog.snapshots(), [&](const pb::SnapshotRecord& snapshot) {
           return IsSnapshotExpired(snapshot, unix_milliseconds);
         });
}

absl::Status MakeOldNodeError(const char* role, const std::string& node, const pb::VolumeRecord& volume) {
  return absl::FailedPreconditionError(
      fmt::format("{0} {1} runs a release without snapshots, which volume {2} needs; upgrade that {0} first",
                  role, node, volume.layout().name()));
}

// Each overwrite after a snapshot takes new space.
absl::Status CheckSnapshotSpace(const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica,
                                const Topology& topology, double overcommit_ratio) {
  const pb::DiskReport& disk = topology.GetDiskReport(replica);
  const uint64_t head_bytes = topology.GetAllocatedBytes(replica);
  const uint64_t data_bytes = std::min(volume.layout().size_bytes(),
                                       head_bytes + topology.GetSnapshotReport(replica).inherited_bytes);
  const auto refuse = [&](const std::string& reason) {
    return absl::ResourceExhaustedError(
        fmt::format("disk {} of server {} {}; delete snapshots, or move a replica off that disk",
                    disk.index(), replica.server(), reason));
  };
  if (disk.allocated_bytes() > kMaxPlacementAllocatedFraction * disk.capacity_bytes())
    return refuse(fmt::format("is over {:.0f}% full", kMaxPlacementAllocatedFraction * 100));
  if (disk.allocated_bytes() + data_bytes > kFullDiskFraction * disk.capacity_bytes()) {
    return refuse(fmt::format("would be over {:.0f}% full if volume {} rewrote its {} of data",
                              kFullDiskFraction * 100, volume.layout().name(), FormatSize(data_bytes)));
  }
  std::mt19937_64 unused_random;
  return Placer(topology, overcommit_ratio, unused_random).CheckSpace(replica, head_bytes);
}

}  // namespace

std::vector<const pb::ReplicaLocation*> ListAvailableCopies(const pb::VolumeRecord& volume,
                                                            const pb::SnapshotRecord& snapshot,
                                                            const Topology& topology) {
  std::vector<const pb::ReplicaLocation*> replicas;
  for (const ReplicaCopies& replica : AssessVolumeCopies(volume, topology)) {
    if (replica.IsAvailable(snapshot)) replicas.push_back(replica.location);
  }
  return replicas;
}

std::vector<pb::admin::Snapshot> DescribeSnapshots(const pb::VolumeRecord& volume, const Topology& topology) {
  std::vector<pb::admin::Snapshot> descriptions;
  if (!UsesSnapshots(volume)) return descriptions;
  const VolumeCopies replicas = AssessVolumeCopies(volume, topology);
  for (const pb::SnapshotRecord& snapshot : volume.catalog().snapshots()) {
    if (!IsSnapshotVisible(snapshot)) continue;
    pb::admin::Snapshot& description = descriptions.emplace_back();
    description.set_volume(volume.layout().name());
    description.set_name(snapshot.name());
    description.set_snapshot_id(snapshot.snapshot_id());
    description.set_size_bytes(snapshot.size_bytes());
    description.set_allocated_bytes(snapshot.allocated_bytes());
    description.set_created_unix_milliseconds(snapshot.created_unix_milliseconds());
    for (const ReplicaCopies& replica : replicas) {
      const std::string& server = replica.location->server();
      // A missing replica is of interest only if its return would matter.
      const bool is_shown =
          replica.condition != ReplicaCondition::kMissing || snapshot.holder_ids_size() == 1;
      if (is_shown && IsSnapshotHolder(snapshot, *replica.location) &&
          std::ranges::count(description.servers(), server) == 0)
        *(replica.IsAvailable(snapshot) ? description.add_servers() : description.add_unavailable_servers()) =
            server;
    }
    if (IsSnapshotReady(volume, snapshot, replicas)) {
      description.set_state(pb::admin::Snapshot::READY);
    } else {
      description.set_backfill_error(volume.status().snapshot_error());
    }
    description.set_is_revert_target(snapshot.snapshot_id() == volume.catalog().revert_snapshot_id());
    if (description.is_revert_target()) description.set_revert_error(volume.catalog().revert_error());
  }
  return descriptions;
}

int CountDegradedSnapshots(const pb::VolumeRecord& volume, const Topology& topology) {
  if (!UsesSnapshots(volume)) return 0;
  const VolumeCopies replicas = AssessVolumeCopies(volume, topology);
  return std::ranges::count_if(volume.catalog().snapshots(), [&](const pb::SnapshotRecord& snapshot) {
    return IsSnapshotVisible(snapshot) && !IsSnapshotReady(volume, snapshot, replicas);
  });
}

bool IsNeededForSnapshots(const pb::VolumeRecord& volume, const VolumeHealth& health,
                          const Topology& topology, const pb::ReplicaLocation& replica) {
  return MayHoldUnknownSnapshots(volume, replica, topology) ||
         LacksReplacementCopies(volume, health, topology, replica, /*is_permanent=*/true);
}

bool IsNeededForBackfill(const pb::VolumeRecord& volume, const VolumeHealth& health, const Topology& topology,
                         const pb::ReplicaLocation& replica) {
  return LacksReplacementCopies(volume, health, topology, replica, /*is_permanent=*/false);
}

bool HoldsLastBackfillSource(const pb::VolumeRecord& volume, const Topology& topology,
                             const pb::ReplicaLocation& replica) {
  const ReplicaCopies own = AssessReplicaCopies(volume, replica, topology);
  if (own.condition == ReplicaCondition::kMissing || own.condition == ReplicaCondition::kRolledBack)
    return false;
  const VolumeCopies copies = AssessVolumeCopies(volume, topology);
  return std::ranges::any_of(volume.catalog().snapshots(), [&](const pb::SnapshotRecord& snapshot) {
    return IsSnapshotHolder(snapshot, replica) && !HasOtherBackfillSource(snapshot, copies, own);
  });
}

const pb::ReplicaLocation* FindKeptBackfillSource(const pb::VolumeRecord& volume, const Topology& topology) {
  if (volume.removed_stale_replicas().empty() || !UsesSnapshots(volume) ||
      volume.layout().replicas_size() >= GetFullLayoutSize(volume.layout()))
    return nullptr;
  const VolumeHealth health = AssessVolume(volume, topology);
  if (!health.HasSource()) return nullptr;
  // A rebuild would take the slot of a read-only replica again.
  const bool may_need_slot =
      LacksReplica(volume) || !std::ranges::all_of(health.replicas, &ReplicaAssessment::IsSource);
  for (const pb::ReplicaLocation& replica : volume.removed_stale_replicas()) {
    const ReplicaCopies copies = AssessReplicaCopies(volume, replica, topology);
    if (copies.is_readable && copies.is_confirmed &&
        (copies.condition == ReplicaCondition::kAvailable || !may_need_slot) &&
        HoldsLastBackfillSource(volume, topology, replica))
      return &replica;
  }
  return nullptr;
}

bool HoldsLastSnapshotCopy(const pb::VolumeRecord& volume, const Topology& topology,
                           absl::FunctionRef<bool(const pb::ReplicaLocation&)> is_affected,
                           bool is_permanent) {
  if (!UsesSnapshots(volume) && volume.unlisted_replica_ids().empty()) return false;
  const VolumeCopies copies = AssessVolumeCopies(volume, topology);
  return std::ranges::any_of(copies, [&](const ReplicaCopies& replica) {
    // A restart is what brings the right disk back.
    const bool is_on_wrong_disk =
        replica.condition == ReplicaCondition::kMissing || replica.condition == ReplicaCondition::kRolledBack;
    if (!is_affected(*replica.location) || (is_on_wrong_disk && !is_permanent)) return false;
    if (MayHoldUnknownSnapshots(volume, *replica.location, topology)) return true;
    // A server before 3.1.0 cannot show that it has the same damage, and must be able to stop for its
    // upgrade.
    const bool ignores_damage = !is_permanent && !topology.GetDiskReport(*replica.location).tracks_damage();
    return std::ranges::any_of(volume.catalog().snapshots(), [&](const pb::SnapshotRecord& snapshot) {
      const auto remains = [&](const ReplicaCopies& other) {
        if (is_affected(*other.location)) return false;
        return ignores_damage && other.GetDamageDigest(snapshot)
                   ? other.is_confirmed && other.IsAvailable(snapshot)
                   : other.CanReplace(snapshot, replica, is_permanent);
      };
      return IsSnapshotHolder(snapshot, *replica.location) && std::ranges::none_of(copies, remains);
    });
  });
}

bool NeedsOwnerForSnapshots(const pb::VolumeRecord& volume, const VolumeHealth& health,
                            const Topology& topology) {
  if (!UsesSnapshots(volume)) return false;
  if (volume.layout().revert_snapshot_id() != 0 && volume.catalog().revert_error().empty()) return true;
  const auto is_target = [](const ReplicaAssessment& replica) {
    return replica.IsSource() && !replica.location->retiring();
  };
  for (const pb::SnapshotRecord& snapshot : volume.catalog().snapshots()) {
    bool has_source = false;
    bool lacks_copy = false;
    for (const ReplicaAssessment& replica : health.replicas) {
      const bool is_holder = IsSnapshotHolder(snapshot, *replica.location);
      has_source |= is_holder && (replica.IsReachable() || replica.is_read_only);
      lacks_copy |= !is_holder && is_target(replica);
    }
    if (IsSnapshotPending(snapshot) || (has_source && lacks_copy)) return true;
  }
  const VolumeCopies copies = AssessVolumeCopies(volume, topology);
  const auto can_improve = [&](const ReplicaAssessment& target) {
    const ReplicaCopies& own = copies[&target - health.replicas.data()];
    if (!is_target(target) || (!own.report.has_damage && own.report.incomplete_count == 0)) return false;
    return std::ranges::any_of(copies, [&](const ReplicaCopies& peer) {
      const auto can_repair = [&](const pb::SnapshotRecord& snapshot) {
        return peer.IsAvailable(snapshot) && peer.GetDamageDigest(snapshot) &&
               !own.CoversSectors(snapshot, peer);
      };
      const bool can_complete =
          own.report.incomplete_count > 0 && peer.report.incomplete_count == 0 && peer.is_readable;
      return peer.is_in_layout &&
             (can_complete || std::ranges::any_of(volume.catalog().snapshots(), can_repair));
    });
  };
  return std::ranges::any_of(health.replicas, can_improve);
}

bool CanListReplica(const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica,
                    const Topology& topology) {
  const ReplicaCondition condition = topology.GetReplicaCondition(volume, replica);
  return condition == ReplicaCondition::kAvailable || condition == ReplicaCondition::kRolledBack ||
         topology.IsReplicaReadOnly(volume, replica);
}

bool IsReplicaGone(const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica,
                   const Topology& topology) {
  return ContainsId(volume.layout().lost_replica_ids(), replica.replica_id()) ||
         topology.GetReplicaCondition(volume, replica) == ReplicaCondition::kMissing;
}

std::vector<SharedVolume> ListOutdatedCatalogs(const FleetSnapshot& fleet, uint64_t unix_milliseconds) {
  const bool has_reports = std::ranges::any_of(fleet.topology.servers, [](const auto& entry) {
    return std::ranges::any_of(entry.second->report().disks(), &pb::DiskReport::has_snapshots);
  });
  std::vector<SharedVolume> volumes;
  for (const SharedVolume& volume : fleet.volumes) {
    if ((has_reports || volume->has_catalog() || !volume->unlisted_replica_ids().empty()) &&
        fleet.topology.IsVerified(*volume) && IsCatalogOutdated(*volume, fleet.topology, unix_milliseconds))
      volumes.push_back(volume);
  }
  return volumes;
}

absl::Status CheckHostServesSnapshots(const std::string& host, const pb::VolumeRecord& volume,
                                      const Topology& topology) {
  const pb::HostRegistration* registration = topology.FindHost(host);
  if (!UsesSnapshots(volume) || registration == nullptr || registration->supports_snapshots())
    return absl::OkStatus();
  return MakeOldNodeError("host", host, volume);
}

absl::Status CheckNewSnapshot(const pb::VolumeRecord& volume, const Topology& topology,
                              double overcommit_ratio) {
  for (const std::string& host : {volume.owner_host(), volume.standby_host(), GetSuspendedHost(volume)})
    SW_RETURN_IF_ERROR(CheckHostServesSnapshots(host, volume, topology));
  for (const pb::ReplicaLocation& replica : volume.layout().replicas()) {
    const pb::ServerRecord* server = topology.FindServer(replica.server());
    if (server == nullptr || IsReplicaGone(volume, replica, topology)) continue;
    if (!server->registration().supports_snapshots())
      return MakeOldNodeError("server", replica.server(), volume);
    if (!replica.retiring() || IsInSync(volume.membership(), replica.replica_id()))
      SW_RETURN_IF_ERROR(CheckSnapshotSpace(volume, replica, topology, overcommit_ratio));
  }
  return absl::OkStatus();
}

absl::Status CheckUnreportedCuts(const pb::ReplicaLocation& replica,
                                 const std::vector<SharedVolume>& server_volumes, const Topology& topology,
                                 double overcommit_ratio) {
  uint64_t head_bytes = 0;  // A report that has a cut also has its new, empty head.
  for (const SharedVolume& volume : server_volumes) {
    const bool has_pending_cut = std::ranges::any_of(volume->catalog().snapshots(), IsSnapshotPending);
    for (const pb::ReplicaLocation& other : volume->layout().replicas()) {
      if (other.disk_id() == replica.disk_id() &&
          (has_pending_cut || !IsListingCurrent(*volume, other, topology)))
        head_bytes += topology.GetAllocatedBytes(other);
    }
  }
  std::mt19937_64 unused_random;
  return Placer(topology, overcommit_ratio, unused_random).CheckSpace(replica, head_bytes);
}

}  // namespace sidewinder
