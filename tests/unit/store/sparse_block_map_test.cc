#include "store/sparse_block_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

namespace sidewinder {
namespace {

TEST(SparseBlockMapTest, MatchesAnOrderedMap) {
  constexpr uint64_t kBlockCount = 300;
  using Values = std::vector<std::pair<uint64_t, int>>;
  std::mt19937_64 random(1);
  SparseBlockMap<int> map;
  std::map<uint64_t, int> expected;
  const auto draw_offset = [&] { return random() % kBlockCount * kBlockSize; };
  for (int step = 1; step <= 5000; ++step) {
    const uint64_t offset = draw_offset();
    const ByteRange range{offset, (1 + random() % (step % 20 == 0 ? 150 : 4)) * kBlockSize};
    if (step % 4 == 0) {
      map.EraseRange(range);
      expected.erase(expected.lower_bound(range.offset), expected.lower_bound(range.end()));
    } else {
      const auto [value, is_new] = map.FindOrCreateValue(offset);
      ASSERT_EQ(is_new, !expected.contains(offset));
      ASSERT_EQ(*value, expected[offset]);
      *value = expected[offset] = step;
    }

    const ByteRange listed_range{draw_offset(), draw_offset()};
    Values values;
    map.ForEachValue(listed_range,
                     [&](uint64_t block_offset, int value) { values.emplace_back(block_offset, value); });
    ASSERT_EQ(values,
              Values(expected.lower_bound(listed_range.offset), expected.lower_bound(listed_range.end())));
    ASSERT_EQ(map.FindValue(listed_range.offset) != nullptr, expected.contains(listed_range.offset));
    std::set<uint64_t> group_offsets;
    for (const auto& [block_offset, value] : expected)
      group_offsets.insert(AlignDown(block_offset, kBlockGroupSize));
    ASSERT_EQ(map.ListGroupOffsets(), std::vector(group_offsets.begin(), group_offsets.end()));
  }
}

}  // namespace
}  // namespace sidewinder
