#include <gtest/gtest.h>

#include "tests/simulation/checkers/sliding_window.h"
#include "tests/unit/replica/test_server.h"
#include "tests/unit/store/layer_harness.h"

namespace sidewinder {
namespace {

// Checks the device's background bytes in each second, and returns how long the merge took.
Duration RunMergeWithinLimit(TestServer& server, uint64_t snapshot_size, uint64_t background_limit) {
  const auto count_device_bytes = [&] {
    return server.fault_disk(0).GetByteCount(TrafficClass::kBackground);
  };
  const auto get_allocated_bytes = [&] { return server.service().GetReport().allocated_bytes(); };
  SlidingWindow window;
  uint64_t byte_count = count_device_bytes();
  Duration elapsed{};
  for (; elapsed < 60s && get_allocated_bytes() >= 2 * snapshot_size && !testing::Test::HasFailure();
       elapsed += 10ms) {
    server.scheduler.RunFor(10ms);
    const uint64_t previous_count = std::exchange(byte_count, count_device_bytes());
    EXPECT_LE(window.AddBytes(server.scheduler.GetTime(), byte_count - previous_count), background_limit);
  }
  return elapsed;
}

// The server mounts a disk with a deleted snapshot, most of which its merge must copy.
class MergeBudgetTest : public testing::Test {
 protected:
  static constexpr uint64_t kDiskSize = 8 * kGiB;
  static constexpr uint64_t kDiskBandwidth = 40 * kMiB;
  static constexpr uint64_t kBackgroundLimit = kDiskBandwidth / 5;
  static constexpr uint64_t kSnapshotSize = 32 * kMiB;

  void SetUp() override {
    LayerHarness harness(kDiskSize, kMiB);
    ASSERT_TRUE(harness.CreateReplica(1).ok());
    for (uint64_t offset = 0; offset < kSnapshotSize; offset += kMiB)
      ASSERT_TRUE(harness.Write(1, offset, CreateFilledBuffer(kMiB, 1)).ok());
    ASSERT_TRUE(harness.CreateSnapshot({1, 1}).ok());
    for (uint64_t offset = 0; offset < kSnapshotSize; offset += kMiB)
      ASSERT_TRUE(harness.Write(1, offset, CreateFilledBuffer(kBlockSize, 2)).ok());
    ASSERT_TRUE(harness.DeleteSnapshot({1, 1}).ok());
    server_.LosePower();
    server_.medium().RestoreSnapshot(harness.medium.TakeSnapshot());
    ASSERT_TRUE(server_.StartProcess().ok());
  }

  Duration RunMerge() { return RunMergeWithinLimit(server_, kSnapshotSize, kBackgroundLimit); }

  TestServer server_{{.disk_bandwidth = kDiskBandwidth, .disk_size = kDiskSize}};
};

TEST_F(MergeBudgetTest, MergeUsesTheBackgroundLimit) { EXPECT_LT(RunMerge(), 15s); }

TEST_F(MergeBudgetTest, MergeAndResyncShareTheBackgroundLimit) {
  const auto client = server_.OpenNewReplica(2);
  client->StartClosedLoop(16, [&random = server_.scheduler.random()] {
    return MakeWriteRequest({random.DrawIndex(32) * kMaxDataLength, kMaxDataLength}, 1, kBackgroundFlag);
  });
  const Duration duration = RunMerge();
  EXPECT_LT(duration, 30s);
  EXPECT_GT(server_.service().GetReport().resync_bytes_total(), ToSeconds(duration) * kBackgroundLimit / 5);
}

TEST_F(MergeBudgetTest, DISABLED_ResyncHasPriorityOverMerge) {
  const auto client = server_.OpenNewReplica(2);
  client->StartClosedLoop(16, [&random = server_.scheduler.random()] {
    return MakeWriteRequest({random.DrawIndex(32) * kMaxDataLength, 32 * kKiB}, 1, kBackgroundFlag);
  });
  server_.scheduler.RunFor(5s);
  EXPECT_GT(server_.service().GetReport().resync_bytes_total(), 2 * kBackgroundLimit);
}

// Each step copies two blocks that are 228 KiB apart. Seven reads of that span would exceed the limit.
TEST(SparseMergeTest, MergeStaysWithinTheBackgroundLimit) {
  constexpr uint64_t kDiskBandwidth = 8 * kMiB;
  constexpr uint64_t kSnapshotSize = 16 * kMiB;
  LayerHarness harness(kGiB, kMinExtentSize);
  const Buffer block = CreateFilledBuffer(kBlockSize, 1);
  ASSERT_TRUE(harness.CreateReplica(1).ok());
  for (uint64_t offset = 0; offset < kSnapshotSize; offset += kMinExtentSize) {
    ASSERT_TRUE(harness.Write(1, offset, block).ok());
    ASSERT_TRUE(harness.Write(1, offset + 228 * kKiB, block).ok());
  }
  ASSERT_TRUE(harness.CreateSnapshot({1, 1}).ok());
  for (uint64_t offset = 0; offset < kSnapshotSize; offset += kMinExtentSize)
    ASSERT_TRUE(harness.Write(1, offset + kBlockSize, block).ok());
  ASSERT_TRUE(harness.DeleteSnapshot({1, 1}).ok());
  TestServer server({.disk_bandwidth = kDiskBandwidth, .disk_size = kGiB});
  server.LosePower();
  server.medium().RestoreSnapshot(harness.medium.TakeSnapshot());
  ASSERT_TRUE(server.StartProcess().ok());
  EXPECT_LT(RunMergeWithinLimit(server, kSnapshotSize, kDiskBandwidth / 5), 15s);
  EXPECT_GE(server.fault_disk(0).GetByteCount(TrafficClass::kBackground),
            4 * kBlockSize * kSnapshotSize / kMinExtentSize);
}

}  // namespace
}  // namespace sidewinder
