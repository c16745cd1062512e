#include "runtime/polling_policy.h"

#include <gtest/gtest.h>

#include <future>
#include <vector>

namespace sidewinder {
namespace {

// Returns how many of 1,000 waits, whose durations cycle through `wait_durations`, were polled.
int CountPolledWaits(PollingPolicy& policy, const std::vector<Duration>& wait_durations,
                     bool has_completion = true, Duration request_interval = 300us) {
  int polled_count = 0;
  for (size_t index = 0; index < 1000; ++index) {
    policy.RecordRequestInterval(request_interval);
    if (policy.StartPoll().duration > 0s) ++polled_count;
    policy.RecordWait(wait_durations[index % wait_durations.size()], has_completion);
  }
  return polled_count;
}

TEST(PollingPolicyTest, PollsWhileWaitsAreShortAndStopsSoonAfter) {
  PollingPolicy policy(250us);
  EXPECT_GT(CountPolledWaits(policy, {100us}), 900);
  EXPECT_LT(CountPolledWaits(policy, {1ms}), 10);
}

TEST(PollingPolicyTest, DoesNotPollForSparseRequestsOrTimers) {
  PollingPolicy policy(250us);
  EXPECT_EQ(CountPolledWaits(policy, {2ms, 100us, 10us}), 0);
  EXPECT_EQ(CountPolledWaits(policy, {100us}, /*has_completion=*/false), 0);
}

TEST(PollingPolicyTest, PollsOnlyBrieflyWhileTheQueueIsDeep) {
  PollingPolicy policy(250us);
  for (size_t request_count = 1; request_count <= 32; ++request_count) policy.RecordQueueDepth(request_count);
  EXPECT_EQ(CountPolledWaits(policy, {100us}), 0);
  EXPECT_GT(CountPolledWaits(policy, {10us}), 900);
  for (int index = 0; index < 100; ++index) policy.RecordQueueDepth(1);
  EXPECT_GT(CountPolledWaits(policy, {100us}), 900);
}

TEST(PollingPolicyTest, PollsOnlyBrieflyForManySlowClients) {
  PollingPolicy policy(250us);
  EXPECT_EQ(CountPolledWaits(policy, {100us}, /*has_completion=*/true, /*request_interval=*/3ms), 0);
  EXPECT_GT(CountPolledWaits(policy, {10us}, /*has_completion=*/true, /*request_interval=*/3ms), 900);
}

TEST(PollingPolicyTest, OneThreadAtATimePollsLong) {
  const auto count_on_other_thread = [] {
    PollingPolicy policy(250us);
    return std::async(std::launch::async, [&] { return CountPolledWaits(policy, {100us}); }).get();
  };
  PollingPolicy policy(250us);
  CountPolledWaits(policy, {100us});
  {
    const PollingPolicy::Poll poll = policy.StartPoll();
    EXPECT_EQ(poll.duration, 250us);
    EXPECT_EQ(count_on_other_thread(), 0);
  }
  EXPECT_GT(count_on_other_thread(), 900);
}

TEST(PollingPolicyTest, ZeroDurationDisablesPolling) {
  PollingPolicy policy(0s);
  EXPECT_EQ(CountPolledWaits(policy, {0s}), 0);
}

TEST(PollingPolicyTest, PollsForADeepQueueOnlyOnANearlySaturatedThread) {
  PollingPolicy policy(500us);
  for (const auto& [busy_time, expected_duration] : {std::pair(300us, 500us), std::pair(150us, 0us)}) {
    for (int index = 0; index < 200; ++index) {
      policy.RecordQueueDepth(128);
      policy.RecordRequestInterval(0s);
      policy.RecordIteration(busy_time);
      policy.RecordWait(100us, /*has_completion=*/true);
    }
    EXPECT_EQ(policy.StartPoll().duration, expected_duration);
  }
}

}  // namespace
}  // namespace sidewinder
