#include "mirror/membership/open_state.h"

#include <algorithm>

#include "base/check.h"
#include "protocol/messages.h"

namespace sidewinder {

bool OpenState::NamesCurrentMount(const MarkList& marks) const {
  return FindMark(marks, replica_id_).value_or(WriteMark{}).mount_id == mount_history_.back().mount_id;
}

// A read-only mount may have found a checkpoint or journal records that only the disk's cache holds.
WriteMark OpenState::GetOpenMark() const {
  return EndsWithReadOnlyMount(mount_history_) ? WriteMark{} : mount_history_.back();
}

RangeSet OpenState::FindUnflushedRanges(const WriteMark& acknowledged_mark) const {
  RangeSet ranges;
  if (!EndsWithReadOnlyMount(mount_history_)) return ranges;
  const WriteMark& last_mark = mount_history_.rbegin()[1];
  // A server of release 2.0.1 gives only the order of the records.
  const bool is_listed = reply_.has_unflushed_writes();
  const auto& writes = (is_listed ? reply_.unflushed_writes() : reply_.replayed_writes()).writes();
  const uint64_t unproven_count = CountUnprovenRecords(acknowledged_mark, last_mark);
  uint64_t remaining_count = writes.size();
  for (const auto& write : writes) {
    const bool is_proven = is_listed ? IsRecordInMark(acknowledged_mark, last_mark.mount_id, write.sequence())
                                     : remaining_count-- > unproven_count;
    const ByteRange range{write.offset(), write.length()};
    if (!is_proven && range.length > 0 && range.IsAligned(kSectorSize) && range.FitsIn(kMaxVolumeSize))
      ranges.Add(range);
  }
  return ranges;
}

void OpenState::RecordOpen(pb::OpenReply reply) {
  SW_CHECK(!reply.mount_history().empty());
  reply_ = std::move(reply);
  reply_.clear_intent_ranges();
  mount_history_.clear();
  for (const pb::WriteMark& last_mark : reply_.mount_history())
    mount_history_.push_back(DecodeMark(last_mark));
}

}  // namespace sidewinder
