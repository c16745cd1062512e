#include "runtime/timer_queue.h"

namespace sidewinder {
namespace {

constexpr int kSlotIndexBitCount = 32;

}  // namespace

TimerQueue::TimerId TimerQueue::Add(MonotonicTime deadline, Duration slack, Task task) {
  if (heap_.size() == timer_count_) {
    heap_.push_back({.slot_index = static_cast<uint32_t>(slots_.size())});
    slots_.emplace_back();
  }
  const Entry entry{deadline, ++last_sequence_, deadline + std::min(slack, MonotonicTime::max() - deadline),
                    heap_[timer_count_].slot_index};
  Slot& slot = slots_[entry.slot_index];
  slot.timer_id = entry.sequence << kSlotIndexBitCount | (entry.slot_index + 1);
  slot.task = std::move(task);
  InsertEntry(entry, timer_count_++);
  return slot.timer_id;
}

Task TimerQueue::Remove(TimerId timer_id) {
  const uint32_t slot_index = static_cast<uint32_t>(timer_id) - 1;
  if (slot_index >= slots_.size() || slots_[slot_index].timer_id != timer_id) return nullptr;
  Slot& slot = slots_[slot_index];
  slot.timer_id = 0;
  if (slot.heap_index != --timer_count_) InsertEntry(heap_[timer_count_], slot.heap_index);
  heap_[timer_count_].slot_index = slot_index;
  return std::exchange(slot.task, nullptr);
}

void TimerQueue::InsertEntry(Entry entry, size_t vacant_index) {
  const auto fill_vacancy = [&](const Entry& source, size_t source_index) {
    heap_[vacant_index] = source;
    slots_[source.slot_index].heap_index = std::exchange(vacant_index, source_index);
  };
  while (vacant_index > 0) {
    const size_t parent_index = (vacant_index - 1) / 2;
    if (!entry.Precedes(heap_[parent_index])) break;
    fill_vacancy(heap_[parent_index], parent_index);
  }
  while (2 * vacant_index + 1 < timer_count_) {
    size_t child_index = 2 * vacant_index + 1;
    if (child_index + 1 < timer_count_ && heap_[child_index + 1].Precedes(heap_[child_index])) ++child_index;
    if (!heap_[child_index].Precedes(entry)) break;
    fill_vacancy(heap_[child_index], child_index);
  }
  fill_vacancy(entry, vacant_index);
}

MonotonicTime TimerQueue::FindWakeUpTime(size_t root_index, MonotonicTime limit) const {
  if (root_index >= timer_count_ || heap_[root_index].deadline >= limit) return limit;
  limit = std::min(limit, heap_[root_index].wake_up_time);
  return FindWakeUpTime(2 * root_index + 2, FindWakeUpTime(2 * root_index + 1, limit));
}

void TimerQueue::RunExpired(MonotonicTime current_time) {
  const uint64_t max_sequence = last_sequence_;
  while (GetNextDeadline() <= current_time && heap_.front().sequence <= max_sequence)
    Remove(slots_[heap_.front().slot_index].timer_id)();
}

}  // namespace sidewinder
