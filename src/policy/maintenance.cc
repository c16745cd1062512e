#include "policy/maintenance.h"

#include "policy/layout_changes.h"
#include "policy/snapshot_catalog.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

bool HasRepairableDamage(const pb::VolumeRecord& volume, const Topology& topology) {
  const auto has_damaged_disk = [&](const pb::ReplicaLocation& replica) {
    const pb::DiskReport& disk = topology.GetDiskReport(replica);
    return !disk.damaged_replica_ids().empty() || !disk.damage_summaries().empty();
  };
  return std::ranges::any_of(volume.layout().replicas(), has_damaged_disk) &&
         std::ranges::any_of(AssessVolume(volume, topology).replicas, [](const ReplicaAssessment& replica) {
           return replica.IsInSync() && replica.awaits_repair;
         });
}

}  // namespace

void StoreScrubResult(pb::VolumeRecord& volume, const pb::ScrubAttachmentReply& result,
                      uint64_t unix_milliseconds) {
  const auto was_skipped = [&](const pb::ReplicaLocation* replica) {
    const ReplicaId replica_id = replica->replica_id();
    return !IsInSync(volume.membership(), replica_id) &&
           !ContainsId(volume.incomplete_replica_ids(), replica_id) &&
           !ContainsId(volume.layout().lost_replica_ids(), replica_id);
  };
  // `--keep` gives up the versions of the replicas that are being replaced.
  const auto may_differ = [&](const pb::ReplicaLocation* replica) {
    return was_skipped(replica) &&
           (result.request().kept_replica_id() == 0 ||
            (!replica->retiring() && FindReplica(volume, replica->replica_id()) != nullptr));
  };
  pb::VolumeRecord::Scrub& scrub = *volume.mutable_last_scrub();
  if (std::ranges::none_of(ListStoredReplicas(volume), may_differ)) scrub.Clear();
  scrub.set_sequence(result.request().sequence());
  scrub.set_unix_milliseconds(unix_milliseconds);
  scrub.set_compared_bytes(result.compared_bytes());
  scrub.set_repaired_bytes(result.repaired_bytes());
  scrub.clear_snapshots();
  if (UsesSnapshots(volume)) *scrub.mutable_snapshots() = result.snapshots();
  *scrub.mutable_mismatched() = MergeSummaries(scrub.mismatched(), result.mismatched());
  scrub.set_mismatch_bytes(std::max(scrub.mismatch_bytes(), result.mismatch_bytes()));
  *scrub.mutable_unreadable() = *volume.mutable_unreadable() = MergeSummaries({}, result.unreadable());
  volume.clear_may_have_unreported_damage();
  UpdateMismatchFlag(volume, unix_milliseconds);
}

std::vector<SharedVolume> PlanScrubs(const FleetSnapshot& fleet, const std::set<VolumeId>& running_volume_ids,
                                     Duration scrub_interval, uint64_t unix_milliseconds,
                                     const absl::flat_hash_map<VolumeId, uint64_t>& attempt_times) {
  const auto delays_deletion = [](const SharedVolume& volume) {
    return volume->may_have_unreported_damage() && !volume->removed_stale_replicas().empty();
  };
  const auto get_scrub_time = [&](const SharedVolume& volume) {
    return delays_deletion(volume)
               ? 0
               : std::max(volume->created_unix_milliseconds(), volume->last_scrub().unix_milliseconds());
  };
  const auto is_due = [&](const SharedVolume& volume) {
    const auto needs_protection = [&](const pb::ReplicaLocation& replica) {
      const pb::DiskReport& disk = fleet.topology.GetDiskReport(replica);
      return volume->last_scrub().mismatch_bytes() == 0 && !disk.lacks_checksum_space() &&
             ContainsId(disk.unprotected_replica_ids(), replica.replica_id());
    };
    const auto is_older_than = [&](Duration age) {
      return get_scrub_time(volume) + ToMilliseconds(age) <= unix_milliseconds;
    };
    constexpr Duration kProtectionRetryInterval = 1min;
    return (scrub_interval > 0s && is_older_than(scrub_interval)) ||
           (is_older_than(kProtectionRetryInterval) &&
            (std::ranges::any_of(volume->layout().replicas(), needs_protection) ||
             HasRepairableDamage(*volume, fleet.topology)));
  };
  std::set<std::string> busy_servers;
  const auto reserve_servers = [&](const SharedVolume& volume) {
    for (const auto& replica : volume->layout().replicas()) busy_servers.insert(replica.server());
  };
  std::vector<SharedVolume> due_volumes;
  for (const SharedVolume& volume : fleet.volumes) {
    if ((volume->status().scrub_remaining_bytes() > 0 && fleet.topology.IsHostUp(volume->owner_host())) ||
        running_volume_ids.contains(volume->layout().volume_id())) {
      reserve_servers(volume);
    } else if (delays_deletion(volume) || is_due(volume)) {
      due_volumes.push_back(volume);
    }
  }
  std::ranges::stable_sort(due_volumes, {}, [&](const SharedVolume& volume) {
    const auto attempt = attempt_times.find(volume->layout().volume_id());
    return std::max(get_scrub_time(volume), attempt == attempt_times.end() ? 0 : attempt->second);
  });

  std::vector<SharedVolume> planned_volumes;
  for (const SharedVolume& volume : due_volumes) {
    const VolumeHealth health = AssessVolume(*volume, fleet.topology);
    const auto is_idle_source = [&](const ReplicaAssessment& replica) {
      return replica.IsSource() && !busy_servers.contains(replica.location->server());
    };
    // A third replica may be unavailable for long, and the other two must not decay meanwhile.
    const bool lacks_only_third = health.state == pb::admin::Volume::DEGRADED &&
                                  health.available_copy_count == 2 && GetReplicaCount(volume->layout()) > 2;
    const auto permits_scrub = [&](const ReplicaAssessment& replica) {
      // A replaced replica stays until that repair.
      const bool is_replaced =
          replica.location->retiring() && !replica.IsInSync() && HasRepairableDamage(*volume, fleet.topology);
      return is_idle_source(replica) || is_replaced ||
             (lacks_only_third && !replica.IsInSync() && !replica.IsReachable());
    };
    if ((health.is_settled || lacks_only_third) && std::ranges::all_of(health.replicas, permits_scrub) &&
        (volume->owner_host().empty() || fleet.topology.IsHostUp(volume->owner_host()))) {
      reserve_servers(volume);
      planned_volumes.push_back(volume);
    }
  }
  return planned_volumes;
}

}  // namespace sidewinder
