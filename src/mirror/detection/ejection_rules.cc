#include "mirror/detection/ejection_rules.h"

#include <algorithm>

#include "mirror/detection/timing.h"

namespace sidewinder {
namespace {

// A lack of capacity ejects this long before the request deadline, which leaves time to complete the backlog
// of all volumes that eject together. Without a token it waits, since the first ejections may relieve the
// server.
constexpr Duration kCapacityDeadlineLead = kDefaultRequestDeadline - kMaxServiceTime;
constexpr Duration kMissingTokenDelay = 300ms;

// The suspect of a rarely used volume may have had no occasion to report the lag that the survivors have.
MonotonicTime GetStallCommitTime(const BlockedWriteEvidence& evidence) {
  Duration lag = kMaxLaggingSilenceTimeout;
  for (const BlockedWriteEvidence::Survivor& survivor : evidence.survivors)
    lag = std::min(lag, survivor.server_lag);
  const MonotonicTime stall_time =
      std::min(std::max(evidence.stall_time, evidence.send_time + (kSilentLagRoundCount + 1) * lag),
               evidence.latest_stall_time);
  return std::max(stall_time + kLagRoundCount * std::max<Duration>(lag - kMaxHealthyLag, 0s),
                  evidence.grace_end_time);
}

// Queue time postpones the request deadline. The wait for a CPU is a queue too, and delays the reports that
// would show it. A device's queue may keep no order, so single writes take many times its mean delay.
MonotonicTime GetServiceDeadline(const BlockedWriteEvidence& evidence) {
  const Duration queue_time = evidence.service_start_time - evidence.send_time;
  return std::clamp(evidence.service_start_time + kMaxServiceTime, evidence.request_deadline,
                    evidence.request_deadline + queue_time) +
         kLagRoundCount * std::max(evidence.server_lag, evidence.device_queue_delay);
}

}  // namespace

DecisionList ApplyEjectionRules(const BlockedWriteEvidence& evidence) {
  using enum EjectionDecision::Cause;
  DecisionList decisions{{kNoProgress,
                          std::min(evidence.earliest_stall_time, evidence.stall_time) - kStallPrepareLead,
                          GetStallCommitTime(evidence), 0}};
  const MonotonicTime deadline = GetServiceDeadline(evidence);
  for (const BlockedWriteEvidence::Survivor& survivor : evidence.survivors) {
    decisions.front().survivor_mask |= survivor.mask;
    const auto add_decision = [&](EjectionDecision::Cause cause, MonotonicTime commit_time) {
      decisions.push_back({cause, commit_time - kDeadlinePrepareLead, commit_time, survivor.mask});
    };
    if (evidence.is_hung) add_decision(kHungWrite, deadline);
    if (survivor.has_hung_write) continue;
    // No server sees the queues of other processes, so a device is slow only in comparison with the survivor.
    const Duration min_service_time =
        survivor.write_latency > kHealthyLatency ? kSlowLatencyFactor * survivor.write_latency : 0s;
    add_decision(kSlowDevice, std::max(deadline, evidence.service_start_time + min_service_time));
    if (survivor.low_capacity_time == MonotonicTime::max()) continue;
    const Duration lead = kCapacityDeadlineLead - (evidence.has_ejection_token ? 0s : kMissingTokenDelay);
    add_decision(kLowCapacity,
                 std::max({evidence.request_deadline - lead, evidence.send_time + kHealthyLatency,
                           survivor.low_capacity_time + kCapacityConfirmation}));
  }
  return decisions;
}

std::optional<EjectionDecision> SelectEarliestDecision(const DecisionList& decisions) {
  if (decisions.empty()) return std::nullopt;
  EjectionDecision earliest = std::ranges::min(decisions, {}, &EjectionDecision::commit_time);
  for (const EjectionDecision& decision : decisions) {
    if (decision.commit_time == earliest.commit_time && decision.cause == earliest.cause)
      earliest.survivor_mask |= decision.survivor_mask;
    earliest.prepare_time = std::min(earliest.prepare_time, decision.prepare_time);
  }
  return earliest;
}

}  // namespace sidewinder
