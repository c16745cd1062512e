#pragma once

#include "base/throughput_meter.h"

namespace sidewinder {

// What one disk has recently delivered. Written by the disk's thread, and read by those of all disks.
struct DiskLoad {
  // True if the device has a standing queue, so that it delivers all that it can.
  bool IsSaturated(MonotonicTime current_time) const {
    const double queued_rate = queued_operations.GetHistory(current_time).GetCurrentRate();
    return queued_rate > 0 && queued_rate >= unqueued_operations.GetHistory(current_time).GetCurrentRate();
  }

  ThroughputMeter read_requests;
  ThroughputMeter write_requests;
  ThroughputMeter device_operations;
  RateMeter write_back_operations;
  // Of the device operations that completed in order.
  RateMeter queued_operations;
  RateMeter unqueued_operations;
};

}  // namespace sidewinder
