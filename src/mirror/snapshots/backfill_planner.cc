#include "mirror/snapshots/backfill_planner.h"

#include "protocol/messages.h"

namespace sidewinder {
namespace {

// Estimates how much differs between two snapshots, by the number of writes between them. A backfill base
// ranks last, so that it can be deleted after one use.
std::pair<bool, uint64_t> GetBaseRank(const pb::SnapshotDescription& snapshot,
                                      const pb::SnapshotDescription& base) {
  const uint64_t first = std::min(snapshot.write_sequence(), base.write_sequence());
  return {base.is_backfill_base(), std::max(snapshot.write_sequence(), base.write_sequence()) - first};
}

}  // namespace

BackfillPlanner::BackfillPlanner(const ReplicaSet& replicas, const SnapshotInventory& inventory,
                                 const SnapshotCutter& cutter)
    : replicas_(replicas), inventory_(inventory), cutter_(cutter) {
  const ReplicaMask listed_mask = inventory.GetListedMask();
  for (const Replica* target :
       replicas.Select(listed_mask & replicas.GetInSyncMask() & ~replicas.GetSurplusMask())) {
    for (const Replica* source : replicas.Select(listed_mask & ~target->mask())) AddPlan(*target, *source);
  }
  std::ranges::stable_sort(plans_, {}, [&](const BackfillPlan& plan) {
    return std::tuple(!plan.fill_offset, plan.base_snapshot_id == 0,
                      !replicas.Find(plan.source_id)->IsWorking());
  });
}

ReplicaMask BackfillPlanner::GetResumeMask(const pb::SnapshotCopy& copy) const {
  if (copy.state() != pb::SnapshotCopy::FILLING || copy.has_lost_writes()) return 0;
  return inventory_.GetHolderMask(copy.description().snapshot_id()) &
         (copy.base_snapshot_id() == 0 ? kAllReplicasMask
                                       : inventory_.GetHolderMask(copy.base_snapshot_id()));
}

void BackfillPlanner::AddPlan(const Replica& target, const Replica& source) {
  std::vector<const pb::SnapshotDescription*> missing_snapshots;
  std::vector<const pb::SnapshotDescription*> shared_snapshots;
  for (const pb::SnapshotCopy& copy : inventory_.GetList(source).copies()) {
    const SnapshotId snapshot_id = copy.description().snapshot_id();
    if (!IsReadableCopy(copy) || inventory_.IsDeleted(snapshot_id)) continue;
    const pb::SnapshotCopy* held = FindSnapshotCopy(inventory_.GetList(target), snapshot_id);
    if (held == nullptr) {
      if (IsCompleteCopy(copy) && !cutter_.IsCutting(snapshot_id) &&
          !inventory_.AreBackfillsPostponed(snapshot_id))
        missing_snapshots.push_back(&copy.description());
    } else if (IsReadableCopy(*held)) {
      shared_snapshots.push_back(&copy.description());
    } else if ((GetResumeMask(*held) & source.mask()) != 0) {
      return plans_.push_back(
          {source.id(), target.id(), copy.description(), held->base_snapshot_id(), held->fill_offset()});
    }
  }
  if (missing_snapshots.empty()) return;
  BackfillPlan& plan =
      plans_.emplace_back(BackfillPlan{source.id(), target.id(), *missing_snapshots.front()});
  std::pair<bool, uint64_t> best_rank{true, UINT64_MAX};
  for (const pb::SnapshotDescription* snapshot : missing_snapshots) {
    for (const pb::SnapshotDescription* base : shared_snapshots) {
      if (GetBaseRank(*snapshot, *base) > best_rank) continue;
      best_rank = GetBaseRank(*snapshot, *base);
      plan.description = *snapshot;
      plan.base_snapshot_id = base->snapshot_id();
    }
  }
}

bool BackfillPlanner::IsObsolete(const pb::SnapshotCopy& copy) const {
  const SnapshotId snapshot_id = copy.description().snapshot_id();
  if (IsCompleteCopy(copy) || cutter_.IsCutting(snapshot_id)) return false;
  if (copy.state() == pb::SnapshotCopy::FILLING) {
    const bool may_have_unlisted_source = inventory_.GetHolderMask(snapshot_id) == 0 &&
                                          !inventory_.IsDeleted(snapshot_id) && !inventory_.AreAllListed();
    return GetResumeMask(copy) == 0 && !may_have_unlisted_source;
  }
  if (copy.state() == pb::SnapshotCopy::SEALED) return true;
  // A copy with lost writes may be all that remains of its snapshot.
  if (!copy.description().is_backfill_base()) return inventory_.GetHolderMask(snapshot_id) != 0;
  const auto has_filling_child = [&](const Replica& replica) {
    return replica.CanRejoin() && !replica.HasLostData() &&
           std::ranges::count(inventory_.GetList(replica).copies(), snapshot_id,
                              &pb::SnapshotCopy::base_snapshot_id) > 0;
  };
  return std::ranges::count(plans_, snapshot_id, &BackfillPlan::base_snapshot_id) == 0 &&
         (replicas_.GetMask(has_filling_child) & ~replicas_.GetSurplusMask()) == 0;
}

SnapshotId BackfillPlanner::FindObsoleteCopy(const Replica& replica) const {
  for (const pb::SnapshotCopy& copy : inventory_.GetList(replica).copies()) {
    if (IsObsolete(copy)) return copy.description().snapshot_id();
  }
  return 0;
}

}  // namespace sidewinder
