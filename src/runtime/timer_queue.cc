#include "runtime/timer_queue.h"

namespace sidewinder {

TimerQueue::TimerId TimerQueue::Add(MonotonicTime deadline, Task task) {
  const TimerId timer_id = ++last_timer_id_;
  order_.emplace(deadline, timer_id);
  entries_.emplace(timer_id, Entry{deadline, std::move(task)});
  return timer_id;
}

Task TimerQueue::Remove(TimerId timer_id) {
  const auto entry = entries_.find(timer_id);
  if (entry == entries_.end()) return nullptr;
  Task task = std::move(entry->second.task);
  order_.erase({entry->second.deadline, timer_id});
  entries_.erase(entry);
  return task;
}

MonotonicTime TimerQueue::GetNextDeadline() const {
  return order_.empty() ? MonotonicTime::max() : order_.begin()->first;
}

void TimerQueue::RunExpired(MonotonicTime current_time) {
  const TimerId max_timer_id = last_timer_id_;
  while (GetNextDeadline() <= current_time && order_.begin()->second <= max_timer_id) {
    Remove(order_.begin()->second)();
  }
}

}  // namespace sidewinder
