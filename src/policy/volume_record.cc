#include "policy/volume_record.h"

#include <fmt/format.h>

#include "protocol/messages.h"

namespace sidewinder {

void SetIdPresent(IdList& ids, uint64_t id, bool is_present) {
  const auto position = std::find(ids.begin(), ids.end(), id);
  if (is_present && position == ids.end()) {
    ids.Add(id);
  } else if (!is_present && position != ids.end()) {
    ids.erase(position);
  }
}

absl::Status ValidateVolumeSize(uint64_t size_bytes) {
  if (size_bytes > 0 && size_bytes % kSectorSize == 0 && size_bytes <= kMaxVolumeSize)
    return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("size_bytes={} must be a positive multiple of {} up to {} TiB", size_bytes, kSectorSize,
                  kMaxVolumeSize / kTiB));
}

pb::VolumeRecord MakeVolumeRecord(const pb::VolumeLayout& layout, uint64_t unix_milliseconds) {
  pb::VolumeRecord volume;
  *volume.mutable_layout() = layout;
  volume.mutable_layout()->set_revision(AdvanceCounter(0, unix_milliseconds));
  for (const auto& replica : layout.replicas()) {
    volume.mutable_membership()->add_in_sync_replica_ids(replica.replica_id());
  }
  volume.set_clean(true);
  volume.set_created_unix_milliseconds(unix_milliseconds);
  return volume;
}

// A sequence, unlike a flag, is also invalidated by a controller of an earlier release.
bool IsUnwrittenSinceDetach(const pb::VolumeRecord& volume) {
  const uint64_t sequence = volume.session().unwritten_assignment_sequence();
  const bool is_rebuilt_after_restore = volume.has_highest_found_record();
  return volume.clean() ||
         (sequence != 0 && sequence == volume.assignment_sequence() && !is_rebuilt_after_restore);
}

bool IsVolumeUnused(const pb::VolumeRecord& volume) {
  return IsUnwrittenSinceDetach(volume) &&
         volume.unused_assignment_sequence() == volume.assignment_sequence();
}

bool IsStaleBeforeRestore(const pb::VolumeRecord& volume, ReplicaId replica_id) {
  const auto omits_replica = [&](const pb::MembershipRecord& record) {
    return IsFromOwner(record) && !IsInSync(record, replica_id) &&
           !ContainsId(record.suspect_replica_ids(), replica_id);
  };
  return volume.has_highest_found_record() &&
         (omits_replica(volume.highest_found_record()) || omits_replica(volume.owner_membership()));
}

const pb::ReplicaLocation* FindReplica(const pb::VolumeRecord& volume, ReplicaId replica_id) {
  for (const auto& replica : volume.layout().replicas()) {
    if (replica.replica_id() == replica_id) return &replica;
  }
  return nullptr;
}

const pb::ReplicaLocation& GetCopySource(const pb::VolumeRecord& volume, ReplicaId old_replica_id) {
  const pb::ReplicaLocation* source = &pb::ReplicaLocation::default_instance();
  for (const auto& replica : volume.layout().replicas()) {
    if (!IsInSync(volume.membership(), replica.replica_id())) continue;
    source = &replica;
    if (!replica.retiring() && replica.replica_id() != old_replica_id) break;
  }
  return *source;
}

std::vector<const pb::ReplicaLocation*> ListKeptReplicas(const pb::VolumeRecord& volume) {
  std::vector<const pb::ReplicaLocation*> replicas;
  for (const auto& replica : volume.layout().replicas()) {
    if (!replica.retiring()) replicas.push_back(&replica);
  }
  return replicas;
}

std::vector<const pb::ReplicaLocation*> ListStoredReplicas(const pb::VolumeRecord& volume) {
  std::vector<const pb::ReplicaLocation*> replicas;
  for (const auto* list :
       {&volume.layout().replicas(), &volume.removed_lost_replicas(), &volume.removed_stale_replicas()}) {
    for (const auto& replica : *list) replicas.push_back(&replica);
  }
  return replicas;
}

bool LacksReplica(const pb::VolumeRecord& volume) {
  return std::ranges::count(volume.layout().replicas(), false, &pb::ReplicaLocation::retiring) <
         GetReplicaCount(volume.layout());
}

bool HasRetiringReplica(const pb::VolumeRecord& volume) {
  return std::ranges::any_of(volume.layout().replicas(), &pb::ReplicaLocation::retiring);
}

bool HasReplicaOn(const pb::VolumeRecord& volume, const std::string& server) {
  return std::ranges::count(volume.layout().replicas(), server, &pb::ReplicaLocation::server) > 0;
}

bool HasStoredReplicaOn(const pb::VolumeRecord& volume, const std::string& server) {
  return std::ranges::count(ListStoredReplicas(volume), server, &pb::ReplicaLocation::server) > 0;
}

bool ApplyReplicaAudit(pb::VolumeRecord& volume, ReplicaId replica_id, const pb::StoredReplica* stored) {
  const bool is_missing = stored == nullptr;
  bool is_rolled_back = false;
  if (!is_missing && volume.owner_host().empty()) {
    std::vector<WriteMark> mount_history;
    for (const auto& mark : stored->mount_history()) mount_history.push_back(DecodeMark(mark));
    is_rolled_back = std::ranges::any_of(volume.membership().marks(), [&](const pb::ReplicaMark& entry) {
      return entry.replica_id() == replica_id && !IsMarkCovered(DecodeMark(entry.mark()), mount_history);
    });
  }
  // An owner can withdraw the ejection that a restore has found, and then lose power before its report.
  const bool has_later_record = !is_missing && IsStaleBeforeRestore(volume, replica_id) &&
                                IsInSync(stored->record(), replica_id) &&
                                stored->record().generation() <= volume.generation() &&
                                GetVersion(stored->record()) > GetVersion(volume.highest_found_record());
  if (has_later_record) *volume.mutable_highest_found_record() = stored->record();
  const bool has_changed = is_missing != ContainsId(volume.missing_replica_ids(), replica_id) ||
                           is_rolled_back != ContainsId(volume.rolled_back_replica_ids(), replica_id);
  SetIdPresent(*volume.mutable_missing_replica_ids(), replica_id, is_missing);
  SetIdPresent(*volume.mutable_rolled_back_replica_ids(), replica_id, is_rolled_back);
  return has_changed || has_later_record;
}

}  // namespace sidewinder
