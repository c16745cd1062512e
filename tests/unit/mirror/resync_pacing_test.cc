#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

class ResyncPacingTest : public Scenario {
 protected:
  static constexpr uint64_t kBandwidth = 20 * kMiB;
  static constexpr uint64_t kWriteSize = 16 * kKiB;

  ResyncPacingTest()
      : Scenario({.volume_count = 4,
                  .volume_size = 500 * kGiB,
                  .disk_bytes_per_second = kBandwidth,
                  .checks_timing = false}) {
    world_.RunFor(2s);
  }

  // Keeps `depth` writes outstanding on each volume until `is_done`, and returns false at `timeout`.
  bool RunWrites(
      const std::vector<VolumeId>& volume_ids, size_t depth, Duration timeout,
      const std::function<bool()>& is_done = [] { return false; }) {
    for (Duration elapsed{}; elapsed < timeout && !is_done(); elapsed += 2ms) {
      for (const VolumeId volume_id : volume_ids) {
        Guest& guest = world_.guest(volume_id);
        while (guest.GetOutstandingCount() < depth) {
          guest.SubmitRequest(*world_.FindOwner(volume_id), GuestRequest::Kind::kWrite,
                              {world_.scheduler().random().DrawIndex(4096) * kWriteSize, kWriteSize});
        }
      }
      world_.RunFor(2ms);
    }
    return is_done();
  }

  // Makes server1 a target that lacks `dirty_bytes`, which no later guest write covers.
  void StartResync(uint64_t dirty_bytes, int target_percent) {
    EjectServer1();
    Write({kGiB, dirty_bytes});
    server1_.ClearFaults();
    world_.RunFor(50ms);
    server0_.SetFault(LimitFault{.bytes_per_second = kBandwidth});
    server1_.SetFault(LimitFault{.bytes_per_second = kBandwidth * target_percent / 100});
    guest_.statistics() = {};
  }

  bool IsHealthy() { return GetStatus().state() == pb::AttachmentStatus::HEALTHY; }
};

class ResyncConvergenceTest : public ResyncPacingTest,
                              public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(ResyncConvergenceTest, GuestIsPacedToASlowerTarget) {
  const auto [target_percent, depth] = GetParam();
  StartResync(48 * kMiB, target_percent);
  // That takes 96 s at 5% of the slowest target.
  EXPECT_TRUE(RunWrites({kVolumeId}, depth, 100s, [&] { return IsHealthy(); }));
  EXPECT_LE(GetStatus().mirror_counters().resync_copied_bytes(), 49 * kMiB);
  EXPECT_EQ(GetStatus().ejection_count(), 1);
  world_.RunFor(10s);
  if (depth == 16) {
    EXPECT_LT(guest_.statistics().max_latency, Guest::kPromisedLatency);
  }
  ExpectEqualReplicas();
}

INSTANTIATE_TEST_SUITE_P(PercentAndDepth, ResyncConvergenceTest,
                         testing::Values(std::tuple(70, 16), std::tuple(50, 16), std::tuple(50, 1024)));

// The source alone needs about 2 s for this queue.
TEST_F(ResyncPacingTest, HoldBehindADeepQueueIsBounded) {
  StartResync(48 * kMiB, 30);
  RunWrites({kVolumeId}, 1024, 25s);
  EXPECT_LT(guest_.statistics().max_latency / 1ms, 6000);
}

TEST_F(ResyncPacingTest, GuestIsNotPacedToATargetWithATenthOfTheCapacity) {
  StartResync(24 * kMiB, 10);
  RunWrites({kVolumeId}, 16, 4s);
  EXPECT_GT(guest_.statistics().write_count * kWriteSize / 4, 0.4 * kBandwidth);
}

class SlowTargetTest : public Scenario {
 protected:
  SlowTargetTest() : Scenario({.checks_timing = false}) {}
};

