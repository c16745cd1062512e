#include "runtime/cpu_wait_meter.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <latch>
#include <thread>
#include <vector>

namespace sidewinder {
namespace {

TEST(CpuWaitMeterTest, CountsTheThreadsThatCompeteForOneCpu) {
  if (access("/proc/thread-self/schedstat", R_OK) != 0)
    GTEST_SKIP() << "the kernel has no scheduler statistics";
  constexpr int kThreadCount = 6;
  const auto read_clock = MonotonicTime::clock::now;
  cpu_set_t cpus{};
  CPU_SET(sched_getcpu(), &cpus);
  std::latch start_latch(kThreadCount + 1);
  std::vector<std::jthread> threads(kThreadCount);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      EXPECT_EQ(sched_setaffinity(0, sizeof(cpus), &cpus), 0);
      start_latch.arrive_and_wait();
      CpuWaitMeter meter(read_clock());
      for (const MonotonicTime end_time = read_clock() + 1s; read_clock() < end_time;)
        meter.SampleWaitingThreadCount(read_clock());
    });
  }
  const MonotonicTime start_time = read_clock();
  CpuWaitMeter meter(start_time);
  EXPECT_EQ(meter.SampleWaitingThreadCount(start_time + 1ms), std::nullopt);
  start_latch.arrive_and_wait();
  threads.clear();

  const double waiting_thread_count = meter.SampleWaitingThreadCount(read_clock()).value_or(0);
  EXPECT_GT(waiting_thread_count, 2);
  EXPECT_LT(waiting_thread_count, kThreadCount + 1);
  EXPECT_LT(meter.SampleWaitingThreadCount(read_clock() + 1s).value_or(1), 1);
}

}  // namespace
}  // namespace sidewinder
