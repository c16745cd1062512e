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
  // Without that list, nothing proves that any replayed write is durable.
  const bool is_listed = reply_.has_unflushed_writes();
  for (const auto& write : (is_listed ? reply_.unflushed_writes() : reply_.replayed_writes()).writes()) {
    const ByteRange range{write.offset(), write.length()};
    if (range.length == 0 || !range.IsAligned(kSectorSize) || !range.FitsIn(kMaxVolumeSize)) continue;
    if (!is_listed ||
        !IsRecordInMark(acknowledged_mark, mount_history_.rbegin()[1].mount_id, write.sequence()))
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
