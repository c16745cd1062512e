#include "policy/failed_placements.h"

#include "policy/server_record.h"

namespace sidewinder {

std::optional<pb::ReplicaLocation> FailedPlacements::PlaceReplica(Placer& placer,
                                                                  const PlacementRequest& request,
                                                                  const Topology& topology) {
  std::set<std::string> peer_domains;
  for (const std::string& name : request.peer_servers) {
    if (const pb::ServerRecord* server = topology.FindServer(name))
      peer_domains.insert(GetFailureDomain(*server));
  }
  const Demand demand{request.size_bytes, topology.GetCopiedBytes(request.source)};
  std::vector<Demand>& failed_demands = demands_by_peer_domains_[peer_domains];
  if (std::ranges::any_of(failed_demands, [&](const Demand& failed) {
        return failed.size_bytes <= demand.size_bytes && failed.data_bytes <= demand.data_bytes;
      }))
    return std::nullopt;
  if (absl::StatusOr<pb::ReplicaLocation> location = placer.PlaceReplica(request); location.ok())
    return *std::move(location);
  // An exclusion of this request alone may be the cause.
  if (request.excluded_servers.empty() && request.excluded_disk_ids.empty() && !request.uses_snapshots)
    failed_demands.push_back(demand);
  return std::nullopt;
}

}  // namespace sidewinder
