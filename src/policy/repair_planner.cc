#include "policy/repair_planner.h"

#include <fmt/format.h>

#include "base/coverage.h"
#include "base/status_macros.h"
#include "policy/layout_changes.h"
#include "policy/move_history.h"
#include "policy/ownership.h"
#include "policy/redundancy.h"
#include "policy/replica_count.h"
#include "policy/server_record.h"
#include "policy/snapshot_health.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

using Kind = RepairStep::Kind;

constexpr Duration kRepairHostTimeout = 10s;
// The connections of more would delay the host's guests whenever they all open at once.
constexpr int kMaxActiveRepairsPerHost = 64;

enum Urgency { kLacksSecondCopy, kLacksThirdCopy, kHasAllCopies, kUrgencyCount };

struct AssessedVolume {
  SharedVolume volume;
  VolumeHealth health;
  Urgency urgency;
};

// Returns the verified volumes, most urgent first, so that these get the free space and the first jobs.
std::vector<AssessedVolume> AssessByUrgency(const FleetSnapshot& fleet) {
  std::vector<AssessedVolume> volumes;
  volumes.reserve(fleet.volumes.size());
  for (const SharedVolume& volume : fleet.volumes) {
    if (!fleet.topology.IsVerified(*volume)) continue;
    VolumeHealth health = AssessVolume(*volume, fleet.topology);
    Urgency urgency = health.available_copy_count < 2 ? kLacksSecondCopy : kLacksThirdCopy;
    if (health.available_copy_count >= GetReplicaCount(volume->layout())) urgency = kHasAllCopies;
    volumes.push_back({volume, std::move(health), urgency});
  }
  if (!std::ranges::is_sorted(volumes, {}, &AssessedVolume::urgency))
    std::ranges::stable_sort(volumes, {}, &AssessedVolume::urgency);
  return volumes;
}

bool IsLayoutFull(const pb::VolumeRecord& volume) {
  return volume.layout().replicas_size() >= GetFullLayoutSize(volume.layout());
}

// An owner reads snapshots only from the replicas of the layout.
bool IsBackfillSource(const pb::VolumeRecord& volume, const VolumeHealth& health, const Topology& topology,
                      const ReplicaAssessment& replica) {
  return replica.condition != ReplicaCondition::kLost && replica.condition != ReplicaCondition::kRolledBack &&
         replica.condition != ReplicaCondition::kMissing &&
         IsNeededForBackfill(volume, health, topology, *replica.location);
}

// Returns a retiring replica that can leave the layout, or 0.
ReplicaId FindRetiredReplica(const pb::VolumeRecord& volume, const VolumeHealth& health,
                             const Topology& topology) {
  for (const ReplicaAssessment& replica : health.replicas) {
    const ReplicaId replica_id = replica.location->replica_id();
    const bool will_rejoin = volume.layout().has_mismatch() && replica.IsReachable();
    if (replica.location->retiring() && !will_rejoin &&
        IsReplicaSuperseded(volume, health, topology, replica_id) &&
        !IsBackfillSource(volume, health, topology, replica))
      return replica_id;
  }
  return 0;
}

std::optional<RepairStep> PlanLayoutCleanup(const pb::VolumeRecord& volume, const VolumeHealth& health,
                                            const Topology& topology) {
  if (FindRetiredReplica(volume, health, topology) == 0 && !HasDeletableReplica(volume, health, topology))
    return std::nullopt;
  return RepairStep{.kind = Kind::kRemoveRetired};
}

std::optional<RepairStep> PlanOwnerResumption(const pb::VolumeRecord& volume, const Topology& topology) {
  const std::string host = GetSuspendedHost(volume);
  if (host.empty() || !topology.IsHostUp(host)) return std::nullopt;
  return RepairStep{.kind = Kind::kResumeOwner, .host = host};
}

