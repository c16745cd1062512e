#pragma once

#include "base/range_set.h"
#include "protocol/frame.h"

namespace sidewinder {

// The part of an export's clone that has the snapshot's contents, and for which no space is reserved.
//
// An owner writes there only what the replica already has: a repair goes to every replica, and a resync may
// copy without comparing. So such a write succeeds without effect, except where a read has found damage.
class ReadOnlyRange {
 public:
  // The range is empty if `end_offset` is 0.
  explicit ReadOnlyRange(uint64_t end_offset) : end_offset_(end_offset) {}

  // An owner repairs the surroundings of a damaged sector too.
  void RecordDamagedRead(ByteRange range) {
    if (range.offset >= end_offset_) return;
    const uint64_t offset = AlignDown(range.offset, kMaxDataLength);
    repairable_ranges_.Add({offset, AlignUp(range.end(), kMaxDataLength) - offset});
  }

  // Returns how many bytes at the start of `request` must not be written.
  uint64_t GetIgnoredLength(const FrameHeader& request) const {
    if (request.offset >= end_offset_ || !request.IsWrite() || request.IsSnapshotAccess()) return 0;
    const ByteRange part = request.range().Intersect({0, end_offset_});
    return repairable_ranges_.GetRuns(part) == std::vector{part} ? 0 : part.length;
  }

 private:
  const uint64_t end_offset_;
  RangeSet repairable_ranges_;
};

}  // namespace sidewinder
