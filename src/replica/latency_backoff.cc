#include "replica/latency_backoff.h"

#include <algorithm>

#include "base/coverage.h"

namespace sidewinder {
namespace {

constexpr Duration kInterval = 100ms;
constexpr Duration kLatencyTolerance = 1ms;
constexpr int kBaselineIntervalCount = 50;
constexpr double kDecreaseFactor = 0.7;
constexpr double kIncreasePerSecond = 1;

}  // namespace

void LatencyBackoff::Update(MonotonicTime current_time) {
  const Duration elapsed = current_time - interval_start_time_;
  if (elapsed < kInterval) return;
  if (sample_count_ > 0 && UpdateBaseline(latency_sum_ / sample_count_)) {
    CountRareBranch("replica.background_backs_off");
    rate_factor_ = std::max(kMinRateFactor, rate_factor_ * kDecreaseFactor);
  } else {
    rate_factor_ = std::min(1.0, rate_factor_ + kIncreasePerSecond * ToSeconds(elapsed));
  }
  interval_start_time_ = current_time;
  latency_sum_ = {};
  sample_count_ = 0;
}

bool LatencyBackoff::UpdateBaseline(Duration mean_latency) {
  const Duration baseline = baseline_latency_.value_or(mean_latency);
  const Duration threshold = 2 * baseline + kLatencyTolerance;
  // The cap keeps the requests that a freeze held from raising the baseline.
  baseline_latency_ = baseline + (std::min(mean_latency, threshold) - baseline) / kBaselineIntervalCount;
  return mean_latency > threshold;
}

}  // namespace sidewinder