std::optional<RepairStep> PlanLocationUpdate(const pb::VolumeRecord& volume, const Topology& topology) {
  for (const auto& replica : volume.layout().replicas()) {
    const pb::ServerRecord* server = topology.FindServer(replica.server());
    const pb::DiskReport* disk = server ? FindDiskById(server->report(), replica.disk_id()) : nullptr;
    if (disk == nullptr) continue;
    const std::string& data_address = server->registration().data_address();
    if (data_address == replica.data_address() && disk->index() == replica.disk_index()) continue;
    RepairStep step{.kind = Kind::kUpdateLocation, .replica = replica};
    step.replica.set_data_address(data_address);
    step.replica.set_disk_index(disk->index());
    return step;
  }
  return std::nullopt;
}

// Gives up a move whose stale replacement `replica_id` has to be replaced, if the old replica still
// works. A stale one only replaces one that is unreachable, since the two would otherwise take turns.
std::optional<RepairStep> PlanMoveCancellation(const pb::VolumeRecord& volume, const VolumeHealth& health,
                                               const Placer& placer, ReplicaId replica_id,
                                               const char* reason) {
  if (IsInSync(volume.membership(), replica_id)) return std::nullopt;
  const bool is_unreachable = std::ranges::any_of(health.replicas, [&](const ReplicaAssessment& replica) {
    return replica.location->replica_id() == replica_id && !replica.IsReachable();
  });
  for (const ReplicaAssessment& replica : health.replicas) {
    if (replica.location->retiring() && (replica.IsSource() || (is_unreachable && replica.IsReachable())) &&
        placer.FindPeerConflict(replica.location->server(), MakeReplacementRequest(volume, replica_id)) ==
            nullptr)
      return RepairStep{.kind = Kind::kCancelMove,
                        .replica = *replica.location,
                        .old_replica_id = replica_id,
                        .reason = reason};
  }
  return std::nullopt;
}

// Whether a mirror could now resync a replica or finish a move.
bool HasMirrorWork(const pb::VolumeRecord& volume, const VolumeHealth& health) {
  if (!health.HasReadableReplica()) return false;
  if (volume.layout().revert_snapshot_id() != 0) return true;
  int kept_source_count = 0;
  for (const ReplicaAssessment& replica : health.replicas) {
    if (replica.location->retiring() && !volume.layout().has_mismatch()) continue;
    if (!replica.IsInSync() && replica.IsReachable()) return true;
    // Only a mirror can eject it. A full layout needs that before it can be replaced, and a revert before it
    // can end without its label.
    if (!replica.IsReachable() && (IsLayoutFull(volume) || IsBeingReverted(volume)) &&
        IsInSync(volume.membership(), replica.location->replica_id())) {
      return true;
    }
    kept_source_count += replica.IsSource();
  }
  // A mirror also drops a retiring replica to make room for one that the volume lacks.
  const bool needs_room = IsLayoutFull(volume) && LacksReplica(volume) &&
                          std::ranges::all_of(health.replicas, &ReplicaAssessment::IsSource);
  // One that has left the set may stay for long, as the source of a backfill.
  const bool has_retiring_replica = std::ranges::any_of(volume.layout().replicas(), [&](const auto& replica) {
    return replica.retiring() &&
           (!UsesSnapshots(volume) || IsInSync(volume.membership(), replica.replica_id()));
  });
  return has_retiring_replica && !volume.layout().has_mismatch() &&
         (kept_source_count >= GetReplicaCount(volume.layout()) || needs_room);
}

bool CanAttach(const pb::VolumeRecord& volume, const VolumeHealth& health) {
  return health.HasReadableReplica() && FindAttachBlocker(volume, health) == nullptr;
}