TEST_F(SlowTargetTest, GuestIsPacedToATargetThatNoServerCanReplace) {
  EjectServer1();
  Write({8 * kMiB, 8 * kMiB});
  server1_.ClearFaults();
  server1_.SetFault(LimitFault{.bytes_per_second = 2 * kMiB});
  const auto write_and_check = [&] {
    if (guest_.GetOutstandingCount() < 4)
      StartWrite({world_.scheduler().random().DrawIndex(512) * 16 * kKiB, 16 * kKiB});
    return GetStatus().state() == pb::AttachmentStatus::HEALTHY;
  };
  EXPECT_TRUE(world_.WaitUntil(write_and_check, 20min));
  EXPECT_LT(guest_.statistics().max_latency, Guest::kPromisedLatency);
}

TEST_F(ResyncPacingTest, GuestDoesNotWaitForATargetThatFreezes) {
  StartResync(24 * kMiB, 100);
  for (SimulatedServer* server : {&server0_, &server1_}) server->ClearFaults();
  RunWrites({kVolumeId}, 2, 2s);
  ASSERT_EQ(GetStatus().state(), pb::AttachmentStatus::RESYNCING);
  server1_.SetFault(FreezeFault{});
  RunWrites({kVolumeId}, 2, 2s);
  EXPECT_LT(guest_.statistics().max_latency, 20ms);
}

TEST_F(ResyncPacingTest, FreezeOfTheSourceDoesNotLengthenLaterHolds) {
  constexpr size_t kDepth = 256;
  StartResync(48 * kMiB, 20);
  RunWrites({kVolumeId}, kDepth, 3s);
  server0_.SetFault(FreezeFault{});
  RunWrites({kVolumeId}, kDepth, 1500ms);
  server0_.ClearFaults();
  server0_.SetFault(LimitFault{.bytes_per_second = kBandwidth});
  RunWrites({kVolumeId}, kDepth, 2s);
  guest_.statistics() = {};
  RunWrites({kVolumeId}, kDepth, 5s);
  EXPECT_LT(guest_.statistics().max_latency, Guest::kPromisedLatency);
}

TEST_F(ResyncPacingTest, LateWriteOfTheSourceDoesNotLengthenLaterHolds) {
  constexpr size_t kDepth = 400;
  StartResync(48 * kMiB, 25);
  RunWrites({kVolumeId}, kDepth, 5s);
  server0_.SetExtraLatency(0, [delay = Duration(1200ms)](const SimulatedDiskOperation& operation) mutable {
    return operation.traffic_class == TrafficClass::kGuest ? std::exchange(delay, {}) : Duration();
  });
  RunWrites({kVolumeId}, kDepth, 3s);
  guest_.statistics() = {};
  RunWrites({kVolumeId}, kDepth, 8s);
  EXPECT_LT(guest_.statistics().max_latency, Guest::kPromisedLatency);
}

class SourceTailTest : public ResyncPacingTest {
 protected:
  // Returns the longest wait at `depth`, while one in `period` operations of the source takes `tail_latency`.
  Duration MeasureMaxLatency(size_t depth, Duration tail_latency, int period) {
    server0_.SetExtraLatency(0, [=, count = 0](const SimulatedDiskOperation& operation) mutable {
      return operation.traffic_class == TrafficClass::kGuest && ++count % period == 0 ? tail_latency
                                                                                      : Duration();
    });
    RunWrites({kVolumeId}, depth, 3s);
    // Nothing announces the first slow operation, so the measurement starts after its reply.
    EXPECT_TRUE(
        RunWrites({kVolumeId}, depth, 3s, [&] { return guest_.statistics().max_latency >= tail_latency; }));
    guest_.statistics() = {};
    RunWrites({kVolumeId}, depth, 8s);
    return guest_.statistics().max_latency;
  }
};

TEST_F(SourceTailTest, HoldLeavesTimeForTheTail) {
  StartResync(48 * kMiB, 40);
  EXPECT_LT(MeasureMaxLatency(/*depth=*/200, 1200ms, /*period=*/100), Guest::kPromisedLatency);
}

