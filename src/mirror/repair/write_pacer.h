#pragma once

#include "mirror/mirror_context.h"

namespace sidewinder {

// Decides when new guest writes wait for a resync target that falls behind. Without that, the writes that
// overflow its credits become dirty faster than the resync copies them. Guests never wait for a target that
// is silent or far slower than the source. See journal/resync-pacing.md.
class WritePacer {
 public:
  explicit WritePacer(MirrorContext& context) : context_(context) {}

  void RecordTargetReply(const Replica& target);
  // The required replicas have stored a write of `submit_time`. They have had work since `busy_start_time`.
  void RecordSourceReply(MonotonicTime submit_time, MonotonicTime busy_start_time);

  // Returns true, and requests a wake-up, if a write that has waited since `hold_time` must wait longer.
  bool MustHold(const FrameHeader& header, MonotonicTime hold_time);

 private:
  struct TargetReplies {
    double count = 0;  // Decays exponentially.
    MonotonicTime last_time;
  };

  MirrorContext& context_;
  std::array<TargetReplies, kMaxReplicaCount> target_replies_;  // By slot.
  // Both decay only while the source has work, so they show its capacity even while guests are paced.
  double source_reply_count_ = 0;
  Duration peak_source_latency_{};
  MonotonicTime last_source_reply_time_;
};

}  // namespace sidewinder
