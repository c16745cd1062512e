#pragma once

#include <deque>

#include "base/time.h"

namespace sidewinder {

// Sums the bytes transferred in the last second.
class SlidingWindow {
 public:
  // Returns the sum over (`time` - 1 s, `time`]. Requires `time` to be non-decreasing across calls.
  uint64_t AddBytes(MonotonicTime time, uint64_t byte_count) {
    samples_.emplace_back(time, byte_count);
    total_bytes_ += byte_count;
    for (; samples_.front().first <= time - 1s; samples_.pop_front()) total_bytes_ -= samples_.front().second;
    return total_bytes_;
  }

 private:
  std::deque<std::pair<MonotonicTime, uint64_t>> samples_;
  uint64_t total_bytes_ = 0;
};

}  // namespace sidewinder
