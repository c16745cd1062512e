#pragma once

#include "controller/fleet_view.h"
#include "service/metrics.h"

namespace sidewinder {

// Writes the fleet's totals, and a few series per server. No label names a volume or a host.
void WriteFleetMetrics(const FleetView& view, MetricsWriter& writer);
// Writes nothing for a cluster without snapshots.
void WriteSnapshotMetrics(const FleetCache& cache, MetricsWriter& writer);

}  // namespace sidewinder
