#include "policy/redundancy.h"

#include "protocol/messages.h"

namespace sidewinder {

bool IsReplicaReliable(const ReplicaAssessment& replica, const Topology& topology) {
  return replica.IsSource() && !replica.is_disconnected && !replica.report->has_repairable_damage() &&
         !replica.awaits_repair && !IsDiskWornOut(topology.GetDiskReport(*replica.location));
}

bool HasMismatch(const pb::VolumeRecord& volume) {
  return volume.last_scrub().mismatch_bytes() > 0 || volume.status().has_disputed();
}

bool IsReplicaSuperseded(const pb::VolumeRecord& volume, const VolumeHealth& health, const Topology& topology,
                         ReplicaId replica_id) {
  if (!health.is_in_sync_set_known || IsInSync(volume.membership(), replica_id)) return false;
  const int server_count = health.CountServers([&](const ReplicaAssessment& replica) {
    return !replica.location->retiring() && IsReplicaReliable(replica, topology);
  });
  return server_count >= (ContainsId(volume.incomplete_replica_ids(), replica_id) ? 1 : 2);
}

bool IsReplicaExpendable(const pb::VolumeRecord& volume, const VolumeHealth& health, const Topology& topology,
                         ReplicaId replica_id) {
  const bool awaits_scrub =
      volume.may_have_unreported_damage() && !ContainsId(volume.incomplete_replica_ids(), replica_id);
  return !health.has_damage && !awaits_scrub && IsReplicaSuperseded(volume, health, topology, replica_id);
}

bool DependsOnServers(const pb::VolumeRecord& volume, const VolumeHealth& health, const Topology& topology,
                      const std::set<std::string>& servers) {
  bool may_hold_in_sync_replica = false;
  for (const ReplicaAssessment& replica : health.replicas) {
    if (servers.contains(replica.location->server())) {
      may_hold_in_sync_replica |= health.is_in_sync_set_known
                                      ? replica.IsInSync()
                                      : replica.condition != ReplicaCondition::kLost &&
                                            IsInSync(volume.membership(), replica.location->replica_id());
    } else if (health.is_in_sync_set_known && !HasMismatch(volume) && IsReplicaReliable(replica, topology)) {
      return false;
    }
  }
  return may_hold_in_sync_replica;
}

void CountNeededReplicas(FleetSnapshot& fleet) {
  Topology& topology = fleet.topology;
  for (const SharedVolume& volume : fleet.volumes) {
    for (const pb::ReplicaLocation& replica : volume->removed_stale_replicas()) {
      if (topology.GetReplicaCondition(*volume, replica) != ReplicaCondition::kLost &&
          !IsReplicaExpendable(*volume, AssessVolume(*volume, topology), topology, replica.replica_id()))
        topology.CountReplica(replica, /*size_bytes=*/0, 1);
    }
  }
}

}  // namespace sidewinder
