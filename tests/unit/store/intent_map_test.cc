#include "store/intent_map.h"

#include <gmock/gmock.h>

#include "store/ranges.h"
#include "tests/simulation/simulated/random.h"

namespace sidewinder {
namespace {

constexpr uint64_t kSpaceSize = 1024;
constexpr uint64_t kRegionSize = 64;

struct ByteState {
  std::optional<uint64_t> max_sequence;
};

bool ContainsByte(const std::vector<ByteRange>& ranges, uint64_t offset) {
  return std::ranges::any_of(ranges, [&](ByteRange range) { return range.Overlaps({offset, 1}); });
}

void ClearModel(std::vector<ByteState>& bytes, uint64_t sequence, ByteRange busy_range,
                uint64_t region_size) {
  ForEachPart({0, kSpaceSize}, region_size, [&](ByteRange region) {
    const auto region_bytes = std::span(bytes).subspan(region.offset, region.length);
    auto is_later = [&](const ByteState& byte) { return byte.max_sequence > sequence; };
    if (region.Overlaps(busy_range) || std::ranges::any_of(region_bytes, is_later)) return;
    for (ByteState& byte : region_bytes) byte.max_sequence.reset();
  });
}

// With one-byte units, the map is exact unless `max_region_count` forces larger ones.
void CheckRandomOperations(uint64_t seed, size_t max_region_count) {
  SeededRandom random(seed);
  IntentMap map(1, max_region_count);
  const bool is_exact = max_region_count * kRegionSize >= kSpaceSize;
  std::vector<ByteState> bytes(kSpaceSize);
  for (uint64_t step = 0; step < 200; ++step) {
    const uint64_t length = random.DrawElement({1, 1, 1, 2, 5, 100});
    const ByteRange range{random.DrawInteger(0, kSpaceSize - length), length};
    const uint64_t sequence = step + random.DrawIndex(10);
    if (random.DrawBool(0.9)) {
      const ByteRange regions = map.AddRange(range, sequence);
      ASSERT_EQ(regions.Intersect(range), range);
      for (ByteState& byte : std::span(bytes).subspan(range.offset, range.length)) {
        byte.max_sequence = std::max(byte.max_sequence.value_or(0), sequence);
      }
    } else {
      map.ClearRegions(sequence, [&](ByteRange region) { return region.Overlaps(range); });
      ClearModel(bytes, sequence, range, is_exact ? kRegionSize : 1);
    }
    const std::vector<ByteRange> ranges = map.GetRanges();
    const std::vector<ByteRange> widened_ranges = map.GetRanges(2);
    ASSERT_LE(ranges.size(), max_region_count * kRegionSize / 2);
    ASSERT_LE(widened_ranges.size(), 2);
    for (uint64_t offset = 0; offset < kSpaceSize; ++offset) {
      const bool is_set = ContainsByte(ranges, offset);
      ASSERT_TRUE(is_set || !bytes[offset].max_sequence);
      ASSERT_TRUE(!is_set || bytes[offset].max_sequence || !is_exact);
      ASSERT_TRUE(!is_set || ContainsByte(widened_ranges, offset));
    }
  }
}

TEST(IntentMapTest, MatchesAModel) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    for (const size_t max_region_count : {4, 8, 16}) {
      ASSERT_NO_FATAL_FAILURE(CheckRandomOperations(seed, max_region_count)) << "seed=" << seed;
    }
  }
}

TEST(IntentMapTest, LargeRangeTakesUnitsOfABlock) {
  IntentMap map(kSectorSize, IntentMap::kDefaultMaxRegionCount);
  // Fills the list of long ranges.
  for (size_t count = 0; count < IntentMap::kDefaultMaxRegionCount; ++count) map.AddRange({kGiB, kGiB}, 1);
  EXPECT_EQ(map.AddRange({kSectorSize, kMiB}, 1), (ByteRange{kSectorSize, kMiB}));
  EXPECT_EQ(map.AddRange({kSectorSize, kGiB - kSectorSize}, 1), (ByteRange{0, kGiB}));
}

TEST(IntentMapTest, DiscardsDoNotWidenWrites) {
  constexpr ByteRange kWrite{kSectorSize, kSectorSize};
  constexpr ByteRange kDiscards{kGiB + kSectorSize, 100 * kGiB};
  IntentMap map(kSectorSize, IntentMap::kDefaultMaxRegionCount);
  ForEachPart(kDiscards, kGiB, [&](ByteRange part) { map.AddRange(part, 1); });
  map.AddRange(kWrite, 2);
  EXPECT_THAT(map.GetRanges(), testing::ElementsAre(kWrite, kDiscards));
  ASSERT_THAT(map.GetRanges(1), testing::SizeIs(1));
  EXPECT_EQ(map.GetRanges(1).front().Intersect({0, kDiscards.end()}), (ByteRange{0, kDiscards.end()}));
  map.SetMinUnitSize(kIntentUnitSize);
  EXPECT_THAT(map.GetRanges(),
              testing::ElementsAre(ByteRange{0, kIntentUnitSize}, AlignOutward(kDiscards, kIntentUnitSize)));
}

TEST(IntentMapTest, ClearKeepsOnlyTheLaterAndBusyPartsOfDiscards) {
  constexpr ByteRange kBusyRegion{5 * kMiB, 64 * kSectorSize};
  constexpr ByteRange kLaterDiscard{2 * kGiB, kGiB};
  IntentMap map(kSectorSize, IntentMap::kDefaultMaxRegionCount);
  map.AddRange({0, kGiB}, 1);
  map.AddRange(kLaterDiscard, 2);
  map.ClearRegions(1, [&](ByteRange range) { return range.Overlaps(kBusyRegion); });
  EXPECT_THAT(map.GetRanges(), testing::ElementsAre(kBusyRegion, kLaterDiscard));
  EXPECT_EQ(map.ClearRegions(2, [](ByteRange) { return false; }), 2);
  EXPECT_THAT(map.GetRanges(), testing::IsEmpty());
}

TEST(IntentMapTest, RegainsItsPrecisionAfterAClear) {
  IntentMap map;
  map.AddRange({0, 500 * kGiB}, 1);
  EXPECT_EQ(map.AddRange({0, kSectorSize}, 1), (ByteRange{0, 256 * kKiB}));
  map.ClearRegions(1, [](ByteRange) { return false; });
  map.AddRange({0, kSectorSize}, 2);
  EXPECT_THAT(map.GetRanges(), testing::ElementsAre(ByteRange{0, kIntentUnitSize}));
}

TEST(IntentMapTest, ListIsWidenedOnlyAsFarAsItsLengthRequires) {
  IntentMap map(kBlockSize, IntentMap::kDefaultMaxRegionCount);
  for (const uint64_t block_index : {0, 2, 9, 63, 64, 127})
    map.AddRange({block_index * kBlockSize, kBlockSize}, 1);
  const auto make_blocks = [](uint64_t index, uint64_t count) {
    return ByteRange{index * kBlockSize, count * kBlockSize};
  };
  EXPECT_THAT(map.GetRanges(5), testing::ElementsAre(make_blocks(0, 1), make_blocks(2, 1), make_blocks(9, 1),
                                                     make_blocks(63, 2), make_blocks(127, 1)));
  EXPECT_THAT(map.GetRanges(4), testing::ElementsAre(make_blocks(0, 4), make_blocks(8, 2), make_blocks(62, 4),
                                                     make_blocks(126, 2)));
  EXPECT_THAT(map.GetRanges(3),
              testing::ElementsAre(make_blocks(0, 16), make_blocks(56, 16), make_blocks(120, 8)));
}

}  // namespace
}  // namespace sidewinder
