#include <gtest/gtest.h>

#include "replica/background_limiter.h"

#include "tests/simulation/checkers/sliding_window.h"
#include "tests/unit/replica/test_server.h"

namespace sidewinder {
namespace {

constexpr uint64_t kBandwidth = 40 * kMiB;
constexpr uint64_t kLimit = kBandwidth / 5;

// Saturates each disk's background credits with scattered writes.
class BackgroundLoad {
 public:
  BackgroundLoad(uint32_t disk_count, uint64_t disk_bandwidth, uint64_t server_bandwidth,
                 const std::vector<uint64_t>& sizes)
      : server({.disk_count = disk_count,
                .disk_bandwidth = disk_bandwidth,
                .config = {.server_bandwidth_bytes_per_second = server_bandwidth}}) {
    for (uint32_t index = 0; index < disk_count; ++index) clients_.push_back(server.OpenNewReplica(1, index));
    for (const auto& client : clients_) {
      client->StartClosedLoop(16, [sizes, &random = server.scheduler.random()] {
        return MakeWriteRequest(
            {random.DrawIndex(1024) * kMaxDataLength, sizes[random.DrawIndex(sizes.size())]}, 1,
            kBackgroundFlag);
      });
    }
  }

  // Checks each one-second window, and returns the mean rate that the server is charged, as a fraction of
  // kLimit.
  double RunFor(Duration duration, uint64_t window_limit = kLimit) {
    const uint64_t initial_bytes = server.group().background_budget().GetTotalCost();
    const uint64_t initial_request_bytes = request_bytes_;
    for (Duration elapsed{}; elapsed < duration && !testing::Test::HasFailure(); elapsed += 1ms) {
      server.scheduler.RunFor(1ms);
      uint64_t request_bytes = 0;
      uint64_t device_bytes = 0;
      for (uint32_t index = 0; index < clients_.size(); ++index) {
        request_bytes += server.service(index).GetReport().resync_bytes_total();
        device_bytes += server.fault_disk(index).GetByteCount(TrafficClass::kBackground);
      }
      const MonotonicTime time = server.scheduler.GetTime();
      EXPECT_LE(request_window_.AddBytes(time, request_bytes - request_bytes_), window_limit);
      EXPECT_LE(device_window_.AddBytes(time, device_bytes - device_bytes_), window_limit);
      request_bytes_ = request_bytes;
      device_bytes_ = device_bytes;
    }
    payload_fraction_ = (request_bytes_ - initial_request_bytes) / ToSeconds(duration) / kLimit;
    return (server.group().background_budget().GetTotalCost() - initial_bytes) / ToSeconds(duration) / kLimit;
  }

  // The mean rate of the requests' data in the last run, as a fraction of kLimit.
  double payload_fraction() const { return payload_fraction_; }
  uint64_t request_bytes() const { return request_bytes_; }

  TestServer server;