bool IsRepairActive(const pb::VolumeRecord& volume, const VolumeHealth& health, uint64_t unix_milliseconds) {
  // Stopping a mirror that does not serve would leave the volume unclean.
  const pb::AttachmentStatus& status = volume.status();
  const bool is_idle = status.state() == pb::AttachmentStatus::DEGRADED ||
                       (status.state() == pb::AttachmentStatus::HEALTHY && status.unreconciled_bytes() == 0);
  return !is_idle || status.scrub_remaining_bytes() > 0 || status.has_snapshot_work() ||
         unix_milliseconds < volume.hold_until_unix_milliseconds() || HasMirrorWork(volume, health);
}

}  // namespace

std::vector<RepairStep> RepairPlanner::PlanRepairs(const FleetSnapshot& fleet, MonotonicTime current_time,
                                                   uint64_t unix_milliseconds) {
  outages_.ObserveTopology(fleet.topology, policy_, current_time);
  absent_owners_.ObserveFleet(fleet, policy_.rebuild_delay, current_time);
  ObserveStuckReplicas(fleet, current_time);
  previous_histories_ = std::exchange(histories_, {});
  failed_placements_ = {};
  Topology topology = fleet.topology;  // Also counts the load of the steps planned so far.
  std::vector<RepairStep> steps;
  // Each urgency has its own limit on a host, so that a repair waits for no less urgent one.
  std::array<std::vector<RepairStep>, kUrgencyCount> attachments;
  std::array<absl::flat_hash_map<std::string, int>, kUrgencyCount> repair_counts;
  for (const auto& [volume, health, urgency] : AssessByUrgency(fleet)) {
    std::optional<RepairStep> step = PlanOwnerResumption(*volume, topology);
    if (!step) step = PlanLocationUpdate(*volume, topology);
    if (!step) step = PlanLayoutCleanup(*volume, health, topology);
    if (!step) step = PlanRebuildCancellation(*volume, health, topology);
    if (!step) step = PlanReplacement(*volume, health, topology);
    if (!step) step = PlanAttachment(*volume, health, topology, current_time, unix_milliseconds);
    if (volume->is_repair() && !IsRepairBlocked(*volume, health, current_time)) {
      for (int index = urgency; index < kUrgencyCount; ++index) ++repair_counts[index][volume->owner_host()];
    }
    if (!step) continue;
    step->volume = volume;
    (step->kind == Kind::kAttach ? attachments[urgency] : steps).push_back(*std::move(step));
  }
  for (int urgency = 0; urgency < kUrgencyCount; ++urgency) {
    for (const RepairStep& step : steps) {
      if (step.kind == Kind::kAttach) ++repair_counts[urgency][step.host];
    }
    AssignRepairHosts(std::move(attachments[urgency]), std::move(repair_counts[urgency]), topology, steps);
  }
  return steps;
}

// Such a repair may never end, so it must not keep others from its host.
bool RepairPlanner::IsRepairBlocked(const pb::VolumeRecord& volume, const VolumeHealth& health,
                                    MonotonicTime current_time) const {
  const auto history = histories_.find(volume.layout().volume_id());
  if (history != histories_.end() &&
      current_time - history->second.blocked_start_time.value_or(current_time) >= kRepairHostTimeout)
    return true;
  const bool awaits_replica = health.state == pb::admin::Volume::STALLED && !CanAttach(volume, health);
  return awaits_replica || !volume.status().snapshot_error().empty() ||
         std::ranges::any_of(health.replicas, &ReplicaAssessment::IsStuck);
}

