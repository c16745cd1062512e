#include "store/cached_runs.h"

#include <gtest/gtest.h>

#include "tests/unit/store/store_harness.h"

namespace sidewinder {
namespace {

constexpr ByteRange kTestedGroup{3 * kBlockGroupSize, kBlockGroupSize};
constexpr uint64_t kGroupSectorCount = kBlockGroupSize / kSectorSize;

size_t GetSectorIndex(uint64_t offset) { return (offset - kTestedGroup.offset) / kSectorSize; }

// The first byte of each sector of the group, or 0 where nothing is cached.
std::vector<uint8_t> ListSectorValues(const CachedRuns& runs) {
  std::vector<uint8_t> values(kGroupSectorCount);
  runs.ForEachRun(kTestedGroup, [&](const CachedRun& run) {
    for (uint64_t offset = 0; offset < run.data.size(); offset += kSectorSize) {
      if ((run.sector_mask >> (offset % kBlockSize / kSectorSize) & 1) != 0)
        values[GetSectorIndex(run.offset + offset)] = run.data.data()[offset];
    }
  });
  return values;
}

TEST(CachedRunsTest, MatchesAModel) {
  SeededRandom random(1);
  CachedRuns runs;
  std::vector<uint8_t> expected_values(kGroupSectorCount);
  const auto get_values = [&](ByteRange range) {
    return std::span(expected_values).subspan(GetSectorIndex(range.offset), range.length / kSectorSize);
  };
  for (int step = 0; step < 5000; ++step) {
    const uint64_t offset = kTestedGroup.offset + random.DrawIndex(kGroupSectorCount) * kSectorSize;
    const ByteRange range = kTestedGroup.Intersect({offset, random.DrawInteger(1, 40) * kSectorSize});
    const ByteRange blocks = AlignOutward(range, kBlockSize);
    Buffer data = Buffer::Allocate(blocks.length);
    for (uint64_t index = 0; index < data.size(); index += kSectorSize)
      data.data()[index] = random.DrawInteger(1, 255);
    if (random.DrawBool(0.6)) {
      runs.StoreSectors(range, data);
      for (uint64_t index = range.offset; index < range.end(); index += kSectorSize)
        expected_values[GetSectorIndex(index)] = data.data()[index - blocks.offset];
    } else if ((runs.partial_mask() & GetRangeMask({offset, 1}, kBlockSize)) != 0) {
      runs.CompleteBlock(blocks.offset, CreateFilledBuffer(kBlockSize, 1));
      std::ranges::replace(get_values({blocks.offset, kBlockSize}), 0, 1);
    } else {
      runs.EraseRange(blocks);
      std::ranges::fill(get_values(blocks), 0);
    }

    ASSERT_EQ(ListSectorValues(runs), expected_values) << "step=" << step;
    ForEachPart(kTestedGroup, kBlockSize, [&](ByteRange block) {
      const uint64_t missing_size = std::ranges::count(get_values(block), 0) * kSectorSize;
      const uint64_t mask = GetRangeMask(block, kBlockSize);
      ASSERT_EQ((runs.cached_mask() & mask) != 0, missing_size < kBlockSize);
      ASSERT_EQ((runs.partial_mask() & mask) != 0, missing_size % kBlockSize != 0);
    });
  }
}

}  // namespace
}  // namespace sidewinder
