#include "controller/replica_reserver.h"

#include "base/status_macros.h"
#include "controller/environment.h"

namespace sidewinder {
namespace {

bool IsInIndex(const ReservedSpace& space, const FleetIndex& index) {
  const SharedVolume volume = index.FindVolumeById(space.volume_id);
  return volume != nullptr && volume->layout().size_bytes() >= space.volume_size_bytes &&
         FindReplica(*volume, space.location.replica_id()) != nullptr;
}

}  // namespace

absl::StatusOr<std::vector<Reservation>> ReplicaReserver::ReserveReplicas(
    VolumeId volume_id, const std::vector<PlacementRequest>& requests) {
  const std::lock_guard lock(mutex_);
  std::vector<Reservation> reservations;
  for (PlacementRequest request : requests) {
    for (const Reservation& peer : reservations) request.peer_servers.push_back(peer->location.server());
    const auto place_replica = [&, pending = ListReservations()](const FleetIndex& index) {
      return MakePlacer(index, pending).PlaceReplica(request);
    };
    SW_ASSIGN_OR_RETURN(const pb::ReplicaLocation location, cache_.ReadIndex(place_replica));
    reservations.push_back(
        AddReservation({{location, request.size_bytes, request.source}, volume_id, request.size_bytes}));
  }
  return reservations;
}

absl::StatusOr<Reservation> ReplicaReserver::ReserveLocation(const pb::VolumeLayout& layout,
                                                             const pb::ReplicaLocation& replica,
                                                             const pb::ReplicaLocation& source,
                                                             bool ignores_overcommit_limit) {
  const std::lock_guard lock(mutex_);
  const std::vector<Reservation> pending = ListReservations();
  for (const Reservation& reservation : pending) {
    if (reservation->location.replica_id() == replica.replica_id()) return reservation;
  }
  SW_RETURN_IF_ERROR(cache_.ReadIndex([&](const FleetIndex& index) {
    return MakePlacer(index, pending)
        .CheckNewReplica({replica, layout.size_bytes(), source, ignores_overcommit_limit});
  }));
  return AddReservation({{replica, layout.size_bytes(), source}, layout.volume_id(), layout.size_bytes()});
}

absl::StatusOr<std::vector<Reservation>> ReplicaReserver::ReserveGrowth(const pb::VolumeRecord& volume,
                                                                        uint64_t added_bytes) {
  const std::lock_guard lock(mutex_);
  const auto check_growth = [&, pending = ListReservations()](const FleetIndex& index) {
    return MakePlacer(index, pending).CheckGrowth(volume, added_bytes);
  };
  SW_RETURN_IF_ERROR(cache_.ReadIndex(check_growth));
  std::vector<Reservation> reservations;
  const pb::VolumeLayout& layout = volume.layout();
  for (const pb::ReplicaLocation& replica : layout.replicas()) {
    reservations.push_back(AddReservation({{replica, added_bytes}, layout.volume_id(), layout.size_bytes()}));
  }
  return reservations;
}

Placer ReplicaReserver::MakePlacer(const FleetIndex& index,
                                   const std::vector<Reservation>& reservations) const {
  Placer placer(index.topology(), overcommit_ratio_, GetThreadRandom());
  for (const Reservation& reservation : reservations) {
    if (!IsInIndex(*reservation, index)) placer.CountPendingReplica(*reservation);
  }
  return placer;
}

std::vector<Reservation> ReplicaReserver::ListReservations() {
  std::vector<Reservation> pending;
  for (const auto& entry : reservations_) {
    if (Reservation reservation = entry.lock()) pending.push_back(std::move(reservation));
  }
  reservations_.assign(pending.begin(), pending.end());
  return pending;
}

Reservation ReplicaReserver::AddReservation(const ReservedSpace& space) {
  Reservation reservation = std::make_shared<ReservedSpace>(space);
  reservations_.push_back(reservation);
  return reservation;
}

}  // namespace sidewinder
