#include "replica/device_model.h"

#include <gtest/gtest.h>

#include <vector>

#include "tests/unit/replica/test_server.h"

namespace sidewinder {
namespace {

class DeviceWindowScenario {
 public:
  DeviceWindowScenario() { scheduler_.RunFor(100s); }

  // Each round of writes takes 300 ms. The thread sees those of the second round in two parts, both late.
  bool IsSaturatedAfterLateCompletions(Duration pause, int round_count) {
    for (int round = 0; round < round_count; ++round) {
      const Batch first = StartBatch();
      const Batch second = StartBatch();
      const Duration delay = round == 1 ? pause : 0s;
      FinishBatch(first, 300ms + delay);
      FinishBatch(second, delay);
      scheduler_.RunFor(1ms);
    }
    return window_.IsSaturated();
  }

  // Starts two batches `start_gap` apart. They complete 100 and 300 ms after the start of the first.
  bool IsSaturatedAfterTwoBatches(Duration start_gap) {
    const Batch first = StartBatch();
    Batch second;
    scheduler_.Schedule(start_gap, [&] { second = StartBatch(); });
    FinishBatch(first, 100ms);
    FinishBatch(second, 200ms);
    return window_.IsSaturated();
  }

  // The latency steps to 300 ms. A probe of another disk completes just before this window's first batch.
  bool IsSaturatedAfterAStepBesideAProbe() {
    CongestionWindow other_window(clock_, shared_queue_, /*disk_count=*/2);
    const CongestionWindow::Operation probe = other_window.StartOperation(0);
    scheduler_.RunFor(1ms);
    other_window.StartOperation(200 * kOperationCost);  // A nearly idle server has no queue.
    const Batch batch = StartBatch();
    scheduler_.RunFor(299ms);
    other_window.FinishOperation(probe);
    FinishBatch(batch, 1ms);
    return window_.IsSaturated();
  }

 private:
  using Batch = std::vector<CongestionWindow::Operation>;

  Batch StartBatch() {
    Batch batch(8);
    for (CongestionWindow::Operation& operation : batch)
      operation = window_.StartOperation(GetCost(kBlockSize));
    return batch;
  }

  void FinishBatch(const Batch& batch, Duration delay) {
    scheduler_.RunFor(delay);
    for (const CongestionWindow::Operation& operation : batch) window_.FinishOperation(operation);
  }

  Scheduler scheduler_;
  SimulatedLoop loop_{scheduler_};
  CpuWaitClock clock_{loop_, [](Duration) {}};
  SharedQueue shared_queue_;
  CongestionWindow window_{clock_, shared_queue_, /*disk_count=*/1};
};

// Linux throttles a device in periods of 100 ms.
TEST(DeviceModelTest, BatchesWithRisingLatencyAreAQueue) {
  EXPECT_TRUE(DeviceWindowScenario().IsSaturatedAfterTwoBatches(0ms));
  EXPECT_FALSE(DeviceWindowScenario().IsSaturatedAfterTwoBatches(200ms));
}

TEST(DeviceModelTest, PausesOfTheThreadAreNoLastingQueueAtALongLatency) {
  EXPECT_FALSE(DeviceWindowScenario().IsSaturatedAfterLateCompletions(60ms, 2));
  EXPECT_FALSE(DeviceWindowScenario().IsSaturatedAfterLateCompletions(100ms, 3));
}

// An open bug. tests/integration/overload/test_open_overload_bugs.py runs it as an expected failure.
TEST(DeviceModelTest, DISABLED_ProbeOfAnotherDiskHidesNoStepOfTheLatency) {
  EXPECT_FALSE(DeviceWindowScenario().IsSaturatedAfterAStepBesideAProbe());
}

TEST(DeviceModelTest, OnlyRepeatedDelaysAreLag) {
  Scheduler scheduler;
  SimulatedLoop loop(scheduler);
  DiskGroup group({.server_bandwidth_bytes_per_second = kGiB}, 1);
  DeviceModel model(loop, group, group.GetMember(0));
  model.clock().BeginOperation();
  // Returns the lag after a pause of the thread. The requests make the server a loaded one.
  const auto measure_lag = [&](Duration pause) {
    loop.Pause();
    for (Duration time{}; time < pause; time += 1ms) {
      group.GetMember(0).read_requests.AddOperation(64 * kKiB, loop.GetTime());
      scheduler.RunFor(1ms);
    }
    loop.Resume();
    scheduler.RunFor(0s);
    return group.GetLag(loop.GetTime());
  };
  EXPECT_EQ(measure_lag(60s), 0s);
  EXPECT_EQ(measure_lag(75ms), 50ms);  // The timer is due after 25 ms.
  EXPECT_EQ(measure_lag(5s), 200ms);
  EXPECT_EQ(group.GetLag(loop.GetTime() + 2s), 0s);
}

}  // namespace
}  // namespace sidewinder
