#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace sidewinder {

// Lowers one disk's background rate while its guest latency is well above the usual value. A lasting rise
// becomes the usual value, and the rate never reaches 0.
class LatencyBackoff {
 public:
  static constexpr double kMinRateFactor = 0.125;

  void RecordGuestLatency(Duration latency) {
    latency_sum_ += latency;
    ++sample_count_;
  }

  // Evaluates the samples if an interval has passed since the last evaluation.
  void Update(MonotonicTime current_time);

  // In [kMinRateFactor, 1].
  double GetRateFactor() const { return rate_factor_; }

 private:
  // Returns true if `mean_latency` is elevated.
  bool UpdateBaseline(Duration mean_latency);

  MonotonicTime interval_start_time_;
  Duration latency_sum_{};
  int64_t sample_count_ = 0;
  std::optional<Duration> baseline_latency_;
  double rate_factor_ = 1;
};

}  // namespace sidewinder
