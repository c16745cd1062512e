#pragma once

#include "policy/clone_spreading.h"

namespace sidewinder {

// Moves replicas off disks that are running out of space, that flap, or that are overloaded, in that order,
// and then out of failure domains that they should not share, and spreads clones. Deterministic. See
// journal/automatic-moves.md.
class AutomaticMovePlanner {
 public:
  AutomaticMovePlanner(const ControlPolicy& policy, uint64_t seed) : policy_(policy), random_(seed) {}

  // Returns the moves to start. They count as started in later calls, until `fleet` shows them or they have
  // failed. Assesses no volume while nothing needs a move.
  std::vector<RepairStep> PlanMoves(const FleetSnapshot& fleet, MonotonicTime current_time,
                                    uint64_t unix_milliseconds);
  // Returns the other steps that the calls of PlanMoves have found since the last call.
  std::vector<CopyVolumeStep> TakeCopyVolumeSteps() { return std::exchange(copy_volume_steps_, {}); }

 private:
  struct PendingMove {
    RepairStep step;
    MonotonicTime start_time;
  };

  // Forgets the pending moves that have started or failed, and returns the others.
  std::vector<RepairStep> UpdatePendingMoves(const FleetSnapshot& fleet, MonotonicTime current_time);

  const ControlPolicy policy_;
  std::mt19937_64 random_;
  MonotonicTime next_plan_time_;
  std::vector<PendingMove> pending_moves_;
  std::vector<CopyVolumeStep> copy_volume_steps_;
  // The disks on which a move could not start, and until when they are no target.
  absl::flat_hash_map<DiskId, MonotonicTime> target_retry_times_;
};

}  // namespace sidewinder
