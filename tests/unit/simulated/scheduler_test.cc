#include "tests/simulation/simulated/scheduler.h"

#include <gtest/gtest.h>

namespace sidewinder {
namespace {

class SchedulerTest : public testing::Test {
 protected:
  Task RecordEvent(char name) {
    return [this, name] { order_ += name; };
  }

  Scheduler scheduler_;
  SimulatedLoop loop_{scheduler_};
  std::string order_;
};

TEST_F(SchedulerTest, RunsTimersInOrderAndSkipsCancelledOnes) {
  loop_.StartTimer(loop_.GetTime() + 3s, RecordEvent('c'));
  loop_.CancelTimer(loop_.StartTimer(loop_.GetTime() + 1s, RecordEvent('x')));
  loop_.StartTimer(loop_.GetTime() + 2s, RecordEvent('b'));
  EXPECT_TRUE(scheduler_.RunUntil([&] { return order_ == "bc"; }));
  EXPECT_EQ(scheduler_.GetElapsedTime(), 3s);
}

TEST_F(SchedulerTest, ResumeRunsIoBeforeTimersAndPostedTasks) {
  loop_.Pause();
  loop_.Post(RecordEvent('p'));
  loop_.StartTimer(loop_.GetTime() + 1s, RecordEvent('t'));
  loop_.ScheduleIo(2s, RecordEvent('i'));
  scheduler_.RunFor(5s);
  EXPECT_EQ(order_, "");
  loop_.Resume();
  scheduler_.RunFor(0s);
  EXPECT_EQ(order_, "itp");
}

TEST_F(SchedulerTest, CrashDropsOnlyTheTasksOfThatLoop) {
  SimulatedLoop other_loop(scheduler_);
  other_loop.Post(RecordEvent('o'));
  loop_.Post(RecordEvent('x'));
  loop_.Crash();
  loop_.Post(RecordEvent('y'));
  scheduler_.RunFor(1s);
  EXPECT_EQ(order_, "o");
}

}  // namespace
}  // namespace sidewinder
