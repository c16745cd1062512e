#pragma once

#include <optional>
#include <vector>

#include "base/time.h"
#include "base/types.h"

namespace sidewinder {

// Learns the bandwidth that a device sustains from the periods in which it is saturated. The measurement at
// formatting is too short for that: it sees only a cache or a burst allowance. Reads no clock. See
// journal/resync-pacing.md.
//
// A fault can look like saturation. But a saturated device has no allowance left, so from then on its mean
// rate cannot exceed its bandwidth. If it does, the device has recovered, and the learned value is discarded.
class BandwidthEstimator {
 public:
  // A learned value returns to the initial one after this long without saturation.
  static constexpr Duration kRetentionTime = 600s;
  static constexpr uint64_t kProbeSize = 256 * kKiB;

  explicit BandwidthEstimator(uint64_t initial_bandwidth);

  // Takes every successful device operation, whatever its traffic class. `shows_saturation` is
  // DeviceModel::Operation::was_queued.
  void RecordCompletion(uint64_t byte_count, Duration latency, MonotonicTime current_time,
                        bool shows_saturation = false);

  // In bytes per second.
  uint64_t GetBandwidth() const { return bandwidth_; }

  // True while reads of kProbeSize, one at a time, may prove a recovery. Pass their latencies to RecordProbe.
  bool NeedsProbe() const { return can_probe_ && slow_probe_allowance_ > 0; }
  void RecordProbe(Duration latency);

 private:
  // Sums over the operations that completed since `start_time`.
  struct Interval {
    MonotonicTime start_time;
    uint64_t byte_count = 0;
    double cost = 0;
    double queued_cost = 0;
    double cost_seconds = 0;  // Of cost times latency.
  };

  void FinishInterval(MonotonicTime current_time);
  void DetectRecovery(MonotonicTime current_time);

  uint64_t initial_bandwidth_;
  uint64_t bandwidth_;
  Interval interval_;
  double base_latency_seconds_;          // The lowest mean of an interval, or that at formatting.
  std::vector<double> saturated_rates_;  // Of the latest intervals, which were all saturated.
  MonotonicTime last_saturation_time_;   // The start of the last interval that set the bandwidth.
  uint64_t bytes_since_saturation_ = 0;
  uint64_t bandwidth_before_saturation_ = 0;
  bool has_base_latency_ = false;  // In the last interval.
  bool can_probe_ = false;
  int slow_probe_allowance_ = 0;
  std::optional<MonotonicTime> last_recovery_time_;
  MonotonicTime earliest_recovery_time_;
};

}  // namespace sidewinder
