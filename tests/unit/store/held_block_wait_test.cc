// The longest wait of misaligned writes whose held blocks fill the cache of a disk with high latency.

#include <gtest/gtest.h>

#include "store/ranges.h"
#include "tests/unit/store/store_harness.h"

namespace sidewinder {
namespace {

TEST(HeldBlockWaitTest, LargeMisalignedWritesKeepMovingDuringACheckpoint) {
  constexpr ReplicaId kReplicaId = 7;
  constexpr uint64_t kReplicaSize = 512 * kMiB;
  constexpr uint64_t kWriteSize = 128 * kKiB;
  constexpr int kQueueDepth = 128;
  StoreHarness harness({.size = 64 * kGiB});
  ASSERT_TRUE(harness.Format().ok() && harness.Mount().ok() && harness.CreateReplica(kReplicaId).ok());
  const Buffer zeroes = Buffer::AllocateZeroed(kMiB);  // The simulated disk stores them without memory.
  ForEachPart({0, kReplicaSize + kMiB}, kMiB,
              [&](ByteRange part) { ASSERT_TRUE(harness.Write(kReplicaId, part.offset, zeroes).ok()); });
  harness.disk->options().min_latency = 270ms;
  harness.disk->options().max_latency = 330ms;

  Duration max_latency{};
  int outstanding_count = 0;
  for (int write_count = 0; write_count < 5000; ++write_count, ++outstanding_count) {
    ASSERT_TRUE(harness.scheduler.RunUntil([&] { return outstanding_count < kQueueDepth; }, 60s));
    const uint64_t offset = harness.scheduler.random().DrawIndex(kReplicaSize / kWriteSize) * kWriteSize;
    harness.store->Write(kReplicaId, offset + kSectorSize, zeroes.Slice(0, kWriteSize), {},
                         [&, start_time = harness.scheduler.GetTime()](const absl::Status& status) {
                           EXPECT_EQ(status, absl::OkStatus());
                           max_latency = std::max(max_latency, harness.scheduler.GetTime() - start_time);
                           --outstanding_count;
                         });
  }
  ASSERT_TRUE(harness.scheduler.RunUntil([&] { return outstanding_count == 0; }, 60s));
  EXPECT_LT(max_latency / 1ms, 1700);
}

}  // namespace
}  // namespace sidewinder
