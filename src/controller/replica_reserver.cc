#include "controller/replica_reserver.h"

#include "base/status_macros.h"
#include "controller/environment.h"

namespace sidewinder {

absl::StatusOr<Reservation> ReplicaReserver::ReserveReplica(const PlacementRequest& request) {
  const std::lock_guard lock(mutex_);
  std::erase_if(reservations_, [](const auto& reservation) { return reservation.expired(); });
  const auto place = [&](const FleetIndex& index) {
    Placer placer(index.topology(), overcommit_ratio_, GetThreadRandom());
    for (const auto& reservation : reservations_) {
      if (const Reservation pending = reservation.lock()) placer.CountPendingReplica(*pending);
    }
    return placer.PlaceReplica(request);
  };
  SW_ASSIGN_OR_RETURN(const pb::ReplicaLocation location, cache_.ReadIndex(place));
  const Reservation reservation =
      std::make_shared<PendingReplica>(PendingReplica{location, request.size_bytes});
  reservations_.push_back(reservation);
  return reservation;
}

}  // namespace sidewinder