void RepairPlanner::AssignRepairHosts(std::vector<RepairStep> attachments,
                                      absl::flat_hash_map<std::string, int> repair_counts, Topology& topology,
                                      std::vector<RepairStep>& steps) {
  const auto get_history = [&](const RepairStep& attachment) -> RepairHistory& {
    return histories_.at(attachment.volume->layout().volume_id());
  };
  std::ranges::stable_sort(attachments, {},
                           [&](const RepairStep& step) { return get_history(step).has_failed; });
  std::set<std::string> full_hosts;
  for (const auto& [host, count] : repair_counts) {
    if (count >= kMaxActiveRepairsPerHost && topology.IsHostUp(host)) full_hosts.insert(host);
  }
  Placer placer(topology, policy_.overcommit_ratio, random_);
  for (RepairStep& attachment : attachments) {
    if (full_hosts.size() == topology.host_presence_counts.size()) return;
    std::set<std::string>& failed_hosts = get_history(attachment).failed_hosts;
    const pb::VolumeRecord& volume = *attachment.volume;
    if (!failed_hosts.empty() && !placer.ChooseRepairHost(volume, failed_hosts)) failed_hosts.clear();
    std::set<std::string> excluded_hosts = failed_hosts;
    excluded_hosts.insert(full_hosts.begin(), full_hosts.end());
    const std::optional<std::string> host = placer.ChooseRepairHost(volume, excluded_hosts);
    if (!host) continue;
    ++topology.host_volume_counts[*host];
    if (++repair_counts[*host] == kMaxActiveRepairsPerHost) full_hosts.insert(*host);
    attachment.host = *host;
    steps.push_back(std::move(attachment));
  }
}

void RepairPlanner::ObserveStuckReplicas(const FleetSnapshot& fleet, MonotonicTime current_time) {
  const auto previous_times = std::exchange(stuck_start_times_, {});
  overdue_replica_ids_.clear();
  for (const SharedVolume& volume : fleet.volumes) {
    if (std::ranges::none_of(volume->status().replicas(), &pb::AttachmentStatus::Replica::is_resync_stuck))
      continue;
    for (const VolumeHealth health = AssessVolume(*volume, fleet.topology);
         const ReplicaAssessment& replica : health.replicas) {
      if (!replica.IsStuck()) continue;
      const ReplicaId replica_id = replica.location->replica_id();
      const auto previous = previous_times.find(replica_id);
      stuck_start_times_[replica_id] = previous == previous_times.end() ? current_time : previous->second;
      if (current_time - stuck_start_times_[replica_id] >= policy_.rebuild_delay)
        overdue_replica_ids_.insert(replica_id);
    }
  }
}

const char* RepairPlanner::FindRebuildReason(const ReplicaAssessment& replica) const {
  if (replica.condition == ReplicaCondition::kLost) return "the replica was declared lost";
  if (replica.condition == ReplicaCondition::kMissing) return "the replica is missing from its server";
  if (replica.condition == ReplicaCondition::kRolledBack) return "the replica lacks acknowledged writes";
  if (outages_.IsRebuildDue(*replica.location)) {
    return replica.condition == ReplicaCondition::kDiskFailed ? "the disk has failed"
                                                              : "the disk was unavailable for rebuild_delay";
  }
  if (overdue_replica_ids_.contains(replica.location->replica_id()))
    return "the resync made no progress for rebuild_delay";
  return nullptr;
}

const char* RepairPlanner::FindReplacementReason(const ReplicaAssessment& replica,
                                                 const Topology& topology) const {
  if (const char* reason = FindRebuildReason(replica)) return reason;
  if (const char* defect = FindDiskDefect(topology.GetDiskReport(*replica.location))) return defect;
  const pb::ServerRecord* server = topology.FindServer(replica.location->server());
  return server != nullptr && IsDiskDraining(*server, replica.location->disk_id()) ? "the disk is draining"
                                                                                   : nullptr;
}

