#pragma once

#include "control/placement.h"
#include "controller/storage/fleet_cache.h"

namespace sidewinder {

// Its replica counts in later placements until it is destroyed.
using Reservation = std::shared_ptr<const PendingReplica>;

// Places replicas by the cache's topology, so that concurrent requests to one controller neither choose the
// same disk nor pass the overcommit limit together. Thread-safe.
class ReplicaReserver {
 public:
  ReplicaReserver(const FleetCache& cache, double overcommit_ratio)
      : cache_(cache), overcommit_ratio_(overcommit_ratio) {}

  absl::StatusOr<Reservation> ReserveReplica(const PlacementRequest& request);

 private:
  const FleetCache& cache_;
  const double overcommit_ratio_;
  std::mutex mutex_;
  std::vector<std::weak_ptr<const PendingReplica>> reservations_;
};

}  // namespace sidewinder
