#include "controller/leader/leader_loop.h"

#include <spdlog/spdlog.h>

#include "controller/leader/format_key.h"
#include "controller/leader/restore_recovery.h"
#include "controller/leader/server_audit.h"
#include "controller/leader/snapshot_maintenance.h"
#include "controller/operations/maintenance_operations.h"
#include "controller/operations/move_operations.h"
#include "controller/operations/repair_execution.h"
#include "controller/operations/restore_operations.h"
#include "controller/operations/snapshot_exports.h"
#include "controller/operations/volume_cloning.h"
#include "controller/operations/volume_operations.h"
#include "policy/cluster_health.h"
#include "policy/etcd_restart.h"
#include "policy/maintenance.h"
#include "policy/restore_progress.h"
#include "policy/snapshot_health.h"

namespace sidewinder {
namespace {

constexpr Duration kMinPassInterval = 200ms;
constexpr Duration kMaxPassInterval = 2s;
constexpr int kIdleTimePerPassTime = 9;  // A large fleet costs the loop a tenth of a core.
// After a longer gap between passes, a server may have returned unseen, so the outage timers restart.
constexpr Duration kMaxObservationGap = 10s;
constexpr Duration kJobRetryInterval = 1s;
constexpr Duration kAuditInterval = 30min;
constexpr Duration kScrubAttemptLifetime = 24h;
constexpr size_t kJobThreadCount = 32;
constexpr size_t kAuditThreadCount = 1;
constexpr size_t kMaxScrubCount = 256;

std::string MakeScrubKey(VolumeId volume_id) { return fmt::format("scrub volume {:016x}", volume_id); }

// Deletes the oldest events. Those of a host with over half of the log go first, so it cannot displace all
// others.
std::vector<etcd::RequestOp> PlanEventDeletions(const FleetIndex& index) {
  const auto& events = index.events();
  if (events.size() <= kMaxStoredEventCount) return {};
  absl::flat_hash_map<std::string, size_t> counts_by_actor;
  std::vector<etcd::RequestOp> operations;
  for (auto entry = events.rbegin(); entry != events.rend(); ++entry) {
    const std::string& actor = entry->second->actor();
    if (++counts_by_actor[actor] > kMaxStoredEventCount / 2 && index.topology().hosts.contains(actor))
      operations.push_back(MakeDeleteOperation(entry->first));
  }
  if (!operations.empty()) return operations;
  return {MakeDeleteOperation(events.begin()->first, std::prev(events.end(), kMaxStoredEventCount)->first)};
}

}  // namespace

LeaderLoop::LeaderLoop(std::function<bool()> is_leader, const ControllerContext& context)
    : is_leader_(std::move(is_leader)),
      context_(context),
      jobs_(kJobThreadCount),
      audits_(kAuditThreadCount),
      scrubs_(kMaxScrubCount),
      snapshot_jobs_(kJobThreadCount),
      thread_([this] { return RunOnce(); }) {}

Duration LeaderLoop::RunOnce() {
  const bool is_starting = !context_.restore_detector.CheckStartupDelay(0).ok();
  if (!context_.cache.CheckEtcdWritable().ok() || !context_.cache.CheckReady().ok() || !is_leader_()) {
    return kMinPassInterval;
  }
  const MonotonicTime start_time = GetMonotonicTime();
  if (!term_ || start_time - last_pass_time_ > kMaxObservationGap) {
    spdlog::info("leading repairs");
    term_.emplace(Term{RepairPlanner(context_.policy, GetThreadRandom()()),
                       AutomaticMovePlanner(context_.policy, GetThreadRandom()()),
                       ServerMonitor(context_.policy)});
  }
  last_pass_time_ = start_time;
  absl::erase_if(next_submit_times_, [&](const auto& entry) { return entry.second <= start_time; });
  const bool is_presence_known = context_.cache.GetRemainingPresenceDelay() == 0s;
  const FleetSnapshot fleet = context_.cache.TakeSnapshot();
  // An audit can show a restore of etcd, so it runs before anything acts on the records.
  StartAudits(fleet);
  if (is_starting) return kMinPassInterval;
  SubmitJob(jobs_, "store etcd's Raft term",
            [this] { return context_.restore_detector.RefreshRaftTerm(context_.cache); });
  if (IsRestartResolved(fleet) || (context_.policy.trusts_etcd_after_restart && is_presence_known &&
                                   AreRunningServersAudited(fleet.topology))) {
    SubmitJob(jobs_, "confirm etcd's restart",
              std::bind_front(EndUnconfirmedRestart, context_,
                              fleet.topology.cluster.unconfirmed_restart().term_id()));
  }
  if (auto servers = FindUnlistedSkippedServers(fleet, GetUnixMilliseconds()); !servers.empty())
    SubmitJob(jobs_, "list skipped servers",
              std::bind_front(RecordSkippedServers, context_, std::move(servers)));
  if (context_.cache.ReadIndex([&](const FleetIndex& index) { return IsFormatKeyDue(index, fleet); }))
    SubmitJob(jobs_, "store the format key", std::bind_front(StoreFormatKey, context_));
  if (IsRestoreInProgress(fleet))
    SubmitJob(jobs_, "recover from the restore", std::bind_front(RecoverFromRestore, context_));
  for (const RepairStep& step : term_->planner.PlanRepairs(fleet, start_time, GetUnixMilliseconds())) {
    SubmitJob(jobs_, "repair volume " + step.volume->layout().name(),
              [this, step] { return ExecuteRepairStep(context_, step).status(); });
  }
  StartMaintenanceExpiry(fleet.topology);
  if (is_presence_known) StartAutomaticMoves(fleet);
  StartReclamation(fleet.topology);
  StartExportDeletions(fleet);
  StartLabelUpdates(fleet);
  StartScrubs(fleet);
  for (const SharedVolume& volume : ListOutdatedCatalogs(fleet, GetUnixMilliseconds())) {
    const std::string& name = volume->layout().name();
    SubmitJob(snapshot_jobs_, "maintain the snapshots of volume " + name,
              std::bind_front(MaintainSnapshots, context_, name));
  }
  for (const OutdatedGroupMember& member : ListOutdatedGroupMembers(fleet)) {
    SubmitJob(snapshot_jobs_, "rename a snapshot of volume " + member.volume->layout().name(),
              std::bind_front(RenameGroupMember, context_, member));
  }
  if (is_presence_known) RecordHealthChanges(fleet);
  TrimEvents();
  return std::clamp(kIdleTimePerPassTime * (GetMonotonicTime() - start_time), kMinPassInterval,
                    kMaxPassInterval);
}

void LeaderLoop::SubmitJob(WorkQueue& queue, const std::string& key, WorkQueue::Job job) {
  if (next_submit_times_.try_emplace(key, GetMonotonicTime() + kJobRetryInterval).second)
    queue.SubmitIfIdle(key, std::move(job));
}

void LeaderLoop::StartAudits(const FleetSnapshot& fleet) {
  const Topology& topology = fleet.topology;
  std::map<std::string, uint64_t> claimed_bytes_by_server;  // Only an audit can prove a claim.
  for (const SharedVolume& volume : fleet.volumes) {
    if (!HasSizeClaim(*volume)) continue;
    for (const pb::ReplicaLocation& replica : volume->layout().replicas())
      claimed_bytes_by_server[replica.server()] += volume->membership().size_bytes();
  }
  for (const auto& [name, server] : topology.servers) {
    std::vector<uint64_t> trigger = {
        topology.cluster.searched_restore_id(), claimed_bytes_by_server[name],
        std::max(topology.cluster.unconfirmed_restart().term_id(), server->audited_term_id())};
    for (const auto& disk_mark : server->marks()) trigger.push_back(disk_mark.mark().mount_id());
    Audit& audit = term_->audits[name];
    OrphanSightings& sightings = orphan_sightings_[name];
    audit.next_time = std::min(audit.next_time, sightings.next_audit_time.exchange(MonotonicTime::max()));
    if (trigger != audit.trigger || GetMonotonicTime() >= audit.next_time) {
      audit = {trigger, GetMonotonicTime() + kAuditInterval, std::make_shared<std::atomic<bool>>()};
    }
    if (*audit.has_succeeded || !topology.IsServerUp(name)) continue;
    const auto run_audit = [this, name = name, has_succeeded = audit.has_succeeded, &sightings] {
      const absl::Status status = AuditServer(context_, name, sightings);
      *has_succeeded = status.ok();
      return status;
    };
    SubmitJob(audits_, "audit server " + name, run_audit);
  }
}

void LeaderLoop::StartMaintenanceExpiry(const Topology& topology) {
  for (const auto& [server, maintenance_id] :
       term_->maintenance_timer.FindExpiredMaintenance(topology, GetMonotonicTime(), GetUnixMilliseconds())) {
    SubmitJob(jobs_, "end the maintenance of " + server,
              std::bind_front(EndExpiredMaintenance, context_, server, maintenance_id));
  }
}

void LeaderLoop::StartAutomaticMoves(const FleetSnapshot& fleet) {
  for (const ServerSuspicion& suspicion : term_->server_monitor.ObserveFleet(fleet, last_pass_time_))
    SubmitJob(jobs_, "flag server " + suspicion.server,
              std::bind_front(StoreServerSuspicion, context_, suspicion));
  for (const RepairStep& step :
       term_->move_planner.PlanMoves(fleet, last_pass_time_, GetUnixMilliseconds())) {
    jobs_.SubmitIfIdle("move volume " + step.volume->layout().name(),
                       [this, step] { return ExecuteRepairStep(context_, step).status(); });
  }
  for (const CopyVolumeStep& step : term_->move_planner.TakeCopyVolumeSteps())
    snapshot_jobs_.SubmitIfIdle("change volume " + step.name,
                                std::bind_front(ExecuteCopyVolumeStep, context_, step));
}

void LeaderLoop::StartReclamation(const Topology& topology) {
  std::map<DiskId, std::vector<pb::Tombstone>> tombstones_by_disk;
  for (const auto& [key, tombstone] : context_.cache.ReadIndex(std::mem_fn(&FleetIndex::tombstones))) {
    const pb::ReplicaLocation& replica = tombstone->replica();
    if (topology.CanReclaimReplica(replica)) tombstones_by_disk[replica.disk_id()].push_back(*tombstone);
  }
  for (auto& [disk_id, tombstones] : tombstones_by_disk) {
    SubmitJob(jobs_, fmt::format("reclaim space on disk {:016x}", disk_id),
              std::bind_front(ReclaimReplicas, context_, std::move(tombstones)));
  }
}

void LeaderLoop::StartExportDeletions(const FleetSnapshot& fleet) {
  for (const SharedVolume& volume : fleet.volumes) {
    if (!IsAbandonedExport(*volume, fleet) || !fleet.topology.IsVerified(*volume)) continue;
    pb::admin::DeleteVolumeRequest request;
    request.set_name(volume->layout().name());
    request.set_volume_id(volume->layout().volume_id());
    SubmitJob(snapshot_jobs_, "delete volume " + request.name(),
              std::bind_front(DeleteVolume, context_, request));
  }
}

// For changes that do not wait for the labels, such as a host's report that completes a replica.
void LeaderLoop::StartLabelUpdates(const FleetSnapshot& fleet) {
  auto previous_volumes = std::exchange(term_->previous_volumes, {});
  term_->previous_volumes.reserve(fleet.volumes.size());
  for (const SharedVolume& volume : fleet.volumes) {
    term_->previous_volumes[volume->layout().volume_id()] = volume;
    const SharedVolume& previous = previous_volumes[volume->layout().volume_id()];
    // Damage may have been found between this term's audits and its first pass.
    const bool has_changed = previous ? previous != volume && HasLabelChanged(*previous, *volume)
                                      : MakeReplicaLabel(volume->layout(), *volume).damage_mask() != 0;
    if (has_changed && fleet.topology.IsVerified(*volume)) {
      jobs_.SubmitLatest("label volume " + volume->layout().name(), [this, volume] {
        LabelReplicas(context_, *volume);
        return absl::OkStatus();
      });
    }
  }
}

void LeaderLoop::StartScrubs(const FleetSnapshot& fleet) {
  std::set<VolumeId>& running_ids = term_->scrubbed_volume_ids;
  std::erase_if(running_ids, [&](VolumeId volume_id) { return !scrubs_.HasJob(MakeScrubKey(volume_id)); });
  const uint64_t current_time = GetUnixMilliseconds();
  auto& attempt_times = term_->scrub_attempt_times;
  absl::erase_if(attempt_times, [&](const auto& entry) {
    return entry.second + kScrubAttemptLifetime / 1ms < current_time;
  });
  for (const SharedVolume& volume :
       PlanScrubs(fleet, running_ids, context_.policy.scrub_interval, current_time, attempt_times)) {
    attempt_times[volume->layout().volume_id()] = current_time;
    pb::admin::ScrubVolumeRequest request;
    request.set_name(volume->layout().name());
    running_ids.insert(volume->layout().volume_id());
    SubmitJob(scrubs_, MakeScrubKey(volume->layout().volume_id()),
              [this, request] { return ScrubVolume(context_, request).status(); });
  }
}

void LeaderLoop::RecordHealthChanges(const FleetSnapshot& fleet) {
  const pb::admin::ClusterStatus status = SummarizeFleet(fleet, context_.policy);
  std::set<std::string> cleared_codes = std::exchange(term_->failing_check_codes, {});
  std::vector<etcd::RequestOp> operations;
  for (const auto& check : status.checks()) {
    term_->failing_check_codes.insert(check.code());
    if (cleared_codes.erase(check.code()) > 0) continue;
    operations.push_back(MakePutOperation(
        MakeEvent({.kind = "health_check_failed", .detail = check.code() + ": " + check.message()})));
  }
  for (const std::string& code : cleared_codes) {
    operations.push_back(MakePutOperation(MakeEvent({.kind = "health_check_cleared", .detail = code})));
  }
  if (operations.empty()) return;
  SubmitJob(jobs_, "store " + operations.front().request_put().key(),
            [this, operations] { return context_.store.ApplyOperations(operations); });
}

void LeaderLoop::TrimEvents() {
  const std::vector<etcd::RequestOp> operations = context_.cache.ReadIndex(PlanEventDeletions);
  if (!operations.empty())
    SubmitJob(jobs_, "trim events",
              [this, operations] { return context_.store.ApplyOperations(operations); });
}

}  // namespace sidewinder