// Makes room in a full layout, by removing the stale replica that is least likely to rejoin. Its resync would
// be the fastest way to another copy, so a drain waits for it, and a rebuild does if it is reachable.
std::optional<RepairStep> RepairPlanner::PlanStaleRemoval(const pb::VolumeRecord& volume,
                                                          const VolumeHealth& health,
                                                          const Topology& topology, bool is_rebuild) const {
  const int kept_copy_count = health.CountServers(
      [](const ReplicaAssessment& replica) { return replica.IsInSync() && !replica.location->retiring(); });
  const bool needs_room =
      LacksReplica(volume) &&
      std::ranges::count_if(health.replicas, &ReplicaAssessment::IsInSync) + 1 == std::ssize(health.replicas);
  // A mirror resyncs no retiring replica in either case; see ReplicaSet::GetSurplusMask.
  const bool is_surplus =
      !volume.layout().has_mismatch() && (kept_copy_count >= GetReplicaCount(volume.layout()) || needs_room);
  const auto holds_last_copy = [&](const ReplicaAssessment& replica) {
    return HoldsLastBackfillSource(volume, topology, *replica.location);
  };
  const auto should_stay = [&](const ReplicaAssessment& replica) {
    if (IsInSync(volume.membership(), replica.location->replica_id())) return true;
    // Outside the layout, it is no source of a backfill. But the head's copies wait for no unreachable one.
    if (replica.location->retiring() && holds_last_copy(replica) &&
        (replica.IsReachable() || (!is_rebuild && !LacksReplica(volume))) &&
        IsBackfillSource(volume, health, topology, replica))
      return true;
    if (replica.location->retiring() && (is_surplus || replica.report->is_resync_stuck())) return false;
    return FindRebuildReason(replica) == nullptr && (replica.IsReachable() || !is_rebuild);
  };
  const auto get_usefulness = [&](const ReplicaAssessment& replica) {
    return std::tuple(should_stay(replica), holds_last_copy(replica), FindRebuildReason(replica) == nullptr,
                      replica.IsReachable(), replica.condition == ReplicaCondition::kUnreachable,
                      !replica.location->retiring());
  };
  const ReplicaAssessment least_useful = std::ranges::min(health.replicas, {}, get_usefulness);
  if (should_stay(least_useful)) return std::nullopt;
  CountRareBranch("control.full_layout");
  return RepairStep{.kind = Kind::kRemoveStale, .replica = *least_useful.location};
}

// Gives up a rebuild once the replica whose outage has caused it is in sync again, and no other one is
// needed.
std::optional<RepairStep> RepairPlanner::PlanRebuildCancellation(const pb::VolumeRecord& volume,
                                                                 const VolumeHealth& health,
                                                                 Topology& topology) {
  if (std::ranges::none_of(volume.layout().replicas(), &pb::ReplicaLocation::is_replaced_for_outage))
    return std::nullopt;
  ReplicaId replacement_id = 0;
  for (const ReplicaAssessment& replica : health.replicas) {
    const pb::ReplicaLocation& location = *replica.location;
    if (replacement_id == 0 && !location.retiring() &&
        ContainsId(volume.incomplete_replica_ids(), location.replica_id())) {
      replacement_id = location.replica_id();
    } else if (!IsReplicaReliable(replica, topology) || FindReplacementReason(replica, topology) != nullptr ||
               location.retiring() != location.is_replaced_for_outage()) {
      return std::nullopt;
    }
  }
  if (replacement_id == 0 || !health.is_in_sync_set_known) return std::nullopt;
  return PlanMoveCancellation(volume, health, Placer(topology, policy_.overcommit_ratio, random_),
                              replacement_id, "the replica has returned, and is in sync");
}

