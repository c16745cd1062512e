#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace sidewinder {

// The highest sample of the last one to two intervals.
class RecentPeak {
 public:
  explicit RecentPeak(Duration interval) : interval_(interval) {}

  void AddSample(Duration sample, MonotonicTime current_time) {
    if (current_time - current_.start_time >= interval_) previous_ = std::exchange(current_, {current_time});
    current_.peak = std::max(current_.peak, sample);
  }

  void Reset() { previous_ = current_ = {}; }

  Duration GetPeak(MonotonicTime current_time) const {
    Duration peak{};
    for (const Bucket& bucket : {previous_, current_}) {
      if (current_time < bucket.start_time + 2 * interval_) peak = std::max(peak, bucket.peak);
    }
    return peak;
  }

 private:
  struct Bucket {
    MonotonicTime start_time;
    Duration peak{};
  };

  const Duration interval_;
  Bucket previous_;
  Bucket current_;
};

}  // namespace sidewinder
