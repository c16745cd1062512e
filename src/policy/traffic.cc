#include "policy/traffic.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace sidewinder {
namespace {

constexpr int kLatencyBucketCount = 18;
constexpr uint64_t kFirstBucketMicroseconds = 64;
constexpr uint64_t kLastBucketStartMicroseconds = kFirstBucketMicroseconds << (kLatencyBucketCount - 2);

template <typename Counts>
void AddBuckets(pb::TrafficRates& sum, const Counts& counts, double factor) {
  auto& buckets = *sum.mutable_latency_bucket_counts();
  buckets.Resize(kLatencyBucketCount, 0);
  for (int index = 0; index < std::min(counts.size(), kLatencyBucketCount); ++index) {
    buckets[index] += factor * counts[index];
  }
}

void RaiseMaxima(pb::TrafficRates& sum, uint64_t oldest_wait_microseconds,
                 uint64_t max_latency_microseconds) {
  sum.set_oldest_wait_microseconds(std::max(sum.oldest_wait_microseconds(), oldest_wait_microseconds));
  sum.set_max_latency_microseconds(std::max(sum.max_latency_microseconds(), max_latency_microseconds));
}

uint64_t GetLatencyQuantile(const pb::TrafficRates& rates, double quantile) {
  const auto& buckets = rates.latency_bucket_counts();
  std::vector<double> cumulative_counts(buckets.size());
  std::partial_sum(buckets.begin(), buckets.end(), cumulative_counts.begin());
  if (buckets.empty() || cumulative_counts.back() <= 0) return 0;
  const auto bucket = std::ranges::lower_bound(cumulative_counts, quantile * cumulative_counts.back());
  if (bucket + 1 == cumulative_counts.end())
    return std::max(rates.max_latency_microseconds(), kLastBucketStartMicroseconds);
  return kFirstBucketMicroseconds << (bucket - cumulative_counts.begin());
}

}  // namespace

pb::TrafficRates SumTrafficCounters(const pb::HostStatus& status) {
  pb::TrafficRates sum;
  for (const auto& attachment : status.attachments()) {
    sum.set_read_count(sum.read_count() + attachment.reads().request_count());
    sum.set_write_count(sum.write_count() + attachment.writes().request_count());
    sum.set_guest_bytes(sum.guest_bytes() + attachment.reads().byte_count() +
                        attachment.writes().byte_count());
    sum.set_resync_bytes(sum.resync_bytes() + attachment.mirror_counters().resync_copied_bytes());
    AddBuckets(sum, attachment.reads().latency_bucket_counts(), 1);
    AddBuckets(sum, attachment.writes().latency_bucket_counts(), 1);
    RaiseMaxima(sum, attachment.activity().oldest_wait_microseconds(),
                std::max(attachment.reads().max_latency_microseconds(),
                         attachment.writes().max_latency_microseconds()));
  }
  return sum;
}

pb::TrafficRates ComputeTrafficRates(const pb::TrafficRates& previous_counters,
                                     const pb::TrafficRates& counters, Duration interval) {
  pb::TrafficRates increase = counters;
  AddTraffic(increase, previous_counters, -1);
  pb::TrafficRates rates;
  if (std::min({increase.read_count(), increase.write_count(), increase.guest_bytes(),
                increase.resync_bytes(), std::ranges::min(increase.latency_bucket_counts())}) >= 0) {
    AddTraffic(rates, increase, 1 / ToSeconds(interval));
  }
  rates.set_oldest_wait_microseconds(counters.oldest_wait_microseconds());
  return rates;
}

void AddTraffic(pb::TrafficRates& sum, const pb::TrafficRates& term, double factor) {
  sum.set_read_count(sum.read_count() + factor * term.read_count());
  sum.set_write_count(sum.write_count() + factor * term.write_count());
  sum.set_guest_bytes(sum.guest_bytes() + factor * term.guest_bytes());
  sum.set_resync_bytes(sum.resync_bytes() + factor * term.resync_bytes());
  AddBuckets(sum, term.latency_bucket_counts(), factor);
  RaiseMaxima(sum, term.oldest_wait_microseconds(), term.max_latency_microseconds());
}

pb::admin::Traffic DescribeTraffic(const pb::TrafficRates& rates) {
  pb::admin::Traffic traffic;
  traffic.set_read_iops(std::llround(rates.read_count()));
  traffic.set_write_iops(std::llround(rates.write_count()));
  traffic.set_guest_bytes_per_second(std::llround(rates.guest_bytes()));
  traffic.set_resync_bytes_per_second(std::llround(rates.resync_bytes()));
  traffic.set_median_latency_microseconds(GetLatencyQuantile(rates, 0.5));
  traffic.set_p99_latency_microseconds(GetLatencyQuantile(rates, 0.99));
  traffic.set_max_latency_microseconds(GetLatencyQuantile(rates, 1));
  traffic.set_oldest_wait_microseconds(rates.oldest_wait_microseconds());
  return traffic;
}

}  // namespace sidewinder
