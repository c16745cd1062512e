#pragma once

#include <algorithm>

#include "base/time.h"

namespace sidewinder {

// Estimates the median of recent latencies between 100 µs and 100 ms. A sample moves the estimate by a
// sixteenth, however far away it is.
class MovingMedian {
 public:
  MovingMedian() = default;
  explicit MovingMedian(Duration initial_value)
      : median_(std::clamp(initial_value, kMinMedian, kMaxMedian)) {}

  void AddSample(Duration sample) {
    const Duration step = sample > median_ ? median_ / kStepDivisor : -median_ / (kStepDivisor + 1);
    median_ = std::clamp(median_ + step, kMinMedian, kMaxMedian);
  }

  Duration GetMedian() const { return median_; }

 private:
  static constexpr int kStepDivisor = 16;
  static constexpr Duration kMinMedian = 100us;
  static constexpr Duration kMaxMedian = 100ms;

  Duration median_ = kMinMedian;
};

}  // namespace sidewinder
