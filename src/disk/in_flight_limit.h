#pragma once

#include <algorithm>

#include "base/event_loop.h"

namespace sidewinder {

// How many operations a file has in the kernel at once. Each may occupy a kernel worker while the device is
// blocked, so the limit rises only while it holds back a device that is slow but completes operations. It
// then doubles with each round of completions.
class InFlightLimit {
 public:
  static constexpr int kMinCount = 256;
  static constexpr int kMaxCount = 2048;  // 6,800 operations per second at 300 ms.

  int count() const { return count_; }

  void RecordCompletion(Duration latency, bool has_waiting_operation) {
    constexpr Duration kMinSlowLatency = 20ms;
    constexpr Duration kMaxSlowLatency = 1s;
    const bool is_limiting =
        has_waiting_operation && latency >= kMinSlowLatency && latency <= kMaxSlowLatency;
    count_ = std::clamp(count_ + (is_limiting ? 1 : -1), kMinCount, kMaxCount);
  }

 private:
  int count_ = kMinCount;
};

}  // namespace sidewinder
