#include "attachment/activity_meter.h"

#include <algorithm>
#include <cmath>

namespace sidewinder {
namespace {

RequestCounters SumRequests(const VolumeCounters& counters) {
  RequestCounters sum = counters.reads;
  sum += counters.writes;
  return sum;
}

// Returns an upper bound for the requests that `end` has counted since `start`.
Duration GetP99Latency(const RequestCounters& start, const RequestCounters& end) {
  const uint64_t request_count = end.request_count - start.request_count;
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index + 1 < RequestCounters::kBucketCount; ++index) {
    cumulative_count += end.latency_bucket_counts[index] - start.latency_bucket_counts[index];
    if (100 * cumulative_count >= 99 * request_count) return RequestCounters::kFirstBucketEnd * (1 << index);
  }
  return end.max_latency;
}

}  // namespace

void ActivityMeter::AddSample(MonotonicTime current_time, const VolumeCounters& counters) {
  if (current_time - newer_.time < kSampleInterval) return;
  older_ = newer_;
  newer_ = {current_time, counters};
}

pb::VolumeActivity ActivityMeter::GetActivity(MonotonicTime current_time,
                                              const VolumeCounters& counters) const {
  pb::VolumeActivity activity;
  const VolumeCounters& previous = older_.counters;
  const RequestCounters start = SumRequests(previous);
  const RequestCounters end = SumRequests(counters);
  const uint64_t request_count = end.request_count - start.request_count;
  if (request_count == 0 || current_time == older_.time) return activity;

  const auto get_rate = [&](uint64_t increase) {
    return std::llround(increase / ToSeconds(current_time - older_.time));
  };
  activity.set_read_iops(get_rate(counters.reads.request_count - previous.reads.request_count));
  activity.set_write_iops(get_rate(counters.writes.request_count - previous.writes.request_count));
  activity.set_read_bytes_per_second(get_rate(counters.reads.byte_count - previous.reads.byte_count));
  activity.set_write_bytes_per_second(get_rate(counters.writes.byte_count - previous.writes.byte_count));
  activity.set_mean_latency_microseconds((end.latency_sum - start.latency_sum) / 1us / request_count);
  activity.set_p99_latency_microseconds(GetP99Latency(start, end) / 1us);
  if (const uint64_t write_count = counters.writes.request_count - previous.writes.request_count) {
    // The parts of a large write queue at the same time, and each is counted.
    const Duration queue_time = std::min(counters.mirror.queue_time - previous.mirror.queue_time,
                                         counters.writes.latency_sum - previous.writes.latency_sum);
    activity.set_mean_queue_microseconds(queue_time / 1us / write_count);
  }
  activity.set_throttled_iops(get_rate(counters.throttled_request_count - previous.throttled_request_count));
  return activity;
}

}  // namespace sidewinder
