#pragma once

#include "policy/control_policy.h"
#include "policy/volume_health.h"

namespace sidewinder {

// Describes a server from its last heartbeat, without counters.
pb::admin::Server DescribeServer(const pb::ServerRecord& server, const Topology& topology);
// The same from the server's answer just now.
pb::admin::Server DescribeServer(const pb::ServerRecord& server, const Topology& topology,
                                 const pb::ServerReport& live_report);

// What a controller knows beyond the fleet's records.
struct ControllerObservations {
  absl::Status etcd_status;  // ResourceExhausted if etcd is over its quota.
  pb::admin::Traffic traffic;
  std::vector<std::string> foreign_etcd_members;
  std::vector<std::string> foreign_nodes;
  std::vector<std::string> unconfirmed_nodes;
};

// Fills the counts, the capacity, the traffic and the health checks.
pb::admin::ClusterStatus SummarizeFleet(const FleetSnapshot& fleet, const ControlPolicy& policy,
                                        const ControllerObservations& observations = {});

}  // namespace sidewinder
