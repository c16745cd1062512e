#include "replica/write_trackers.h"

#include "protocol/messages.h"

namespace sidewinder {
namespace {

constexpr size_t kMaxTrackerCount = 2 * kMaxReplicaCount;
// Bounds an open reply. Ranges are widened to fit.
constexpr size_t kMaxTrackedRangeCount = 65536;

}  // namespace

void WriteTrackers::ApplyCheckpoint(const pb::ResyncCheckpoint& checkpoint) {
  const ReplicaId target_id = checkpoint.target_replica_id();
  auto candidate = trackers_.extract({target_id, State::kCandidate});
  if (candidate && checkpoint.equal_end_offset() > 0 && candidate.mapped().id == checkpoint.previous_id()) {
    candidate.mapped().equal_end_offset = checkpoint.equal_end_offset();
    trackers_[{target_id, State::kConfirmed}] = std::move(candidate.mapped());
  }
  // Only the trackers of targets that have left the volume can fill the table.
  if (trackers_.size() >= kMaxTrackerCount)
    std::erase_if(trackers_, [&](const auto& entry) { return entry.first.first != target_id; });
  trackers_[{target_id, State::kCandidate}].id = checkpoint.next_id();
}

void WriteTrackers::RecordWrite(ByteRange range) {
  for (auto& [key, tracker] : trackers_) tracker.written_ranges.AddRange(range, 0);
}

google::protobuf::RepeatedPtrField<pb::WriteTracker> WriteTrackers::GetReports() const {
  google::protobuf::RepeatedPtrField<pb::WriteTracker> reports;
  for (const auto& [key, tracker] : trackers_) {
    pb::WriteTracker& report = *reports.Add();
    report.set_id(tracker.id);
    report.set_target_replica_id(key.first);
    report.set_equal_end_offset(tracker.equal_end_offset);
    *report.mutable_written_ranges() = EncodeRanges(tracker.written_ranges.GetRanges(kMaxTrackedRangeCount));
  }
  return reports;
}

}  // namespace sidewinder
