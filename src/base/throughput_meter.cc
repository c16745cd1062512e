#include "base/throughput_meter.h"

#include <algorithm>
#include <numeric>

namespace sidewinder {

double RateHistory::GetCurrentRate(Duration period) const {
  const int interval_count = std::min<int64_t>(period / kInterval, kIntervalCount);
  return std::reduce(sums_.begin(), sums_.begin() + interval_count) / ToSeconds(interval_count * kInterval);
}

double RateHistory::GetPeakRate() const {
  uint64_t peak_sum = 0;
  for (int index = 1; index < kIntervalCount; ++index)
    peak_sum = std::max(peak_sum, sums_[index - 1] + sums_[index]);
  return peak_sum / ToSeconds(2 * kInterval);
}

void RateHistory::AddHistory(const RateHistory& other) {
  for (int index = 0; index < kIntervalCount; ++index) sums_[index] += other.sums_[index];
}

void RateMeter::AddAmount(uint64_t amount, MonotonicTime current_time) {
  const int64_t interval_number = current_time.time_since_epoch() / RateHistory::kInterval;
  Bucket& bucket = buckets_[interval_number % buckets_.size()];
  if (bucket.interval_number.load(std::memory_order_relaxed) == interval_number)
    amount += bucket.sum.load(std::memory_order_relaxed);
  bucket.sum.store(amount, std::memory_order_relaxed);
  bucket.interval_number.store(interval_number, std::memory_order_release);
}

RateHistory RateMeter::GetHistory(MonotonicTime current_time) const {
  RateHistory history;
  int64_t interval_number = current_time.time_since_epoch() / RateHistory::kInterval;
  for (uint64_t& sum : history.sums_) {
    --interval_number;
    const Bucket& bucket = buckets_[interval_number % buckets_.size()];
    if (bucket.interval_number == interval_number) sum = bucket.sum;
  }
  return history;
}

}  // namespace sidewinder
