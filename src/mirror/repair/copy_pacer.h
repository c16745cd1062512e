#pragma once

#include <algorithm>
#include <cmath>
#include <mutex>

#include "base/time.h"
#include "base/types.h"

namespace sidewinder {

// Keeps the copies of all volumes of a host below half of its link. Each copied byte enters the host and
// leaves it again, so it suffices to limit the share of time in which copies are arriving. That needs no link
// speed. See journal/host-link-limit.md. Times are an event loop's. Thread-safe.
class CopyPacer {
 public:
  // Takes a read reply of `byte_count` bytes, whose first byte arrived `receive_duration` before its last.
  // A CopyWindow's `priority` shortens the pause, to nothing at 1.
  void RecordReply(uint64_t byte_count, Duration receive_duration, MonotonicTime current_time,
                   double priority = 0) {
    receive_duration = std::min<Duration>(receive_duration, Duration(1s) * byte_count / kMinLinkBandwidth);
    const std::lock_guard lock(mutex_);
    // Replies on different connections overlap, and the overlap counts once.
    const MonotonicTime start_time = std::max(current_time - receive_duration, last_reply_time_);
    if (start_time >= current_time) return;
    resume_time_ = std::max(resume_time_, start_time) +
                   std::chrono::round<Duration>(std::lerp(kPeriodPerReceiveTime, 1, priority) *
                                                (current_time - start_time));
    last_reply_time_ = current_time;
  }

  // No copy may start before this time.
  MonotonicTime GetResumeTime() const {
    const std::lock_guard lock(mutex_);
    return resume_time_;
  }

 private:
  // Above 2, since the first bytes of a reply, and a shaper's burst allowance, take no visible time.
  static constexpr int kPeriodPerReceiveTime = 3;
  // A slower reply was held up by its server or by a lost packet, and not by the link.
  static constexpr uint64_t kMinLinkBandwidth = 8 * kMiB;

  mutable std::mutex mutex_;
  MonotonicTime last_reply_time_;
  MonotonicTime resume_time_;
};

}  // namespace sidewinder
