#include "mirror/io/range_index.h"

#include <algorithm>

#include "protocol/frame.h"

namespace sidewinder {
namespace {

constexpr uint64_t kLongRangeOffset = UINT64_MAX;  // Sorts long ranges after all others.

}  // namespace

RangeIndex::Key RangeIndex::MakeKey(ByteRange range, uint64_t sequence) {
  return {range.length > kMaxDataLength ? kLongRangeOffset : range.offset, sequence};
}

RangeIndex::SequenceList RangeIndex::FindOverlaps(ByteRange range) const {
  SequenceList sequences;
  const auto add_overlaps = [&](uint64_t first_offset, uint64_t last_offset) {
    for (auto entry = ranges_.lower_bound(Key{first_offset, 0});
         entry != ranges_.end() && entry->first.first <= last_offset; ++entry) {
      if (entry->second.Overlaps(range)) sequences.push_back(entry->first.second);
    }
  };
  add_overlaps(range.offset - std::min(range.offset, kMaxDataLength), range.end());
  add_overlaps(kLongRangeOffset, kLongRangeOffset);
  if (!std::ranges::is_sorted(sequences)) std::ranges::sort(sequences);
  return sequences;
}

}  // namespace sidewinder
