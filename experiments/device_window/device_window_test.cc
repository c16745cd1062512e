#include "replica/device_window.h"

#include <gtest/gtest.h>

#include <vector>

namespace sidewinder {
namespace {

// Starts two batches of durable writes `start_gap` apart. They complete after 100 and 300 ms.
bool IsCongestedAfterTwoBatches(Duration start_gap) {
  SharedQueueState shared_queue;
  DeviceWindow window(shared_queue);
  const MonotonicTime start_time(100s);
  std::vector<DeviceWindow::Operation> operations(16);
  for (int index = 0; index < 16; ++index)
    operations[index] =
        window.StartOperation(OperationKind::kDurableWrite, kBlockSize, start_time + index / 8 * start_gap);
  for (int index = 0; index < 16; ++index)
    window.FinishOperation(operations[index], start_time + (index < 8 ? 100ms : 300ms));
  return window.IsCongested(start_time + 300ms);
}

TEST(DeviceWindowTest, BatchesWithRisingLatencyAreAQueue) {
  EXPECT_TRUE(IsCongestedAfterTwoBatches(0ms));
  EXPECT_FALSE(IsCongestedAfterTwoBatches(200ms));
}

// Each round of writes takes 300 ms. The thread sees those of the second round in two parts, both late.
bool IsCongestedAfterLateCompletions(Duration pause, int round_count) {
  SharedQueueState shared_queue;
  DeviceWindow window(shared_queue);
  MonotonicTime time(100s);
  for (int round = 0; round < round_count; ++round) {
    std::vector<DeviceWindow::Operation> operations(16);
    for (DeviceWindow::Operation& operation : operations)
      operation = window.StartOperation(OperationKind::kDurableWrite, kBlockSize, time);
    time += 300ms;
    for (int index = 0; index < 16; ++index) {
      if (round == 1 && index % 8 == 0) time += pause;
      window.FinishOperation(operations[index], time);
    }
    time += 1ms;
  }
  return window.IsCongested(time);
}

TEST(DeviceWindowTest, PausesOfTheThreadAreNoLastingQueueAtALongLatency) {
  EXPECT_FALSE(IsCongestedAfterLateCompletions(60ms, 2));
  EXPECT_FALSE(IsCongestedAfterLateCompletions(100ms, 3));
}

}  // namespace
}  // namespace sidewinder
