#include "policy/layout_changes.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/status_macros.h"
#include "protocol/messages.h"

namespace sidewinder {

void RaiseLayoutRevision(pb::VolumeRecord& volume, uint64_t unix_milliseconds) {
  volume.mutable_layout()->set_revision(AdvanceCounter(volume.layout().revision(), unix_milliseconds));
}

absl::Status GrowVolume(pb::VolumeRecord& volume, uint64_t size_bytes, uint64_t unix_milliseconds) {
  SW_RETURN_IF_ERROR(ValidateVolumeSize(size_bytes));
  if (size_bytes < volume.layout().size_bytes()) {
    return absl::InvalidArgumentError(
        fmt::format("size_bytes={} is below the current {}; volume {} cannot shrink", size_bytes,
                    volume.layout().size_bytes(), volume.layout().name()));
  }
  if (size_bytes == volume.layout().size_bytes()) return absl::OkStatus();
  volume.mutable_layout()->set_size_bytes(size_bytes);
  RaiseLayoutRevision(volume, unix_milliseconds);
  return absl::OkStatus();
}

absl::Status AddReplacement(pb::VolumeRecord& volume, ReplicaId old_replica_id,
                            const pb::ReplicaLocation& replacement, uint64_t unix_milliseconds) {
  if (FindReplica(volume, replacement.replica_id()) != nullptr) return absl::OkStatus();
  const pb::ReplicaLocation* old_replica = FindReplica(volume, old_replica_id);
  const bool is_needed = old_replica_id == 0 ? ListKeptReplicas(volume).size() < 2
                                             : old_replica != nullptr && !old_replica->retiring();
  if (!is_needed) {
    return absl::FailedPreconditionError(fmt::format(
        "replica_id={:016x} of volume {} already has a replacement", old_replica_id, volume.layout().name()));
  }
  if (old_replica_id != 0 && ListKeptReplicas(volume).size() < 2) {
    return absl::FailedPreconditionError(
        fmt::format("volume {} needs a second replica first", volume.layout().name()));
  }
  if (volume.layout().replicas_size() >= kFullLayoutReplicaCount) {
    return absl::FailedPreconditionError(
        fmt::format("volume {} already has {} replicas; wait until its move ends", volume.layout().name(),
                    volume.layout().replicas_size()));
  }
  for (auto& replica : *volume.mutable_layout()->mutable_replicas()) {
    if (replica.replica_id() == old_replica_id) replica.set_retiring(true);
  }
  *volume.mutable_layout()->add_replicas() = replacement;
  volume.add_incomplete_replica_ids(replacement.replica_id());
  RaiseLayoutRevision(volume, unix_milliseconds);
  return absl::OkStatus();
}

bool IsReplicaRemovable(const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica) {
  if (!replica.retiring() || IsInSync(volume.membership(), replica.replica_id())) return false;
  const auto is_in_sync = [&](const auto* kept) { return IsInSync(volume.membership(), kept->replica_id()); };
  // After a mismatch, the replica may hold the only right version.
  return ContainsId(volume.incomplete_replica_ids(), replica.replica_id()) ||
         (volume.last_scrub().mismatch_bytes() == 0 &&
          std::ranges::count_if(ListKeptReplicas(volume), is_in_sync) >= 2);
}

std::vector<pb::Tombstone> RemoveRetiredReplicas(pb::VolumeRecord& volume, uint64_t unix_milliseconds) {
  std::vector<pb::Tombstone> tombstones;
  for (const pb::VolumeLayout layout = volume.layout(); const auto& replica : layout.replicas()) {
    if (!IsReplicaRemovable(volume, replica)) continue;
    std::ranges::copy(RemoveStaleReplica(volume, replica.replica_id(), unix_milliseconds),
                      std::back_inserter(tombstones));
  }
  return tombstones;
}

std::vector<pb::Tombstone> RemoveStaleReplica(pb::VolumeRecord& volume, ReplicaId replica_id,
                                              uint64_t unix_milliseconds) {
  auto& replicas = *volume.mutable_layout()->mutable_replicas();
  const auto replica = std::ranges::find(replicas, replica_id, &pb::ReplicaLocation::replica_id);
  SW_CHECK(replica != replicas.end() && !IsInSync(volume.membership(), replica_id));
  std::vector<pb::Tombstone> tombstones;
  if (ContainsId(volume.layout().lost_replica_ids(), replica_id)) {
    *volume.add_removed_lost_replicas() = *replica;
  } else {
    tombstones.push_back(MakeTombstone(volume.layout().volume_id(), *replica));
  }
  replicas.erase(replica);
  for (IdList* ids : {volume.mutable_incomplete_replica_ids(), volume.mutable_missing_replica_ids()}) {
    SetIdPresent(*ids, replica_id, false);
  }
  RaiseLayoutRevision(volume, unix_milliseconds);
  return tombstones;
}

pb::Tombstone MakeTombstone(VolumeId volume_id, const pb::ReplicaLocation& replica) {
  pb::Tombstone tombstone;
  tombstone.set_volume_id(volume_id);
  *tombstone.mutable_replica() = replica;
  return tombstone;
}

}  // namespace sidewinder
