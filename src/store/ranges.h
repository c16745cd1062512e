#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "base/types.h"

namespace sidewinder {

// The smallest aligned range that contains `range`.
constexpr ByteRange AlignOutward(ByteRange range, uint64_t alignment) {
  const uint64_t offset = AlignDown(range.offset, alignment);
  return {offset, AlignUp(range.end(), alignment) - offset};
}

// The largest aligned range inside `range`, or an empty range inside it.
constexpr ByteRange AlignInward(ByteRange range, uint64_t alignment) {
  const uint64_t offset = std::min(AlignUp(range.offset, alignment), range.end());
  return {offset, AlignDown(range.end() - offset, alignment)};
}

// Splits `range` at the multiples of `alignment` and calls `visit` with each part.
template <typename Visitor>
void ForEachPart(ByteRange range, uint64_t alignment, Visitor visit) {
  for (uint64_t offset = range.offset; offset < range.end();) {
    const uint64_t end = std::min(AlignDown(offset, alignment) + alignment, range.end());
    visit(ByteRange{offset, end - offset});
    offset = end;
  }
}

// Calls `visit` with the non-empty parts of `range` before and after `inner_range`, which lies inside it.
template <typename Visitor>
void ForEachRemainder(ByteRange range, ByteRange inner_range, Visitor visit) {
  if (range.offset < inner_range.offset) visit(ByteRange{range.offset, inner_range.offset - range.offset});
  if (inner_range.end() < range.end()) visit(ByteRange{inner_range.end(), range.end() - inner_range.end()});
}

// Merges `range` with the last element if they touch. Ranges must be appended in order of offset.
inline void AppendRange(std::vector<ByteRange>& ranges, ByteRange range) {
  if (ranges.empty() || ranges.back().end() < range.offset) return ranges.push_back(range);
  ranges.back().length = std::max(ranges.back().end(), range.end()) - ranges.back().offset;
}

// One bit for each `bytes_per_bit` bytes that `range` touches, within an aligned group of 64 such bits.
// Requires a non-empty range that lies in one group.
constexpr uint64_t GetRangeMask(ByteRange range, uint64_t bytes_per_bit) {
  const uint64_t first_bit = range.offset / bytes_per_bit % 64;
  const uint64_t last_bit = (range.end() - 1) / bytes_per_bit % 64;
  return ~uint64_t{0} << first_bit & ~uint64_t{0} >> (63 - last_bit);
}

// Calls `visit` with the byte range of each run of set bits, in ascending order.
template <typename Visitor>
void ForEachBitRun(uint64_t mask, uint64_t bytes_per_bit, Visitor visit) {
  while (mask != 0) {
    const int first_bit = std::countr_zero(mask);
    const ByteRange run{first_bit * bytes_per_bit, std::countr_one(mask >> first_bit) * bytes_per_bit};
    mask &= mask + (uint64_t{1} << first_bit);
    visit(run);
  }
}

}  // namespace sidewinder
