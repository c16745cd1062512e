#include "policy/snapshot_health.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "base/units.h"
#include "policy/owner_suspension.h"
#include "policy/placement.h"
#include "policy/redundancy.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

bool IsSnapshotHolder(const pb::SnapshotRecord& snapshot, const pb::ReplicaLocation& replica) {
  return std::ranges::count(snapshot.holder_ids(), static_cast<uint32_t>(replica.replica_id())) > 0;
}

bool HasReadableCopies(const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica,
                       const Topology& topology) {
  return topology.GetReplicaCondition(volume, replica) == ReplicaCondition::kAvailable ||
         topology.IsReplicaReadOnly(volume, replica);
}

// Each stored replica that is not missing, and whether it can be read.
using ReplicaAvailability = std::vector<std::pair<const pb::ReplicaLocation*, bool>>;

ReplicaAvailability ListReplicaAvailability(const pb::VolumeRecord& volume, const Topology& topology) {
  ReplicaAvailability replicas;
  for (const pb::ReplicaLocation* replica : ListStoredReplicas(volume)) {
    if (topology.GetReplicaCondition(volume, *replica) != ReplicaCondition::kMissing)
      replicas.emplace_back(replica, HasReadableCopies(volume, *replica, topology));
  }
  return replicas;
}

bool IsSnapshotReady(const pb::VolumeRecord& volume, const pb::SnapshotRecord& snapshot,
                     const ReplicaAvailability& replicas) {
  absl::InlinedVector<std::string_view, kMaxReplicaCount> servers;
  for (const auto& [replica, is_available] : replicas) {
    if (is_available && IsSnapshotHolder(snapshot, *replica) &&
        std::ranges::count(servers, replica->server()) == 0)
      servers.push_back(replica->server());
  }
  return std::ssize(servers) >= GetReplicaCount(volume.layout());
}

const pb::SnapshotCatalog::Listing* FindCatalogListing(const pb::VolumeRecord& volume,
                                                       const pb::ReplicaLocation& replica) {
  const auto& entries = volume.catalog().listings();
  const auto entry =
      std::ranges::find(entries, replica.replica_id(), &pb::SnapshotCatalog::Listing::replica_id);
  return entry == entries.end() ? nullptr : &*entry;
}

