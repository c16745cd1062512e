#pragma once

#include <array>

#include "base/time.h"
#include "mirror/mirror_status.h"

// Plain counters that belong to one data thread. Other threads get copies through its event loop.
namespace sidewinder {

struct RequestCounters {
  // Bucket i ends at kFirstBucketEnd * 2^i, inclusive. The last bucket has no end.
  static constexpr size_t kBucketCount = 18;
  static constexpr Duration kFirstBucketEnd = 64us;

  uint64_t request_count = 0;
  uint64_t byte_count = 0;
  uint64_t error_count = 0;
  Duration latency_sum{};
  Duration max_latency{};
  std::array<uint64_t, kBucketCount> latency_bucket_counts{};

  void RecordRequest(uint64_t transferred_byte_count, Duration latency, bool succeeded);
  RequestCounters& operator+=(const RequestCounters& other);
};

// Totals of one volume or of several.
struct VolumeCounters {
  RequestCounters reads;
  RequestCounters writes;
  MirrorCounters mirror;
  uint64_t ejection_count = 0;
  uint64_t rejoin_count = 0;
  uint64_t throttled_request_count = 0;
  uint64_t discarded_write_count = 0;  // See Attachment::RecordDiscardedWrites.

  VolumeCounters& operator+=(const VolumeCounters& other);
};

MirrorCounters& operator+=(MirrorCounters& total, const MirrorCounters& other);

}  // namespace sidewinder
