#pragma once

#include <cstddef>
#include <cstdint>

#include "base/event_loop.h"

namespace sidewinder {

// Limits the time that one disk's thread spends on listing intent for opens. A list is exact unless many long
// ones precede it, since only an exact list proves that a stale replica's sector near a write is current.
class IntentListBudget {
 public:
  // Listing and encoding this many ranges takes about 0.3 s.
  static constexpr size_t kRangeCountPerPeriod = 4'000'000;
  static constexpr Duration kPeriod = 10s;
  static constexpr size_t kWidenedRangeCount = 65536;

  explicit IntentListBudget(EventLoop& loop) : loop_(loop) {}

  // Returns the length to which the next list must be widened.
  size_t GetMaxRangeCount() const {
    return loop_.GetTime() < period_end_time_ && range_count_ >= kRangeCountPerPeriod ? kWidenedRangeCount
                                                                                      : SIZE_MAX;
  }

  void RecordList(size_t range_count) {
    if (loop_.GetTime() >= period_end_time_) {
      period_end_time_ = loop_.GetTime() + kPeriod;
      range_count_ = 0;
    }
    range_count_ += range_count;
  }

 private:
  EventLoop& loop_;
  MonotonicTime period_end_time_;
  size_t range_count_ = 0;
};

}  // namespace sidewinder
