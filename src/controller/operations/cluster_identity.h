#pragma once

#include <set>

#include "base/cluster_id.h"
#include "controller/context.h"

// Creates ClusterRecord.cluster_id, recovers it after a restore of etcd, and compares nodes with it. See
// journal/cluster-identity.md.
namespace sidewinder {

// What a caller shows of its cluster.
struct ClusterClaim {
  std::set<ClusterId> cluster_ids;  // Empty for a new node. A rebooted server has those of its disks.
  const pb::HostHeartbeat* host_heartbeat = nullptr;
  const pb::ServerHeartbeat* server_heartbeat = nullptr;
};

// Returns the id that etcd has or, after a restore, had. 0 if this controller knows none.
ClusterId FindClusterId(const FleetCache& cache);

// Unavailable if the `claim` of `node` is of another cluster. If etcd has lost its id, a heartbeat can
// restore it.
absl::Status CheckClusterClaim(const ControllerContext& context, const Identity& node,
                               const ClusterClaim& claim);

// Gives a cluster without an id a new one, if `server` holds a volume and no node can have an earlier id.
absl::Status CreateClusterIdIfDue(const ControllerContext& context, const std::string& server);

// For a new volume. If it is the first, creates the id and binds the volume's servers to it.
void BindFirstVolume(const ControllerContext& context, const std::string& volume_name);

}  // namespace sidewinder
