#include "mirror/repair/write_pacer.h"

#include <cmath>

#include "base/coverage.h"
#include "mirror/detection/timing.h"

namespace sidewinder {
namespace {

// A target may lag by the writes that it stores in this time, which is also the time constant of the counts.
constexpr Duration kAllowedLag = 500ms;
constexpr double kMinAllowedWriteCount = 16;
// A target that has kept up and then freezes is silent for this long before it exceeds the allowed lag.
constexpr Duration kMaxTargetSilence = kAllowedLag / 2;
// Pacing is promised up to a ratio of 2. A paced source looks twice as fast as it is, because it does its
// write-back while idle. The rest is a margin for noise.
constexpr double kMaxCapacityRatio = 6;
// The source may still need kHealthyLatency after the hold.
constexpr Duration kMaxHoldTime = kMaxPlannedWait - kHealthyLatency;
// The limit for a volume with its own queue on the source, until the resync is overdue.
constexpr Duration kMaxQueuedHoldTime = 4s;
// The limit of a hold beside a source with a long tail.
constexpr Duration kMinHoldTime = 300ms;
constexpr Duration kTailMemory = 30s;
// A guest with this much queued would outrun a target even if each write took kMaxHoldTime.
constexpr uint64_t kDeepQueueBytes = 24 * kMiB;
constexpr size_t kDeepQueueCount = 2048;  // Half of the credits for writes.
// A resync with at most this much to copy can end within kMaxHoldTime.
constexpr uint64_t kFinalCopyBytes = 4 * kMiB;
// Rates are noisy, and the end of a hold makes all held writes overflow the target's credits.
constexpr Duration kSharedOverloadLifetime = 3s;

double GetDecayFactor(Duration elapsed) { return std::exp(-ToSeconds(elapsed) / ToSeconds(kAllowedLag)); }

bool IsTarget(const Replica& replica) { return replica.role() == ReplicaRole::kTarget; }

}  // namespace

void WritePacer::RecordTargetReply(const Replica& target) {
  TargetReplies& replies = target_replies_[target.slot_index];
  const MonotonicTime current_time = context_.clock.GetTime();
  replies.count = replies.count * GetDecayFactor(current_time - replies.last_time) + 1;
  replies.last_time = current_time;
}

void WritePacer::RecordSourceReply(MonotonicTime submit_time, MonotonicTime busy_start_time) {
  if (context_.replicas.GetMask(IsTarget) == 0) return;
  const MonotonicTime current_time = context_.clock.GetTime();
  const Duration reply_gap = current_time - std::max(busy_start_time, last_source_reply_time_);
  // A queue keeps delivering replies. A stall says nothing about the work that is queued.
  if (reply_gap > kHealthyPause) source_resume_time_ = current_time;
  const double factor = GetDecayFactor(reply_gap);
  source_reply_count_ = source_reply_count_ * factor + 1;
  const auto update_peak = [&](Duration& peak, MonotonicTime start_time) {
    peak = std::max(std::chrono::round<Duration>(peak * factor), current_time - start_time);
  };
  update_peak(peak_source_latency_, submit_time);
  update_peak(peak_moving_latency_, std::max(submit_time, source_resume_time_));
  const double tail_factor = std::exp(-ToSeconds(reply_gap) / ToSeconds(kTailMemory));
  tail_latency_ = std::max(std::chrono::round<Duration>(tail_latency_ * tail_factor),
                           std::min(current_time - submit_time, kHealthyLatency));
  last_source_reply_time_ = current_time;
}

void WritePacer::RecordDivergence() { quiet_end_time_ = context_.clock.GetTime() + kMaxHoldTime; }

double WritePacer::GetReplyCount(const Replica& target) const {
  const TargetReplies& replies = target_replies_[target.slot_index];
  return replies.count * GetDecayFactor(context_.clock.GetTime() - replies.last_time);
}

// Above the lag at which MustHold keeps a target, so that a paced one can join.
bool WritePacer::IsBehind(const Replica& target) const {
  return !SharesOverload(target) &&
         (target.difference.trailing_write_count() > kMinAllowedWriteCount + 2 * GetReplyCount(target) ||
          HasLateTrailingWrite(target));
}

void WritePacer::UpdateSharedOverload(const Replica& target) {
  const MonotonicTime current_time = context_.clock.GetTime();
  for (const Replica* source : context_.replicas.Select(context_.replicas.GetInSyncMask())) {
    if (target.health.load().SharesOverload(source->health.load(), current_time))
      target_replies_[target.slot_index].overload_end_time = current_time + kSharedOverloadLifetime;
  }
}

// Writes beyond the target's credits would become dirty, faster than a resync's share can copy them.
bool WritePacer::MustPreventOverflow(const Replica& target, const FrameHeader& header, uint64_t held_bytes,
                                     size_t held_count) const {
  const auto is_source_without_credit = [&](const Replica& replica) {
    return replica.IsReadable() && !replica.link.HasCredit(header);
  };
  const bool has_credit = target.link.HasCredit(header);
  // The write would then wait on the host in any case.
  if (!has_credit && context_.replicas.GetMask(is_source_without_credit) != 0) return true;
  return SharesOverload(target) && (!has_credit || held_bytes >= kDeepQueueBytes ||
                                    held_count + target.difference.trailing_write_count() >= kDeepQueueCount);
}

bool WritePacer::SharesOverload(const Replica& target) const {
  return context_.clock.GetTime() < target_replies_[target.slot_index].overload_end_time &&
         target.link.IsOpen() && !target.link.IsStalled();
}

bool WritePacer::HasLateTrailingWrite(const Replica& target) const {
  return target.difference.trailing_write_count() > 0 &&
         target.link.GetOldestRequestAge(CreditClass::kWrite) > kHealthyLatency && source_queue_time_ == 0s;
}

Duration WritePacer::GetMaxHoldTime(uint64_t held_bytes, bool is_resync_overdue) const {
  // The volume has a queue on the source, for which the slowest paced target needs this long.
  if (source_queue_time_ > 0s) {
    const auto hold_time = std::chrono::round<Duration>(kMaxCapacityRatio * source_queue_time_);
    return is_resync_overdue ? hold_time : std::min(hold_time, kMaxQueuedHoldTime);
  }
  if (held_bytes >= kDeepQueueBytes) return std::max(kMaxHoldTime, kMaxPlannedWait - peak_source_latency_);
  // A write can meet the source's tail in two consecutive disk operations.
  return std::clamp(kMaxPlannedWait - 2 * tail_latency_, kMinHoldTime, kMaxHoldTime);
}

void WritePacer::UpdateQueueTime(WriteCounts counts) {
  // Single late writes are no queue. The source's rate must explain the latency.
  const auto is_queue = [this](size_t write_count) {
    return write_count * ToSeconds(kAllowedLag) > source_reply_count_ * ToSeconds(kHealthyLatency);
  };
  // Holding writes moves their queue from the source to the host. So held writes maintain a queue, but are
  // no evidence of one.
  if (counts.held == 0) peak_queue_time_ = 0s;
  if (peak_moving_latency_ > kHealthyLatency && is_queue(counts.in_flight))
    peak_queue_time_ = std::max(peak_queue_time_, peak_moving_latency_);
  source_queue_time_ = is_queue(counts.held + counts.in_flight) ? peak_queue_time_ : 0s;
}

bool WritePacer::MustHold(const FrameHeader& header, MonotonicTime hold_time, uint64_t held_bytes,
                          WriteCounts counts) {
  UpdateQueueTime(counts);
  // The write would fail and make its blocks dirty, so no resync could end. It succeeds after the rejoin.
  const auto is_resyncing = [](const Replica& replica) {
    return IsTarget(replica) || replica.role() == ReplicaRole::kJoining;
  };
  if (context_.replicas.AreSourcesFailingWrites() && context_.replicas.GetMask(is_resyncing) != 0)
    return true;
  // A guest that keeps getting ENOSPC would interrupt every comparison, and always leave a block to copy.
  const auto needs_quiet_period = [&](const Replica& replica) {
    return is_resyncing(replica) && replica.difference.dirty_blocks().GetByteCount() <= kFinalCopyBytes;
  };
  if (context_.clock.GetTime() < quiet_end_time_ && context_.replicas.GetMask(needs_quiet_period) != 0 &&
      !context_.clock.CheckDeadline(std::min(quiet_end_time_, hold_time + kMaxHoldTime)))
    return true;
  for (const Replica* target : context_.replicas.Select(context_.replicas.GetMask(IsTarget))) {
    const TargetReplies& replies = target_replies_[target->slot_index];
    const double reply_count = GetReplyCount(*target);
    const bool is_behind = target->difference.trailing_write_count() > kMinAllowedWriteCount + reply_count ||
                           HasLateTrailingWrite(*target) || !target->link.HasCredit(header);
    if (is_behind) UpdateSharedOverload(*target);
    if (is_behind && MustPreventOverflow(*target, header, held_bytes, counts.held)) {
      CountRareBranch("mirror.write_held_in_overload");
      context_.clock.WakeAfter(ReplicaLink::kOverdueAge);
      return true;
    }
    const bool is_far_slower = kMaxCapacityRatio * reply_count < source_reply_count_;
    if (!is_behind || (is_far_slower && !target->difference.is_resync_overdue())) continue;
    const MonotonicTime hold_end_time =
        hold_time + GetMaxHoldTime(held_bytes, target->difference.is_resync_overdue());
    if (!context_.clock.CheckDeadline(std::min(hold_end_time, replies.last_time + kMaxTargetSilence)))
      return true;
  }
  return false;
}

}  // namespace sidewinder
