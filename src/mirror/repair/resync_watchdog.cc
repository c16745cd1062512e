#include "mirror/repair/resync_watchdog.h"

namespace sidewinder {
namespace {

constexpr Duration kProgressPeriod = 30s;
// Exceeds the copies in flight, which become dirty again if they fail.
constexpr uint64_t kMinProgressBytes = 4 * kMiB;
constexpr Duration kMinAdmissionWait = 5s;
// Longer than the default rebuild_delay.
constexpr int kOverduePeriodCount = 12;

}  // namespace

void ResyncWatchdog::Advance() {
  std::erase_if(periods_, [this](const auto& entry) {
    const Replica* replica = context_.replicas.Find(entry.first);
    return replica == nullptr || replica->IsInSync();
  });
  for (Replica* replica : context_.replicas.Select(~context_.replicas.GetInSyncMask())) {
    const auto [entry, is_new] = periods_.try_emplace(replica->id());
    Period& period = entry->second;
    // Only the start of the first resync shows how much is to be copied.
    const bool was_target = period.was_target || replica->role() == ReplicaRole::kTarget;
    const bool is_first_period = is_new || was_target != period.was_target;
    if (!is_first_period && !context_.clock.CheckDeadline(period.end_time)) continue;
    const uint64_t remaining_bytes = replica->difference.GetRemainingByteCount();
    const bool has_progress = remaining_bytes + kMinProgressBytes < period.initial_remaining_bytes;
    // Another target would wait for the same source.
    const uint64_t failure_count = replica->difference.source_failure_count();
    const bool has_source_failed = failure_count != period.initial_source_failure_count;
    const bool is_stuck = !is_first_period && !has_progress && !has_source_failed && !IsExcused(*replica);
    period = {context_.clock.GetTime() + kProgressPeriod, remaining_bytes, failure_count,
              is_stuck ? period.stuck_count + 1 : 0, was_target};
    if (is_first_period || period.stuck_count >= kOverduePeriodCount)
      replica->difference.SetResyncOverdue(!is_first_period);
    context_.clock.WakeAt(period.end_time);
  }
}

bool ResyncWatchdog::IsExcused(const Replica& replica) const {
  const bool awaits_admission = replica.role() == ReplicaRole::kTarget && !replica.link.IsStalled() &&
                                replica.link.GetOldestRequestAge(CreditClass::kControl) > kMinAdmissionWait;
  const bool awaits_operator =
      replica.role() == ReplicaRole::kTarget && !replica.difference.disputed_blocks().IsEmpty();
  return awaits_admission || awaits_operator || context_.replicas.GetMask(&Replica::IsWorking) == 0;
}

}  // namespace sidewinder
