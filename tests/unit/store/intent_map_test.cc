#include "store/intent_map.h"

#include <gmock/gmock.h>

#include "store/ranges.h"
#include "tests/simulation/simulated/random.h"

namespace sidewinder {
namespace {

constexpr uint64_t kSpaceSize = 256;

struct ByteState {
  std::optional<uint64_t> max_sequence;
  bool is_durable = false;
};

bool ContainsByte(const std::vector<ByteRange>& ranges, uint64_t offset) {
  return std::ranges::any_of(ranges, [&](ByteRange range) { return range.Overlaps({offset, 1}); });
}

// With one-byte regions, the map is exact unless `max_region_count` forces it to merge.
void CheckRandomOperations(uint64_t seed, size_t max_region_count) {
  SeededRandom random(seed);
  IntentMap map(1, max_region_count);
  std::vector<ByteState> bytes(kSpaceSize);
  for (uint64_t step = 0; step < 200; ++step) {
    const uint64_t length = random.DrawElement({1, 1, 1, 2, 5, 40});
    const ByteRange range{random.DrawInteger(0, kSpaceSize - length), length};
    const uint64_t sequence = step + random.DrawIndex(10);
    if (random.DrawBool(0.9)) {
      const ByteRange regions = map.AddRange(range, sequence);
      ASSERT_EQ(IntersectRanges(regions, range), range);
      for (ByteState& byte : std::span(bytes).subspan(range.offset, range.length)) {
        byte.max_sequence = std::max(byte.max_sequence.value_or(0), sequence);
      }
      if (random.DrawBool()) {
        map.MarkDurable(regions);
        for (ByteState& byte : std::span(bytes).subspan(regions.offset, regions.length))
          byte.is_durable = true;
      }
    } else {
      map.ClearRegions(sequence, [&](ByteRange region) { return region.Overlaps(range); });
      for (uint64_t offset = 0; offset < kSpaceSize; ++offset) {
        if (bytes[offset].max_sequence <= sequence && !range.Overlaps({offset, 1}))
          bytes[offset].max_sequence.reset();
      }
    }
    const std::vector<ByteRange> ranges = map.GetRanges();
    const std::vector<ByteRange> widened_ranges = map.GetRanges(2);
    ASSERT_LE(ranges.size(), max_region_count);
    ASSERT_LE(widened_ranges.size(), 2);
    for (uint64_t offset = 0; offset < kSpaceSize; ++offset) {
      const bool is_set = ContainsByte(ranges, offset);
      bytes[offset].is_durable &= is_set;
      ASSERT_TRUE(is_set || !bytes[offset].max_sequence);
      ASSERT_TRUE(!is_set || bytes[offset].max_sequence || max_region_count < kSpaceSize);
      ASSERT_TRUE(!is_set || ContainsByte(widened_ranges, offset));
      ASSERT_TRUE(!map.IsDurable({offset, 1}) || bytes[offset].is_durable);
    }
  }
}

TEST(IntentMapTest, MatchesAModel) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    for (const size_t max_region_count : {4, 32, 256}) {
      ASSERT_NO_FATAL_FAILURE(CheckRandomOperations(seed, max_region_count)) << "seed=" << seed;
    }
  }
}

TEST(IntentMapTest, RegainsItsPrecisionAfterAClear) {
  IntentMap map;
  map.AddRange({0, 500 * kGiB}, 1);
  EXPECT_EQ(map.AddRange({0, kSectorSize}, 1), (ByteRange{0, 32 * kMiB}));
  map.ClearRegions(1, [](ByteRange) { return false; });
  map.AddRange({0, kSectorSize}, 2);
  EXPECT_THAT(map.GetRanges(), testing::ElementsAre(ByteRange{0, kIntentUnitSize}));
}

}  // namespace
}  // namespace sidewinder
