#pragma once

#include "policy/placement.h"

namespace sidewinder {

// The placements that have failed during one pass of a planner, in which disks only get fuller. A failure
// examines every disk, and after the loss of a failure domain thousands of volumes would repeat it.
class FailedPlacements {
 public:
  // Like Placer::PlaceReplica, but returns nothing at once if a request for no more space and with the same
  // peer domains has failed. Requires an empty `request.required_server`.
  std::optional<pb::ReplicaLocation> PlaceReplica(Placer& placer, const PlacementRequest& request,
                                                  const Topology& topology);

 private:
  struct Demand {
    uint64_t size_bytes = 0;
    uint64_t data_bytes = 0;
  };

  std::map<std::set<std::string>, std::vector<Demand>> demands_by_peer_domains_;
};

}  // namespace sidewinder
