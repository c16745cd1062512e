#include "mirror/detection/ejection_rules.h"

#include <algorithm>

#include "mirror/detection/timing.h"

namespace sidewinder {
namespace {

// A healthy replica has at least half of its peer's capacity, and so about twice its delay.
constexpr int kSlowLatencyFactor = 3;

// Queue time postpones the deadline, and so does the wait for a server's CPU. A volume with little backlog
// cannot have caused the queue, so unless the survivor shares the overload, its write gets no more time after
// the queue than it spent in it, and only while the overload is confirmed.
MonotonicTime GetQueuedDeadline(const BlockedWriteEvidence& evidence,
                                const BlockedWriteEvidence::Survivor& survivor) {
  const Duration queue_time = std::max<Duration>(evidence.queue_end_time - evidence.send_time, 0s);
  const MonotonicTime postponed_deadline = evidence.request_deadline + queue_time - kQueueAllowance;
  // The last writes of a long backlog are few, but have been queued for longer than any ejection could save.
  const bool is_backlogged = evidence.has_write_backlog || queue_time >= kMaxPlannedWait;
  const MonotonicTime max_quiet_deadline =
      survivor.has_queue ? MonotonicTime::max()
                         : std::min(evidence.send_time + 2 * queue_time, evidence.overload_end_time);
  const MonotonicTime deadline =
      is_backlogged ? std::max(postponed_deadline, evidence.queue_end_time + kHealthyLatency + kHealthyPause)
                    : std::min(postponed_deadline, max_quiet_deadline);
  // Such a volume keeps its 2 s if it has a replica on a server with CPU time to spare.
  const bool is_lag_excused =
      is_backlogged || survivor.server_lag > (evidence.is_server_lagging ? 0s : kMaxHealthyLag);
  const Duration lag = is_lag_excused ? std::max(evidence.server_lag, survivor.server_lag) : 0s;
  return std::max(deadline, evidence.request_deadline) + kLagRoundCount * lag;
}

// No server sees the queues that other processes cause. While the survivor is slow too, the suspect must be
// clearly slower, or an ejection would gain little.
MonotonicTime GetEqualDelayEndTime(const BlockedWriteEvidence& evidence,
                                   const BlockedWriteEvidence::Survivor& survivor) {
  return std::min(survivor.slow_write_time + kHealthyLatency,
                  evidence.send_time + kSlowLatencyFactor * survivor.slow_write_latency);
}

// If both devices are slow, the time outside the server's own queue is measured by the survivor's device.
MonotonicTime GetEqualDeviceEndTime(const BlockedWriteEvidence& evidence,
                                    const BlockedWriteEvidence::Survivor& survivor) {
  if (std::min(evidence.device_latency.value_or(0s), survivor.device_latency) <= kHealthyLatency) return {};
  return std::max(evidence.send_time, evidence.queue_end_time) + kSlowLatencyFactor * survivor.device_latency;
}

// True if the suspect holds a write although its device is fast. The survivor's slow device is no excuse for
// that.
bool IsWriteHungBesideSlowDevice(const BlockedWriteEvidence& evidence,
                                 const BlockedWriteEvidence::Survivor& survivor) {
  return evidence.device_latency && *evidence.device_latency < kHealthyPause &&
         evidence.write_service_time > 2 * kHealthyPause && survivor.device_latency > kHealthyDiskLatency;
}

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

}  // namespace

DecisionList ApplyEjectionRules(const BlockedWriteEvidence& evidence) {
  DecisionList decisions{{EjectionDecision::Cause::kNoProgress,
                          std::min(evidence.earliest_stall_time, evidence.stall_time) - kStallPrepareLead,
                          GetStallCommitTime(evidence), 0}};
  for (const BlockedWriteEvidence::Survivor& survivor : evidence.survivors) {
    decisions.front().survivor_mask |= survivor.mask;
    // A replica that makes progress is ejected only for a hung write or for a survivor that keeps up, and
    // only if it lacks capacity or no queue explains the wait.
    const bool is_write_hung = IsWriteHungBesideSlowDevice(evidence, survivor);
    if (survivor.write_service_time > kHealthyLatency && !is_write_hung) continue;
    const MonotonicTime min_commit_time =
        is_write_hung
            ? MonotonicTime{}
            : std::max({survivor.last_late_reply_time + kHealthyLatency,
                        GetEqualDelayEndTime(evidence, survivor), GetEqualDeviceEndTime(evidence, survivor)});
    const auto add_decision = [&](EjectionDecision::Cause cause, MonotonicTime deadline) {
      const MonotonicTime commit_time = std::max(deadline, min_commit_time);
      decisions.push_back({cause, commit_time - kDeadlinePrepareLead, commit_time, survivor.mask});
    };
    add_decision(EjectionDecision::Cause::kRequestDeadline, GetQueuedDeadline(evidence, survivor));
    if (survivor.is_faster && (survivor.server_lag <= kMaxSurvivorLag || survivor.outpaces_device)) {
      const Duration lead = survivor.has_queue ? kMinCapacityDeadlineLead : kCapacityDeadlineLead;
      add_decision(EjectionDecision::Cause::kLowCapacity,
                   std::max(evidence.request_deadline - lead, evidence.send_time + kHealthyLatency));
    }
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
