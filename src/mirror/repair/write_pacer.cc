#include "mirror/repair/write_pacer.h"

#include <cmath>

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

double GetDecayFactor(Duration elapsed) { return std::exp(-ToSeconds(elapsed) / ToSeconds(kAllowedLag)); }

bool IsTarget(const Replica& replica) { return replica.role() == ReplicaRole::kTarget; }

}  // namespace

void WritePacer::RecordTargetReply(const Replica& target) {
  TargetReplies& replies = target_replies_[target.slot_index];
  const MonotonicTime current_time = context_.clock.GetTime();
  replies = {replies.count * GetDecayFactor(current_time - replies.last_time) + 1, current_time};
}

void WritePacer::RecordSourceReply(MonotonicTime submit_time, MonotonicTime busy_start_time) {
  if (context_.replicas.GetMask(IsTarget) == 0) return;
  const MonotonicTime current_time = context_.clock.GetTime();
  const double factor = GetDecayFactor(current_time - std::max(busy_start_time, last_source_reply_time_));
  source_reply_count_ = source_reply_count_ * factor + 1;
  peak_source_latency_ =
      std::max(std::chrono::round<Duration>(peak_source_latency_ * factor), current_time - submit_time);
  last_source_reply_time_ = current_time;
}

bool WritePacer::MustHold(const FrameHeader& header, MonotonicTime hold_time) {
  // The write would fail and make its blocks dirty, so no resync could end. It succeeds after the rejoin.
  const auto is_resyncing = [](const Replica& replica) {
    return IsTarget(replica) || replica.role() == ReplicaRole::kJoining;
  };
  if (context_.replicas.AreSourcesFailingWrites() && context_.replicas.GetMask(is_resyncing) != 0)
    return true;
  for (const Replica* target : context_.replicas.Select(context_.replicas.GetMask(IsTarget))) {
    const TargetReplies& replies = target_replies_[target->slot_index];
    const double reply_count = replies.count * GetDecayFactor(context_.clock.GetTime() - replies.last_time);
    const bool is_behind = target->difference.trailing_write_count() > kMinAllowedWriteCount + reply_count ||
                           !target->link.HasCredit(header);
    if (!is_behind || kMaxCapacityRatio * reply_count < source_reply_count_) continue;
    // With half of the source's capacity, the target needs twice as long for the volume's own queue.
    const MonotonicTime hold_end_time = hold_time + kAllowedLag + 2 * peak_source_latency_;
    if (!context_.clock.CheckDeadline(std::min(hold_end_time, replies.last_time + kMaxTargetSilence)))
      return true;
  }
  return false;
}

}  // namespace sidewinder
