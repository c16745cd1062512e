#pragma once

#include <algorithm>

#include "base/throughput_meter.h"

namespace sidewinder {

// What one disk has recently delivered. Written by the disk's thread, and read by those of all disks.
struct DiskLoad {
  // True if the device has a standing queue, so that it delivers all that it can.
  bool IsSaturated(MonotonicTime current_time) const {
    const double queued_rate = queued_operations.GetHistory(current_time).GetCurrentRate();
    return queued_rate > 0 && queued_rate >= unqueued_operations.GetHistory(current_time).GetCurrentRate();
  }
  double GetMinUtilization(MonotonicTime current_time) const {
    return std::min(proven_busy_nanoseconds.GetHistory(current_time).GetCurrentRate() / (1s / 1ns), 1.0);
  }

  ThroughputMeter read_requests;
  ThroughputMeter write_requests;
  ThroughputMeter device_operations;
  RateMeter write_back_operations;
  // The time for which the device certainly had work, however late the thread saw its completions.
  RateMeter proven_busy_nanoseconds;
  // Of the device operations that completed in order.
  RateMeter queued_operations;
  RateMeter unqueued_operations;
};

}  // namespace sidewinder
