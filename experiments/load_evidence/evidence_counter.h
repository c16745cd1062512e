#pragma once

#include <algorithm>
#include <utility>

#include "mirror/detection/timing.h"

namespace sidewinder {

// A saturating counter of the time for which a sampled condition has held, minus the time for which it has
// not. A single sample therefore neither establishes nor resets it. Time without samples counts against it.
class EvidenceCounter {
 public:
  void AddSample(bool is_true, Duration max_value, MonotonicTime current_time) {
    const Duration elapsed_time = current_time - std::exchange(sample_time_, current_time);
    const Duration true_time =
        std::exchange(is_true_, is_true) ? std::min(elapsed_time, kLoadSampleLifetime) : 0s;
    value_ = std::clamp<Duration>(value_ + true_time - (elapsed_time - true_time), 0s, max_value);
  }

  // True if the last sample is current and true, or earlier ones outweigh it.
  bool HasEvidence(MonotonicTime current_time) const { return current_time < GetExpiryTime(0s); }
  // Returns when the value falls below `threshold` without further samples, or zero if it is below.
  MonotonicTime GetExpiryTime(Duration threshold) const {
    if (value_ < threshold) return {};
    return sample_time_ + std::max<Duration>(value_ - threshold, is_true_ ? 2 * kLoadReportInterval : 0s);
  }

 private:
  Duration value_{};
  MonotonicTime sample_time_;
  bool is_true_ = false;
};

}  // namespace sidewinder
