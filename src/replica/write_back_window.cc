#include "replica/write_back_window.h"

#include <algorithm>
#include <bit>

namespace sidewinder {
namespace {

constexpr Duration kMaxWriteBackDelay = 2ms;
constexpr Duration kMinDrainInterval = 250ms;
constexpr int kBaseLatenciesPerDrainInterval = 16;
constexpr int kAveragedCount = 8;
// The syncs and write-back of other disks remain in a drain. So the base latency follows a rise slowly, in
// about 17 s, unless it is too long for their queue.
constexpr int kAveragedDrainCount = 64;
constexpr Duration kMaxDrainedQueueLatency = 50ms;
constexpr double kMaxSize = 4096;

}  // namespace

Duration WriteBackWindow::GetTargetLatency() const { return base_latency_ * 5 / 4 + kMaxWriteBackDelay; }

// A drain takes one round trip to empty the queue, and one to measure. The intervals are powers of two, so
// that all disks of a machine drain together. Each would otherwise take the others' queue for base latency.
bool WriteBackWindow::IsDraining(MonotonicTime current_time) const {
  const Duration interval(std::bit_ceil<uint64_t>(
      std::max(kMinDrainInterval, kBaseLatenciesPerDrainInterval * base_latency_).count()));
  return current_time.time_since_epoch() % interval < 2 * latency_;
}

bool WriteBackWindow::HasRoom(MonotonicTime current_time) const {
  return operation_count_ == 0 || (operation_count_ + 1 <= size_ && !IsDraining(current_time));
}

bool WriteBackWindow::StartOperation(MonotonicTime current_time) {
  return operation_count_++ == 0 && IsDraining(current_time);
}

void WriteBackWindow::FinishOperation(Duration latency, bool measures_base_latency) {
  const Duration old_target = GetTargetLatency();
  latency_ += (latency - latency_) / (measures_base_latency ? 1 : kAveragedCount);
  if (measures_base_latency) {
    const bool may_be_queue = base_latency_ > 0s && latency < kMaxDrainedQueueLatency;
    base_latency_ += (latency - base_latency_) / (may_be_queue ? kAveragedDrainCount : 1);
  }
  base_latency_ = std::min(base_latency_, latency_);
  const Duration target = GetTargetLatency();
  size_ *= ToSeconds(target) / ToSeconds(old_target);  // Keeps the rate.
  // Per round trip, the size doubles if it is in use, or shrinks in proportion to the excess latency.
  size_ += latency <= target ? size_ <= 2 * operation_count_ : ToSeconds(target) / ToSeconds(latency) - 1;
  size_ = std::clamp(size_, 1.0, kMaxSize);
  --operation_count_;
}

}  // namespace sidewinder