 private:
  std::vector<std::unique_ptr<TestClient>> clients_;
  uint64_t request_bytes_ = 0;
  uint64_t device_bytes_ = 0;
  double payload_fraction_ = 0;
  SlidingWindow request_window_;
  SlidingWindow device_window_;
};

TEST(BackgroundLimiterTest, DisksShareTheServerLimit) {
  BackgroundLoad load(6, kGiB, kBandwidth, {4 * kKiB, 32 * kKiB, kMaxDataLength});
  EXPECT_GT(load.RunFor(4s), 0.9);
  EXPECT_GT(load.payload_fraction(), 0.83);
}

TEST(BackgroundLimiterTest, DiskThatIsSlowerThanAtItsFormattingKeepsItsLimit) {
  for (const Duration burst_allowance : {0ms, 100ms}) {
    TestServer server({.disk_bandwidth = 0});
    const auto client = server.OpenNewReplica(1, 0);
    server.fault_disk(0).SetFault(
        LimitFault{.bytes_per_second = kBandwidth, .burst_allowance = burst_allowance});
    client->StartClosedLoop(4, [&random = server.scheduler.random()] {
      return MakeWriteRequest({random.DrawIndex(1024) * kMaxDataLength, kMaxDataLength}, 1, kBackgroundFlag);
    });
    const auto count_device_bytes = [&] {
      return server.fault_disk(0).GetByteCount(TrafficClass::kBackground) +
             server.fault_disk(0).GetByteCount(TrafficClass::kMetadata);
    };
    SlidingWindow window;
    uint64_t byte_count = count_device_bytes();
    for (Duration time{}; time < 40s; time += 10ms) {
      server.scheduler.RunFor(10ms);
      const uint64_t previous_count = std::exchange(byte_count, count_device_bytes());
      ASSERT_LE(window.AddBytes(server.scheduler.GetTime(), byte_count - previous_count), kLimit)
          << time / 1ms;
    }
    EXPECT_GT(server.service(0).GetReport().resync_bytes_total(), 40 * kLimit / 4);
  }
}

TEST(BackgroundLimiterTest, BandwidthCheckDoesNotTakeLatencyForALimit) {
  BackgroundLoad load(1, /*disk_bandwidth=*/0, kGiB, {kMaxDataLength});
  load.server.fault_disk().SetFault(SlowFault{50ms, 50ms});
  load.RunFor(4s, kGiB);
  EXPECT_GT(load.request_bytes(), 8 * kMiB);
}

TEST(BackgroundLimiterTest, SmallOperationsCauseABandwidthCheckToo) {
  BackgroundLoad load(1, /*disk_bandwidth=*/0, kGiB, {4 * kKiB});
  load.RunFor(3s, kGiB);
  EXPECT_GT(load.request_bytes(), 3 * kMinBandwidth);
}

TEST(BackgroundLimiterTest, SmallOperationsPayAMinimumAtTheDisk) {
  BackgroundLoad load(1, kBandwidth, kGiB, {4 * kKiB});
  EXPECT_GT(load.RunFor(3s), 0.455);
  EXPECT_NEAR(load.request_bytes() / 3.0 / kLimit, 0.43, 0.02);
  BackgroundLoad mixed_load(1, kBandwidth, kGiB, {4 * kKiB, 8 * kKiB, 16 * kKiB, 32 * kKiB});
  EXPECT_GT(mixed_load.RunFor(3s), 0.85);
  EXPECT_GT(mixed_load.payload_fraction(), 0.6);
}

TEST(BackgroundLimiterTest, FrozenDiskNeitherBlocksOthersNorExceedsTheLimitWhenItResumes) {
  BackgroundLoad load(2, kGiB, kBandwidth, {64 * kKiB});
  load.server.fault_disk(0).SetFault(FreezeFault{}, 3s);
  EXPECT_GT(load.RunFor(3s), 0.8);
  EXPECT_GT(load.payload_fraction(), 0.7);
  EXPECT_GT(load.RunFor(3s), 0.9);
  EXPECT_GT(load.payload_fraction(), 0.75);
}

TEST(BackgroundLimiterTest, HoldsWithLongTailLatency) {
  BackgroundLoad load(6, kGiB, kBandwidth, {64 * kKiB});
  for (uint32_t index = 0; index < 6; ++index)
    load.server.fault_disk(index).SetFault(SlowFault{20ms, 300ms, 900ms});
  EXPECT_GT(load.RunFor(6s), 0.75);
  EXPECT_GT(load.payload_fraction(), 0.7);
}

TEST(BackgroundLimiterTest, CoversTheStoresOverheadAtTheDiskLayer) {
  // Partial blocks go through the journal, whose headers multiply their size.
  BackgroundLoad load(24, kGiB, kMinBandwidth, {kSectorSize, kBlockSize});
  for (uint32_t index = 0; index < 24; ++index) load.server.fault_disk(index).SetFault(FreezeFault{}, 2s);
  EXPECT_GT(load.RunFor(6s, kMinBandwidth / 5), 0);
}

// The first write to a unit of 64 or 128 KiB zeroes the rest of it.
TEST(BackgroundLimiterTest, CoversAllDeviceWorkOfScatteredFirstWrites) {
  for (const auto& [disk_size, latency] :
       {std::pair(1024 * kGiB, 0ms), {16'384 * kGiB, 0ms}, {30'000 * kGiB, 50ms}}) {
    TestServer server({.disk_bandwidth = kBandwidth, .disk_size = disk_size});
    const auto client = server.OpenNewReplica(1);
    if (latency > 0s) server.fault_disk().SetFault(SlowFault{latency, latency});
    const auto count_device_bytes = [&] {
      return server.fault_disk().GetByteCount(TrafficClass::kBackground) +
             server.fault_disk().GetByteCount(TrafficClass::kMetadata);
    };
    server.scheduler.RunFor(10s);
    uint64_t offset = 0;
    client->StartClosedLoop(64, [&] {
      return MakeWriteRequest({offset += 128 * kKiB, kBlockSize}, 1, kBackgroundFlag);
    });
    SlidingWindow window;
    uint64_t max_window_bytes = 0;
    for (Duration time{}; time < 8s; time += 1ms) {
      const uint64_t old_count = count_device_bytes();
      server.scheduler.RunFor(1ms);
      max_window_bytes = std::max(
          max_window_bytes, window.AddBytes(server.scheduler.GetTime(), count_device_bytes() - old_count));
    }
    EXPECT_LE(max_window_bytes, kLimit) << disk_size;
    EXPECT_GT(max_window_bytes, kLimit / 3) << disk_size;
  }
}

TEST(BackgroundLimiterTest, RestartDoesNotRenewTheBudget) {
  TestServer server;
  server.RestartProcess();
  const MonotonicTime start_time = server.scheduler.GetTime();
  server.OpenNewReplica(1)->RunRequest(MakeWriteRequest({0, kBlockSize}, 1, kBackgroundFlag));
  EXPECT_GE(server.scheduler.GetTime() - start_time, 1s);
}

TEST(BackgroundLimiterTest, OperatorRaisesTheLimit) {
  BackgroundLoad load(1, kBandwidth, 0, {64 * kKiB});
  load.server.group().SetBackgroundFraction(0.6);
  EXPECT_GT(load.RunFor(2s, 3 * kLimit), 2.7);
  EXPECT_GT(load.payload_fraction(), 2.45);
}

// With no configured bandwidth, formatting measures the device before the fault limits it.
TEST(BackgroundLimiterTest, SaturationByResyncRevealsTheBandwidth) {
  BackgroundLoad load(1, 0, 0, {64 * kKiB});
  ASSERT_GT(load.server.group().GetServerBandwidth(), 10 * kBandwidth);
  load.server.scheduler.RunFor(1200ms);  // The disk slows down after its bandwidth check.
  load.server.fault_disk().SetFault(LimitFault{.bytes_per_second = kBandwidth});
  load.RunFor(3s, 2 * kBandwidth);  // The next window starts 2 s after the saturation.
  EXPECT_GT(load.RunFor(10s), 0.85);
  EXPECT_GT(load.payload_fraction(), 0.82);
}

// An open bug. tests/integration/overload/test_open_overload_bugs.py runs it as an expected failure.
TEST(BackgroundLimiterTest, DISABLED_DiskSlowsDownBetweenBandwidthChecks) {
  BackgroundLoad load(1, 0, 0, {64 * kKiB});
  load.server.scheduler.RunFor(1200ms);
  load.RunFor(1ms, UINT64_MAX);
  load.server.fault_disk().SetFault(LimitFault{.bytes_per_second = kBandwidth});
  load.RunFor(1100ms, UINT64_MAX);  // Until no window includes the faster disk.
  load.RunFor(3s);
}

TEST(BackgroundLimiterTest, RetriesAfterWriteErrors) {
  constexpr uint64_t kLowBandwidth = 5 * kMiB;
  TestServer server({.disk_bandwidth = kLowBandwidth});
  const auto client = server.OpenNewReplica(1);
  server.scheduler.RunFor(2s);
  server.fault_disk().SetFault(FailFault{});
  const auto reply = client->SendRequest(MakeWriteRequest({0, kMaxDataLength}, 1, kBackgroundFlag));
  client->WaitForReply(reply);
  // The disk counts no failed write, but the budget gets each attempt that reaches the device.
  const uint64_t initial_cost = server.group().background_budget().GetTotalCost();
  server.scheduler.RunFor(1s);
  EXPECT_LE(server.group().background_budget().GetTotalCost() - initial_cost, kLowBandwidth / 5);
}

TEST(BackgroundLimiterTest, LargeOperationsAreNotStarvedByAnotherDisksSmallOnes) {
  TestServer server({.disk_count = 2, .config = {.server_bandwidth_bytes_per_second = 5 * kMiB}});
  const auto small_client = server.OpenNewReplica(1, 0);
  const auto large_client = server.OpenNewReplica(2, 1);
  small_client->StartClosedLoop(16, [] { return MakeWriteRequest({0, 16 * kKiB}, 1, kBackgroundFlag); });
  server.scheduler.RunFor(2s);
  const auto reply = large_client->SendRequest(MakeWriteRequest({0, kMaxDataLength}, 1, kBackgroundFlag));
  server.scheduler.RunFor(1s);
  EXPECT_TRUE(reply->has_value());
}

TEST(BackgroundLimiterTest, OnlyAnOverlappingGuestWriteWaitsForABackgroundWrite) {
  TestServer server({.disk_bandwidth = kMinBandwidth});
  const auto client = server.OpenNewReplica(1);
  client->SendRequest(MakeWriteRequest({kGiB, kMaxDataLength}, 1, kBackgroundFlag));
  const auto background = client->SendRequest(MakeWriteRequest({0, kMaxDataLength}, 1, kBackgroundFlag));
  const auto overlapping = client->SendRequest(MakeWriteRequest({0, kBlockSize}, 2));
  const auto disjoint = client->SendRequest(MakeWriteRequest({kMiB, kBlockSize}, 3));
  server.scheduler.RunFor(20ms);
  EXPECT_TRUE(disjoint->has_value());
  EXPECT_FALSE(overlapping->has_value());
  client->WaitForReply(overlapping);
  EXPECT_TRUE(background->has_value());
  EXPECT_EQ(client->ReadByte(0), 2);
}

TEST(BackgroundLimiterTest, RetryOfAFailedWriteIsChargedToTheServer) {
  Scheduler scheduler(1);
  SimulatedLoop loop(scheduler);
  DiskGroup group({.server_bandwidth_bytes_per_second = 10 * kMiB}, 2);
  BackgroundLimiter limiter(loop, group, 10 * kMiB, [] {});
  limiter.RecordDeviceBytes(2 * kMiB);
  EXPECT_GE(group.background_budget().TryReserve(kBlockSize, 2 * kMiB, loop.GetTime()), 1s);
}

}  // namespace
}  // namespace sidewinder
