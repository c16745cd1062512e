#include "mirror/membership/ejector.h"

#include "absl/algorithm/container.h"
#include "base/coverage.h"

namespace sidewinder {

void Ejector::PostponeForFailingSurvivors(EjectionDecision& decision) const {
  // Reads that wait for the write can be served even by a survivor that fails writes.
  if (decision.blocked_write == nullptr || decision.cause == EjectionDecision::Cause::kWriteError ||
      !decision.blocked_write->waiters.empty())
    return;
  MonotonicTime error_time = MonotonicTime::max();
  for (const Replica* survivor : context_.replicas.Select(decision.survivor_mask)) {
    if (!survivor->last_io_error_time()) return;
    error_time = std::min(error_time, *survivor->last_io_error_time());
  }
  const MonotonicTime commit_time = error_time + context_.config.request_deadline;
  decision.prepare_time = std::max(decision.prepare_time, commit_time - kDeadlinePrepareLead);
  decision.commit_time = std::max(decision.commit_time, commit_time);
}

Ejector::SuspectList Ejector::FindSuspects() {
  SuspectList failing;
  SuspectList retiring;
  const auto evaluate_replica = [&](const Replica* replica, bool may_retire) {
    auto decision = detector_.EvaluateReplica(*replica, may_retire);
    if (decision) PostponeForFailingSurvivors(*decision);
    if (const auto read_decision = confirmer_.EvaluateReplica(*replica))
      decision = decision ? SelectEarliestDecision({*decision, *read_decision}) : read_decision;
    if (!decision || !context_.clock.CheckDeadline(decision->prepare_time)) return;
    (decision->cause == EjectionDecision::Cause::kRetired ? retiring : failing)
        .push_back({replica, *decision});
  };
  for (const Replica* replica : context_.replicas.Select(context_.replicas.GetRequiredMask()))
    evaluate_replica(replica, /*may_retire=*/true);
  if (failing.empty()) return retiring;
  // A working replica is not retired while another one is failing. One that fails too leaves in the same
  // record.
  for (const Suspect& suspect : retiring) evaluate_replica(suspect.replica, /*may_retire=*/false);
  const auto get_rank = [this](const Suspect& suspect) {
    return std::pair(suspect.replica->mask() != failed_survivor_mask_, suspect.decision.commit_time);
  };
  absl::c_stable_sort(
      failing, [&](const Suspect& left, const Suspect& right) { return get_rank(left) < get_rank(right); });
  return failing;
}

void Ejector::HandleConflict(const Suspect& suspect) {
  CountRareBranch("mirror.conflicting_decisions");
  const ReplicaMask mask = suspect.replica->mask();
  // A slow survivor is given up only once, since its successor may be no faster.
  const bool can_give_up =
      failed_survivor_mask_ == 0 || (failed_survivor_mask_ != mask && suspect.replica->is_failing_writes());
  if (can_give_up && membership_.HasReduction() && (membership_.GetUnpreparedMask() & mask) != 0 &&
      context_.clock.CheckDeadline(std::max(suspect.decision.commit_time,
                                            membership_.GetProposalTime() + context_.config.stall_timeout))) {
    failed_survivor_mask_ = mask;
    unresponsive_mask_ = 0;  // They were late only in comparison with that survivor.
    context_.clock.WakeNow();
  }
}

MonotonicTime Ejector::GetCommitTime(const SuspectList& suspects) const {
  MonotonicTime commit_time = suspects.back().decision.commit_time;
  for (const auto& [replica, decision] : suspects) {
    if (decision.blocked_write == nullptr) continue;
    const MonotonicTime deadline = decision.blocked_write->arrival_time + context_.config.request_deadline;
    commit_time = std::min(commit_time, std::max(decision.commit_time, deadline));
  }
  return commit_time;
}

std::optional<MonotonicTime> Ejector::FindArrivalTime(const SuspectList& suspects) {
  std::optional<MonotonicTime> arrival_time;
  for (const auto& [replica, decision] : suspects) {
    if (decision.blocked_write != nullptr)
      arrival_time =
          std::min(arrival_time.value_or(MonotonicTime::max()), decision.blocked_write->arrival_time);
  }
  return arrival_time;
}

MonotonicTime Ejector::GetFinalizeTime(const SuspectList& suspects) const {
  const std::optional<MonotonicTime> arrival_time = FindArrivalTime(suspects);
  return std::min(GetCommitTime(suspects),
                  arrival_time ? *arrival_time + kHealthyLatency : MonotonicTime::max());
}

void Ejector::Advance() {
  batching_suspension_.reset();
  if (membership_.IsAwaitingEtcd()) return;
  const ReplicaMask in_sync_mask = context_.replicas.GetInSyncMask();
  SuspectList accepted;
  ReplicaMask ejected_mask = unresponsive_mask_;
  ReplicaMask survivor_mask = in_sync_mask & ~unresponsive_mask_;
  for (const Suspect& suspect : FindSuspects()) {
    if ((survivor_mask & suspect.decision.survivor_mask) == 0) {
      HandleConflict(suspect);
      continue;
    }
    survivor_mask &= suspect.decision.survivor_mask;
    ejected_mask |= suspect.replica->mask();
    accepted.push_back(suspect);
  }
  const bool has_failing_replica =
      !accepted.empty() && accepted.front().decision.cause != EjectionDecision::Cause::kRetired;
  if (!has_failing_replica) failed_survivor_mask_ = 0;
  if (!has_failing_replica && unresponsive_mask_ != 0) {
    unresponsive_mask_ = 0;
    return context_.clock.WakeNow();
  }
  if (accepted.empty()) return membership_.WithdrawReduction();

  const bool is_final = context_.clock.CheckDeadline(GetFinalizeTime(accepted));
  if (is_final) batching_suspension_ = context_.environment.loop.SuspendBatching();
  membership_.PrepareReduction(in_sync_mask & ~ejected_mask,
                               is_final ? RecordKind::kFinal : RecordKind::kTentative);
  if (membership_.GetUnpreparedMask() != 0) {
    if (has_failing_replica) ExcludeUnresponsiveSurvivors(accepted, survivor_mask);
    return;
  }
  if (!is_final || !context_.clock.CheckDeadline(GetCommitTime(accepted))) return;
  EjectionEvidence evidence;
  evidence.fill("it did not store a membership record in time");
  for (const Suspect& suspect : accepted)
    evidence[suspect.replica->slot_index] = detector_.DescribeDecision(*suspect.replica, suspect.decision);
  unresponsive_mask_ = failed_survivor_mask_ = 0;
  membership_.CommitReduction(evidence);
  for (const auto& [replica, decision] : accepted) {
    if (decision.IsForSlowness()) context_.replicas.Find(replica->id())->ejections.RecordSlowness();
  }
}

void Ejector::ExcludeUnresponsiveSurvivors(const SuspectList& suspects, ReplicaMask survivor_mask) {
  const ReplicaMask unprepared_mask = membership_.GetUnpreparedMask();
  const ReplicaMask prepared_mask = survivor_mask & ~unprepared_mask;
  if (prepared_mask == 0) return;
  const StallDetector::RecordWait wait{membership_.GetProposalTime(), prepared_mask,
                                       membership_.GetStoreLatency(), FindArrivalTime(suspects)};
  for (const Replica* replica : context_.replicas.Select(unprepared_mask)) {
    if (!context_.clock.CheckDeadline(detector_.GetRecordDeadline(*replica, wait))) continue;
    CountRareBranch("mirror.unresponsive_survivor");
    unresponsive_mask_ |= replica->mask();
    context_.clock.WakeNow();
  }
}

}  // namespace sidewinder
