#include "mirror/replica_health.h"

#include <algorithm>
#include <cmath>

namespace sidewinder {
namespace {

constexpr int kMaxLateReplySurplus = 8;
constexpr int kSlowLateReplySurplus = 2;
// Late replies that are further apart belong to separate slow periods.
constexpr Duration kMaxLateReplyGap = 3s;
constexpr double kReadLatencyWeight = 0.125;
constexpr Duration kPeakLatencyLifetime = 2s;

}  // namespace

void ReplicaHealth::RecordWriteProgress(MonotonicTime progress_time, MonotonicTime wait_start) {
  if (wait_start < progress_time && progress_time >= GetStallTime(wait_start)) resume_time_ = progress_time;
  last_write_progress_time_ = std::max(last_write_progress_time_, progress_time);
}

void ReplicaHealth::RecordReadProgress(MonotonicTime progress_time) {
  last_read_progress_time_ = std::max(last_read_progress_time_, progress_time);
}

void ReplicaHealth::RecordWriteLatency(Duration latency, MonotonicTime current_time) {
  if (latency <= kHealthyLatency) {
    late_reply_surplus_ = std::max(late_reply_surplus_ - 1, 0);
    return;
  }
  if (current_time - last_late_reply_time_ > kMaxLateReplyGap) late_reply_surplus_ = 0;
  if (late_reply_surplus_ == 0) first_late_reply_time_ = current_time;
  late_reply_surplus_ = std::min(late_reply_surplus_ + 1, kMaxLateReplySurplus);
  last_late_reply_time_ = current_time;
}

Duration ReplicaHealth::GetPeakReadLatency(MonotonicTime current_time) const {
  return current_time - peak_read_time_ < kPeakLatencyLifetime ? peak_read_latency_ : Duration::zero();
}

void ReplicaHealth::RecordReadLatency(Duration latency, MonotonicTime current_time) {
  // A similar latency renews the peak.
  if (const Duration peak = GetPeakReadLatency(current_time); latency >= peak * 3 / 4) {
    peak_read_latency_ = std::max(latency, peak);
    peak_read_time_ = current_time;
  }
  const double ratio = ToSeconds(std::max<Duration>(latency, 1us)) / ToSeconds(typical_read_latency_);
  typical_read_latency_ =
      std::chrono::duration_cast<Duration>(typical_read_latency_ * std::pow(ratio, kReadLatencyWeight));
}

MonotonicTime ReplicaHealth::GetStallTime(MonotonicTime wait_start) const {
  return std::max(wait_start, last_write_progress_time_) + stall_timeout_;
}

MonotonicTime ReplicaHealth::GetSlowPeriodStart() const {
  return late_reply_surplus_ >= kSlowLateReplySurplus ? first_late_reply_time_ : MonotonicTime::max();
}

}  // namespace sidewinder
