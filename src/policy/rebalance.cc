#include "policy/rebalance.h"

#include "policy/move_plan.h"

namespace sidewinder {
namespace {

constexpr double kImbalanceTolerance = 1.1;
// Of the replica's weight. Without it, a few written blocks would decide between two equal disks.
constexpr double kMinRebalanceGain = 0.1;

class Rebalancer {
 public:
  Rebalancer(MovePlan& plan, double overcommit_ratio) : plan_(plan), overcommit_ratio_(overcommit_ratio) {
    DiskSpace space;
    double capacity_bytes = 0;
    for (MovePlan::Disk& disk : plan_.disks()) {
      if (!disk.is_usable) continue;
      disks_.push_back(&disk);
      space = space + disk.space;
      capacity_bytes += disk.report->capacity_bytes();
    }
    max_share_ = kImbalanceTolerance * space.GetWeight(overcommit_ratio_) / std::max(capacity_bytes, 1.0);
  }

  bool AddNextMove() {
    std::ranges::stable_sort(disks_, {}, [this](const MovePlan::Disk* disk) { return GetShare(*disk); });
    for (auto source = disks_.rbegin(); source != disks_.rend() && GetShare(**source) > max_share_;
         ++source) {
      for (auto& candidates = (*source)->replicas; !candidates.empty();) {
        const MovePlan::Replica candidate = candidates.back();
        candidates.pop_back();
        if (AddMove(candidate, **source)) return true;
      }
    }
    return false;
  }

 private:
  double GetShare(const MovePlan::Disk& disk, double added_weight = 0) const {
    return (disk.space.GetWeight(overcommit_ratio_) + added_weight) / disk.report->capacity_bytes();
  }

  // A move must leave the target emptier than the source was, so no sequence of moves repeats. Nor may it
  // give automatic moves a reason to undo it.
  bool AddMove(const MovePlan::Replica& replica, const MovePlan::Disk& source) {
    if (plan_.IsMoving(replica)) return false;
    const PlacementRequest request = plan_.MakeRequest(replica, pb::MOVE_CAUSE_REBALANCE);
    const DiskSpace space = plan_.GetReplicaSpace(replica);
    const double weight = (1 + kMinRebalanceGain) * space.GetWeight(overcommit_ratio_);
    const auto target = std::ranges::find_if(disks_, [&](const MovePlan::Disk* disk) {
      return GetShare(*disk, weight) < GetShare(source) && !IsDiskHot(*disk->report) &&
             !disk->IsNearlyFull(space) && plan_.CanPlace(request, *disk);
    });
    if (target == disks_.end()) return false;
    plan_.AddMove(replica, **target, pb::MOVE_CAUSE_REBALANCE);
    return true;
  }

  MovePlan& plan_;
  const double overcommit_ratio_;
  std::vector<MovePlan::Disk*> disks_;
  double max_share_ = 0;
};

}  // namespace

std::vector<RepairStep> PlanRebalance(const FleetSnapshot& fleet, double overcommit_ratio,
                                      size_t max_move_count, std::mt19937_64& random) {
  MovePlan plan(fleet, overcommit_ratio, random);
  Rebalancer rebalancer(plan, overcommit_ratio);
  while (plan.steps().size() < max_move_count && rebalancer.AddNextMove()) continue;
  return plan.steps();
}

}  // namespace sidewinder
