#include "runtime/timer_queue.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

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

TEST(TimerQueueTest, MatchesASortedMapUnderRandomOperations) {
  TimerQueue timers;
  std::map<std::pair<MonotonicTime, int>, MonotonicTime> wake_up_times;
  std::vector<std::pair<std::pair<MonotonicTime, int>, TimerQueue::TimerId>> started_timers;
  std::mt19937 random(1);
  MonotonicTime current_time(1h);
  for (int step = 0; step < 20'000; ++step) {
    const std::pair<MonotonicTime, int> key(current_time + 1ms * (random() % 200), step);
    const Duration slack = 1ms * (random() % 20);
    wake_up_times[key] = key.first + slack;
    started_timers.emplace_back(key, timers.Add(key.first, slack, [&, key] {
      ASSERT_EQ(wake_up_times.extract(wake_up_times.begin()).key(), key);
    }));
    // The timer may have ended, and another may have its slot.
    const auto& [removed_key, timer_id] = started_timers[step - random() % std::min(step + 1, 300)];
    ASSERT_EQ(timers.Remove(timer_id) != nullptr, wake_up_times.erase(removed_key) == 1);
    timers.RunExpired(current_time += 1ms * (random() % 2));
    ASSERT_GT(timers.GetNextDeadline(), current_time);
    MonotonicTime expected_time = MonotonicTime::max();
    for (const auto& entry : wake_up_times) expected_time = std::min(expected_time, entry.second);
    ASSERT_EQ(timers.GetWakeUpTime(), expected_time);
  }
}

}  // namespace
}  // namespace sidewinder
