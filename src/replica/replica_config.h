#pragma once

#include <cstdint>

#include "base/time.h"
#include "base/types.h"

namespace sidewinder {

// The lowest bandwidth of a server or disk. A fifth of it must fit the largest request into one second.
inline constexpr uint64_t kMinBandwidth = 2 * kMiB;
inline constexpr double kMinBackgroundFraction = 0.01;

// The order in which a disk admits waiting resyncs. See journal/resync-admission.md.
enum class AdmissionOrder : uint8_t {
  kSmallestFirst,
  // Off by default, since volumes stay degraded for longer on average. Gives each resync a predictable turn:
  // choose it if large resyncs must not be overtaken.
  kArrival,
};

// The policies of a storage server. The same for all of its disks.
struct ReplicaConfig {
  // A disk that completes nothing gets one probe per interval.
  Duration probe_interval = 25ms;
  // 0 means the sum over the mounted disks.
  uint64_t server_bandwidth_bytes_per_second = 0;
  // The share of the server's and of each disk's bandwidth that background traffic may use.
  double background_fraction = 0.2;
  uint32_t max_resyncs_per_disk = 2;
  AdmissionOrder admission_order = AdmissionOrder::kSmallestFirst;
};

}  // namespace sidewinder
