#pragma once

#include <vector>

#include "base/time.h"
#include "base/types.h"

namespace sidewinder {

// Learns the bandwidth that a device sustains from the periods in which it is saturated. The measurement at
// formatting is too short for that: it sees only a cache or a burst allowance. Reads no clock. See
// journal/resync-pacing.md.
class BandwidthEstimator {
 public:
  // A device that has recovered from a fault looks like one with a burst allowance, until it is saturated
  // again. So a learned value returns to the initial one after this long without saturation.
  static constexpr Duration kRetentionTime = 600s;

  explicit BandwidthEstimator(uint64_t initial_bandwidth);

  // Takes every successful device operation, whatever its traffic class.
  void RecordCompletion(uint64_t byte_count, Duration latency, MonotonicTime current_time);

  // In bytes per second.
  uint64_t GetBandwidth() const { return bandwidth_; }

 private:
  // Sums over the operations that completed since `start_time`.
  struct Interval {
    MonotonicTime start_time;
    uint64_t byte_count = 0;
    double cost = 0;
    double cost_seconds = 0;  // Of cost times latency.
  };

  void FinishInterval(MonotonicTime current_time);

  uint64_t initial_bandwidth_;
  uint64_t bandwidth_;
  Interval interval_;
  double base_latency_seconds_;          // The lowest mean of an interval, or that at formatting.
  std::vector<double> saturated_rates_;  // Of the latest intervals, which were all saturated.
  MonotonicTime last_saturation_time_;
};

}  // namespace sidewinder
