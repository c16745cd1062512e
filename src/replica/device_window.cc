#include "replica/device_window.h"

#include <algorithm>

#include "base/coverage.h"

namespace sidewinder {
namespace {

constexpr Duration kTargetQueueDelay = 200ms;
constexpr Duration kMaxIntrinsicLatency = 1s;
constexpr uint64_t kLateCountToShrink = 8;

}  // namespace

DeviceWindow::Operation DeviceWindow::StartOperation(uint64_t byte_count, MonotonicTime current_time) {
  const uint64_t cost = kOperationCost + byte_count;
  outstanding_cost_ += cost;
  return {cost, ++started_count_, outstanding_cost_, current_time};
}

void DeviceWindow::FinishOperation(const Operation& operation, MonotonicTime current_time) {
  outstanding_cost_ -= operation.cost;
  const Duration latency = std::max<Duration>(current_time - operation.start_time, 1us);

  // A saturated device completes work continuously. Time in which it completed nothing is thus not queueing.
  const Duration completion_gap = std::min(current_time - last_finish_time_, kMaxIntrinsicLatency);
  intrinsic_latency_ = std::min(latency, std::max(intrinsic_latency_, completion_gap));
  last_finish_time_ = current_time;

  // An operation that a later one has overtaken shows tail latency, not a queue.
  if (operation.index < highest_finished_index_) return;
  highest_finished_index_ = operation.index;

  // Little's law: the device finished `queued_cost` within `latency`.
  const Duration target_latency = intrinsic_latency_ + kTargetQueueDelay;
  const uint64_t sustainable_cost =
      std::clamp<double>(operation.queued_cost * ToSeconds(target_latency) / ToSeconds(latency),
                         kLowestMaxCost, kHighestMaxCost);
  consecutive_late_count_ = latency > target_latency + kTargetQueueDelay ? consecutive_late_count_ + 1 : 0;
  if (consecutive_late_count_ == 0) {
    max_cost_ = std::max(max_cost_, sustainable_cost);
  } else if (consecutive_late_count_ >= kLateCountToShrink) {
    CountRareBranch("replica.device_window_shrinks");
    max_cost_ = sustainable_cost;
  }
}

}  // namespace sidewinder
