#include "runtime/polling_policy.h"

#include <gtest/gtest.h>

#include <vector>

namespace sidewinder {
namespace {

// Returns how many of 1,000 waits, whose durations cycle through `wait_durations`, were polled.
int CountPolledWaits(PollingPolicy& policy, const std::vector<Duration>& wait_durations,
                     bool has_completion = true) {
  int polled_count = 0;
  for (size_t index = 0; index < 1000; ++index) {
    if (policy.GetPollDuration() > 0s) ++polled_count;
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

TEST(PollingPolicyTest, ZeroDurationDisablesPolling) {
  PollingPolicy policy(0s);
  EXPECT_EQ(CountPolledWaits(policy, {0s}), 0);
}

}  // namespace
}  // namespace sidewinder
