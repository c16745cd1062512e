#include "mirror/detection/stall_detector.h"

#include "fmt/format.h"

namespace sidewinder {
namespace {

using Cause = EjectionDecision::Cause;

constexpr Duration kBlockedRepairTimeout = 2s;

}  // namespace

std::optional<EjectionDecision> StallDetector::EvaluateReplica(const Replica& replica,
                                                               bool may_retire) const {
  const ReplicaMask peer_mask = ~replica.mask() & context_.replicas.GetMask(&Replica::IsWorking);
  if (peer_mask == 0) return std::nullopt;
  DecisionList decisions;
  EvaluateAvailability(replica, peer_mask, may_retire, decisions);

  // A write that failed on a peer waits for this replica to store the peer's ejection.
  const auto is_blocked = [&](const PendingWrite& write) {
    return (write.unanswered_mask & replica.mask()) != 0 ||
           (write.failed_mask != 0 && !write.waiters.empty() &&
            (replica.link.IsStalled() || replica.is_failing_writes()));
  };
  // A survivor must have stored the write. It may have failed it instead if the suspect is only joining, or
  // if the suspect's silence also blocks reads, which the survivor can serve.
  const auto get_survivor_mask = [&](const PendingWrite& write) {
    const bool blocks_reads = !write.waiters.empty() && is_blocked(write);
    return peer_mask & ~write.unanswered_mask &
           (replica.IsInSync() && !blocks_reads ? ~write.failed_mask : kAllReplicasMask);
  };
  const PendingWrite* oldest_write = nullptr;
  MonotonicTime arrival_time = MonotonicTime::max();
  for (const auto& entry : write_path_.pending_writes()) {
    const PendingWrite& write = *entry.second;
    const ReplicaMask survivor_mask = get_survivor_mask(write);
    if (survivor_mask == 0) continue;
    if ((write.failed_mask & replica.mask()) != 0) {
      return EjectionDecision{Cause::kWriteError, write.submit_time, write.submit_time, survivor_mask,
                              &write};
    }
    if (!is_blocked(write)) continue;
    if (oldest_write == nullptr) oldest_write = &write;
    arrival_time = std::min(arrival_time, write.arrival_time);
  }
  if (oldest_write != nullptr) {
    for (EjectionDecision& decision : ApplyEjectionRules(
             CollectEvidence(replica, *oldest_write, arrival_time, get_survivor_mask(*oldest_write)))) {
      decision.blocked_write = oldest_write;
      decisions.push_back(decision);
    }
  }
  return SelectEarliestDecision(decisions);
}

void StallDetector::EvaluateAvailability(const Replica& replica, ReplicaMask peer_mask, bool may_retire,
                                         DecisionList& decisions) const {
  const ReplicaSet& replicas = context_.replicas;
  const MonotonicTime current_time = context_.clock.GetTime();
  const ReplicaMask surplus_mask = replicas.GetSurplusMask();
  const bool are_successors_working = (replicas.GetInSyncMask() & ~surplus_mask & ~peer_mask) == 0;
  if (replica.HasLostData()) {
    decisions.push_back({Cause::kDataLost, current_time, current_time, peer_mask});
  } else if (replica.has_failed_rejoin_record()) {
    decisions.push_back({Cause::kRecordError, current_time, current_time, peer_mask});
  } else if (((surplus_mask & replica.mask()) != 0 && are_successors_working) ||
             (!replica.CanRejoin() && !replica.IsInSync())) {
    if (may_retire) decisions.push_back({Cause::kRetired, current_time, current_time, peer_mask});
  } else if (!replica.link.IsOpen()) {
    // A rejoin waits for every in-sync replica to store its record.
    const bool blocks_repair = replicas.GetRequiredMask() != replicas.GetInSyncMask();
    const Duration timeout = blocks_repair ? kBlockedRepairTimeout : context_.config.unavailable_timeout;
    for (const Replica* peer : replicas.Select(peer_mask)) {
      const MonotonicTime commit_time =
          std::max(replica.link.transition_time(), peer->link.transition_time()) + timeout;
      decisions.push_back({Cause::kUnavailable, commit_time, commit_time, peer_mask});
    }
  }
}

BlockedWriteEvidence StallDetector::CollectEvidence(const Replica& replica, const PendingWrite& write,
                                                    MonotonicTime arrival_time,
                                                    ReplicaMask survivor_mask) const {
  const MonotonicTime send_time =
      context_.attach.HasDelayed(arrival_time) ? write.submit_time : context_.GetSendTime(write.submit_time);
  const ReplicaLoad& load = replica.health.load();
  const MonotonicTime current_time = context_.clock.GetTime();
  BlockedWriteEvidence evidence{
      .send_time = send_time,
      .request_deadline = std::max(arrival_time + context_.config.request_deadline,
                                   send_time + GetMinReplyTimeout(arrival_time, send_time)),
      .stall_time = replica.health.GetStallTime(send_time),
      .earliest_stall_time =
          replica.health.GetEarliestStallTime(write.submit_time) + replica.health.GetPollDelay(send_time),
      .latest_stall_time = replica.health.GetLatestStallTime(send_time, replica.link.GetLaggingReplyTime()),
      .grace_end_time = GetGraceEnd(survivor_mask),
      .service_start_time = std::max(send_time, load.queue_end_time()),
      .server_lag = Duration::max(),
      .device_queue_delay = Duration::max(),
      .is_hung = replica.link.HasHungWrite(),
      .has_ejection_token = load.report().has_ejection_token()};
  for (const Replica* survivor : context_.replicas.Select(survivor_mask)) {
    evidence.server_lag = std::min(evidence.server_lag, survivor->health.GetServerLag(current_time));
    evidence.device_queue_delay = std::min(evidence.device_queue_delay,
                                           load.GetSharedQueueDelay(survivor->health.load(), current_time));
    evidence.survivors.push_back({survivor->mask(),
                                  std::max(survivor->health.GetPeakWriteLatency(current_time),
                                           survivor->link.GetOldestRequestAge(CreditClass::kWrite)),
                                  survivor->health.GetCurrentServerLag(),
                                  load.GetLowCapacityTime(survivor->slot_index),
                                  survivor->link.HasHungWrite() || survivor->link.IsStalled()});
  }
  evidence.server_lag = std::max(evidence.server_lag, replica.health.GetServerLag(current_time));
  return evidence;
}

Duration StallDetector::GetMinReplyTimeout(MonotonicTime arrival_time, MonotonicTime send_time) const {
  if (!context_.attach.HasDelayed(arrival_time)) return kHealthyLatency;
  const Duration timeout = std::max(kHealthyLatency - context_.attach.lag(), kMinSecondTimeout);
  return send_time + timeout < arrival_time + kMaxGuestWait ? timeout : kHealthyLatency;
}

MonotonicTime StallDetector::GetGraceEnd(ReplicaMask survivor_mask) const {
  MonotonicTime resume_time = context_.clock.GetTime();
  for (const Replica* survivor : context_.replicas.Select(survivor_mask))
    resume_time = std::min(resume_time, survivor->health.resume_time());
  return resume_time + kHealthyLatency;
}

MonotonicTime StallDetector::GetReplyDeadline(const Replica& replica, MonotonicTime submit_time,
                                              ReplicaMask answered_mask) const {
  if (replica.HasLostData()) return submit_time;
  const MonotonicTime send_time = context_.GetSendTime(submit_time);
  return std::max(std::min(replica.health.GetStallTime(send_time), send_time + kHealthyLatency),
                  GetGraceEnd(answered_mask));
}

MonotonicTime StallDetector::GetRecordDeadline(const Replica& replica, const RecordWait& wait) const {
  const MonotonicTime reply_deadline = GetReplyDeadline(replica, wait.proposal_time, wait.prepared_mask);
  // With a slower survivor, a shorter timeout would eject equally slow replicas and still miss the 2 s.
  if (!wait.arrival_time || wait.store_latency > kMinSecondTimeout) return reply_deadline;
  // Each member but the survivor may yet miss the next record, and then needs a timeout too.
  const Duration reserve = wait.store_latency + (std::popcount(wait.prepared_mask) - 1) * kMinSecondTimeout;
  const Duration max_wait =
      std::min(context_.config.request_deadline, kMaxPlannedWait - std::max(reserve, kMinRecordReserve));
  const Duration min_timeout = context_.attach.is_serving()
                                   ? kMinSecondTimeout
                                   : GetMinReplyTimeout(*wait.arrival_time, wait.proposal_time);
  return std::min(reply_deadline, std::max({*wait.arrival_time + max_wait, wait.proposal_time + min_timeout,
                                            GetGraceEnd(wait.prepared_mask)}));
}

MonotonicTime StallDetector::GetFallbackTime(MonotonicTime proposal_time,
                                             std::optional<MonotonicTime> arrival_time) const {
  const MonotonicTime stall_time = proposal_time + context_.config.stall_timeout;
  if (!arrival_time) return stall_time;
  // A second timeout and one more record may follow.
  const MonotonicTime latest_time = *arrival_time + kMaxPlannedWait - 2 * kMinSecondTimeout;
  return std::min(stall_time, std::max(latest_time, proposal_time + kMinSecondTimeout));
}

std::string StallDetector::DescribeDecision(const Replica& replica, const EjectionDecision& decision) const {
  const auto get_age = [&](MonotonicTime time) { return (context_.clock.GetTime() - time) / 1ms; };
  const PendingWrite* write = decision.blocked_write;
  const std::string& survivor = context_.replicas.Select(decision.survivor_mask).front()->location().server();
  switch (decision.cause) {
    case Cause::kWriteError:
      return fmt::format("a write failed ({}) that {} stored", write->error.ToString(), survivor);
    case Cause::kRecordError:
      return fmt::format("its disk failed the membership record that {} stored", survivor);
    case Cause::kNoProgress:
      return fmt::format(
          "no disk progress for {} ms{}; a write waited {} ms that {} stored",
          get_age(replica.health.GetEarliestStallTime(write->submit_time) - context_.config.stall_timeout),
          replica.link.IsOpen() ? "" : " and no connection", get_age(write->submit_time), survivor);
    case Cause::kHungWrite:
    case Cause::kSlowDevice:
      return fmt::format(
          "the disk makes progress, but a write waited {} ms outside any queue while {}",
          get_age(std::max(write->submit_time, replica.health.load().queue_end_time())),
          decision.cause == Cause::kHungWrite ? "later writes completed" : survivor + " kept up");
    case Cause::kLowCapacity:
      return fmt::format(
          "the disk makes progress, but a write waited {} ms and {} has over four times the capacity",
          get_age(write->submit_time), survivor);
    case Cause::kUnconfirmedRead:
      return fmt::format("it did not confirm a read in quorum mode that {} confirmed", survivor);
    case Cause::kUnavailable:
      return fmt::format("{} for {} ms", replica.DescribeUnavailability(),
                         get_age(replica.link.transition_time()));
    case Cause::kDataLost:
      return replica.DescribeUnavailability();
    case Cause::kRetired:
      break;
  }
  return "its replacement is in sync";
}

}  // namespace sidewinder
