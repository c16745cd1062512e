#include "runtime/thread_packing_policy.h"

#include <gtest/gtest.h>

namespace sidewinder {
namespace {

struct ThreadPackingPolicyTest : testing::Test {
  ThreadPackingPolicy::LoadSample CreateSample(double load) const {
    return {std::chrono::duration_cast<Duration>(interval * load), interval, current_time};
  }

  void AdvanceTime(Duration duration) {
    interval = duration;
    current_time += duration;
  }

  // Returns the number of loops that move to each shared thread.
  std::vector<size_t> AssignLoops(int loop_count, double load) {
    AdvanceTime(10s);
    for (int index = 0; index < loop_count; ++index) policy.RecordLoopLoad(CreateSample(load));
    std::vector<size_t> loop_counts(3);
    for (int index = 0; index < loop_count; ++index) {
      if (const auto thread_index = policy.AssignThread(CreateSample(load))) ++loop_counts[*thread_index];
    }
    return loop_counts;
  }

  ThreadPackingPolicy policy{3, /*shares_when_idle=*/false};
  MonotonicTime current_time{1h};
  Duration interval{};
};

TEST_F(ThreadPackingPolicyTest, FillsTheFirstThreadsAndLeavesTheRemainingLoops) {
  EXPECT_EQ(AssignLoops(3, 0.3), (std::vector<size_t>{2, 1, 0}));
  EXPECT_EQ(AssignLoops(24, 0.3), (std::vector<size_t>{0, 1, 2}));
}

TEST_F(ThreadPackingPolicyTest, SharesNeitherOnANearlyIdleServerNorABusyLoop) {
  EXPECT_EQ(AssignLoops(24, 0.005), std::vector<size_t>(3));
  EXPECT_EQ(AssignLoops(1, 0.35), std::vector<size_t>(3));
  EXPECT_EQ(AssignLoops(24, 0.5), std::vector<size_t>(3));
}

TEST_F(ThreadPackingPolicyTest, ReleasesOneLoopUnderSustainedLoadAndAllAtSaturation) {
  ASSERT_EQ(AssignLoops(10, 0.05)[0], 10);
  AdvanceTime(ThreadPackingPolicy::kSampleInterval);
  EXPECT_EQ(policy.RecordThreadLoad(0, CreateSample(0.85), 10, 0s), 0);
  AdvanceTime(2s);
  EXPECT_EQ(policy.RecordThreadLoad(0, CreateSample(0.85), 10, 1ms), 0);
  AdvanceTime(2s);
  EXPECT_EQ(policy.RecordThreadLoad(0, CreateSample(0.85), 10, 0s), 1);
  AdvanceTime(ThreadPackingPolicy::kSampleInterval);
  EXPECT_EQ(policy.RecordThreadLoad(0, CreateSample(1), 9, 0s), 9);
}

TEST_F(ThreadPackingPolicyTest, StarvedLoopsShareOneThreadUntilItGetsCpuTime) {
  const auto create_starved_sample = [this](double cpu_fraction) {
    ThreadPackingPolicy::LoadSample sample = CreateSample(1);
    sample.cpu_time = std::chrono::duration_cast<Duration>(interval * cpu_fraction);
    sample.waiting_thread_count = 1 - cpu_fraction;
    return sample;
  };
  AdvanceTime(10s);
  for (int index = 0; index < 24; ++index) policy.RecordLoopLoad(create_starved_sample(0.004));
  for (int index = 0; index < 24; ++index) EXPECT_EQ(policy.AssignThread(create_starved_sample(0.004)), 0);
  AdvanceTime(10s);
  EXPECT_EQ(policy.RecordThreadLoad(0, create_starved_sample(0.1), 24, 0s), 0);
  AdvanceTime(ThreadPackingPolicy::kSampleInterval);
  EXPECT_EQ(policy.RecordThreadLoad(0, create_starved_sample(0.6), 24, 0s), 24);
}

TEST_F(ThreadPackingPolicyTest, EmptiesTheLastThreadAndThenTheFirstAsTheLoadFalls) {
  ASSERT_EQ(AssignLoops(4, 0.3), (std::vector<size_t>{2, 2, 0}));
  AdvanceTime(10s);
  EXPECT_EQ(policy.RecordThreadLoad(0, CreateSample(0.3), 2, 0s), 0);
  EXPECT_EQ(policy.RecordThreadLoad(1, CreateSample(0.3), 2, 0s), 2);
  AdvanceTime(10s);
  EXPECT_EQ(policy.RecordThreadLoad(0, CreateSample(0.05), 4, 0s), 4);
}

}  // namespace
}  // namespace sidewinder