// True if the catalog has exactly the complete copies that the server of `replica` reports.
bool IsListingCurrent(const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica,
                      const Topology& topology) {
  const uint64_t digest = topology.GetSnapshotReport(replica).digest;
  if (const auto* entry = FindCatalogListing(volume, replica)) return entry->digest() == digest;
  return digest == 0 && !UsesSnapshots(volume);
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
  const pb::SnapshotCatalog& catalog = volume.catalog();
  const bool has_tombstones = volume.has_catalog() && !volume.layout().deleted_snapshot_ids().empty();
  bool can_drop_tombstones =
      has_tombstones && (volume.owner_host().empty() || topology.IsHostUp(volume.owner_host()));
  for (const pb::ReplicaLocation& replica : volume.layout().replicas()) {
    const auto* entry = FindCatalogListing(volume, replica);
    if (!CanListReplica(volume, replica, topology)) {
      can_drop_tombstones &= IsReplicaGone(volume, replica, topology);
    } else if (!IsListingCurrent(volume, replica, topology) || IsSpaceOutdated(volume, replica, topology) ||
               (has_tombstones && (entry == nullptr || entry->has_deleted_copy())) ||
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
  std::vector<const pb::ReplicaLocation*> replicas = ListStoredReplicas(volume);
  std::erase_if(replicas, [&](const pb::ReplicaLocation* replica) {
    return !IsSnapshotHolder(snapshot, *replica) || !HasReadableCopies(volume, *replica, topology);
  });
  return replicas;
}

std::vector<pb::admin::Snapshot> DescribeSnapshots(const pb::VolumeRecord& volume, const Topology& topology) {
  std::vector<pb::admin::Snapshot> descriptions;
  if (!UsesSnapshots(volume)) return descriptions;
  const ReplicaAvailability replicas = ListReplicaAvailability(volume, topology);
  for (const pb::SnapshotRecord& snapshot : volume.catalog().snapshots()) {
    if (!IsSnapshotVisible(snapshot)) continue;
    pb::admin::Snapshot& description = descriptions.emplace_back();
    description.set_volume(volume.layout().name());
    description.set_name(snapshot.name());
    description.set_snapshot_id(snapshot.snapshot_id());
    description.set_size_bytes(snapshot.size_bytes());
    description.set_allocated_bytes(snapshot.allocated_bytes());
    description.set_created_unix_milliseconds(snapshot.created_unix_milliseconds());
    for (const auto& [replica, is_available] : replicas) {
      if (IsSnapshotHolder(snapshot, *replica) &&
          std::ranges::count(description.servers(), replica->server()) == 0)
        *(is_available ? description.add_servers() : description.add_unavailable_servers()) =
            replica->server();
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
  const ReplicaAvailability replicas = ListReplicaAvailability(volume, topology);
  return std::ranges::count_if(volume.catalog().snapshots(), [&](const pb::SnapshotRecord& snapshot) {
    return IsSnapshotVisible(snapshot) && !IsSnapshotReady(volume, snapshot, replicas);
  });
}

bool IsNeededForSnapshots(const pb::VolumeRecord& volume, const VolumeHealth& health,
                          const Topology& topology, const pb::ReplicaLocation& replica) {
  // Only an in-sync replica gets snapshots.
  if (ContainsId(volume.incomplete_replica_ids(), replica.replica_id()) ||
      topology.GetReplicaCondition(volume, replica) == ReplicaCondition::kMissing)
    return false;
  const bool is_in_layout = FindReplica(volume, replica.replica_id()) != nullptr;
  const bool is_known = !is_in_layout || IsListingCurrent(volume, replica, topology);
  // It may have a snapshot that the catalog lacks.
  if (!is_known && CanListReplica(volume, replica, topology)) return true;
  return std::ranges::any_of(volume.catalog().snapshots(), [&](const pb::SnapshotRecord& snapshot) {
    if (IsSnapshotPending(snapshot)) return is_in_layout;
    const auto has_proven_copy = [&](const ReplicaAssessment& other) {
      const pb::ReplicaLocation& location = *other.location;
      return !location.retiring() && IsSnapshotHolder(snapshot, location) &&
             IsReplicaReliable(other, topology) && IsListingCurrent(volume, location, topology) &&
             !topology.GetSnapshotReport(location).has_damage;
    };
    return (!is_known || IsSnapshotHolder(snapshot, replica)) &&
           health.CountServers(has_proven_copy) < GetReplicaCount(volume.layout());
  });
}

bool HoldsLastSnapshotCopy(const pb::VolumeRecord& volume, const Topology& topology,
                           absl::FunctionRef<bool(const pb::ReplicaLocation&)> is_affected,
                           bool needs_backfill_source) {
  return std::ranges::any_of(volume.catalog().snapshots(), [&](const pb::SnapshotRecord& snapshot) {
    const auto is_affected_copy = [&](const pb::ReplicaLocation* replica) {
      const ReplicaCondition condition = topology.GetReplicaCondition(volume, *replica);
      return is_affected(*replica) && IsSnapshotHolder(snapshot, *replica) &&
             condition != ReplicaCondition::kMissing && condition != ReplicaCondition::kRolledBack;
    };
    const auto is_remaining_copy = [&](const pb::ReplicaLocation* replica) {
      return !is_affected(*replica) && !topology.GetSnapshotReport(*replica).has_damage &&
             (!needs_backfill_source || FindReplica(volume, replica->replica_id()) != nullptr);
    };
    return std::ranges::any_of(ListStoredReplicas(volume), is_affected_copy) &&
           std::ranges::none_of(ListAvailableCopies(volume, snapshot, topology), is_remaining_copy);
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
  // Without an intact peer, an owner can neither repair nor complete a copy.
  bool has_defect = false;
  bool has_intact_replica = false;
  for (const ReplicaAssessment& replica : health.replicas) {
    const SnapshotReport report = topology.GetSnapshotReport(*replica.location);
    const bool is_defective = report.has_damage || report.incomplete_count > 0;
    has_defect |= is_defective && is_target(replica);
    has_intact_replica |= !is_defective && replica.IsReachable();
  }
  return has_defect && has_intact_replica;
}

bool CanListReplica(const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica,
                    const Topology& topology) {
  return HasReadableCopies(volume, replica, topology) ||
         topology.GetReplicaCondition(volume, replica) == ReplicaCondition::kRolledBack;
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
    if ((has_reports || volume->has_catalog()) && fleet.topology.IsVerified(*volume) &&
        IsCatalogOutdated(*volume, fleet.topology, unix_milliseconds))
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
