#pragma once

#include "control/control_policy.h"
#include "control/volume_health.h"

namespace sidewinder {

// Describes a server from its last heartbeat, without counters.
pb::admin::Server DescribeServer(const pb::ServerRecord& server, const Topology& topology);
// The same from the server's answer just now.
pb::admin::Server DescribeServer(const pb::ServerRecord& server, const Topology& topology,
                                 const pb::ServerReport& live_report);

// Fills the counts, the capacity and the health checks.
pb::admin::ClusterStatus SummarizeFleet(const FleetSnapshot& fleet, const ControlPolicy& policy);

}  // namespace sidewinder
