#pragma once

#include <map>

#include "policy/failure_domains.h"
#include "policy/repair_planner.h"

namespace sidewinder {

// The disks of the fleet as they will be once the moves in progress, and those added here, have ended. So a
// planner that runs again never moves more than was needed.
class MovePlan {
 public:
  struct Replica {
    SharedVolume volume;
    const pb::ReplicaLocation* location = nullptr;
    bool shares_peer_domain = false;
    bool shares_owner_domain = false;
  };
  struct Disk {
    const std::string& GetServerName() const { return server->registration().name(); }
    double GetExpectedFraction(const DiskSpace& added = {}) const {
      return (space + added).expected_bytes / report->capacity_bytes();
    }
    bool IsNearlyFull(const DiskSpace& added = {}, double fraction = kMaxPlacementAllocatedFraction) const {
      return (space + added).Exceeds(fraction, report->capacity_bytes());
    }

    const pb::ServerRecord* server = nullptr;
    const pb::DiskReport* report = nullptr;
    DiskSpace space;
    bool is_usable = false;     // It is up, and not draining, suspect or in maintenance.
    bool is_repairing = false;  // One of its volumes has a replica that is not in sync and available.
    int incoming_count = 0;     // Of moves.
    int outgoing_count = 0;
    std::vector<Replica> replicas;  // Those that may move: their peers are in sync, and none is moving.
  };

  // `pending_steps` have been started, and are not in `fleet` yet. The references must outlive the plan.
  MovePlan(const FleetSnapshot& fleet, double overcommit_ratio, std::mt19937_64& random,
           const std::vector<RepairStep>& pending_steps = {});

  const Topology& topology() const { return topology_; }
  std::vector<Disk>& disks() { return disks_; }
  const std::vector<RepairStep>& steps() const { return steps_; }

  bool IsMoving(const Replica& replica) const {
    return moving_volume_ids_.contains(replica.volume->layout().volume_id());
  }
  DiskSpace GetReplicaSpace(const Replica& replica) const;
  // The moves for `cause` in the cluster, and those from or to `server`.
  int CountMoves(pb::MoveCause cause, const std::string& server = "") const;

  // The constraints on moving `replica`. Only a move for that cause must take it out of its owner's domain.
  PlacementRequest MakeRequest(const Replica& replica, pb::MoveCause cause) const;
  // Whether `target` meets the constraints of placement. It must be outside the domain of
  // `request.guest_host`.
  bool CanPlace(const PlacementRequest& request, const Disk& target) const;
  // `parent` is as in RepairStep.
  void AddMove(const Replica& replica, const Disk& target, pb::MoveCause cause,
               const CloneParent& parent = {});

 private:
  void IndexVolume(const SharedVolume& volume);
  void SubtractDeletedReplicas(const FleetSnapshot& fleet);
  void CountMove(const pb::ReplicaLocation& source, const pb::ReplicaLocation& target, pb::MoveCause cause);
  void CountStep(const RepairStep& step);
  Disk* FindDisk(const pb::ReplicaLocation& replica);

  const Topology& topology_;
  Placer placer_;
  const DomainConflictFinder conflict_finder_;
  std::vector<Disk> disks_;
  absl::flat_hash_map<DiskId, size_t> disk_indexes_;
  absl::flat_hash_set<VolumeId> moving_volume_ids_;  // Of the steps.
  absl::flat_hash_map<std::pair<pb::MoveCause, std::string>, int> move_counts_;
  std::vector<RepairStep> steps_;
};

}  // namespace sidewinder
