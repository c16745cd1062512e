#include "mirror/io/range_index.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "protocol/frame.h"

namespace sidewinder {
namespace {

TEST(RangeIndexTest, FindsTheSameOverlapsAsALinearSearch) {
  constexpr uint64_t kUnitSize = kMaxDataLength / 4;
  std::mt19937_64 random_engine(1);
  const auto generate_range = [&] {
    return ByteRange{random_engine() % 64 * kUnitSize, (1 + random_engine() % 6) * kUnitSize};
  };
  RangeIndex index;
  std::map<uint64_t, ByteRange> ranges;
  for (uint64_t sequence = 1; sequence < 5000; ++sequence) {
    ranges[sequence] = generate_range();
    index.AddRange(ranges[sequence], sequence);
    if (ranges.size() > 50) {
      const auto removed = ranges.extract(std::next(ranges.begin(), random_engine() % ranges.size()));
      index.RemoveRange(removed.mapped(), removed.key());
    }
    const ByteRange query = generate_range();
    RangeIndex::SequenceList expected_sequences;
    for (const auto& [other_sequence, range] : ranges) {
      if (range.Overlaps(query)) expected_sequences.push_back(other_sequence);
    }
    ASSERT_EQ(index.FindOverlaps(query), expected_sequences);
  }
}

}  // namespace
}  // namespace sidewinder
