#pragma once

#include <map>
#include <span>
#include <vector>

#include "base/types.h"

namespace sidewinder {

// An exact set of bytes, for few and scattered ranges. Unlike BlockSet, it does not round to blocks.
class RangeSet {
 public:
  RangeSet() = default;
  explicit RangeSet(std::span<const ByteRange> ranges);

  void Add(ByteRange range);
  // Returns the number of bytes that left the set.
  uint64_t Remove(ByteRange range);
  void Remove(const RangeSet& other);
  void Intersect(const RangeSet& other);

  bool IsEmpty() const { return offsets_by_end_.empty(); }
  bool Overlaps(ByteRange range) const { return !GetRuns(range).empty(); }
  // Returns the maximal runs in order, clipped to `range`.
  std::vector<ByteRange> GetRuns(ByteRange range = {0, UINT64_MAX}) const;

 private:
  std::map<uint64_t, uint64_t> offsets_by_end_;
};

}  // namespace sidewinder
