#include "runtime/batching_policy.h"

#include <gtest/gtest.h>

#include <vector>

#include "base/event_loop.h"

namespace sidewinder {
namespace {

class BatchingPolicyTest : public testing::Test {
 protected:
  // Runs one second of iterations with one source per latency, and returns the final interval.
  Duration RunIterations(const std::vector<Duration>& latencies, Duration event_gap = 100us,
                         uint64_t transfer_size = kBlockSize) {
    for (const MonotonicTime end_time = current_time_ + 1s; current_time_ < end_time;) {
      const Duration interval = policy_.GetIterationInterval();
      current_time_ += std::max(event_gap, interval);
      policy_.StartIteration(current_time_, /*has_batch=*/event_gap <= interval);
      // Each completion has waited for the whole interval.
      for (const Duration& latency : latencies)
        policy_.RecordLatency(&latency, latency + (event_gap <= interval ? interval : 0s));
      policy_.RecordUnixSocketTransfer(transfer_size);
      policy_.RecordWakeUpDelay(wake_up_delay_);
    }
    return policy_.GetIterationInterval();
  }

  BatchingPolicy policy_;
  MonotonicTime current_time_;
  Duration wake_up_delay_ = 60us;
};

TEST_F(BatchingPolicyTest, IntervalIsABoundedFractionOfTheLatency) {
  EXPECT_EQ(RunIterations({24ms}), 2ms);
  EXPECT_EQ(RunIterations({900ms}), Duration(100ms) / 12);
  EXPECT_TRUE(policy_.AreRequestsSlow());
  EXPECT_EQ(RunIterations({7ms}), 0s);
  EXPECT_FALSE(policy_.AreRequestsSlow());
}

TEST_F(BatchingPolicyTest, IntervalGrowsWhileTheThreadWaitsForACpu) {
  wake_up_delay_ = 2ms;
  EXPECT_EQ(RunIterations({24ms}), 12ms);
  EXPECT_EQ(RunIterations({900ms}), 32ms);
  EXPECT_EQ(RunIterations({7ms}), 0s);
  wake_up_delay_ = 60us;
  EXPECT_EQ(RunIterations({24ms}), 2ms);
}

TEST_F(BatchingPolicyTest, LongIntervalEndsAlignedAndDelaysNoTimerPastTheLimit) {
  wake_up_delay_ = 2ms;
  ASSERT_EQ(RunIterations({900ms}), 32ms);
  const MonotonicTime end_time = policy_.GetIntervalEnd(MonotonicTime::max());
  EXPECT_EQ(end_time.time_since_epoch() % 2ms, 0s);
  EXPECT_LE(std::chrono::abs(end_time - (current_time_ + 32ms)), 1ms);
  EXPECT_EQ(policy_.GetIntervalEnd(current_time_ + 3ms), current_time_ + 3ms + EventLoop::kMaxTimerDelay);
}

TEST_F(BatchingPolicyTest, CacheHitsDoNotHideASlowDisk) {
  for (int index = 0; index < 100; ++index) policy_.RecordLatency(this, index < 60 ? 0ms : 30ms);
  policy_.StartIteration(current_time_ + 1s, /*has_batch=*/false);
  EXPECT_TRUE(policy_.AreRequestsSlow());
}

TEST_F(BatchingPolicyTest, PausesAmongFastRequestsStartNoBatching) {
  for (int index = 0; index < 100; ++index) policy_.RecordLatency(this, index < 75 ? 500us : 45ms);
  policy_.StartIteration(current_time_ + 1s, /*has_batch=*/false);
  EXPECT_FALSE(policy_.AreRequestsSlow());
}

TEST_F(BatchingPolicyTest, OwnDelayDoesNotKeepFastRequestsSlow) {
  wake_up_delay_ = 2ms;
  ASSERT_EQ(RunIterations({900ms}), 32ms);
  EXPECT_EQ(RunIterations({200us}), 0s);
}

TEST_F(BatchingPolicyTest, FastRequestsAreBatchedOnlyWhileManyThreadsWaitForACpu) {
  const auto run_with_waiting_threads = [&](double thread_count) {
    for (int index = 0; index < 10; ++index) policy_.RecordWaitingThreadCount(thread_count);
    return RunIterations({1ms});
  };
  ASSERT_EQ(run_with_waiting_threads(1), 0s);
  EXPECT_EQ(run_with_waiting_threads(14), 16ms);
  EXPECT_EQ(run_with_waiting_threads(4), 0s);
  EXPECT_EQ(run_with_waiting_threads(14), 16ms);
  EXPECT_EQ(RunIterations({}), 0s);
}

TEST_F(BatchingPolicyTest, FastVolumeIsNotDelayedByASlowOne) {
  EXPECT_EQ(RunIterations({100ms, 200us, 100ms}), 0s);
}

TEST_F(BatchingPolicyTest, StopsWhenNoRequestCompletes) {
  ASSERT_GT(RunIterations({24ms}), 0s);
  EXPECT_EQ(RunIterations({}), 0s);
}

TEST_F(BatchingPolicyTest, StopsForSparseEvents) {
  ASSERT_GT(RunIterations({24ms}), 0s);
  EXPECT_EQ(RunIterations({24ms}, 10ms), 0s);
}

TEST_F(BatchingPolicyTest, StopsWhileTransfersFillASocket) {
  ASSERT_GT(RunIterations({24ms}), 0s);
  EXPECT_EQ(RunIterations({24ms}, 100us, 200 * kKiB), 0s);
}

TEST_F(BatchingPolicyTest, SmallTransfersBetweenLargeOnesStartNoLongSleep) {
  ASSERT_GT(RunIterations({100ms}), 0s);
  for (int index = 0; index < 200; ++index) {
    policy_.RecordLatency(this, 100ms);
    policy_.RecordUnixSocketTransfer(index % 3 == 0 ? 200 * kKiB : kBlockSize);
    current_time_ += std::max<Duration>(100us, policy_.GetIterationInterval());
    policy_.StartIteration(current_time_, /*has_batch=*/true);
  }
  EXPECT_LT(policy_.GetIterationInterval(), 200us);
}

}  // namespace
}  // namespace sidewinder
