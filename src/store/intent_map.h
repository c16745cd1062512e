#pragma once

#include <vector>

#include "absl/container/btree_map.h"
#include "absl/functional/function_ref.h"
#include "base/types.h"
#include "store/journal_format.h"

namespace sidewinder {

// The parts of one replica that were written since they were last cleared: a sparse bitmap with one bit per
// unit, cleared in regions of 64 units. Units double in size whenever there would be more than
// `max_region_count` regions, and shrink again after a clear. See journal/intent-granularity.md.
// A map with units below kIntentUnitSize lists as many long ranges beside the bitmap, so that discards do not
// widen the writes.
class IntentMap {
 public:
  static constexpr size_t kDefaultMaxRegionCount = 32768;

  // `min_unit_size` is a power of two. `max_region_count` is at least 4.
  IntentMap(uint64_t min_unit_size, size_t max_region_count);
  IntentMap() : IntentMap(kIntentUnitSize, kDefaultMaxRegionCount) {}

  uint64_t min_unit_size() const { return min_unit_size_; }
  // `min_unit_size` is a power of two.
  void SetMinUnitSize(uint64_t min_unit_size);
  // True if the map may include units of min_unit_size() that no range touched. Ends when it becomes empty.
  bool is_widened() const { return is_widened_; }
  // For a map that was filled from a widened list.
  void MarkWidened() { is_widened_ = !regions_.empty() || !long_ranges_.empty(); }

  // Returns `range` extended to whole units.
  ByteRange AddRange(ByteRange range, uint64_t sequence);
  // Removes each region that has no sequence above `sequence`, unless `is_busy` returns true for it.
  // Returns how many were removed.
  size_t ClearRegions(uint64_t sequence, absl::FunctionRef<bool(ByteRange)> is_busy);

  // Sorted and disjoint. Widens the ranges until there are at most `max_range_count`, which is at least 1.
  std::vector<ByteRange> GetRanges(size_t max_range_count = SIZE_MAX) const;

 private:
  struct Region {
    uint64_t max_sequence = 0;
    uint64_t written_units = 0;
  };

  struct LongRange {
    ByteRange range;
    uint64_t sequence = 0;
  };

  uint64_t GetRegionSize() const { return 64 * unit_size_; }
  void AddToBitmap(ByteRange range, uint64_t sequence);
  // As ClearRegions, but keeps only the busy parts of a range.
  size_t ClearLongRanges(uint64_t sequence, absl::FunctionRef<bool(ByteRange)> is_busy);
  // Returns how many ranges the bitmap has if each aligned group of `group_size` units is set as a whole.
  size_t CountBitmapRanges(int group_size) const;
  std::vector<ByteRange> GetBitmapRanges(size_t max_range_count) const;
  void SetBits(ByteRange range, uint64_t sequence);
  void ShrinkUnits();
  void ChangeUnitSize(uint64_t unit_size);

  uint64_t min_unit_size_;
  size_t max_region_count_;
  uint64_t unit_size_;
  bool is_widened_ = false;
  absl::btree_map<uint64_t, Region> regions_;  // By offset.
  std::vector<LongRange> long_ranges_;
};

}  // namespace sidewinder
