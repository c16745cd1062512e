#include "runtime/timer_queue.h"

#include <gtest/gtest.h>

namespace sidewinder {
namespace {

TEST(TimerQueueTest, SlackDelaysTheWakeUpButNotTheExpiry) {
  const MonotonicTime start_time(1h);
  TimerQueue timers;
  int expired_count = 0;
  timers.Add(start_time, 4ms, [&] { ++expired_count; });
  timers.Add(MonotonicTime::max() - 1ms, 4ms, [] {});
  EXPECT_EQ(timers.GetWakeUpTime(), start_time + 4ms);
  const TimerQueue::TimerId exact_timer_id = timers.Add(start_time + 1ms, 0s, [] {});
  EXPECT_EQ(timers.GetWakeUpTime(), start_time + 1ms);

  timers.RunExpired(start_time);
  EXPECT_EQ(expired_count, 1);
  timers.Remove(exact_timer_id);
  EXPECT_EQ(timers.GetWakeUpTime(), MonotonicTime::max());
}

}  // namespace
}  // namespace sidewinder
