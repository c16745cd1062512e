#include "tests/simulation/world/intact_copy_tracker.h"

#include <fmt/core.h>

#include "tests/simulation/world/world.h"

namespace sidewinder {

void IntactCopyTracker::RecordWriteStart(VolumeId volume_id, ByteRange range, uint64_t write_id) {
  constexpr size_t kMaxRecentWriteCount = 64;
  VolumeCopies& copies = volumes_[volume_id];
  copies.recent_writes[write_id] = range;
  if (copies.recent_writes.size() > kMaxRecentWriteCount)
    copies.recent_writes.erase(copies.recent_writes.begin());
  copies.data_ranges.Remove(range);
  for (auto& [replica_id, ranges] : copies.stale_ranges) ranges.Remove(range);
}

void IntactCopyTracker::RecordAcknowledgedData(VolumeId volume_id, ByteRange range, uint64_t write_id) {
  VolumeCopies& copies = volumes_[volume_id];
  const auto overlaps = [&](const auto& entry) { return entry.second.Overlaps(range); };
  if (copies.recent_writes.contains(write_id) &&
      std::none_of(copies.recent_writes.upper_bound(write_id), copies.recent_writes.end(), overlaps))
    copies.data_ranges.Add(range);
}

void IntactCopyTracker::RecordCommit(VolumeId volume_id, const pb::MembershipRecord& record) {
  VolumeCopies& copies = volumes_[volume_id];
  for (const ReplicaId replica_id : world_.GetCommittedRecord(volume_id).in_sync_replica_ids()) {
    if (!IsInSync(record, replica_id)) copies.stale_ranges[replica_id] = copies.data_ranges;
  }
  for (const ReplicaId replica_id : record.in_sync_replica_ids()) copies.stale_ranges.erase(replica_id);
}

void IntactCopyTracker::RecordReply(VolumeId volume_id, ReplicaId replica_id, const FrameHeader& reply,
                                    bool is_disk_corrupt) {
  if (!reply.IsUnreadableWrite() || reply.status != FrameStatus::kOk) return;
  VolumeCopies& copies = volumes_[volume_id];
  copies.data_ranges.Remove(reply.range());
  if (is_disk_corrupt || world_.IsDamaged(replica_id) ||
      !copies.stale_ranges[replica_id].Overlaps(reply.range()))
    return;
  world_.ReportViolation(fmt::format("last copy destroyed: vol{} replica_id={:016x} offset={} length={}",
                                     volume_id, replica_id, reply.offset, reply.length));
}

}  // namespace sidewinder
