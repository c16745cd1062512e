#include "attachment/volume_counters.h"

#include <algorithm>
#include <bit>

namespace sidewinder {

void RequestCounters::RecordRequest(uint64_t transferred_byte_count, Duration latency, bool succeeded) {
  ++request_count;
  byte_count += succeeded ? transferred_byte_count : 0;
  error_count += succeeded ? 0 : 1;
  latency_sum += latency;
  max_latency = std::max(max_latency, latency);
  const size_t bucket_index = std::bit_width(static_cast<uint64_t>((latency - 1ns) / kFirstBucketEnd));
  ++latency_bucket_counts[std::min(bucket_index, kBucketCount - 1)];
}

RequestCounters& RequestCounters::operator+=(const RequestCounters& other) {
  request_count += other.request_count;
  byte_count += other.byte_count;
  error_count += other.error_count;
  latency_sum += other.latency_sum;
  max_latency = std::max(max_latency, other.max_latency);
  for (size_t index = 0; index < kBucketCount; ++index) {
    latency_bucket_counts[index] += other.latency_bucket_counts[index];
  }
  return *this;
}

VolumeCounters& VolumeCounters::operator+=(const VolumeCounters& other) {
  reads += other.reads;
  writes += other.writes;
  mirror += other.mirror;
  ejection_count += other.ejection_count;
  rejoin_count += other.rejoin_count;
  throttled_request_count += other.throttled_request_count;
  discarded_write_count += other.discarded_write_count;
  return *this;
}

MirrorCounters& operator+=(MirrorCounters& total, const MirrorCounters& other) {
  total.read_count += other.read_count;
  total.hedged_read_count += other.hedged_read_count;
  total.repaired_bytes += other.repaired_bytes;
  total.repaired_read_count += other.repaired_read_count;
  total.prepared_ejection_count += other.prepared_ejection_count;
  total.resync_copied_bytes += other.resync_copied_bytes;
  total.compared_bytes += other.compared_bytes;
  total.queue_time += other.queue_time;
  return total;
}

}  // namespace sidewinder
