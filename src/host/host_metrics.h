#pragma once

#include "attachment/volume_counters.h"
#include "proto/host.pb.h"
#include "service/metrics.h"

namespace sidewinder {

struct HostMetrics {
  pb::HostStatus status;
  VolumeCounters counters;
  bool is_controller_reachable = false;
  uint64_t dropped_event_count = 0;
};

// Writes a fixed set of series: no label names a volume or a server.
void WriteHostMetrics(const HostMetrics& metrics, MetricsWriter& writer);

// Fails while a volume is stalled. An unreachable control plane does not count, since guests do not need it.
absl::Status CheckHostHealth(const pb::HostStatus& status);

}  // namespace sidewinder