std::optional<RepairStep> RepairPlanner::PlanReplacement(const pb::VolumeRecord& volume,
                                                         const VolumeHealth& health, Topology& topology) {
  if (!health.HasReadableReplica()) return std::nullopt;
  // The guest cannot write until another replica is in sync, so no delay applies.
  const bool lacks_working_disk = std::ranges::none_of(health.replicas, &ReplicaAssessment::IsReachable);
  const bool needs_rebuild =
      lacks_working_disk || std::ranges::any_of(health.replicas, [&](const auto& replica) {
        return !replica.location->retiring() && FindRebuildReason(replica) != nullptr;
      });
  const auto plan_step = [&](ReplicaId old_replica_id, const char* reason) -> std::optional<RepairStep> {
    PlacementRequest request = MakeReplacementRequest(volume, old_replica_id);
    if (overdue_replica_ids_.contains(old_replica_id))
      request.excluded_servers.push_back(FindReplica(volume, old_replica_id)->server());
    Placer placer(topology, policy_.overcommit_ratio, random_);
    const auto location = failed_placements_.PlaceReplica(placer, request, topology);
    if (!location)
      return PlanMoveCancellation(volume, health, placer, old_replica_id,
                                  "its target is unusable, and no other disk can take the replica");
    if (IsLayoutFull(volume)) return PlanStaleRemoval(volume, health, topology, needs_rebuild);
    topology.CountReplica(*location, volume.layout().size_bytes(), 1);
    topology.CountIncomingCopy(*location, request.source, 1);
    return RepairStep{
        .kind = Kind::kReplace, .replica = *location, .old_replica_id = old_replica_id, .reason = reason};
  };
  if (ListKeptReplicas(volume).size() < 2) return plan_step(0, "the volume has one replica");
  // Without a third failure domain, the two replicas must still be replaceable within theirs.
  if (LacksReplica(volume)) {
    if (std::optional<RepairStep> step = plan_step(0, "the volume lacks its third replica")) return step;
  }
  for (const ReplicaAssessment& replica : health.replicas) {
    if (replica.location->retiring()) continue;
    const char* reason = FindReplacementReason(replica, topology);
    if (lacks_working_disk && replica.is_read_only) reason = "the disk is read-only";
    if (reason == nullptr) continue;
    std::optional<RepairStep> step = plan_step(replica.location->replica_id(), reason);
    if (!step) continue;
    step->is_for_outage = replica.condition == ReplicaCondition::kUnreachable;
    return step;
  }
  return std::nullopt;
}

// Returns true if the repair should move, because its host cannot use servers that report no fault. A stuck
// resync moves only once, so that the timer of a faulty replica can expire.
bool RepairPlanner::RecordHostFailure(const pb::VolumeRecord& volume, const VolumeHealth& health,
                                      const Topology& topology, MonotonicTime current_time,
                                      RepairHistory& history) {
  const pb::AttachmentStatus::State state = volume.status().state();
  const bool is_blocked =
      (state == pb::AttachmentStatus::OPENING || state == pb::AttachmentStatus::STALLED) &&
      health.HasSource();
  const bool is_stuck =
      !history.has_moved_stuck_resync && std::ranges::any_of(health.replicas, &ReplicaAssessment::IsStuck);
  if (!(is_blocked || is_stuck) || !CanAttach(volume, health)) {
    history.blocked_start_time.reset();
    return false;
  }
  if (!history.blocked_start_time) history.blocked_start_time = current_time;
  if (topology.host_presence_counts.size() < 2) return false;
  if (!is_stuck && current_time - *history.blocked_start_time < kRepairHostTimeout) return false;
  history.has_moved_stuck_resync |= is_stuck;
  history.has_failed = true;
  history.failed_hosts.insert(volume.owner_host());
  return true;
}

std::optional<RepairStep> RepairPlanner::PlanAttachment(const pb::VolumeRecord& volume,
                                                        const VolumeHealth& health, const Topology& topology,
                                                        MonotonicTime current_time,
                                                        uint64_t unix_milliseconds) {
  const VolumeId volume_id = volume.layout().volume_id();
  const bool is_unheld = volume.owner_host().empty() || absent_owners_.IsSuspensionDue(volume_id);
  // Attaching an unclean volume reconciles it, after which one replica suffices for its next attach.
  const bool has_snapshot_work =
      (is_unheld || volume.is_repair()) && NeedsOwnerForSnapshots(volume, health, topology);
  const bool needs_mirror =
      is_unheld && CanAttach(volume, health) &&
      (!IsUnwrittenSinceDetach(volume) || HasMirrorWork(volume, health) || has_snapshot_work);
  if (!volume.is_repair() && !needs_mirror) return std::nullopt;
  RepairHistory& history = histories_[volume_id] = std::move(previous_histories_[volume_id]);
  if (volume.is_repair()) {
    if (!topology.IsHostUp(volume.owner_host()) ||
        RecordHostFailure(volume, health, topology, current_time, history))
      return RepairStep{.kind = Kind::kForceDetach};
    const bool is_detaching = volume.transition() == pb::VolumeRecord::DETACH;
    if (!is_detaching && (has_snapshot_work || IsRepairActive(volume, health, unix_milliseconds)))
      return std::nullopt;
    return RepairStep{.kind = Kind::kDetach};
  }
  history.blocked_start_time.reset();
  return RepairStep{.kind = Kind::kAttach};
}

