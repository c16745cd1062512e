#pragma once

#include <utility>
#include <vector>

#include "base/event_loop.h"

namespace sidewinder {

// Pending timers, ordered by deadline and then by creation. A request starts and cancels several, so they
// are kept in two arrays, and need no allocation.
class TimerQueue {
 public:
  using TimerId = EventLoop::TimerId;

  // The timer needs a wake-up of its own only `slack` after `deadline`.
  TimerId Add(MonotonicTime deadline, Duration slack, Task task);
  // Returns null if the timer is not pending.
  Task Remove(TimerId timer_id);

  // Both return MonotonicTime::max() if no timer is pending.
  MonotonicTime GetNextDeadline() const {
    return timer_count_ == 0 ? MonotonicTime::max() : heap_.front().deadline;
  }
  MonotonicTime GetWakeUpTime() const { return FindWakeUpTime(0, MonotonicTime::max()); }

  // Stops at the first timer that was added during the call, so that timers cannot starve I/O.
  void RunExpired(MonotonicTime current_time);

 private:
  struct Entry {
    MonotonicTime deadline;
    uint64_t sequence = 0;
    MonotonicTime wake_up_time;
    uint32_t slot_index = 0;

    bool Precedes(const Entry& other) const {
      return std::pair(deadline, sequence) < std::pair(other.deadline, other.sequence);
    }
  };
  struct Slot {
    TimerId timer_id = 0;  // 0 if the slot is free. The lower half is the slot's index plus 1.
    size_t heap_index = 0;
    Task task;
  };

  // Restores the heap order by moving the vacancy to where `entry` belongs.
  void InsertEntry(Entry entry, size_t vacant_index);
  // Returns the earliest wake-up time of a subtree, or `limit` if that is earlier.
  MonotonicTime FindWakeUpTime(size_t root_index, MonotonicTime limit) const;

  // A binary min-heap of `timer_count_` entries. The entries after it hold the indexes of the free slots.
  std::vector<Entry> heap_;
  std::vector<Slot> slots_;
  size_t timer_count_ = 0;
  uint64_t last_sequence_ = 0;
};

}  // namespace sidewinder
