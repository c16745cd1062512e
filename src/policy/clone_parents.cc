#include "policy/clone_parents.h"

#include <fmt/format.h>

#include <cmath>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/numbers.h"
#include "policy/placement.h"
#include "policy/server_record.h"
#include "policy/snapshot_copies.h"
#include "policy/snapshot_health.h"
#include "protocol/snapshot_order.h"

namespace sidewinder {
namespace {

// A host can claim a rollback in a replica's flag, or in the marks of its detach.
bool IsRollbackOnlyClaimed(const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica,
                           const Topology& topology) {
  const pb::DiskReport& disk = topology.GetDiskReport(replica);
  return topology.GetReplicaCondition(volume, replica) == ReplicaCondition::kRolledBack &&
         (!ContainsId(disk.rolled_back_replica_ids(), replica.replica_id()) ||
          std::ranges::count(disk.snapshots().unproven_rollback_replica_ids(),
                             static_cast<uint32_t>(replica.replica_id())) > 0);
}

}  // namespace

SnapshotId GetContentId(const pb::VolumeRecord& volume, const pb::SnapshotRecord& snapshot) {
  return GetContentId(volume.layout().volume_id(), snapshot.snapshot_id());
}

std::string MakeCopyVolumePrefix(SnapshotId content_id) {
  return fmt::format("{}{:016x}.", kCopyVolumePrefix, content_id);
}

SnapshotId ParseCopyVolumeName(std::string_view name) {
  if (!name.starts_with(kCopyVolumePrefix)) return 0;
  SnapshotId snapshot_id = 0;
  const bool has_id =
      absl::SimpleHexAtoi(std::string(name.substr(std::size(kCopyVolumePrefix) - 1, 16)), &snapshot_id);
  return has_id && name.starts_with(MakeCopyVolumePrefix(snapshot_id)) ? snapshot_id : 0;
}

absl::Status CheckNotCopyVolume(const std::string& name) {
  if (ParseCopyVolumeName(name) == 0 && !IsExportVolumeName(name)) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("volume name {} is reserved for {} of a snapshot", name,
                                                IsExportVolumeName(name) ? "an export" : "a further copy"));
}

std::vector<CloneParent> ListCloneParents(const pb::VolumeRecord& volume, const pb::SnapshotRecord& snapshot,
                                          const std::vector<SharedVolume>& copy_volumes,
                                          const Topology& topology) {
  std::vector<CloneParent> sources;
  absl::flat_hash_set<DiskId> disk_ids;
  const SnapshotId content_id = GetContentId(volume, snapshot);
  const auto add_sources = [&](const pb::VolumeRecord& holder, const pb::SnapshotRecord& held) {
    for (const pb::ReplicaLocation* replica : ListAvailableCopies(holder, held, topology)) {
      if (disk_ids.insert(replica->disk_id()).second)
        sources.push_back({*replica, held.snapshot_id(), content_id});
    }
  };
  add_sources(volume, snapshot);
  for (const SharedVolume& copy_volume : copy_volumes) {
    const absl::StatusOr<const pb::SnapshotRecord*> copy =
        FindSnapshotByName(*copy_volume, kCopySnapshotName);
    const pb::SnapshotScrubResult& scrub = copy_volume->last_scrub().snapshots();
    if (copy.ok() && topology.IsVerified(*copy_volume) && (*copy)->size_bytes() == snapshot.size_bytes() &&
        scrub.mismatch_bytes() + scrub.unreadable_bytes() == 0)
      add_sources(*copy_volume, **copy);
  }
  if (!sources.empty()) return sources;
  for (const pb::ReplicaLocation* replica : ListStoredReplicas(volume)) {
    if (IsSnapshotHolder(snapshot, *replica) && IsRollbackOnlyClaimed(volume, *replica, topology))
      sources.push_back({*replica, snapshot.snapshot_id(), content_id});
  }
  return sources;
}

std::vector<CloneParent> SelectSeparateParents(const std::vector<CloneParent>& sources, int count,
                                               const Topology& topology) {
  const auto get_domain = [&](const CloneParent& source) -> const std::string& {
    return GetFailureDomain(*topology.FindServer(source.replica.server()));
  };
  std::vector<CloneParent> selected;
  for (const bool may_share_domain : {false, true}) {
    for (const CloneParent& source : sources) {
      const auto conflicts = [&](const CloneParent& other) {
        return may_share_domain ? other.replica.server() == source.replica.server()
                                : get_domain(other) == get_domain(source);
      };
      if (std::ssize(selected) < count && std::ranges::none_of(selected, conflicts))
        selected.push_back(source);
    }
  }
  return selected;
}

bool CanRelieveOvercommit(const Topology& topology, double overcommit_ratio, uint64_t size_bytes) {
  // A ratio of 1 promises that no disk can fill, even for a moment.
  if (overcommit_ratio <= 1 || topology.cluster.are_automatic_moves_paused()) return false;
  std::mt19937_64 unused_random;
  const Placer placer(topology, overcommit_ratio, unused_random);
  int64_t free_slot_count = 0;  // Replicas that already wait for a move count as negative.
  for (const auto& [name, server] : topology.servers) {
    const bool is_usable = placer.FindServerConflict(*server, {}) == nullptr;
    for (const pb::DiskReport& disk : server->report().disks()) {
      const double free_bytes =
          overcommit_ratio * disk.capacity_bytes() - placer.GetDiskSpace(*server, disk).provisioned_bytes;
      if (free_bytes < 0 || (is_usable && placer.HasCapacity(*server, disk, {.size_bytes = size_bytes})))
        free_slot_count += static_cast<int64_t>(std::floor(free_bytes / size_bytes));
    }
  }
  return free_slot_count >= kMaxReplicaCount - 1;  // For each replica of the clone.
}

}  // namespace sidewinder
