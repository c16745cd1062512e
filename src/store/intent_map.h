#pragma once

#include <vector>

#include "absl/container/btree_map.h"
#include "absl/functional/function_ref.h"
#include "base/types.h"
#include "store/journal_format.h"

namespace sidewinder {

// The regions of one replica that were written since they were last cleared. Regions double in size whenever
// there would be more than `max_region_count`, and shrink again after a clear, so memory is bounded and a
// lightly written replica stays precise. See journal/intent-granularity.md.
class IntentMap {
 public:
  static constexpr size_t kDefaultMaxRegionCount = 16384;

  // `min_region_size` is a power of two. `max_region_count` is at least 4.
  IntentMap(uint64_t min_region_size, size_t max_region_count);
  IntentMap() : IntentMap(kIntentUnitSize, kDefaultMaxRegionCount) {}

  // Returns `range` extended to whole regions.
  ByteRange AddRange(ByteRange range, uint64_t sequence);
  // Records that a mount would report all of `range`.
  void MarkDurable(ByteRange range);
  // Removes each region that has no sequence above `sequence`, unless `is_busy` returns true for it.
  // Returns how many were removed.
  size_t ClearRegions(uint64_t sequence, absl::FunctionRef<bool(ByteRange)> is_busy);

  bool ContainsOffset(uint64_t offset) const { return regions_.contains(offset / region_size_); }
  bool IsDurable(ByteRange range) const;
  // Sorted and disjoint. Widens the ranges until there are at most `max_range_count`, which is at least 1.
  std::vector<ByteRange> GetRanges(size_t max_range_count = SIZE_MAX) const;

 private:
  struct Region {
    uint64_t max_sequence = 0;
    bool is_durable = false;
  };

  void MergeRegions();
  void SplitRegions();

  uint64_t min_region_size_;
  size_t max_region_count_;
  uint64_t region_size_;
  absl::btree_map<uint64_t, Region> regions_;  // By offset / region_size_.
};

}  // namespace sidewinder
