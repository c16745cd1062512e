#pragma once

#include "proto/server.pb.h"
#include "replica/disk_group.h"
#include "service/metrics.h"

namespace sidewinder {

// The number of series depends only on the number of disks.
void WriteServerMetrics(const pb::ServerReport& report, MetricsWriter& writer);
// Device operations by purpose, summed over the disks.
void WriteDeviceMetrics(const DiskGroup& group, MetricsWriter& writer);

// Fails, naming the disks, unless every disk is up.
absl::Status CheckServerHealth(const pb::ServerReport& report);

}  // namespace sidewinder
