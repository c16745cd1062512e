#include "tests/simulation/simulated/scheduler.h"

#include <algorithm>

namespace sidewinder {
namespace {

constexpr uint64_t kDroppedEventId = 1;  // No slot has generation 0.

}  // namespace

void Scheduler::Schedule(Duration delay, Task task) {
  AddEvent(nullptr, time_ + delay, Phase::kIo, std::move(task));
}

bool Scheduler::RunNextEvent(MonotonicTime deadline) {
  while (!events_.empty() && events_.top().time <= deadline) {
    const Event event = events_.top();
    events_.pop();
    Slot* slot = FindSlot(event.id);
    if (slot == nullptr) continue;
    time_ = event.time;
    if (slot->loop != nullptr && slot->loop->TryDeferEvent(event.id)) continue;
    if (slot->loop != nullptr && !slot->loop->TryStartEvent()) {
      events_.push({slot->loop->busy_end_time_, event.order, event.id});
      continue;
    }
    ++event_count_;
    ReleaseSlot (*slot)();
    return true;
  }
  return false;
}

void Scheduler::RunFor(Duration duration) {
  (void)RunUntil([] { return false; }, duration);
}

bool Scheduler::RunUntil(absl::FunctionRef<bool()> condition, Duration timeout) {
  const MonotonicTime deadline = time_ + timeout;
  while (!condition()) {
    if (RunNextEvent(deadline)) continue;
    time_ = std::max(time_, deadline);
    return false;
  }
  return true;
}

Scheduler::EventId Scheduler::AddEvent(SimulatedLoop* loop, MonotonicTime time, Phase phase, Task task) {
  if (loop != nullptr && loop->has_crashed_) return kDroppedEventId;
  if (free_slot_indexes_.empty()) {
    free_slot_indexes_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t slot_index = free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  Slot& slot = slots_[slot_index];
  slot.task = std::move(task);
  slot.loop = loop;
  slot.phase = phase;
  const EventId event_id = uint64_t{slot.generation} << 32 | slot_index;
  EnqueueEvent(event_id, time);
  return event_id;
}

void Scheduler::EnqueueEvent(EventId event_id, MonotonicTime time) {
  if (const Slot* slot = FindSlot(event_id))
    events_.push(
        {std::max(time, time_), static_cast<uint64_t>(slot->phase) << 62 | next_sequence_++, event_id});
}

Scheduler::Slot* Scheduler::FindSlot(EventId event_id) {
  const auto slot_index = static_cast<uint32_t>(event_id);
  const bool is_pending = slot_index < slots_.size() && slots_[slot_index].generation == event_id >> 32;
  return is_pending ? &slots_[slot_index] : nullptr;
}

Task Scheduler::ReleaseSlot(Slot& slot) {
  ++slot.generation;
  free_slot_indexes_.push_back(&slot - slots_.data());
  return std::exchange(slot.task, nullptr);
}

void Scheduler::DropTasks(const SimulatedLoop* loop) {
  // By index, because a task's destructor may add slots.
  for (size_t index = 0; index < slots_.size(); ++index) {
    if (slots_[index].task && slots_[index].loop == loop) ReleaseSlot(slots_[index]);
  }
}

void SimulatedLoop::Post(Task task) {
  scheduler_.AddEvent(this, GetTime(), Scheduler::Phase::kPost, std::move(task));
}

EventLoop::TimerId SimulatedLoop::StartTimer(MonotonicTime deadline, Task task) {
  return scheduler_.AddEvent(this, deadline, Scheduler::Phase::kTimer, std::move(task));
}

void SimulatedLoop::CancelTimer(TimerId timer_id) {
  if (Scheduler::Slot* slot = scheduler_.FindSlot(timer_id)) scheduler_.ReleaseSlot(*slot);
}

void SimulatedLoop::ScheduleIo(Duration delay, Task task) {
  scheduler_.AddEvent(this, GetTime() + delay, Scheduler::Phase::kIo, std::move(task));
}

void SimulatedLoop::SetCpu(std::shared_ptr<SimulatedCpu> cpu) {
  cpu_ = std::move(cpu);
  thread_ = std::make_shared<SimulatedCpu::Thread>();
  thread_->start_iteration = [this] {
    iteration_time_ = GetTime();
    ChargeCpuTime(cpu_cost_.per_iteration);
    EnqueueDeferredEvents();
  };
  iteration_time_ = {};
}

bool SimulatedLoop::TryDeferEvent(Scheduler::EventId event_id) {
  if (!is_paused_ && (cpu_ == nullptr || GetTime() == iteration_time_)) return false;
  deferred_event_ids_.push_back(event_id);
  if (!is_paused_) cpu_->WakeThread(thread_);
  return true;
}

void SimulatedLoop::ChargeCpuTime(Duration cpu_time) {
  charged_cpu_time_ += cpu_time;
  if (thread_ != nullptr) {
    thread_->remaining_time += cpu_time;
  } else {
    busy_end_time_ += cpu_time;
  }
}

bool SimulatedLoop::TryStartEvent() {
  if (GetTime() != iteration_time_) {
    if (GetTime() < busy_end_time_) return false;
    iteration_time_ = GetTime();
    busy_end_time_ = iteration_time_;
    ChargeCpuTime(cpu_cost_.per_iteration);
  }
  ChargeCpuTime(cpu_cost_.per_event);
  return true;
}

void SimulatedLoop::Resume() {
  is_paused_ = false;
  EnqueueDeferredEvents();
}

void SimulatedLoop::EnqueueDeferredEvents() {
  for (const Scheduler::EventId event_id : std::exchange(deferred_event_ids_, {}))
    scheduler_.EnqueueEvent(event_id, GetTime());
}

void SimulatedLoop::Crash() {
  if (thread_ != nullptr) thread_->start_iteration = nullptr;
  if (!std::exchange(has_crashed_, true)) scheduler_.DropTasks(this);
}

}  // namespace sidewinder
