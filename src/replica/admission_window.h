#pragma once

#include <cstdint>

#include "base/time.h"

namespace sidewinder {

// The period over which a server spreads resyncs that arrive together. Run at once, their copies and rejoins
// would raise the guests' tail latency. See journal/resync-latency.md. Not thread-safe.
class AdmissionWindow {
 public:
  static constexpr Duration kMaxLengthPerResync = 24ms;
  static constexpr Duration kMaxLength = 10s;

  // Returns the share of a window that a resync of `byte_count` takes under the server's `background_limit`.
  static Duration ComputeCost(uint64_t byte_count, uint64_t background_limit);

  // Extends the window, or starts a new one if it has ended.
  void AddResync(Duration cost, MonotonicTime current_time);
  MonotonicTime GetEndTime() const;

 private:
  MonotonicTime start_time_;
  Duration total_cost_{};
  int64_t resync_count_ = 0;
};

}  // namespace sidewinder
