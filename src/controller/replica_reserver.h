#pragma once

#include "controller/storage/fleet_cache.h"
#include "policy/placement.h"

namespace sidewinder {

struct ReservedSpace : PendingReplica {
  VolumeId volume_id = 0;
  uint64_t volume_size_bytes = 0;  // After the change.
};

// Counts in later placements until it is destroyed, or the cache has the change and counts it instead.
using Reservation = std::shared_ptr<const ReservedSpace>;

// Places replicas by the cache's topology, so that concurrent requests to one controller neither choose the
// same disk nor pass the overcommit limit together. Thread-safe.
class ReplicaReserver {
 public:
  ReplicaReserver(const FleetCache& cache, double overcommit_ratio)
      : cache_(cache), overcommit_ratio_(overcommit_ratio) {}

  // Reserves one replica per request, each in another failure domain, or none.
  absl::StatusOr<std::vector<Reservation>> ReserveReplicas(VolumeId volume_id,
                                                           const std::vector<PlacementRequest>& requests);
  // Reserves the space of `replica`, a copy of `source` for `layout` whose disk is already chosen.
  absl::StatusOr<Reservation> ReserveLocation(const pb::VolumeLayout& layout,
                                              const pb::ReplicaLocation& replica,
                                              const pb::ReplicaLocation& source,
                                              bool ignores_overcommit_limit = false);
  // Reserves `added_bytes` on the disk of each replica of `volume`, which already has its new size.
  absl::StatusOr<std::vector<Reservation>> ReserveGrowth(const pb::VolumeRecord& volume,
                                                         uint64_t added_bytes);

 private:
  // Both require mutex_.
  std::vector<Reservation> ListReservations();
  Reservation AddReservation(const ReservedSpace& space);

  Placer MakePlacer(const FleetIndex& index, const std::vector<Reservation>& reservations) const;

  const FleetCache& cache_;
  const double overcommit_ratio_;
  std::mutex mutex_;
  std::vector<std::weak_ptr<const ReservedSpace>> reservations_;
};

}  // namespace sidewinder
