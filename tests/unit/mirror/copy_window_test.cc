#include "mirror/repair/copy_window.h"

#include "base/coverage.h"
#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

uint64_t RecordCopies(CopyWindow& window, Duration latency) {
  for (int index = 0; index < 100; ++index) window.RecordLatency(kMaxDataLength, latency);
  return window.size();
}

TEST(CopyWindowTest, GrowsOnlyAboveHalfOfTheBandwidth) {
  for (const auto& [fraction, expected_size] : {std::pair{0.2, kMiB},
                                                {0.5, kMiB},
                                                {0.75, 9 * kMiB / 2},
                                                {1, 8 * kMiB},
                                                {1e300, 8 * kMiB},
                                                {NAN, kMiB}}) {
    CopyWindow window;
    window.SetBackgroundFraction(fraction);
    EXPECT_EQ(RecordCopies(window, 1ms), expected_size) << fraction;
  }
}

TEST(CopyWindowTest, ShrinksWhileCopiesAreSlow) {
  CopyWindow window;
  window.SetBackgroundFraction(1);
  RecordCopies(window, 1ms);
  EXPECT_EQ(RecordCopies(window, CopyWindow::kTargetLatency), CopyWindow::kMinSize);
}

// A move from server0 to server2, on disks that take 2 ms per operation and have no background limit.
class HostBacklogTest : public Scenario {
 protected:
  HostBacklogTest() : Scenario({.disk = {.min_latency = 5ms, .max_latency = 5ms}}) {}

  // Returns the bytes that a resync of scattered blocks copies in 100 ms, and then lets it end.
  uint64_t MeasureCopiedBytes(Duration backlog_duration) {
    host0_.loop().SetBacklogDuration(backlog_duration);
    EjectServer1();
    for (uint64_t index = 0; index < 200; ++index) Write({2 * index * kBlockSize, kBlockSize});
    server1_.ClearFaults();
    const auto get_copied_bytes = [this] { return GetStatus().mirror_counters().resync_copied_bytes(); };
    EXPECT_TRUE(world_.WaitUntil([&] { return get_copied_bytes() > 0; }));
    const uint64_t start_byte_count = get_copied_bytes();
    world_.RunFor(100ms);
    const uint64_t byte_count = get_copied_bytes() - start_byte_count;
    ExpectEqualReplicas();
    return byte_count;
  }
};

TEST_F(HostBacklogTest, ShortBacklogDelaysNoCopy) { EXPECT_GT(MeasureCopiedBytes(50ms), 50 * kBlockSize); }

TEST_F(HostBacklogTest, LongBacklogAllowsOneCopyAtATime) {
  EXPECT_LE(MeasureCopiedBytes(1s), 20 * kBlockSize);
}

class UnlimitedMoveTest : public Scenario {
 protected:
  static constexpr uint64_t kDataSize = 128 * kMiB;

  UnlimitedMoveTest()
      : Scenario({.server_count = 3,
                  .volume_size = kDataSize,
                  .disk_bytes_per_second = 64 * kGiB,
                  .disk = {.min_latency = 2ms, .max_latency = 2ms},
                  .replica = {.background_fraction = 1}}) {
    for (uint64_t offset = 0; offset < kDataSize; offset += kMiB) Write({offset, kMiB});
    world_.RunFor(2s);
  }

  uint64_t GetCopiedBytes() { return GetStatus().mirror_counters().resync_copied_bytes(); }

  // Returns once the window has had time to grow.
  void StartMove() {
    world_.controller().MoveReplica(kVolumeId,
                                    world_.GetVolumeRecord(kVolumeId).layout().replicas(0).replica_id());
    ASSERT_TRUE(world_.WaitUntil([&] { return GetCopiedBytes() >= 16 * kMiB; }));
  }

  // In bytes per second.
  double MeasureCopyRate(Duration duration) {
    const uint64_t start_byte_count = GetCopiedBytes();
    world_.RunFor(duration);
    return (GetCopiedBytes() - start_byte_count) / ToSeconds(duration);
  }

  void FinishMoveUnderLoad(Duration mean_interval) {
    {
      const Workload workload(world_.scheduler(), guest_,
                              {.mean_interval = mean_interval, .zeroes_fraction = 0.1, .cold_fraction = 0.9});
      WaitUntilSettled();
    }
    world_.RunFor(2s);  // The final check stops the nodes, so no write may be in flight.
    EXPECT_THAT(ListEjections(), testing::IsEmpty());
    ExpectEqualReplicas();
  }

  SimulatedServer& server2_ = world_.servers()[2];
};

// A window of 1 MiB allows at most 250 MiB/s.
TEST_F(UnlimitedMoveTest, OverlapsTheLatencyOfTheDisks) {
  StartMove();
  EXPECT_GT(MeasureCopyRate(50ms), 750 * kMiB);
}

TEST_F(UnlimitedMoveTest, FillsTheLinkOfItsHost) {
  constexpr uint64_t kLinkBandwidth = 200 * kMiB;
  world_.network().LimitNode("host0", kLinkBandwidth);
  StartMove();
  EXPECT_GT(MeasureCopyRate(200ms), 0.8 * kLinkBandwidth);
}

TEST_F(UnlimitedMoveTest, CopiesThatWaitForCreditIncludeGuestWrites) {
  server2_.SetExtraLatency(0, [](const SimulatedDiskOperation&) { return 5ms; });
  static std::map<std::string, int> branch_counts;
  const auto previous_hook = std::exchange(rare_branch_hook, [](const char* name) { ++branch_counts[name]; });
  StartMove();
  FinishMoveUnderLoad(200us);
  rare_branch_hook = previous_hook;
  EXPECT_GT(branch_counts["mirror.copy_waits_for_credit"], 0);
  EXPECT_EQ(branch_counts["mirror.copy_abandoned"], 0);
}

TEST_F(UnlimitedMoveTest, GuestsDoNotWaitBehindCopiesOnALinkThatCollapses) {
  StartMove();
  world_.network().LimitNode("host0", 8 * kMiB);
  FinishMoveUnderLoad(20ms);
}

// An open bug. The slow sources leave the whole window to reads, whose replies precede those to the guest.
TEST_F(UnlimitedMoveTest, DISABLED_GuestsWaitUnderTwoSecondsIfTheLinkCollapsesToOneMibPerSecond) {
  StartMove();
  for (SimulatedServer* server : {&server0_, &server1_})
    server->SetExtraLatency(0, [](const SimulatedDiskOperation&) { return 10ms; });
  world_.RunFor(8ms);
  world_.network().LimitNode("host0", kMiB);
  for (int index = 0; index < 20; ++index) {
    const MonotonicTime start_time = world_.scheduler().GetTime();
    Write({0, kBlockSize});
    EXPECT_LT(world_.scheduler().GetTime() - start_time, 2s);
  }
  EXPECT_THAT(ListEjections(), testing::IsEmpty());
  world_.network().LimitNode("host0", 64 * kGiB);
  FinishMoveUnderLoad(20ms);
}

TEST_F(UnlimitedMoveTest, ContinuesAfterACrashOfTheTarget) {
  server2_.SetExtraLatency(0, [](const SimulatedDiskOperation&) { return 5ms; });
  StartMove();
  server2_.Crash();
  server2_.Start();
  FinishMoveUnderLoad(2ms);
}

}  // namespace
}  // namespace sidewinder
