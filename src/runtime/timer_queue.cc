#include "runtime/timer_queue.h"

namespace sidewinder {

TimerQueue::TimerId TimerQueue::Add(MonotonicTime deadline, Duration slack, Task task) {
  const TimerId timer_id = ++last_timer_id_;
  slacks_.emplace(std::pair(deadline, timer_id), slack);
  entries_.emplace(timer_id, Entry{deadline, std::move(task)});
  return timer_id;
}

Task TimerQueue::Remove(TimerId timer_id) {
  const auto entry = entries_.find(timer_id);
  if (entry == entries_.end()) return nullptr;
  Task task = std::move(entry->second.task);
  slacks_.erase({entry->second.deadline, timer_id});
  entries_.erase(entry);
  return task;
}

MonotonicTime TimerQueue::GetNextDeadline() const {
  return slacks_.empty() ? MonotonicTime::max() : slacks_.begin()->first.first;
}

MonotonicTime TimerQueue::GetWakeUpTime() const {
  MonotonicTime wake_up_time = MonotonicTime::max();
  for (const auto& [key, slack] : slacks_) {
    if (key.first >= wake_up_time) break;
    wake_up_time = key.first + std::min(slack, wake_up_time - key.first);
  }
  return wake_up_time;
}

void TimerQueue::RunExpired(MonotonicTime current_time) {
  const TimerId max_timer_id = last_timer_id_;
  while (GetNextDeadline() <= current_time && slacks_.begin()->first.second <= max_timer_id) {
    Remove(slacks_.begin()->first.second)();
  }
}

}  // namespace sidewinder
