#pragma once

#include "mirror/detection/running_clock.h"

namespace sidewinder {

// Delays the rejoin of a replica that is ejected repeatedly, since each ejection makes guests wait.
class EjectionHistory {
 public:
  // `was_in_sync` is false for a replica whose rejoin had not been committed.
  void RecordEjection(bool was_in_sync, MonotonicTime current_time) {
    if (was_in_sync && current_time - last_rejoin_time_ > kHistoryWindow) recent_ejection_count_ = 0;
    ++recent_ejection_count_;
    last_ejection_time_ = current_time;
    was_slow_ = false;
  }
  // The last ejection was for slowness, so the rejoin would bring the load back.
  void RecordSlowness() { was_slow_ = true; }
  void RecordRejoin(MonotonicTime current_time) {
    last_rejoin_time_ = current_time;
    was_slow_ = false;
  }

  bool was_slow() const { return was_slow_; }
  MonotonicTime GetEarliestRejoinTime() const {
    if (recent_ejection_count_ <= 1) return last_ejection_time_;
    return last_ejection_time_ + GetBackoffDelay(2s, recent_ejection_count_ - 2, 60s);
  }

 private:
  // An ejection after this long in sync counts as a first one.
  static constexpr Duration kHistoryWindow = 120s;

  int recent_ejection_count_ = 0;
  bool was_slow_ = false;
  MonotonicTime last_ejection_time_;
  MonotonicTime last_rejoin_time_;
};

}  // namespace sidewinder
