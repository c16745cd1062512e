#pragma once

#include <map>
#include <set>

#include "controller/context.h"
#include "controller/leader/server_audit.h"
#include "controller/work_queue.h"
#include "policy/automatic_moves.h"
#include "policy/repair_planner.h"
#include "policy/server_maintenance.h"
#include "policy/server_monitor.h"

namespace sidewinder {

// The background work of the elected controller: repairs, audits, space reclamation, scheduled scrubs and the
// event log. The election only avoids duplicate work. Each change is a compare-and-swap that checks its own
// precondition, so a controller that has lost its lease without noticing does no harm.
class LeaderLoop {
 public:
  LeaderLoop(std::function<bool()> is_leader, const ControllerContext& context);

  size_t GetJobCount() const { return jobs_.GetJobCount(); }

 private:
  struct Audit {
    std::vector<uint64_t> trigger;  // A change of the restore id or of any mount id calls for an audit.
    MonotonicTime next_time;
    std::shared_ptr<std::atomic<bool>> has_succeeded;
  };
  // What the loop remembers while it leads.
  struct Term {
    RepairPlanner planner;
    AutomaticMovePlanner move_planner;
    ServerMonitor server_monitor;
    absl::flat_hash_map<VolumeId, SharedVolume> previous_volumes;  // Of the last pass.
    std::map<std::string, Audit> audits;
    std::set<VolumeId> scrubbed_volume_ids;
    absl::flat_hash_map<VolumeId, uint64_t> scrub_attempt_times;  // In Unix milliseconds.
    std::set<std::string> failing_check_codes;
    MaintenanceTimer maintenance_timer;
  };

  Duration RunOnce();
  void SubmitJob(WorkQueue& queue, const std::string& key, WorkQueue::Job job);
  void StartAudits(const FleetSnapshot& fleet);
  void StartMaintenanceExpiry(const Topology& topology);
  void StartAutomaticMoves(const FleetSnapshot& fleet);
  void StartReclamation(const Topology& topology);
  void StartExportDeletions(const FleetSnapshot& fleet);
  void StartLabelUpdates(const FleetSnapshot& fleet);
  void StartScrubs(const FleetSnapshot& fleet);
  void RecordHealthChanges(const FleetSnapshot& fleet);
  void TrimEvents();

  const std::function<bool()> is_leader_;
  const ControllerContext& context_;
  std::optional<Term> term_;
  MonotonicTime last_pass_time_;
  absl::flat_hash_map<std::string, MonotonicTime> next_submit_times_;
  std::map<std::string, OrphanSightings> orphan_sightings_;
  WorkQueue jobs_;
  WorkQueue audits_;
  WorkQueue scrubs_;
  WorkQueue snapshot_jobs_;
  PeriodicThread thread_;
};

}  // namespace sidewinder
