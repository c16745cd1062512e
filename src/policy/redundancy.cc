#include "policy/redundancy.h"

#include "policy/owner_suspension.h"
#include "policy/placement.h"
#include "policy/snapshot_health.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

// Returns how many more bytes of `volume` the disk of `replica` can take. Only a full disk limits that.
uint64_t GetWritableBytes(const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica,
                          const Topology& topology) {
  const pb::DiskReport& disk = topology.GetDiskReport(replica);
  const uint64_t free_bytes = disk.capacity_bytes() - std::min(disk.allocated_bytes(), disk.capacity_bytes());
  const bool has_room = disk.allocated_bytes() <= kFullDiskFraction * disk.capacity_bytes() ||
                        topology.GetAllocatedBytes(replica) + free_bytes >= volume.layout().size_bytes();
  return has_room ? UINT64_MAX : free_bytes;
}

}  // namespace

bool IsReplicaReliable(const ReplicaAssessment& replica, const Topology& topology) {
  return replica.IsSource() && !replica.is_disconnected && !replica.report->has_repairable_damage() &&
         !topology.FindServer(replica.location->server())->report().is_certificate_expired() &&
         !replica.awaits_repair && FindDiskDefect(topology.GetDiskReport(*replica.location)) == nullptr;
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
  return server_count >=
         (ContainsId(volume.incomplete_replica_ids(), replica_id) ? 1 : GetReplicaCount(volume.layout()));
}

bool IsReplicaExpendable(const pb::VolumeRecord& volume, const VolumeHealth& health, const Topology& topology,
                         ReplicaId replica_id) {
  const bool awaits_scrub =
      volume.may_have_unreported_damage() && !ContainsId(volume.incomplete_replica_ids(), replica_id);
  const auto keeps_snapshots = [&](const pb::ReplicaLocation* replica) {
    return replica->replica_id() == replica_id && IsNeededForSnapshots(volume, health, topology, *replica);
  };
  return !health.has_damage && !awaits_scrub && IsReplicaSuperseded(volume, health, topology, replica_id) &&
         std::ranges::none_of(ListStoredReplicas(volume), keeps_snapshots);
}

bool DependsOnServers(const pb::VolumeRecord& volume, const VolumeHealth& health, const Topology& topology,
                      const std::set<std::string>& servers) {
  // The most that any such replica can take, on `servers` and elsewhere.
  std::optional<uint64_t> stopped_bytes;
  std::optional<uint64_t> remaining_bytes;
  const auto is_skippable = [&](const ReplicaAssessment& stopped) {
    return servers.contains(stopped.location->server()) &&
           IsReplicaSkippable(volume, stopped.location->replica_id(), topology) &&
           std::ranges::all_of(health.replicas, [&](const ReplicaAssessment& peer) {
             return &peer == &stopped || !IsInSync(volume.membership(), peer.location->replica_id()) ||
                    (!servers.contains(peer.location->server()) && IsReplicaReliable(peer, topology));
           });
  };
  const bool are_peers_current =
      health.is_in_sync_set_known || std::ranges::any_of(health.replicas, is_skippable);
  for (const ReplicaAssessment& replica : health.replicas) {
    const std::optional writable_bytes = GetWritableBytes(volume, *replica.location, topology);
    if (servers.contains(replica.location->server())) {
      const bool may_be_in_sync = health.is_in_sync_set_known
                                      ? replica.IsInSync()
                                      : replica.condition != ReplicaCondition::kLost &&
                                            IsInSync(volume.membership(), replica.location->replica_id());
      if (may_be_in_sync) stopped_bytes = std::max(stopped_bytes, writable_bytes);
    } else if (are_peers_current && !HasMismatch(volume) && IsReplicaReliable(replica, topology)) {
      remaining_bytes = std::max(remaining_bytes, writable_bytes);
    }
  }
  const auto is_stopped = [&](const pb::ReplicaLocation& replica) {
    return servers.contains(replica.server());
  };
  return stopped_bytes > remaining_bytes || HoldsLastSnapshotCopy(volume, topology, is_stopped);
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
