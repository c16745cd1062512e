#pragma once

#include <algorithm>
#include <cmath>

#include "base/block_device.h"
#include "base/time.h"

namespace sidewinder {

// Bounds the outstanding requests of a volume while its device is backlogged: kMinRequestCount, plus those
// that it has completed in about the last kCompletionPeriod. See journal/admission.md.
class AdmissionWindow {
 public:
  static constexpr size_t kMinRequestCount = 32;
  static constexpr Duration kCompletionPeriod = 1s;
  // Of the bound, after a backlog. Lifting it at once would admit the guest's whole queue.
  static constexpr Duration kDoublingInterval = 1s;

  bool CheckFull(size_t request_count, const BlockDevice& device, MonotonicTime current_time) {
    if (request_count < kMinRequestCount) return false;
    const double size = kMinRequestCount + GetCompletionCount(current_time);
    if (request_count < size) return false;
    if (device.IsBacklogged()) backlog_time_ = current_time;
    return std::log2(request_count / size) >=
           ToSeconds(current_time - backlog_time_) / ToSeconds(kDoublingInterval);
  }

  void RecordCompletion(MonotonicTime current_time) {
    completion_count_ = GetCompletionCount(current_time) + 1;
    completion_time_ = current_time;
  }

 private:
  double GetCompletionCount(MonotonicTime current_time) const {
    const double decay = ToSeconds(current_time - completion_time_) / ToSeconds(kCompletionPeriod);
    return completion_count_ * std::max(1 - decay, 0.0);
  }

  double completion_count_ = 0;  // As of completion_time_.
  MonotonicTime completion_time_;
  MonotonicTime backlog_time_;
};

}  // namespace sidewinder
