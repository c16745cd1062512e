#include "policy/automatic_moves.h"

#include "base/coverage.h"
#include "policy/move_history.h"

namespace sidewinder {
namespace {

constexpr Duration kMinPlanInterval = 1s;
constexpr Duration kPlanIntervalPerVolume = 100us;  // A pass takes about 3% of that.
constexpr Duration kMoveStartTimeout = 15s;         // Exceeds the calls that create and label a replica.
constexpr Duration kTargetRetryDelay = 30s;
constexpr Duration kFailedTargetDelay = 1h;  // After a volume's resync there was given up.
// A replica that was moved for its load stays at least this long, unless its disk fills or flaps.
constexpr Duration kMinResidenceTime = 24h;

// Of a disk's capacity. A target stays this far below its source, so no sequence of moves repeats.
constexpr double kSpaceMargin = 0.05;
constexpr double kMinMovedFraction = 0.001;  // A smaller replica frees too little.
// Of a hot disk's load. A smaller replica frees too little, and a larger one would take the overload along.
constexpr uint32_t kMinLoadPercent = 5;
constexpr uint32_t kMaxLoadPercent = 75;
// More hot disks mean that the cluster is overloaded, and copies would only add to that.
constexpr double kMaxHotDiskFraction = 0.5;

// A pass considers this many of the best candidates and as many random ones, which bounds its time.
constexpr size_t kSourceSampleSize = 128;
constexpr size_t kTargetSampleSize = 32;

// Of concurrent moves. A disk is also the target of only one.
struct MoveLimits {
  int per_source_disk;
  int per_server;
  double per_disk_of_cluster;
  int min_per_cluster;
};

using PlannedDisk = MovePlan::Disk;

// What distinguishes one cause of moves from the others.
struct MoveRule {
  pb::MoveCause cause;
  MoveLimits limits;
  bool is_last_resort = false;  // The target may pass the overcommit limit, and be in the owner's domain.
  // Each returns nothing for an unsuitable candidate. The highest rank goes first.
  std::optional<double> (*rank_source)(const PlannedDisk& disk);
  std::optional<double> (*rank_replica)(const MovePlan& plan, const PlannedDisk& source,
                                        const MovePlan::Replica& replica, uint64_t unix_milliseconds);
  std::optional<double> (*rank_target)(const PlannedDisk& source, const MovePlan::Replica& replica,
                                       const DiskSpace& space, const PlannedDisk& target);
};

std::optional<double> RankIf(bool is_suitable, double rank) {
  return is_suitable ? std::optional(rank) : std::nullopt;
}

double RankByFreeSpace(const PlannedDisk& target, const DiskSpace& space) {
  return -target.GetExpectedFraction(space) - target.report->trend().is_saturated();
}

bool IsSafeFromFilling(const PlannedDisk& target, const DiskSpace& space) {
  return !target.IsNearlyFull(space, kMaxPlacementAllocatedFraction - kSpaceMargin);
}

constexpr MoveRule kFullDiskRule{
    .cause = pb::MOVE_CAUSE_FULL_DISK,
    .limits = {2, 16, 0.05, 8},
    .rank_source =
        [](const PlannedDisk& disk) { return RankIf(disk.IsNearlyFull(), disk.GetExpectedFraction()); },
    // The needed space that a move frees, per byte that it copies. So a small, growing replica goes first.
    .rank_replica =
        [](const MovePlan& plan, const PlannedDisk& source, const MovePlan::Replica& replica, uint64_t) {
          const double capacity_bytes = source.report->capacity_bytes();
          const double needed = source.GetExpectedFraction() - kMaxPlacementAllocatedFraction + kSpaceMargin;
          const double freed = GetExpectedBytes(plan.topology(), *replica.location) / capacity_bytes;
          const double copied = plan.topology().GetCopiedBytes(*replica.location) / capacity_bytes;
          return RankIf(freed >= kMinMovedFraction, std::min(freed, needed) / (copied + kMinMovedFraction));
        },
    .rank_target =
        [](const PlannedDisk& source, const MovePlan::Replica&, const DiskSpace& space,
           const PlannedDisk& target) {
          const double max_fraction = std::min(source.GetExpectedFraction() - kSpaceMargin, 1.0);
          return RankIf(!target.IsNearlyFull(space, max_fraction), RankByFreeSpace(target, space));
        }};

// The overcommit limit exists to keep disks from filling, so it yields if nothing else relieves one.
constexpr MoveRule kLastResortRule{.cause = pb::MOVE_CAUSE_FULL_DISK,
                                   .limits = {1, 16, 0.05, 8},
                                   .is_last_resort = true,
                                   .rank_source =
                                       [](const PlannedDisk& disk) {
                                         return RankIf(disk.IsNearlyFull({}, kFullDiskFraction),
                                                       disk.GetExpectedFraction());
                                       },
                                   .rank_replica = kFullDiskRule.rank_replica,
                                   .rank_target = kFullDiskRule.rank_target};

constexpr MoveRule kFlappingDiskRule{
    .cause = pb::MOVE_CAUSE_FLAPPING_DISK,
    .limits = {4, 48, 0.02, 8},
    .rank_source =
        [](const PlannedDisk& disk) {
          return RankIf(ContainsId(disk.server->flapping_disk_ids(), disk.report->disk_id()), 0);
        },
    .rank_replica = [](const MovePlan& plan, const PlannedDisk&, const MovePlan::Replica& replica,
                       uint64_t) { return std::optional(-plan.GetReplicaSpace(replica).expected_bytes); },
    .rank_target =
        [](const PlannedDisk&, const MovePlan::Replica&, const DiskSpace& space, const PlannedDisk& target) {
          return RankIf(!target.IsNearlyFull(space, kFullDiskFraction), RankByFreeSpace(target, space));
        }};

uint32_t GetLoadPercent(const PlannedDisk& disk, const MovePlan::Replica& replica) {
  return GetReplicaTrend(*disk.report, replica.location->replica_id()).load_percent();
}

// A replica moves only once the overload has lasted as long as its copy will. So a burst moves nothing large,
// and no move costs more than the overload already has.
std::optional<double> RankBusyReplica(const MovePlan& plan, const PlannedDisk& source,
                                      const MovePlan::Replica& replica, uint64_t unix_milliseconds) {
  const pb::VolumeRecord::Move* move = FindMoveTo(*replica.volume, replica.location->replica_id());
  const bool has_just_moved = move != nullptr && move->cause() == pb::MOVE_CAUSE_HOT_DISK &&
                              unix_milliseconds < move->start_unix_milliseconds() + kMinResidenceTime / 1ms;
  const uint32_t load_percent = GetLoadPercent(source, replica);
  return RankIf(!has_just_moved && load_percent >= kMinLoadPercent && load_percent <= kMaxLoadPercent &&
                    EstimateCopyDuration(plan.topology(), *replica.location) <=
                        source.report->trend().hot_seconds() * 1s,
                load_percent);
}

// The disks of one server may share the bottleneck. A saturated disk's load is its capacity, which stands in
// for the unknown one of the target. In a burst that slows every disk, and on one device under all disks,
// no target is faster.
std::optional<double> RankIdleTarget(const PlannedDisk& source, const MovePlan::Replica& replica,
                                     const DiskSpace& space, const PlannedDisk& target) {
  const double load = target.report->trend().load();
  const bool is_faster =
      2 * target.report->trend().latency_milliseconds() <= source.report->trend().latency_milliseconds() &&
      2 * target.report->trend().device_latency_milliseconds() <=
          source.report->trend().device_latency_milliseconds();
  const double spare_percent = kMaxLoadPercent - GetLoadPercent(source, replica);
  return RankIf(is_faster && target.server != source.server && !target.is_repairing &&
                    !target.report->trend().is_saturated() && IsSafeFromFilling(target, space) &&
                    load <= spare_percent / 100 * source.report->trend().load(),
                -load - target.GetExpectedFraction(space));
}

constexpr MoveRule kHotDiskRule{
    .cause = pb::MOVE_CAUSE_HOT_DISK,
    .limits = {1, 2, 0.005, 4},
    // A disk carries more load while a peer is frozen or resyncs, and that ends by itself.
    .rank_source =
        [](const PlannedDisk& disk) {
          return RankIf(IsDiskHot(*disk.report) && !disk.is_repairing, disk.report->trend().hot_seconds());
        },
    .rank_replica = RankBusyReplica,
    .rank_target = RankIdleTarget};

// A shared domain of two replicas risks the data, and goes before one of the owner. During a live migration
// the owner is about to change.
int RankDomainConflict(const MovePlan::Replica& replica) {
  return 2 * replica.shares_peer_domain +
         (replica.shares_owner_domain && replica.volume->standby_host().empty());
}

constexpr MoveRule kFailureDomainRule{
    .cause = pb::MOVE_CAUSE_FAILURE_DOMAIN,
    .limits = {2, 16, 0.02, 8},
    .rank_source =
        [](const PlannedDisk& disk) {
          int rank = 0;
          for (const MovePlan::Replica& replica : disk.replicas)
            rank = std::max(rank, RankDomainConflict(replica));
          return RankIf(rank > 0, rank);
        },
    .rank_replica =
        [](const MovePlan&, const PlannedDisk&, const MovePlan::Replica& replica, uint64_t) {
          return RankIf(RankDomainConflict(replica) > 0, RankDomainConflict(replica));
        },
    .rank_target =
        [](const PlannedDisk&, const MovePlan::Replica&, const DiskSpace& space, const PlannedDisk& target) {
          return RankIf(IsSafeFromFilling(target, space) && !IsDiskHot(*target.report),
                        RankByFreeSpace(target, space));
        }};

// Returns the items that `get_rank` accepts, highest first: `sample_size` by rank, and as many of the others.
template <typename Item>
std::vector<const Item*> SampleByRank(const std::vector<Item>& items, size_t sample_size,
                                      std::mt19937_64& random, auto get_rank) {
  std::vector<std::pair<double, const Item*>> ranked;
  for (const Item& item : items) {
    if (const std::optional<double> rank = get_rank(item)) ranked.emplace_back(-*rank, &item);
  }
  std::ranges::sort(ranked);
  std::vector<const Item*> sample;
  for (size_t index = 0; index < std::min(ranked.size(), 2 * sample_size); ++index) {
    if (index >= sample_size) std::swap(ranked[index], ranked[index + random() % (ranked.size() - index)]);
    sample.push_back(ranked[index].second);
  }
  return sample;
}

// Adds the moves of one rule to a plan.
class MoveRulePass {
 public:
  MoveRulePass(const MoveRule& rule, MovePlan& plan, std::mt19937_64& random, uint64_t unix_milliseconds)
      : rule_(rule), plan_(plan), random_(random), unix_milliseconds_(unix_milliseconds) {}

