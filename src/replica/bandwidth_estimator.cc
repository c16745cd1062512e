#include "replica/bandwidth_estimator.h"

#include <algorithm>
#include <utility>

#include "replica/background_limiter.h"
#include "replica/store_mounter.h"

namespace sidewinder {
namespace {

// The median of five intervals ignores the burst at the start of a saturation, and a freeze at its end.
constexpr Duration kInterval = 250ms;
constexpr size_t kIntervalCount = 5;
static_assert((kIntervalCount + 1) * kInterval < 2s, "saturation must reveal the bandwidth within 2 s");

// A saturated device holds at least this much work on average, and that work waits in a queue.
constexpr double kMinOutstandingCost = 256 * kKiB;
constexpr Duration kMinQueueTime = 2ms;
// A rise by less is ignored, since each change of the bandwidth is written to etcd.
constexpr double kMinIncreaseFactor = 1.15;

}  // namespace

BandwidthEstimator::BandwidthEstimator(uint64_t initial_bandwidth)
    : initial_bandwidth_(initial_bandwidth),
      bandwidth_(initial_bandwidth),
      base_latency_seconds_(StoreMounter::kRoundSize / std::max<double>(initial_bandwidth, 1)) {}

void BandwidthEstimator::RecordCompletion(uint64_t byte_count, Duration latency, MonotonicTime current_time) {
  if (current_time - interval_.start_time >= kInterval) FinishInterval(current_time);
  const double cost = std::max(byte_count, BackgroundLimiter::kMinDiskCost);
  interval_.byte_count += byte_count;
  interval_.cost += cost;
  interval_.cost_seconds += cost * ToSeconds(latency);
}

void BandwidthEstimator::FinishInterval(MonotonicTime current_time) {
  const Interval interval = std::exchange(interval_, {.start_time = current_time});
  if (interval.cost == 0) return;
  const double seconds = ToSeconds(current_time - interval.start_time);
  const double rate = interval.byte_count / seconds;
  const double latency_seconds = interval.cost_seconds / interval.cost;
  base_latency_seconds_ = std::min(base_latency_seconds_, latency_seconds);
  // Below kMinBandwidth the device is stalled or out of IOPS, which says nothing about its bandwidth.
  const bool is_saturated = rate >= kMinBandwidth && interval.cost_seconds / seconds >= kMinOutstandingCost &&
                            latency_seconds >= 2 * base_latency_seconds_ + ToSeconds(kMinQueueTime);
  if (!is_saturated) {
    saturated_rates_.clear();
    if (current_time - last_saturation_time_ > kRetentionTime) bandwidth_ = initial_bandwidth_;
    return;
  }
  saturated_rates_.push_back(rate);
  if (saturated_rates_.size() < kIntervalCount) return;
  std::vector<double> sorted_rates = saturated_rates_;
  std::ranges::sort(sorted_rates);
  const double median_rate = sorted_rates[kIntervalCount / 2];
  if (median_rate < bandwidth_ || median_rate > kMinIncreaseFactor * bandwidth_) bandwidth_ = median_rate;
  last_saturation_time_ = current_time;
  saturated_rates_.erase(saturated_rates_.begin());
}

}  // namespace sidewinder
