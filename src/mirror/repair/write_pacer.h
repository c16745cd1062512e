#pragma once

#include "mirror/mirror_context.h"

namespace sidewinder {

// Decides when new guest writes wait for a resync target that falls behind. Without that, the writes that
// overflow its credits become dirty faster than the resync copies them. Guests never wait for a target that
// is silent, nor for one that is far slower than the source while the controller may still replace it. Holds
// are bounded, unless the source is overloaded too. See journal/resync-pacing.md.
class WritePacer {
 public:
  struct WriteCounts {
    size_t held = 0;
    size_t in_flight = 0;
  };

  explicit WritePacer(MirrorContext& context) : context_(context) {}

  void RecordTargetReply(const Replica& target);
  // The required replicas have stored a write of `submit_time`. They have had work since `busy_start_time`.
  void RecordSourceReply(MonotonicTime submit_time, MonotonicTime busy_start_time);

  // A write has failed, and left blocks that a resync must compare or copy.
  void RecordDivergence();
  // Returns true, and requests a wake-up, if a write that has waited since `hold_time` must wait longer.
  // `held_bytes` is the size of all held writes.
  bool MustHold(const FrameHeader& header, MonotonicTime hold_time, uint64_t held_bytes, WriteCounts counts);
  // True if a new write would wait too long behind the acknowledged writes that `target` has yet to store.
  bool IsBehind(const Replica& target) const;

 private:
  struct TargetReplies {
    double count = 0;  // Decays exponentially.
    MonotonicTime last_time;
    MonotonicTime overload_end_time;
  };

  // Returns about as many writes as `target` has stored in the last 500 ms.
  double GetReplyCount(const Replica& target) const;
  // True if the write must wait for `target`, which is behind, however long that takes.
  bool MustPreventOverflow(const Replica& target, const FrameHeader& header, uint64_t held_bytes,
                           size_t held_count) const;
  void UpdateSharedOverload(const Replica& target);
  // True if the guest would wait about as long without `target`, or once it has rejoined.
  bool SharesOverload(const Replica& target) const;
  bool HasLateTrailingWrite(const Replica& target) const;
  void UpdateQueueTime(WriteCounts counts);
  Duration GetMaxHoldTime(uint64_t held_bytes, bool is_resync_overdue) const;

  MirrorContext& context_;
  std::array<TargetReplies, kMaxReplicaCount> target_replies_;  // By slot.
  // These four decay only while the source has work, so they show its capacity even while guests are paced.
  double source_reply_count_ = 0;
  Duration peak_source_latency_{};
  Duration peak_moving_latency_{};  // Counts only the time since `source_resume_time_`.
  Duration tail_latency_{};         // The source's peak, decaying over kTailMemory.
  Duration peak_queue_time_{};      // Since no write was held.
  Duration source_queue_time_{};    // Zero unless only a queue explains the latency.
  MonotonicTime last_source_reply_time_;
  MonotonicTime source_resume_time_;
  MonotonicTime quiet_end_time_;
};

}  // namespace sidewinder
