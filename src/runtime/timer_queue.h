#pragma once

#include <utility>

#include "absl/container/btree_map.h"
#include "absl/container/flat_hash_map.h"
#include "base/event_loop.h"

namespace sidewinder {

// Pending timers, ordered by deadline and then by id. Ids increase.
class TimerQueue {
 public:
  using TimerId = EventLoop::TimerId;

  // The timer needs a wake-up of its own only `slack` after `deadline`.
  TimerId Add(MonotonicTime deadline, Duration slack, Task task);
  // Returns null if the timer is not pending.
  Task Remove(TimerId timer_id);

  // Both return MonotonicTime::max() if no timer is pending.
  MonotonicTime GetNextDeadline() const;
  MonotonicTime GetWakeUpTime() const;

  // Stops at the first timer that was added during the call, so that timers cannot starve I/O.
  void RunExpired(MonotonicTime current_time);

 private:
  struct Entry {
    MonotonicTime deadline;
    Task task;
  };

  absl::btree_map<std::pair<MonotonicTime, TimerId>, Duration> slacks_;
  absl::flat_hash_map<TimerId, Entry> entries_;
  TimerId last_timer_id_ = 0;
};

}  // namespace sidewinder
