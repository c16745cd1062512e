#pragma once

#include <cstdint>

#include "base/time.h"
#include "base/types.h"

namespace sidewinder {

// Bounds the work at a device to a few hundred milliseconds of queueing beyond its intrinsic latency. It
// starts open and closes only on evidence of a standing queue, so a device with high latency and spare
// throughput is never limited. See journal/device-window.md.
class DeviceWindow {
 public:
  struct Operation {
    uint64_t cost = 0;
    uint64_t index = 0;        // In start order.
    uint64_t queued_cost = 0;  // At the device when this operation started, itself included.
    MonotonicTime start_time;
  };

  bool IsOpen() const { return outstanding_cost_ < max_cost_; }
  Operation StartOperation(uint64_t byte_count, MonotonicTime current_time);
  void FinishOperation(const Operation& operation, MonotonicTime current_time);

 private:
  static constexpr uint64_t kOperationCost = 64 * kKiB;  // Added to the bytes of each operation.
  static constexpr uint64_t kLowestMaxCost = 2 * kOperationCost;
  static constexpr uint64_t kHighestMaxCost = 65536 * kOperationCost;

  uint64_t max_cost_ = kHighestMaxCost;
  uint64_t outstanding_cost_ = 0;
  uint64_t started_count_ = 0;
  uint64_t highest_finished_index_ = 0;
  MonotonicTime last_finish_time_;
  Duration intrinsic_latency_{};
  uint64_t consecutive_late_count_ = 0;
};

}  // namespace sidewinder
