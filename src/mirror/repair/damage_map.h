#pragma once

#include <optional>

#include "base/range_set.h"
#include "base/time.h"
#include "protocol/frame.h"

namespace sidewinder {

// The sectors of one replica that were damaged when last seen, derived from its replies alone. A reply can be
// out of date, so this decides what to repair and report, never what to return or store.
class DamageMap {
 public:
  // Returns true if the map may have changed.
  bool RecordReply(const FrameHeader& request, const Frame& reply);

  // Notes that the disk had no space for a rewrite of `range`.
  void RecordSkippedRepair(ByteRange range, MonotonicTime current_time) {
    if (damaged_ranges_.Overlaps(range)) skipped_repair_time_ = current_time;
  }
  std::optional<MonotonicTime> skipped_repair_time() const { return skipped_repair_time_; }

  // Returns the damaged sectors that were overwritten since the last call.
  RangeSet TakeRepairedRanges() { return std::exchange(repaired_ranges_, {}); }
  const RangeSet& damaged_ranges() const { return damaged_ranges_; }
  // The damaged sectors that may become readable again without a write.
  const RangeSet& temporary_ranges() const { return temporary_ranges_; }

 private:
  RangeSet damaged_ranges_;
  RangeSet temporary_ranges_;
  RangeSet repaired_ranges_;
  std::optional<MonotonicTime> skipped_repair_time_;
};

// Requires that `reply` has the status kDamaged.
bool MayDamageBeTemporary(const Frame& reply);

}  // namespace sidewinder
