#include "tests/simulation/world/corruption_tracker.h"

#include "base/coverage.h"
#include "policy/layout_changes.h"
#include "tests/simulation/world/world.h"

namespace sidewinder {

void CorruptionTracker::SetCorruptDisk(const std::string& subject) {
  corrupt_subject_ = subject;
  world_.impairments().SetImpaired(subject, "corrupt", true);
}

void CorruptionTracker::SetDeadDisk(const std::string& subject) {
  for (const auto& [volume_id, damage] : volumes_) UpdateLostSectors(volume_id);
  dead_subject_ = subject;
}

bool CorruptionTracker::HasIntactMember(VolumeId volume_id, const pb::MembershipRecord& record) {
  const pb::VolumeRecord& volume = world_.GetVolumeRecord(volume_id);
  return std::ranges::any_of(record.in_sync_replica_ids(), [&](ReplicaId id) {
    const pb::ReplicaLocation* replica = FindReplica(volume, id);
    if (replica == nullptr || world_.IsDamaged(id) || ContainsId(volume.layout().lost_replica_ids(), id))
      return false;
    const std::string subject = MakeDiskSubject(replica->server(), replica->disk_index());
    return subject != corrupt_subject_ && subject != dead_subject_;
  });
}

void CorruptionTracker::RecordDestroyedRecord(bool is_noticed) {
  has_silent_loss_ = !is_noticed;
  check_evidence();
}

void CorruptionTracker::RecordReply(VolumeId volume_id, const Frame& reply) {
  if (volume_id > world_.guests().size()) return;
  RangeSet& unrepaired_ranges = volumes_[volume_id].unrepaired_ranges;
  if (reply.header.IsWrite() && reply.header.status == FrameStatus::kOk) {
    UpdateLostSectors(volume_id);
    unrepaired_ranges.Remove(reply.header.range());
  }
  for (const ByteRange range : ParseDamagedRanges(reply.header.range(), reply)) unrepaired_ranges.Add(range);
  UpdateLostSectors(volume_id);
}

void CorruptionTracker::UpdateLostSectors(VolumeId volume_id) {
  VolumeDamage& damage = volumes_[volume_id];
  if (damage.unrepaired_ranges.IsEmpty() || HasIntactMember(volume_id, world_.GetCommittedRecord(volume_id)))
    return;
  CountRareBranch("world.sector_lost");
  for (const ByteRange range : std::exchange(damage.unrepaired_ranges, {}).GetRuns()) {
    for (uint64_t offset = range.offset; offset < range.end(); offset += kSectorSize)
      damage.lost_sectors[offset] = {world_.scheduler().GetTime()};
  }
}

void CorruptionTracker::RecordAcknowledgedWrite(VolumeId volume_id, ByteRange range,
                                                MonotonicTime arrival_time) {
  VolumeDamage& damage = volumes_[volume_id];
  auto& sectors = damage.lost_sectors;
  for (auto entry = sectors.lower_bound(range.offset); entry != sectors.lower_bound(range.end()); ++entry) {
    LostSector& sector = entry->second;
    if (sector.loss_time < arrival_time)
      sector.overwrite_time = std::min(sector.overwrite_time, world_.scheduler().GetTime());
  }
}

bool CorruptionTracker::HasLostSector(VolumeId volume_id, ByteRange range, MonotonicTime time) {
  UpdateLostSectors(volume_id);
  const auto& sectors = volumes_[volume_id].lost_sectors;
  return std::any_of(sectors.lower_bound(range.offset), sectors.lower_bound(range.end()),
                     [time](const auto& entry) { return entry.second.overwrite_time >= time; });
}

}  // namespace sidewinder
