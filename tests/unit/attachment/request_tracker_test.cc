#include "attachment/request_tracker.h"

#include <gtest/gtest.h>

#include "tests/simulation/simulated/scheduler.h"
#include "tests/support/fake_block_device.h"

namespace sidewinder {
namespace {

struct RequestTrackerTest : testing::Test {
  Scheduler scheduler;
  SimulatedLoop loop{scheduler};
  FakeBlockDevice device;
  VolumeCounters counters;
  RequestTracker tracker{loop, device, counters};
};

TEST_F(RequestTrackerTest, CountsBytesErrorsAndLatency) {
  tracker.Read({0, 4096}, [](auto) {});
  scheduler.RunFor(3ms);
  EXPECT_FALSE(tracker.IsIdle());
  device.CompleteRequests();
  tracker.Write(0, Buffer::AllocateZeroed(512), [](auto) {});
  device.CompleteRequests(absl::DataLossError(""));
  EXPECT_EQ(counters.reads.byte_count, 4096);
  EXPECT_EQ(counters.reads.max_latency, 3ms);
  EXPECT_EQ(counters.writes.byte_count, 0);
  EXPECT_EQ(counters.writes.error_count, 1);
}

TEST_F(RequestTrackerTest, ReportsAgeOfOldestOutstandingRequest) {
  for (const Duration wait : {40s, 2s}) {
    tracker.Read({0, 4096}, [](auto) {});
    scheduler.RunFor(wait);
  }
  EXPECT_EQ(tracker.GetOldestWait(), 42s);
  device.CompleteRequests();
  EXPECT_EQ(tracker.GetOldestWait(), 0s);
  tracker.Read({0, 4096}, [](auto) {});
  scheduler.RunFor(1s);
  EXPECT_EQ(tracker.GetOldestWait(), 1s);
}

TEST_F(RequestTrackerTest, HoldsCompletionsUntilReleaseOrTimeout) {
  int completed_count = 0;
  for (const bool times_out : {false, true}) {
    tracker.HoldCompletions(4ms);
    tracker.Read({0, 512}, [&](auto) { ++completed_count; });
    tracker.WriteZeroes({0, 512}, [&](auto) { ++completed_count; });
    device.CompleteRequests();
    scheduler.RunFor(3ms);
    EXPECT_TRUE(completed_count == 0 && !tracker.IsIdle());
    if (times_out) scheduler.RunFor(2ms);
    EXPECT_EQ(completed_count, times_out ? 2 : 0);
    EXPECT_EQ(tracker.ReleaseCompletions(), !times_out);
    EXPECT_EQ(std::exchange(completed_count, 0), 2);
  }
}

TEST_F(RequestTrackerTest, HoldsAbortedRequest) {
  absl::Status write_status;
  tracker.WriteZeroes({0, 512}, [&](const absl::Status& status) { write_status = status; });
  device.CompleteRequests(absl::AbortedError("fenced"));
  EXPECT_TRUE(tracker.IsIdle() && write_status.ok());
  tracker.FailAbortedRequests();
  EXPECT_TRUE(absl::IsAborted(write_status));
}

TEST_F(RequestTrackerTest, AdmitsTheCompletionsOfASecondToABackloggedDevice) {
  const auto fill_window = [this] {
    while (!tracker.IsBacklogged() && device.requests.size() < 10000) tracker.Read({0, 4096}, [](auto) {});
    return device.requests.size();
  };
  device.is_backlogged = true;
  EXPECT_EQ(fill_window(), 32);
  for (int index = 0; index < 2000; ++index) {
    scheduler.RunFor(5ms);
    std::exchange(device.requests.front().complete, nullptr)(absl::OkStatus());
    device.requests.pop_front();
    fill_window();
  }
  EXPECT_NEAR(device.requests.size(), 32 + 200, 2);
  device.CompleteRequests();
  scheduler.RunFor(1s);
  EXPECT_EQ(fill_window(), 32);
  device.is_backlogged = false;
  scheduler.RunFor(2s);
  EXPECT_EQ(fill_window(), 4 * 32);
  scheduler.RunFor(7s);
  EXPECT_EQ(fill_window(), 10000);
}

TEST(RequestCountersTest, BucketEndsAreInclusive) {
  RequestCounters counters;
  for (const Duration latency : {0us, 64us, 65us, 128us, 129us, 3'600'000'000us})
    counters.RecordRequest(0, latency, true);
  EXPECT_EQ(counters.latency_bucket_counts[0], 2);
  EXPECT_EQ(counters.latency_bucket_counts[1], 2);
  EXPECT_EQ(counters.latency_bucket_counts[2], 1);
  EXPECT_EQ(counters.latency_bucket_counts.back(), 1);
}

}  // namespace
}  // namespace sidewinder
