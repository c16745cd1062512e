#include <gmock/gmock.h>

#include "tests/simulation/simulated/scheduler.h"

namespace sidewinder {
namespace {

class SimulatedCpuTest : public testing::Test {
 protected:
  SimulatedLoop& AddLoop(const std::shared_ptr<SimulatedCpu>& cpu, Duration event_cost) {
    SimulatedLoop& loop = loops_.emplace_back(scheduler_);
    loop.SetCpu(cpu);
    loop.SetCpuCost({.per_event = event_cost});
    return loop;
  }

  static void KeepBusy(SimulatedLoop& loop) {
    loop.ScheduleIo(1us, [&loop] { KeepBusy(loop); });
  }

  Scheduler scheduler_;
  std::deque<SimulatedLoop> loops_;
};

TEST_F(SimulatedCpuTest, BusyLoopsShareTheCoresEqually) {
  const auto cpu = std::make_shared<SimulatedCpu>(scheduler_, 2);
  for (const Duration event_cost : {1ms, 2ms, 5ms, 10ms}) KeepBusy(AddLoop(cpu, event_cost));
  scheduler_.RunFor(2s);
  for (const SimulatedLoop& loop : loops_) EXPECT_NEAR(ToSeconds(loop.charged_cpu_time()), 1, 0.02);
}

TEST_F(SimulatedCpuTest, LoopUsesAtMostOneCore) {
  KeepBusy(AddLoop(std::make_shared<SimulatedCpu>(scheduler_, 2), 100us));
  scheduler_.RunFor(1s);
  EXPECT_NEAR(ToSeconds(loops_[0].charged_cpu_time()), 1, 0.01);
}

TEST_F(SimulatedCpuTest, TimerWaitsForTheSlicesOfBusyLoops) {
  const auto cpu = std::make_shared<SimulatedCpu>(scheduler_);
  for (int index = 0; index < 10; ++index) KeepBusy(AddLoop(cpu, 5ms));
  const MonotonicTime deadline = scheduler_.GetTime() + 100ms;
  Duration delay{};
  AddLoop(cpu, 0s).StartTimer(deadline, [&] { delay = scheduler_.GetTime() - deadline; });
  scheduler_.RunFor(1s);
  EXPECT_GE(delay, 9 * SimulatedCpu::kTimeSlice);
  EXPECT_LE(delay, 11 * SimulatedCpu::kTimeSlice);
}

TEST_F(SimulatedCpuTest, QuotaLimitsTheCpuTime) {
  const auto cpu = std::make_shared<SimulatedCpu>(scheduler_);
  cpu->SetQuota(0.1);
  KeepBusy(AddLoop(cpu, 300us));
  scheduler_.RunFor(10s);
  EXPECT_NEAR(ToSeconds(loops_[0].charged_cpu_time()), 1, 0.02);
}

TEST_F(SimulatedCpuTest, PausedAndDestroyedLoopsReleaseTheCore) {
  const auto cpu = std::make_shared<SimulatedCpu>(scheduler_);
  for (int index = 0; index < 3; ++index) KeepBusy(AddLoop(cpu, 1ms));
  scheduler_.RunFor(3ms);
  loops_.pop_back();
  loops_[1].Pause();
  scheduler_.RunFor(1s);
  EXPECT_NEAR(ToSeconds(loops_[0].charged_cpu_time()), 1, 0.01);
  loops_[1].Resume();
  scheduler_.RunFor(1s);
  EXPECT_NEAR(ToSeconds(loops_[1].charged_cpu_time()), 0.5, 0.01);
}

}  // namespace
}  // namespace sidewinder
