#include "mirror/io/read_router.h"

namespace sidewinder {
namespace {

constexpr int kHedgeLatencyFactor = 8;
constexpr Duration kMinHedgeDelay = 2ms;
// A read in a moving queue is hedged only to a replica whose queue is shorter by this factor.
constexpr int kQueueImbalanceFactor = 4;
// Otherwise a read this old is hedged regardless of the budget, in case the disk has lost it.
constexpr Duration kMaxHedgeDelay = 400ms;
// So is a read on a disk that has completed no read for this long, unless the other replica has recently been
// as slow.
constexpr Duration kMinReadStallTime = 25ms;
constexpr double kHedgeBudgetPerRead = 0.05;
constexpr double kMaxHedgeBudget = 8;
// Saved budget would let every nearly idle volume hedge all of its reads in a burst.
constexpr Duration kHedgeBudgetLifetime = 10s;
// A deep queue is split by length and speed, which keeps both replicas busy.
constexpr Duration kMaxRankedLatency = 400ms;
constexpr Duration kQueuedReadCost = 5ms;
constexpr int kMaxUnqueuedReadCount = 8;
// A short queue is split too if its replies are this far apart. A faster replica gains more from batching.
constexpr Duration kMinSplitReadInterval = 1ms;
// One read in this many goes to the slower replica, to keep its latency estimate current. A disk that its
// server reports as slow needs none.
constexpr uint64_t kExplorationInterval = 64;

Duration GetQueueCost(const Replica& replica) {
  return std::max(kQueuedReadCost, replica.health.read_interval()) *
         std::max(replica.link.CountRequests(CreditClass::kRead) - kMaxUnqueuedReadCount, 0);
}

Duration GetShortQueueCost(const Replica& replica) {
  const Duration interval = std::min(replica.health.read_interval(), kQueuedReadCost);
  if (interval < kMinSplitReadInterval) return 0s;
  return interval * std::min(replica.link.CountRequests(CreditClass::kRead), kMaxUnqueuedReadCount);
}

// Zero for a replica without outstanding reads. A single late read does not raise it.
Duration GetQueueDelay(const Replica& replica) {
  return std::min(replica.link.GetOldestRequestAge(CreditClass::kRead),
                  std::max(replica.health.last_read_latency(), GetQueueCost(replica)));
}

}  // namespace

Replica* ReadRouter::SelectReplica(const FrameHeader& request, ReplicaMask excluded_mask, bool is_hedge) {
  const bool is_exploring = ++selection_count_ % kExplorationInterval == 0;
  Replica* best_replica = nullptr;
  Duration best_cost = Duration::max();
  for (Replica* replica : context_.replicas.Select(~excluded_mask)) {
    if (!replica->IsReadable() || (!is_hedge && !replica->link.HasCredit(request))) continue;
    const Duration disk_latency = replica->health.disk_latency();
    const Duration typical_latency = std::max(disk_latency, replica->health.GetMedianReadLatency());
    const Duration oldest_age = replica->link.GetOldestRequestAge(CreditClass::kRead);
    const Duration cost = is_exploring && oldest_age == 0s && disk_latency == 0s
                              ? -typical_latency
                              : std::max(typical_latency, std::min(oldest_age, kMaxRankedLatency)) +
                                    GetShortQueueCost(*replica) + GetQueueCost(*replica);
    if (cost < best_cost) {
      best_cost = cost;
      best_replica = replica;
    }
  }
  return best_replica;
}

void ReadRouter::CountRead() {
  ++context_.counters.read_count;
  const MonotonicTime current_time = context_.clock.GetTime();
  const Duration gap = current_time - std::exchange(last_read_time_, current_time);
  const double retained_fraction = std::max(0.0, 1 - ToSeconds(gap) / ToSeconds(kHedgeBudgetLifetime));
  hedge_budget_ = std::min(hedge_budget_ * retained_fraction + kHedgeBudgetPerRead, kMaxHedgeBudget);
}

Duration ReadRouter::GetHedgeDelay() const {
  const MonotonicTime current_time = context_.clock.GetTime();
  Duration min_median_latency = kMaxHedgeDelay;
  Duration min_queue_delay = kMaxHedgeDelay;
  Duration max_disk_latency{};
  bool has_recent_read = false;
  bool are_all_disks_slow = true;
  for (const Replica* replica : context_.replicas.Select()) {
    if (!replica->IsInSync()) continue;
    const ReplicaHealth& health = replica->health;
    // A median that started at one late read falls slowly.
    min_median_latency =
        std::min({min_median_latency, health.GetMedianReadLatency(),
                  std::max(health.last_read_latency(), kMinReadStallTime / kHedgeLatencyFactor)});
    min_queue_delay = std::min(min_queue_delay, GetQueueDelay(*replica));
    max_disk_latency = std::max(max_disk_latency, health.disk_latency());
    has_recent_read |= health.peak_read_latency().GetPeak(current_time) > 0s;
    are_all_disks_slow &= health.disk_latency() > 0s;
  }
  // Neither one slow disk, nor old samples, nor writes alone may delay the hedge around a frozen replica.
  const Duration latency =
      std::max(has_recent_read ? min_median_latency : 0s, are_all_disks_slow ? max_disk_latency : 0s);
  return std::clamp(std::max(kHedgeLatencyFactor * latency, 2 * min_queue_delay), kMinHedgeDelay,
                    kMaxHedgeDelay);
}

bool ReadRouter::AcquireHedge(MonotonicTime send_time, ReplicaMask outstanding_mask, const Replica& target) {
  const MonotonicTime current_time = context_.clock.GetTime();
  // Replies come in bursts while the servers are short of CPU time, and hedges would add to that load.
  const Duration lag_allowance = kSilentLagRoundCount * target.health.GetServerLag(current_time);
  const Duration target_delay = target.health.GetQueueDelay(current_time);
  // One late read does not show that the target is slow.
  const bool is_target_slow = target_delay > 0s || target.health.disk_latency() > 0s;
  const Duration target_latency =
      is_target_slow ? target.health.peak_read_latency().GetPeak(current_time) : 0s;
  MonotonicTime progress_time = send_time;
  bool is_queued = false;
  for (const Replica* replica : context_.replicas.Select(outstanding_mask)) {
    const ReplicaHealth& health = replica->health;
    // The read is in a moving queue, such as that of the volume's writes, and would meet one at the target
    // too.
    if (current_time - send_time <
        std::min(2 * health.GetQueueDelay(current_time), kQueueImbalanceFactor * target_delay))
      return false;
    progress_time = std::max(progress_time, health.last_read_progress_time());
    is_queued |= current_time - health.last_read_reply_time() < kMaxHedgeDelay &&
                 health.answered_read_send_time() - send_time < kMaxHedgeDelay;
  }
  const bool is_balanced =
      is_queued && current_time - send_time < kQueueImbalanceFactor * GetQueueDelay(target);
  const bool is_stalled = current_time - progress_time - lag_allowance >=
                          std::max({kMinReadStallTime, GetHedgeDelay(), target_latency});
  const bool may_be_lost = current_time - send_time >= kMaxHedgeDelay + kLagRoundCount * lag_allowance;
  if (!is_stalled && (is_balanced || (hedge_budget_ < 1 && !may_be_lost))) return false;
  hedge_budget_ = std::max(hedge_budget_ - 1, 0.0);
  return true;
}

}  // namespace sidewinder
