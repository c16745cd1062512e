#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/time.h"
#include "base/types.h"

namespace sidewinder {

// Decides how far apart an event loop's iterations are. While requests take many milliseconds anyway, on slow
// disks or an overloaded machine, handling their events in batches saves most wake-ups and system calls. See
// journal/event-batching.md.
class BatchingPolicy {
 public:
  bool AreRequestsSlow() const { return max_interval_ > 0s; }

  // Returns the minimum time from the start of the current iteration to the start of the next.
  Duration GetIterationInterval() const {
    return short_gap_fraction_ > kMinShortGapFraction ? interval_ : 0s;
  }

  // The lowest latency of a period decides, so a slow volume does not delay a fast one.
  void RecordMedianLatency(Duration latency) {
    min_latency_ = std::min(min_latency_.value_or(latency), latency);
  }

  void RecordTransfer(uint64_t byte_count) { has_large_transfer_ |= byte_count >= kLargeTransferSize; }

  // `event_gap` is the time from the start of the previous iteration until an event was ready, or zero if one
  // became ready during the interval.
  void StartIteration(MonotonicTime current_time, Duration event_gap) {
    short_gap_fraction_ += ((event_gap < interval_ ? 1 : 0) - short_gap_fraction_) * kSampleWeight;
    if (current_time - period_start_time_ >= kPeriod) {
      period_start_time_ = current_time;
      const Duration latency = std::exchange(min_latency_, std::nullopt).value_or(0s);
      max_interval_ = latency < kMinSlowLatency ? 0s : std::min(latency / kLatencyDivisor, kMaxInterval);
    }
    interval_ = std::min(
        std::exchange(has_large_transfer_, false) ? interval_ / 2 : interval_ + kIntervalStep, max_interval_);
  }

 private:
  static constexpr Duration kPeriod = 100ms;
  static constexpr Duration kMinSlowLatency = 8ms;
  static constexpr int kLatencyDivisor = 6;
  // Below the timer lateness that RunningClock takes for a pause.
  static constexpr Duration kMaxInterval = 8ms;
  // The interval shrinks before a socket's buffer fills, since it would then limit the bandwidth.
  static constexpr uint64_t kLargeTransferSize = 96 * kKiB;
  static constexpr Duration kIntervalStep = 1ms;
  // Below this, the intervals that end without an event add more wake-ups than the others save.
  static constexpr double kMinShortGapFraction = 0.65;
  static constexpr double kSampleWeight = 1.0 / 32;

  Duration interval_{};
  Duration max_interval_{};
  double short_gap_fraction_ = 0;  // An exponential moving average.
  bool has_large_transfer_ = false;
  MonotonicTime period_start_time_;
  std::optional<Duration> min_latency_;
};

}  // namespace sidewinder
