#include "mirror/repair/block_set.h"

#include <random>

#include "gtest/gtest.h"

namespace sidewinder {
namespace {

// Spans several bitmap containers of 65,536 blocks.
constexpr uint64_t kBlockCount = 200'000;
constexpr uint64_t kSize = kBlockCount * kBlockSize;

ByteRange DrawRange(std::mt19937_64& random) {
  const uint64_t offset = random() % (kSize / kSectorSize) * kSectorSize;
  const uint64_t max_sector_count = uint64_t{1} << (random() % 21);
  return {offset, std::min((1 + random() % max_sector_count) * kSectorSize, kSize - offset)};
}

std::vector<ByteRange> GetModelRuns(const std::vector<bool>& model) {
  std::vector<ByteRange> runs;
  for (uint64_t block = 0; block < kBlockCount; ++block) {
    if (!model[block]) continue;
    if (block == 0 || !model[block - 1]) runs.push_back({block * kBlockSize, 0});
    runs.back().length += kBlockSize;
  }
  return runs;
}

TEST(BlockSetTest, MatchesAPlainBitmapUnderRandomOperations) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    BlockSet blocks;
    std::vector<bool> model(kBlockCount);
    for (int step = 0; step < 400; ++step) {
      const ByteRange range = DrawRange(random);
      const auto touched_begin = model.begin() + range.offset / kBlockSize;
      const auto touched_end = model.begin() + AlignUp(range.end(), kBlockSize) / kBlockSize;
      const auto covered_begin = model.begin() + AlignUp(range.offset, kBlockSize) / kBlockSize;
      const auto covered_end = std::max(covered_begin, model.begin() + range.end() / kBlockSize);
      ASSERT_EQ(blocks.Overlaps(range), std::find(touched_begin, touched_end, true) != touched_end);
      const BlockSet operand(std::span(&range, 1));
      const uint64_t operation = random() % 5;
      if (operation == 0) blocks.Add(range);
      if (operation == 1) blocks.Add(operand);
      if (operation == 2) blocks.Remove(operand);
      if (operation == 3) {
        BlockSet complement;
        complement.Add({0, kSize});
        complement.Remove(operand);
        blocks.Intersect(complement);
      }
      if (operation == 4) {
        blocks.Remove(range);
        std::fill(covered_begin, covered_end, false);
      } else {
        std::fill(touched_begin, touched_end, operation < 2);
      }
    }
    ASSERT_EQ(blocks.Clone().GetRuns({0, kSize}), GetModelRuns(model));
    ASSERT_EQ(blocks.GetByteCount(), std::count(model.begin(), model.end(), true) * kBlockSize);
  }
}

TEST(BlockSetTest, FindsRunsAmongDenseScatteredBlocks) {
  std::mt19937_64 random(1);
  BlockSet blocks;
  std::vector<bool> model(kBlockCount);
  for (int step = 0; step < 150'000; ++step) {
    const uint64_t block = random() % kBlockCount;
    const ByteRange range{block * kBlockSize, kBlockSize};
    ASSERT_EQ(blocks.Overlaps(range), model[block]);
    model[block] = step % 4 != 0;
    model[block] ? blocks.Add(range) : blocks.Remove(range);
  }
  EXPECT_EQ(blocks.GetRuns({0, kSize}), GetModelRuns(model));
}

TEST(BlockSetTest, CutsRunsAtMultiplesOfTheMaximumLength) {
  BlockSet blocks;
  blocks.Add({kMaxVolumeSize - kMiB - kBlockSize, kMiB + kBlockSize});
  EXPECT_EQ(blocks.FindRun(0, kMiB), (ByteRange{kMaxVolumeSize - kMiB - kBlockSize, kBlockSize}));
  EXPECT_EQ(blocks.FindRun(kMaxVolumeSize - kMiB, kMiB), (ByteRange{kMaxVolumeSize - kMiB, kMiB}));
  EXPECT_EQ(blocks.FindRun(kMaxVolumeSize, kMiB), std::nullopt);
}

// Measuring the whole run takes milliseconds per call, and the clipped one under a microsecond.
TEST(BlockSetTest, GetRunsDoesNotMeasureARunBeyondTheRange) {
  BlockSet blocks;
  blocks.Add({0, kMaxVolumeSize});
  const std::clock_t start_time = std::clock();
  for (uint64_t offset = 0; offset < 2000 * kMiB; offset += kMiB) {
    const ByteRange range{offset, kBlockSize};
    ASSERT_EQ(blocks.GetRuns(range), std::vector{range});
  }
  EXPECT_LT(std::clock() - start_time, CLOCKS_PER_SEC / 2);
}

}  // namespace
}  // namespace sidewinder
