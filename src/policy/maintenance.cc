#include "policy/maintenance.h"

#include <fmt/format.h>

#include "protocol/messages.h"

namespace sidewinder {

bool DependsOnServers(const VolumeHealth& health, const Topology& topology,
                      const std::set<std::string>& servers) {
  bool holds_in_sync_replica = false;
  for (const ReplicaAssessment& replica : health.replicas) {
    const bool is_stopped = servers.contains(replica.location->server());
    const bool is_reliable = replica.IsSource() && !replica.is_disconnected &&
                             !replica.report->has_repairable_damage() &&
                             !IsDiskWornOut(topology.GetDiskReport(*replica.location));
    if (!is_stopped && is_reliable) return false;
    holds_in_sync_replica |= is_stopped && replica.IsInSync();
  }
  return holds_in_sync_replica;
}

absl::StatusOr<pb::ReplicaLocation> ChooseSalvageSource(const pb::VolumeRecord& volume,
                                                        const VolumeHealth& health) {
  const std::string& name = volume.layout().name();
  if (health.HasSource()) {
    return absl::FailedPreconditionError(
        fmt::format("volume {} has an available replica that is not known to be stale; attach it, and "
                    "declare the other server "
                    "lost if the attach waits",
                    name));
  }
  for (auto replica = health.replicas.rbegin(); replica != health.replicas.rend(); ++replica) {
    if ((replica->IsReachable() || replica->condition == ReplicaCondition::kRolledBack) &&
        !ContainsId(volume.incomplete_replica_ids(), replica->location->replica_id())) {
      return *replica->location;
    }
  }
  return absl::FailedPreconditionError(fmt::format("volume {} has no reachable replica to salvage", name));
}

std::vector<SharedVolume> PlanScrubs(const FleetSnapshot& fleet, const std::set<VolumeId>& running_volume_ids,
                                     Duration scrub_interval, uint64_t unix_milliseconds) {
  const auto get_scrub_time = [](const SharedVolume& volume) {
    return std::max(volume->created_unix_milliseconds(), volume->last_scrub().unix_milliseconds());
  };
  const auto is_due = [&](const SharedVolume& volume) {
    const auto awaits_checksums = [&](const pb::ReplicaLocation& replica) {
      const pb::DiskReport& disk = fleet.topology.GetDiskReport(replica);
      return !disk.lacks_checksum_space() && ContainsId(disk.unprotected_replica_ids(), replica.replica_id());
    };
    const auto is_older_than = [&](Duration age) {
      return get_scrub_time(volume) + ToMilliseconds(age) <= unix_milliseconds;
    };
    constexpr Duration kProtectionRetryInterval = 1min;
    return (scrub_interval > 0s && is_older_than(scrub_interval)) ||
           (volume->last_scrub().mismatch_bytes() == 0 && is_older_than(kProtectionRetryInterval) &&
            std::ranges::any_of(volume->layout().replicas(), awaits_checksums));
  };
  std::set<std::string> busy_servers;
  const auto reserve_servers = [&](const SharedVolume& volume) {
    for (const auto& replica : volume->layout().replicas()) busy_servers.insert(replica.server());
  };
  std::vector<SharedVolume> due_volumes;
  for (const SharedVolume& volume : fleet.volumes) {
    if (volume->status().scrub_remaining_bytes() > 0 ||
        running_volume_ids.contains(volume->layout().volume_id())) {
      reserve_servers(volume);
    } else if (is_due(volume)) {
      due_volumes.push_back(volume);
    }
  }
  std::ranges::stable_sort(due_volumes, {}, get_scrub_time);

  std::vector<SharedVolume> planned_volumes;
  for (const SharedVolume& volume : due_volumes) {
    const VolumeHealth health = AssessVolume(*volume, fleet.topology);
    const auto is_idle_source = [&](const ReplicaAssessment& replica) {
      return replica.IsSource() && !busy_servers.contains(replica.location->server());
    };
    if (health.state == pb::admin::Volume::HEALTHY && std::ranges::all_of(health.replicas, is_idle_source) &&
        (volume->owner_host().empty() || fleet.topology.IsHostUp(volume->owner_host()))) {
      reserve_servers(volume);
      planned_volumes.push_back(volume);
    }
  }
  return planned_volumes;
}

}  // namespace sidewinder
