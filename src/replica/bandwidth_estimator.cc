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
// A slow device saturates with less work, which then waits longer. Only the window can tell that from
// latency.
constexpr double kMinSlowOutstandingCost = 64 * kKiB;
constexpr Duration kMinSlowQueueTime = 10ms;
// A rise by less is ignored, since each change of the bandwidth is written to etcd.
constexpr double kMinIncreaseFactor = 1.15;

// A mean rate of this many times the learned bandwidth proves a recovery.
constexpr double kRecoveryFactor = 2;
constexpr double kMaxProbedBytes = kGiB;
constexpr int kMaxSlowProbeCount = 3;
// Probes mislead on a device that reads faster than it writes. It then saturates again within this time.
constexpr Duration kFalseRecoveryWindow = 3s;

}  // namespace

BandwidthEstimator::BandwidthEstimator(uint64_t initial_bandwidth)
    : initial_bandwidth_(initial_bandwidth),
      bandwidth_(initial_bandwidth),
      base_latency_seconds_(StoreMounter::kRoundSize / std::max<double>(initial_bandwidth, 1)) {}

void BandwidthEstimator::RecordCompletion(uint64_t byte_count, Duration latency, MonotonicTime current_time,
                                          bool shows_saturation) {
  if (current_time - interval_.start_time >= kInterval) FinishInterval(current_time);
  const double cost = std::max(byte_count, BackgroundLimiter::kMinDiskCost);
  interval_.byte_count += byte_count;
  interval_.cost += cost;
  if (shows_saturation) interval_.queued_cost += cost;
  interval_.cost_seconds += cost * ToSeconds(latency);
  bytes_since_saturation_ += byte_count;
  DetectRecovery(current_time);
}

void BandwidthEstimator::RecordProbe(Duration latency) {
  if (kRecoveryFactor * bandwidth_ * ToSeconds(latency) >= kProbeSize) --slow_probe_allowance_;
}

void BandwidthEstimator::DetectRecovery(MonotonicTime current_time) {
  can_probe_ = false;
  const double recovered_rate = kRecoveryFactor * bandwidth_;
  if (!has_base_latency_ || recovered_rate >= initial_bandwidth_ || current_time < earliest_recovery_time_)
    return;
  const double missing_bytes =
      recovered_rate * ToSeconds(current_time - last_saturation_time_) - bytes_since_saturation_;
  if (missing_bytes > 0) {
    can_probe_ = missing_bytes <= kMaxProbedBytes;
    return;
  }
  bandwidth_ =
      bandwidth_before_saturation_ > recovered_rate ? bandwidth_before_saturation_ : initial_bandwidth_;
  last_recovery_time_ = current_time;
}

void BandwidthEstimator::FinishInterval(MonotonicTime current_time) {
  const Interval interval = std::exchange(interval_, {.start_time = current_time});
  if (interval.cost == 0) return;
  const double seconds = ToSeconds(current_time - interval.start_time);
  const double rate = interval.byte_count / seconds;
  const double latency_seconds = interval.cost_seconds / interval.cost;
  base_latency_seconds_ = std::min(base_latency_seconds_, latency_seconds);
  has_base_latency_ = latency_seconds < 2 * base_latency_seconds_ + ToSeconds(kMinQueueTime);
  const bool has_long_queue = latency_seconds >= 2 * base_latency_seconds_ + ToSeconds(kMinSlowQueueTime) &&
                              2 * interval.queued_cost >= interval.cost;
  const double min_cost = has_long_queue ? kMinSlowOutstandingCost : kMinOutstandingCost;
  // Below kMinBandwidth the device is stalled or out of IOPS, which says nothing about its bandwidth.
  const bool is_saturated =
      rate >= kMinBandwidth && interval.cost_seconds / seconds >= min_cost && !has_base_latency_;
  if (!is_saturated) {
    saturated_rates_.clear();
    if (current_time - last_saturation_time_ > kRetentionTime) bandwidth_ = initial_bandwidth_;
    return;
  }
  if (saturated_rates_.empty()) bandwidth_before_saturation_ = bandwidth_;
  saturated_rates_.push_back(rate);
  if (saturated_rates_.size() < kIntervalCount) return;
  std::vector<double> sorted_rates = saturated_rates_;
  std::ranges::sort(sorted_rates);
  const double median_rate = sorted_rates[kIntervalCount / 2];
  if (median_rate < bandwidth_ || median_rate > kMinIncreaseFactor * bandwidth_) bandwidth_ = median_rate;
  last_saturation_time_ = interval.start_time;
  bytes_since_saturation_ = interval.byte_count;
  slow_probe_allowance_ = kMaxSlowProbeCount;
  if (last_recovery_time_ > current_time - kFalseRecoveryWindow)
    earliest_recovery_time_ = current_time + kRetentionTime;
  saturated_rates_.erase(saturated_rates_.begin());
}

}  // namespace sidewinder