TEST_F(SourceTailTest, HoldsDoNotGrowAfterLateWrites) {
  StartResync(48 * kMiB, 25);
  EXPECT_LT(MeasureMaxLatency(/*depth=*/400, 900ms, /*period=*/100), Guest::kPromisedLatency);
}

TEST_F(ResyncPacingTest, ResyncGetsItsShareBesideBusyNeighbours) {
  StartResync(8 * kMiB, 100);
  // That takes 8 s at 5%.
  EXPECT_TRUE(RunWrites({2, 3, 4}, 256, 9s, [&] { return IsHealthy(); }));
}

TEST_F(ResyncPacingTest, ReconciliationStaysWithinTheLimitAtTheDevice) {
  Write({0, 16 * kMiB});
  world_.RunFor(30s);
  world_.SetBlocked(host0_, server1_, true);
  StartWrite({0, 16 * kMiB});
  world_.RunFor(200ms);
  host0_.Crash();
  server1_.Crash();
  server1_.Start();
  world_.SetBlocked(host0_, server1_, false);
  world_.RunFor(30s);
  const auto get_device_bytes = [](const SimulatedServer& server) {
    const pb::DiskReport disk = server.GetReport().disks(0);
    return disk.device_guest_bytes_total() + disk.device_background_bytes_total() +
           disk.device_metadata_bytes_total();
  };
  std::array previous_bytes{get_device_bytes(server0_), get_device_bytes(server1_)};
  std::array<SlidingWindow, 2> windows;
  uint64_t peak_bytes = 0;
  host0_.Start();
  for (Duration elapsed{}; elapsed < 40s; elapsed += 10ms) {
    world_.RunFor(10ms);
    for (const int index : {0, 1}) {
      const uint64_t total_bytes = get_device_bytes(world_.servers()[index]);
      peak_bytes = std::max(peak_bytes, windows[index].AddBytes(world_.scheduler().GetTime(),
                                                                total_bytes - previous_bytes[index]));
      previous_bytes[index] = total_bytes;
    }
  }
  EXPECT_LE(peak_bytes, kBandwidth / 5);
  EXPECT_GE(server1_.GetReport().disks(0).resync_bytes_total(), 32 * kMiB);  // Hashed and written.
  EXPECT_EQ(server1_.GetReport().disks(0).guest_bytes_total(), 0);
  ExpectEqualReplicas();
}

TEST_F(ResyncPacingTest, ReadWritesBackScatteredSectorsTogether) {
  constexpr ByteRange kRange{0, 256 * kKiB};
  for (uint64_t offset = 0; offset < kRange.length; offset += 2 * kSectorSize)
    StartWrite({offset, kSectorSize});
  world_.RunFor(100ms);
  const uint64_t initial_count = server0_.GetReport().disks(0).mark().sequence();
  RestartHost();
  Read(kRange);
  constexpr uint64_t kMarkStep = 1 << 16;  // Per journal record.
  EXPECT_LT((server0_.GetReport().disks(0).mark().sequence() - initial_count) / kMarkStep, 32);
}

TEST_F(ResyncPacingTest, DiscardOfAWholeVolumeDelaysNoNeighbour) {
  for (SimulatedServer* server : {&server0_, &server1_}) server->SetFault(SlowFault{10ms, 10ms});
  RunWrites({2}, 1, 3s);
  const Request discard = StartRequest(GuestRequest::Kind::kWriteZeroes, {0, 500 * kGiB});
  EXPECT_TRUE(RunWrites({2}, 1, 1s, [&] { return discard->status.has_value(); }));
  EXPECT_LT(world_.guest(2).statistics().max_latency, 100ms);
  EXPECT_THAT(ListEjections(), testing::IsEmpty());
}

}  // namespace
}  // namespace sidewinder
