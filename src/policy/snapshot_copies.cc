#include "policy/snapshot_copies.h"

#include <fmt/format.h>

#include "protocol/export_volume.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

// A cut or a deletion clears the listings, so this also compares the report with the holders themselves.
bool DoesReportConfirmHolders(const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica,
                              uint64_t reported_digest) {
  const auto* listing = FindCatalogListing(volume, replica);
  if (listing != nullptr && listing->digest() == reported_digest) return true;
  uint64_t digest = 0;
  for (const pb::SnapshotRecord& snapshot : volume.catalog().snapshots()) {
    if (IsSnapshotHolder(snapshot, replica)) digest ^= snapshot.snapshot_id();
  }
  if (digest == reported_digest) return true;
  for (const SnapshotId snapshot_id : volume.layout().deleted_snapshot_ids()) digest ^= snapshot_id;
  return digest == reported_digest;
}

}  // namespace

bool IsSnapshotHolder(const pb::SnapshotRecord& snapshot, const pb::ReplicaLocation& replica) {
  return std::ranges::count(snapshot.holder_ids(), static_cast<uint32_t>(replica.replica_id())) > 0;
}

const pb::SnapshotCatalog::Listing* FindCatalogListing(const pb::VolumeRecord& volume,
                                                       const pb::ReplicaLocation& replica) {
  const auto& entries = volume.catalog().listings();
  const auto entry =
      std::ranges::find(entries, replica.replica_id(), &pb::SnapshotCatalog::Listing::replica_id);
  return entry == entries.end() ? nullptr : &*entry;
}

bool IsListingCurrent(const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica,
                      const Topology& topology) {
  const uint64_t digest = topology.GetSnapshotReport(replica).digest;
  if (const auto* entry = FindCatalogListing(volume, replica)) return entry->digest() == digest;
  return digest == 0 && volume.catalog().snapshots().empty();
}

// If an absent server or disk returns, the search finds the replica again.
bool MayHoldUnknownSnapshots(const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica,
                             const Topology& topology) {
  if (!ContainsId(volume.unlisted_replica_ids(), replica.replica_id()) ||
      ContainsId(volume.layout().lost_replica_ids(), replica.replica_id()) ||
      ContainsId(volume.missing_replica_ids(), replica.replica_id()) ||
      IsExportVolumeName(volume.layout().name()))
    return false;
  const pb::ServerRecord* server = topology.FindServer(replica.server());
  return server != nullptr && (server->search().restore_id() != topology.cluster.restore_id() ||
                               topology.GetDiskReport(replica).disk_id() != 0);
}

absl::Status CheckSnapshotsListed(const pb::VolumeRecord& volume, const Topology& topology) {
  const auto is_unlisted = [&](const pb::ReplicaLocation* replica) {
    return MayHoldUnknownSnapshots(volume, *replica, topology) &&
           topology.GetReplicaCondition(volume, *replica) != ReplicaCondition::kLost;
  };
  if (IsExportVolumeName(volume.layout().name()) ||
      (topology.IsVerified(volume) && std::ranges::none_of(ListStoredReplicas(volume), is_unlisted)))
    return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "etcd was restored, and volume {} may have snapshots that are not listed yet; wait until its "
      "servers have answered, or pass --delete-snapshots",
      volume.layout().name()));
}

bool ReplicaCopies::IsAvailable(const pb::SnapshotRecord& snapshot) const {
  return is_readable && (is_in_layout || is_confirmed) && IsSnapshotHolder(snapshot, *location);
}

std::optional<uint64_t> ReplicaCopies::GetDamageDigest(const pb::SnapshotRecord& snapshot) const {
  if (!report.has_damage) return 0;
  if (damage->snapshot_ids().empty() || damage->snapshot_ids_size() != damage->snapshot_digests_size())
    return std::nullopt;
  const auto position = std::ranges::find(damage->snapshot_ids(), snapshot.snapshot_id());
  if (position == damage->snapshot_ids().end()) return 0;
  return damage->snapshot_digests(static_cast<int>(position - damage->snapshot_ids().begin()));
}

bool ReplicaCopies::CoversSectors(const pb::SnapshotRecord& snapshot, const ReplicaCopies& other) const {
  const std::optional<uint64_t> digest = GetDamageDigest(snapshot);
  return digest && (*digest == 0 || digest == other.GetDamageDigest(snapshot));
}

bool ReplicaCopies::CanReplace(const pb::SnapshotRecord& snapshot, const ReplicaCopies& other,
                               bool is_permanent) const {
  return is_confirmed && IsAvailable(snapshot) && CoversSectors(snapshot, other) &&
         !(is_permanent && other.damage->may_snapshot_damage_end() && HasDamage(snapshot));
}

ReplicaCopies AssessReplicaCopies(const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica,
                                  const Topology& topology) {
  ReplicaCopies copies{.location = &replica,
                       .condition = topology.GetReplicaCondition(volume, replica),
                       .report = topology.GetSnapshotReport(replica),
                       .damage = &topology.GetDamageSummary(replica),
                       .is_in_layout = FindReplica(volume, replica.replica_id()) != nullptr};
  copies.is_readable =
      copies.condition == ReplicaCondition::kAvailable || topology.IsReplicaReadOnly(volume, replica);
  copies.is_confirmed = DoesReportConfirmHolders(volume, replica, copies.report.digest);
  return copies;
}

VolumeCopies AssessVolumeCopies(const pb::VolumeRecord& volume, const Topology& topology) {
  VolumeCopies copies;
  for (const pb::ReplicaLocation* replica : ListStoredReplicas(volume))
    copies.push_back(AssessReplicaCopies(volume, *replica, topology));
  return copies;
}

bool IsSnapshotReady(const pb::VolumeRecord& volume, const pb::SnapshotRecord& snapshot,
                     const VolumeCopies& copies) {
  absl::InlinedVector<std::string_view, kMaxReplicaCount> servers;
  for (const ReplicaCopies& replica : copies) {
    const auto may_have_further_sectors = [&](const ReplicaCopies& other) {
      return !replica.CoversSectors(snapshot, other) && other.condition != ReplicaCondition::kLost &&
             IsSnapshotHolder(snapshot, *other.location);
    };
    if (replica.IsAvailable(snapshot) && std::ranges::none_of(copies, may_have_further_sectors) &&
        std::ranges::count(servers, replica.location->server()) == 0)
      servers.push_back(replica.location->server());
  }
  return std::ssize(servers) >= GetReplicaCount(volume.layout());
}

}  // namespace sidewinder
