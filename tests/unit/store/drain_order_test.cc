// The order of write-back during a checkpoint's drain.

#include <gtest/gtest.h>

#include "store/write_back_cache.h"
#include "tests/unit/store/store_harness.h"

namespace sidewinder {
namespace {

// A checkpoint that waits for the whole backlog reports no progress, so its pacer admits no write meanwhile.
TEST(DrainOrderTest, UndrainedBlockWhoseHoldEndsPrecedesTheBacklog) {
  constexpr size_t kBacklogBlockCount = 2000;
  StoreHarness harness({.size = 64 * kGiB});
  harness.disk->options().min_latency = harness.disk->options().max_latency = 10ms;
  RetryingDisk disk(*harness.loop, *harness.disk);
  disk.RetryOnError([](const absl::Status&) {});
  WriteBackCache cache(disk, 64 * kMiB, /*max_retained_count=*/0);
  const Buffer block = Buffer::AllocateZeroed(kBlockSize);

  cache.InsertData({0, kBlockSize}, block, /*split_mask=*/1);
  cache.StartDrain(/*min_concurrency=*/0);
  for (size_t index = 1; index <= kBacklogBlockCount; ++index)
    cache.InsertData({index * kBlockGroupSize, kBlockSize}, block, /*split_mask=*/0);
  cache.StartWriteBack();
  ASSERT_EQ(cache.GetBlockCounts().held, 1U);

  cache.InsertData({0, kBlockSize}, block, /*split_mask=*/0);
  ASSERT_TRUE(harness.scheduler.RunUntil([&] { return cache.GetBlockCounts().undrained == 0; }, 60s));
  EXPECT_GT(cache.GetBlockCounts().unwritten, kBacklogBlockCount * 9 / 10);
}

}  // namespace
}  // namespace sidewinder
