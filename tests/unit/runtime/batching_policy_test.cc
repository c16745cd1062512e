#include "runtime/batching_policy.h"

#include <gtest/gtest.h>

#include <vector>

namespace sidewinder {
namespace {

class BatchingPolicyTest : public testing::Test {
 protected:
  // Runs one second of iterations, and returns the final interval.
  Duration RunIterations(const std::vector<Duration>& latencies, Duration event_gap = 100us,
                         uint64_t transfer_size = kBlockSize) {
    for (const MonotonicTime end_time = current_time_ + 1s; current_time_ < end_time;) {
      current_time_ += std::max(event_gap, policy_.GetIterationInterval());
      policy_.StartIteration(current_time_, event_gap);
      for (const Duration latency : latencies) policy_.RecordMedianLatency(latency);
      policy_.RecordTransfer(transfer_size);
    }
    return policy_.GetIterationInterval();
  }

  BatchingPolicy policy_;
  MonotonicTime current_time_;
};

TEST_F(BatchingPolicyTest, IntervalIsABoundedFractionOfTheLatency) {
  EXPECT_EQ(RunIterations({24ms}), 4ms);
  EXPECT_EQ(RunIterations({100ms}), 8ms);
  EXPECT_TRUE(policy_.AreRequestsSlow());
  EXPECT_EQ(RunIterations({7ms}), 0s);
  EXPECT_FALSE(policy_.AreRequestsSlow());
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

}  // namespace
}  // namespace sidewinder
