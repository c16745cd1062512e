#include "policy/layout_changes.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/status_macros.h"
#include "policy/redundancy.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

bool IsReplicaDeletable(const pb::VolumeRecord& volume, const VolumeHealth& health, const Topology& topology,
                        const pb::ReplicaLocation& replica) {
  return topology.CanReclaimReplica(replica) && FindReplica(volume, replica.replica_id()) == nullptr &&
         IsReplicaExpendable(volume, health, topology, replica.replica_id());
}

}  // namespace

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
                            const pb::ReplicaLocation& replacement, uint64_t unix_milliseconds,
                            bool is_for_outage) {
  if (FindReplica(volume, replacement.replica_id()) != nullptr) return absl::OkStatus();
  const pb::ReplicaLocation* old_replica = FindReplica(volume, old_replica_id);
  const bool is_needed =
      old_replica_id == 0 ? LacksReplica(volume) : old_replica != nullptr && !old_replica->retiring();
  if (!is_needed) {
    return absl::FailedPreconditionError(fmt::format(
        "replica_id={:016x} of volume {} already has a replacement", old_replica_id, volume.layout().name()));
  }
  if (old_replica_id != 0 && ListKeptReplicas(volume).size() < 2) {
    return absl::FailedPreconditionError(
        fmt::format("volume {} needs a second replica first", volume.layout().name()));
  }
  if (volume.layout().replicas_size() >= GetFullLayoutSize(volume.layout())) {
    return absl::FailedPreconditionError(
        fmt::format("volume {} already has {} replicas; wait until its move ends", volume.layout().name(),
                    volume.layout().replicas_size()));
  }
  for (auto& replica : *volume.mutable_layout()->mutable_replicas()) {
    if (replica.replica_id() != old_replica_id) continue;
    replica.set_retiring(true);
    replica.set_is_replaced_for_outage(is_for_outage);
  }
  *volume.mutable_layout()->add_replicas() = replacement;
  volume.add_incomplete_replica_ids(replacement.replica_id());
  UpdateMismatchFlag(volume, unix_milliseconds);  // An earlier release may have stored the scrub.
  RaiseLayoutRevision(volume, unix_milliseconds);
  return absl::OkStatus();
}

void CancelMove(pb::VolumeRecord& volume, ReplicaId old_replica_id, ReplicaId replacement_id,
                uint64_t unix_milliseconds) {
  if (IsInSync(volume.membership(), replacement_id)) return;
  for (auto& replica : *volume.mutable_layout()->mutable_replicas()) {
    if (replica.replica_id() != old_replica_id && replica.replica_id() != replacement_id) continue;
    replica.set_retiring(replica.replica_id() == replacement_id);
    replica.clear_is_replaced_for_outage();
  }
  RaiseLayoutRevision(volume, unix_milliseconds);
}

void RemoveStaleReplica(pb::VolumeRecord& volume, ReplicaId replica_id, uint64_t unix_milliseconds) {
  auto& replicas = *volume.mutable_layout()->mutable_replicas();
  const auto replica = std::ranges::find(replicas, replica_id, &pb::ReplicaLocation::replica_id);
  SW_CHECK(replica != replicas.end() && !IsInSync(volume.membership(), replica_id));
  const bool is_lost = ContainsId(volume.layout().lost_replica_ids(), replica_id);
  *(is_lost ? volume.add_removed_lost_replicas() : volume.add_removed_stale_replicas()) = *replica;
  replicas.erase(replica);
  SetIdPresent(*volume.mutable_missing_replica_ids(), replica_id, false);
  RaiseLayoutRevision(volume, unix_milliseconds);
}

void ReturnKeptReplica(pb::VolumeRecord& volume, ReplicaId replica_id, uint64_t unix_milliseconds) {
  auto& kept_replicas = *volume.mutable_removed_stale_replicas();
  const auto kept = std::ranges::find(kept_replicas, replica_id, &pb::ReplicaLocation::replica_id);
  SW_CHECK(kept != kept_replicas.end());
  pb::ReplicaLocation& replica = *volume.mutable_layout()->add_replicas() = *kept;
  replica.set_retiring(true);
  replica.clear_is_replaced_for_outage();
  kept_replicas.erase(kept);
  RaiseLayoutRevision(volume, unix_milliseconds);
}

bool HasDeletableReplica(const pb::VolumeRecord& volume, const VolumeHealth& health,
                         const Topology& topology) {
  return std::ranges::any_of(volume.removed_stale_replicas(), [&](const pb::ReplicaLocation& replica) {
    return IsReplicaDeletable(volume, health, topology, replica);
  });
}

std::vector<pb::Tombstone> DeleteExpendableReplicas(pb::VolumeRecord& volume, const VolumeHealth& health,
                                                    const Topology& topology) {
  std::vector<pb::Tombstone> tombstones;
  auto& replicas = *volume.mutable_removed_stale_replicas();
  for (auto replica = replicas.begin(); replica != replicas.end();) {
    if (!IsReplicaDeletable(volume, health, topology, *replica)) {
      ++replica;
      continue;
    }
    tombstones.push_back(MakeTombstone(volume.layout().volume_id(), *replica));
    SetIdPresent(*volume.mutable_incomplete_replica_ids(), replica->replica_id(), false);
    SetIdPresent(*volume.mutable_unlisted_replica_ids(), replica->replica_id(), false);
    replica = replicas.erase(replica);
  }
  return tombstones;
}

void UpdateMismatchFlag(pb::VolumeRecord& volume, uint64_t unix_milliseconds) {
  const bool has_mismatch = volume.last_scrub().mismatch_bytes() > 0;
  if (!has_mismatch && !volume.layout().has_mismatch()) return;
  volume.mutable_layout()->set_has_mismatch(has_mismatch);
  volume.mutable_layout()->clear_mismatched();
  if (has_mismatch) *volume.mutable_layout()->mutable_mismatched() = volume.last_scrub().mismatched();
  RaiseLayoutRevision(volume, unix_milliseconds);
}

pb::Tombstone MakeTombstone(VolumeId volume_id, const pb::ReplicaLocation& replica) {
  pb::Tombstone tombstone;
  tombstone.set_volume_id(volume_id);
  *tombstone.mutable_replica() = replica;
  return tombstone;
}

}  // namespace sidewinder
