#pragma once

#include "mirror/snapshots/snapshot_cutter.h"

namespace sidewinder {

// A copy that an in-sync replica lacks, and how to fill it.
struct BackfillPlan {
  ReplicaId source_id = 0;
  ReplicaId target_id = 0;
  pb::SnapshotDescription description;
  SnapshotId base_snapshot_id = 0;      // 0 stands for zeroes.
  std::optional<uint64_t> fill_offset;  // Set if the target has a filling copy already.
};

// Decides, from the inventory alone, what to backfill and what to delete.
class BackfillPlanner {
 public:
  BackfillPlanner(const ReplicaSet& replicas, const SnapshotInventory& inventory,
                  const SnapshotCutter& cutter);

  // The next backfill for each pair of a target and a source. Those that can resume come first, and those
  // without a base last.
  const std::vector<BackfillPlan>& plans() const { return plans_; }
  // Returns a copy that can never become complete, or a backfill base that no plan needs. 0 if there is none.
  SnapshotId FindObsoleteCopy(const Replica& replica) const;

 private:
  void AddPlan(const Replica& target, const Replica& source);
  // Returns the holders from which a filling copy can resume.
  ReplicaMask GetResumeMask(const pb::SnapshotCopy& copy) const;
  bool IsObsolete(const pb::SnapshotCopy& copy) const;

  const ReplicaSet& replicas_;
  const SnapshotInventory& inventory_;
  const SnapshotCutter& cutter_;
  std::vector<BackfillPlan> plans_;
};

}  // namespace sidewinder