  void AddMoves() {
    const auto sources = SampleByRank(plan_.disks(), kSourceSampleSize, random_, rule_.rank_source);
    if (sources.empty()) return;
    targets_ = SampleByRank(plan_.disks(), kTargetSampleSize, random_, [this](const PlannedDisk& disk) {
      return RankIf(CanReceive(disk), RankByFreeSpace(disk, {}));
    });
    for (const PlannedDisk* source : sources) {
      while (CanSend(*source) && rule_.rank_source(*source) && AddMove(*source)) continue;
    }
  }

 private:
  bool IsBelowServerLimit(const PlannedDisk& disk) const {
    return plan_.CountMoves(rule_.cause, disk.GetServerName()) < rule_.limits.per_server;
  }

  bool CanSend(const PlannedDisk& disk) const {
    const MoveLimits& limits = rule_.limits;
    return disk.outgoing_count < limits.per_source_disk && IsBelowServerLimit(disk) &&
           plan_.CountMoves(rule_.cause) <
               std::max<double>(limits.min_per_cluster, limits.per_disk_of_cluster * plan_.disks().size());
  }

  bool CanReceive(const PlannedDisk& disk) const {
    return disk.is_usable && disk.incoming_count == 0 && IsBelowServerLimit(disk);
  }

  bool AddMove(const PlannedDisk& source) {
    const auto get_rank = [&](const MovePlan::Replica& replica) {
      return plan_.IsMoving(replica) ? std::nullopt
                                     : rule_.rank_replica(plan_, source, replica, unix_milliseconds_);
    };
    for (const MovePlan::Replica* replica :
         SampleByRank(source.replicas, kTargetSampleSize, random_, get_rank)) {
      if (const PlannedDisk* target = ChooseTarget(source, *replica)) {
        plan_.AddMove(*replica, *target, rule_.cause);
        return true;
      }
    }
    return false;
  }