absl::Status ApplyRepairStep(pb::VolumeRecord& volume, const RepairStep& step, uint64_t unix_milliseconds) {
  const auto get_position = [](const pb::VolumeRecord& record) {
    return std::tuple(record.layout().volume_id(), record.layout().revision(), record.assignment_sequence(),
                      record.hold_until_unix_milliseconds());
  };
  if (get_position(volume) != get_position(*step.volume) ||
      (step.kind == Kind::kAttach && volume.generation() != step.volume->generation()) ||
      (step.kind == Kind::kRemoveStale && IsInSync(volume.membership(), step.replica.replica_id()))) {
    return absl::AbortedError(
        fmt::format("volume {} has changed since the step was planned", volume.layout().name()));
  }
  const pb::VolumeLayout previous_layout = volume.layout();
  switch (step.kind) {
    case Kind::kRemoveRetired:
      break;
    case Kind::kRemoveStale:
      RemoveStaleReplica(volume, step.replica.replica_id(), unix_milliseconds);
      break;
    case Kind::kUpdateLocation:
      for (auto& replica : *volume.mutable_layout()->mutable_replicas()) {
        if (replica.replica_id() == step.replica.replica_id()) replica = step.replica;
      }
      RaiseLayoutRevision(volume, unix_milliseconds);
      break;
    case Kind::kReplace:
      SW_RETURN_IF_ERROR(step.replica_count != 0
                             ? RaiseReplicaCount(volume, step.replica_count, step.replica, unix_milliseconds)
                             : AddReplacement(volume, step.old_replica_id, step.replica, unix_milliseconds,
                                              step.is_for_outage));
      break;
    case Kind::kCancelMove:
      CancelMove(volume, step.replica.replica_id(), step.old_replica_id, unix_milliseconds);
      break;
    case Kind::kResumeOwner:
      SW_RETURN_IF_ERROR(ResumeOwner(volume, step.host, unix_milliseconds));
      break;
    case Kind::kAttach:
      if (!volume.owner_host().empty()) SuspendOwner(volume, unix_milliseconds);
      SW_RETURN_IF_ERROR(AssignHost(volume, step.host, AttachKind::kRepair, unix_milliseconds));
      break;
    case Kind::kDetach:
      BeginDetach(volume, unix_milliseconds);
      break;
    case Kind::kForceDetach:
      BeginDetach(volume, unix_milliseconds);
      FinishTransition(volume, volume.assignment_sequence(), unix_milliseconds);
      break;
  }
  UpdateMoveHistory(volume, previous_layout, step, unix_milliseconds);
  return absl::OkStatus();
}

std::vector<pb::Tombstone> RemoveRetiredReplicas(pb::VolumeRecord& volume, const Topology& topology,
                                                 const pb::AttachmentStatus* live_status,
                                                 uint64_t unix_milliseconds) {
  while (true) {
    const VolumeHealth health = AssessQueriedVolume(volume, topology, live_status);
    const ReplicaId replica_id = FindRetiredReplica(volume, health, topology);
    if (replica_id == 0) return DeleteExpendableReplicas(volume, health, topology);
    RemoveStaleReplica(volume, replica_id, unix_milliseconds);
  }
}

}  // namespace sidewinder
