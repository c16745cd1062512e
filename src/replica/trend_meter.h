#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/time.h"
#include "base/types.h"
#include "proto/server.pb.h"
#include "protocol/frame.h"
#include "replica/device_accounting.h"

namespace sidewinder {

// The requests of one replica since its disk was mounted.
struct ReplicaTraffic {
  void StartRequest(const FrameHeader& request, MonotonicTime current_time);
  void FinishRequest(const FrameHeader& request, MonotonicTime current_time);
  // Also brings `guest_wait_seconds` up to date.
  void SetOutstandingCount(int count, MonotonicTime current_time);

  uint64_t guest_request_count = 0;
  uint64_t guest_byte_count = 0;
  uint64_t background_read_count = 0;  // Without the hashes of a scrub.
  uint64_t background_write_count = 0;
  double guest_wait_seconds = 0;  // The integral of `outstanding_count` up to `update_time`.
  int outstanding_count = 0;      // Of guest requests, queued or at the device.
  MonotonicTime update_time;
};

struct DiskSample {
  struct Replica {
    ReplicaId id = 0;
    uint64_t size_bytes = 0;
    uint64_t allocated_bytes = 0;
    ReplicaTraffic traffic;
    bool is_open = false;
  };

  uint64_t capacity_bytes = 0;
  uint64_t background_bytes_per_second = 0;  // The limit. Not 0.
  std::vector<Replica> replicas;
  DeviceAccounting::Totals device_totals;
  Duration
      neighbor_latency{};  // The median device latency of the server's other disks that are not saturated.
};

// Turns samples of a disk into the DiskTrend from which the controller decides on moves. The controller
// therefore keeps no history of its own. Performs no I/O and reads no clock.
class TrendMeter {
 public:
  bool IsSampleDue(MonotonicTime current_time) const;
  // Requires IsSampleDue(current_time). Samples should be at most a few seconds apart.
  void AddSample(const DiskSample& sample, MonotonicTime current_time);
  // Both are moving averages. The second ignores the neighbors.
  Duration GetDeviceLatency() const;
  bool HasGuestQueue() const;
  const pb::DiskTrend& trend() const { return trend_; }

 private:
  // The rates are moving averages.
  struct ReplicaHistory {
    DiskSample::Replica last_sample;
    double growth_bytes_per_second = 0;
    double load = 0;
  };

  // What the guests have done between two samples.
  struct GuestInterval {
    double request_count = 0;
    double wait_seconds = 0;
    bool has_resync = false;
  };

  GuestInterval UpdateReplicas(const DiskSample& sample, double interval_seconds, MonotonicTime current_time);
  void UpdateDeviceLatency(const DeviceAccounting::Totals& totals, double interval_seconds);
  void UpdateTrend(const DiskSample& sample, MonotonicTime current_time);

  std::optional<MonotonicTime> last_sample_time_;
  std::map<ReplicaId, ReplicaHistory> replicas_;
  double forecast_seconds_ = 0;
  double load_ = 0;
  double requests_per_second_ = 0;
  double queue_depth_ = 0;
  DeviceAccounting::Totals last_device_totals_;
  double device_operations_per_second_ = 0;
  double device_queue_depth_ = 0;
  double saturated_fraction_ = 0;
  bool is_being_relieved_ = false;  // A busy replica has left during the current saturation.
  std::optional<MonotonicTime> hot_start_time_;
  pb::DiskTrend trend_;
};

}  // namespace sidewinder