  const PlannedDisk* ChooseTarget(const PlannedDisk& source, const MovePlan::Replica& replica) const {
    PlacementRequest request = plan_.MakeRequest(replica, rule_.cause);
    request.max_allocated_fraction = kFullDiskFraction;  // Each rule has its own limit.
    request.ignores_overcommit_limit = rule_.is_last_resort;
    if (rule_.is_last_resort) request.guest_host.clear();
    request.excluded_disk_ids.push_back(source.report->disk_id());
    for (const pb::VolumeRecord::FailedTarget& failed : replica.volume->failed_targets()) {
      if (unix_milliseconds_ < failed.unix_milliseconds() + kFailedTargetDelay / 1ms)
        request.excluded_servers.push_back(failed.server());
    }
    const DiskSpace space = plan_.GetReplicaSpace(replica);
    const PlannedDisk* best_target = nullptr;
    std::optional<double> best_rank;
    for (const PlannedDisk* target : targets_) {
      const std::optional<double> rank = rule_.rank_target(source, replica, space, *target);
      if (rank <= best_rank || !CanReceive(*target) || !plan_.CanPlace(request, *target)) continue;
      best_rank = rank;
      best_target = target;
    }
    return best_target;
  }

  const MoveRule& rule_;
  MovePlan& plan_;
  std::mt19937_64& random_;
  const uint64_t unix_milliseconds_;
  std::vector<const PlannedDisk*> targets_;
};

bool HasDomainConflict(const FleetSnapshot& fleet) {
  const DomainConflictFinder finder(fleet.topology);
  return finder.MayFindConflicts() && std::ranges::any_of(fleet.volumes, [&](const SharedVolume& volume) {
           return std::ranges::any_of(volume->layout().replicas(), [&](const auto& replica) {
             return finder.HasConflict(*volume, replica);
           });
         });
}

// Returns the rules that may have a source, judged by the servers' records and the layouts alone.
std::vector<const MoveRule*> ListTriggeredRules(const FleetSnapshot& fleet, const ControlPolicy& policy,
                                                std::mt19937_64& random) {
  const Topology& topology = fleet.topology;
  const Placer placer(topology, policy.overcommit_ratio, random);
  bool has_full_disk = false;
  bool has_flapping_disk = false;
  size_t disk_count = 0;
  size_t hot_disk_count = 0;
  for (const auto& [name, server] : topology.servers) {
    has_flapping_disk |= !server->flapping_disk_ids().empty();
    if (!topology.IsServerUp(name)) continue;
    for (const pb::DiskReport& disk : server->report().disks()) {
      has_full_disk |=
          placer.GetDiskSpace(*server, disk).Exceeds(kMaxPlacementAllocatedFraction, disk.capacity_bytes());
      hot_disk_count += IsDiskHot(disk);
      ++disk_count;
    }
  }
  std::vector<const MoveRule*> rules;
  if (has_full_disk) rules = {&kFullDiskRule, &kLastResortRule};
  if (AreRebuildsSuspended(topology, policy)) return rules;
  if (has_flapping_disk) rules.push_back(&kFlappingDiskRule);
  if (hot_disk_count > 0 && hot_disk_count <= kMaxHotDiskFraction * disk_count)
    rules.push_back(&kHotDiskRule);
  if (HasDomainConflict(fleet)) rules.push_back(&kFailureDomainRule);
  return rules;
}

}  // namespace

std::vector<RepairStep> AutomaticMovePlanner::PlanMoves(const FleetSnapshot& fleet,
                                                        MonotonicTime current_time,
                                                        uint64_t unix_milliseconds) {
  if (current_time < next_plan_time_) return {};
  next_plan_time_ =
      current_time + std::max(kMinPlanInterval, kPlanIntervalPerVolume * std::ssize(fleet.volumes));
  const std::vector<RepairStep> pending_steps = UpdatePendingMoves(fleet, current_time);
  if (IsRestoreInProgress(fleet)) return {};
  const CloneCensus census = CountClones(fleet, policy_.overcommit_ratio);
  copy_volume_steps_ = PlanCopyVolumeDeletions(census, fleet.topology, unix_milliseconds);
  if (fleet.topology.cluster.are_automatic_moves_paused()) return {};
  const std::vector<const MoveRule*> rules = ListTriggeredRules(fleet, policy_, random_);
  const bool spreads_clones = census.NeedsPlan() && !AreRebuildsSuspended(fleet.topology, policy_);
  if (rules.empty() && !spreads_clones) return {};
  MovePlan plan(fleet, policy_.overcommit_ratio, random_, pending_steps);
  for (PlannedDisk& disk : plan.disks())
    disk.is_usable &= !target_retry_times_.contains(disk.report->disk_id());
  for (const MoveRule* rule : rules) MoveRulePass(*rule, plan, random_, unix_milliseconds).AddMoves();
  if (spreads_clones)
    std::ranges::move(AddCloneMoves(census, policy_.overcommit_ratio, plan, random_),
                      std::back_inserter(copy_volume_steps_));
  for (const RepairStep& step : plan.steps()) {
    CountRareBranch("control.automatic_move");
    pending_moves_.push_back({step, current_time});
  }
  return plan.steps();
}

std::vector<RepairStep> AutomaticMovePlanner::UpdatePendingMoves(const FleetSnapshot& fleet,
                                                                 MonotonicTime current_time) {
  absl::erase_if(target_retry_times_, [&](const auto& entry) { return entry.second <= current_time; });
  std::vector<RepairStep> steps;
  std::erase_if(pending_moves_, [&](const PendingMove& move) {
    const pb::VolumeLayout& layout = move.step.volume->layout();
    const auto volume = std::ranges::lower_bound(
        fleet.volumes, layout.name(), {},
        [](const SharedVolume& record) -> const std::string& { return record->layout().name(); });
    if (volume == fleet.volumes.end() || (*volume)->layout().volume_id() != layout.volume_id() ||
        (*volume)->layout().revision() != layout.revision() ||
        (*volume)->assignment_sequence() != move.step.volume->assignment_sequence())
      return true;
    if (current_time - move.start_time < kMoveStartTimeout) {
      steps.push_back(move.step);
      return false;
    }
    target_retry_times_[move.step.replica.disk_id()] = current_time + kTargetRetryDelay;
    return true;
  });
  return steps;
}

}  // namespace sidewinder
