#pragma once

#include "policy/clone_parents.h"
#include "policy/failed_placements.h"
#include "policy/outage_tracker.h"
#include "policy/owner_suspension.h"
#include "policy/placement.h"
#include "policy/volume_health.h"

namespace sidewinder {

// The next step for one volume.
struct RepairStep {
  enum class Kind {
    kRemoveRetired,   // Superseded replicas leave the layout, and expendable ones are deleted.
    kRemoveStale,     // The layout is full, and `replica` makes room for a replacement.
    kUpdateLocation,  // `replica` has a new address or disk index.
    kReplace,         // Create `replica` on its server first.
    kCancelMove,      // `replica` stays, and its stale replacement retires.
    kAttach,          // Attach the volume to `host` for repair. This suspends an owner for guests.
    kResumeOwner,     // The suspended `host` has returned.
    kDetach,          // The repair has ended or cannot continue.
    kForceDetach,     // The repair host is down, or makes no progress.
  };

  Kind kind{};
  SharedVolume volume;  // The record that the step was planned for.
  pb::ReplicaLocation replica;
  ReplicaId old_replica_id = 0;  // The replica that retires.
  std::string reason;            // For kReplace and kCancelMove.
  bool is_for_outage = false;    // For kReplace: the old replica is only unreachable, and may return.
  std::string host;
  pb::MoveCause cause = pb::MOVE_CAUSE_OTHER;  // For kReplace.
  int replica_count = 0;  // For kReplace: if not 0, the count that the volume gets with this replica.
  CloneParent
      parent;  // For kReplace: if set, `replica` starts as its clone, and the resync copies what differs.
};

// Plans rebuilds, drains and the repair of detached volumes. Deterministic.
class RepairPlanner {
 public:
  RepairPlanner(const ControlPolicy& policy, uint64_t seed) : policy_(policy), random_(seed) {}

  // Returns at most one step per volume, those with the fewest copies first. Call it about once a second,
  // since it also times the outages.
  std::vector<RepairStep> PlanRepairs(const FleetSnapshot& fleet, MonotonicTime current_time,
                                      uint64_t unix_milliseconds);

 private:
  // Kept while a volume needs or has a repair attachment.
  struct RepairHistory {
    std::optional<MonotonicTime> blocked_start_time;
    std::set<std::string> failed_hosts;
    bool has_moved_stuck_resync = false;
    bool has_failed = false;  // On any host.
  };

  void ObserveStuckReplicas(const FleetSnapshot& fleet, MonotonicTime current_time);
  // Both return null if there is no reason. The second also covers a replica that still works.
  const char* FindRebuildReason(const ReplicaAssessment& replica) const;
  const char* FindReplacementReason(const ReplicaAssessment& replica, const Topology& topology) const;
  std::optional<RepairStep> PlanStaleRemoval(const pb::VolumeRecord& volume, const VolumeHealth& health,
                                             const Topology& topology, bool is_rebuild) const;
  std::optional<RepairStep> PlanRebuildCancellation(const pb::VolumeRecord& volume,
                                                    const VolumeHealth& health, Topology& topology);
  std::optional<RepairStep> PlanReplacement(const pb::VolumeRecord& volume, const VolumeHealth& health,
                                            Topology& topology);
  std::optional<RepairStep> PlanAttachment(const pb::VolumeRecord& volume, const VolumeHealth& health,
                                           const Topology& topology, MonotonicTime current_time,
                                           uint64_t unix_milliseconds);
  bool IsRepairBlocked(const pb::VolumeRecord& volume, const VolumeHealth& health,
                       MonotonicTime current_time) const;
  // Adds to `steps` the `attachments` for which a host has room, those that have failed before last.
  // `repair_counts` has each host's repair attachments that count toward their limit.
  void AssignRepairHosts(std::vector<RepairStep> attachments,
                         absl::flat_hash_map<std::string, int> repair_counts, Topology& topology,
                         std::vector<RepairStep>& steps);
  static bool RecordHostFailure(const pb::VolumeRecord& volume, const VolumeHealth& health,
                                const Topology& topology, MonotonicTime current_time, RepairHistory& history);

  const ControlPolicy policy_;
  std::mt19937_64 random_;
  OutageTracker outages_;
  FailedPlacements failed_placements_;  // Of this pass.
  AbsentOwnerTracker absent_owners_;
  absl::flat_hash_map<ReplicaId, MonotonicTime> stuck_start_times_;
  absl::flat_hash_set<ReplicaId> overdue_replica_ids_;  // Stuck for rebuild_delay.
  // Of this pass and of the previous one.
  absl::flat_hash_map<VolumeId, RepairHistory> histories_;
  absl::flat_hash_map<VolumeId, RepairHistory> previous_histories_;
};

// Applies `step` to the current record; afterwards send the owner its assignment. Fails with Aborted if the
// layout or the assignment has changed since the planning, so two leaders can waste work but never conflict.
// For kRemoveRetired it checks only that; RemoveRetiredReplicas makes the change.
absl::Status ApplyRepairStep(pb::VolumeRecord& volume, const RepairStep& step, uint64_t unix_milliseconds);

// Takes superseded replicas out of the layout, and deletes expendable ones. `live_status` is as for
// AssessQueriedVolume. Store the returned tombstones in the same transaction.
std::vector<pb::Tombstone> RemoveRetiredReplicas(pb::VolumeRecord& volume, const Topology& topology,
                                                 const pb::AttachmentStatus* live_status,
                                                 uint64_t unix_milliseconds);

}  // namespace sidewinder
