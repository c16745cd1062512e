#include "mirror/detection/running_clock.h"

#include <gmock/gmock.h>

#include "tests/simulation/simulated/scheduler.h"

namespace sidewinder {
namespace {

struct RunningClockTest : testing::Test {
  Scheduler scheduler;
  SimulatedLoop loop{scheduler};
  std::vector<Duration> wakeup_times;
  RunningClock clock{loop, [this] { wakeup_times.push_back(scheduler.GetElapsedTime()); }};
};

TEST_F(RunningClockTest, AnsweredRequestsCauseOneWakeupPerSecond) {
  for (int index = 0; index < 200; ++index) {
    clock.WakeUnlessAnswered(clock.GetTime() + 2ms);
    clock.RecordAllAnswered();
    scheduler.RunFor(10ms);
  }
  scheduler.RunFor(1min);
  EXPECT_THAT(wakeup_times, testing::ElementsAre(1s, 2s));
}

TEST_F(RunningClockTest, AnswerKeepsALaterRequiredWakeup) {
  clock.WakeUnlessAnswered(clock.GetTime() + 2ms);
  clock.WakeAfter(30ms);
  clock.RecordAllAnswered();
  scheduler.RunFor(1min);
  EXPECT_THAT(wakeup_times, testing::ElementsAre(30ms));
}

TEST_F(RunningClockTest, UnansweredRequestWakesOnTime) {
  clock.WakeUnlessAnswered(clock.GetTime() + 2ms);
  clock.RecordAllAnswered();
  clock.WakeUnlessAnswered(clock.GetTime() + 5ms);
  scheduler.RunFor(1min);
  EXPECT_THAT(wakeup_times, testing::ElementsAre(5ms));
}

TEST_F(RunningClockTest, AnswerAfterAPauseDoesNotAdvanceTheClock) {
  clock.WakeUnlessAnswered(clock.GetTime() + 2ms);
  loop.Pause();
  scheduler.RunFor(10s);
  const MonotonicTime paused_time = clock.GetTime();
  clock.RecordAllAnswered();
  loop.Resume();
  scheduler.RunFor(1ms);
  EXPECT_EQ(clock.GetTime(), paused_time + 1ms);
  EXPECT_GT(clock.GetTotalPause(), 9s);
}

}  // namespace
}  // namespace sidewinder
