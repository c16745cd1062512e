#include "tests/simulation/simulated/simulated_cpu.h"

#include <algorithm>

#include "tests/simulation/simulated/scheduler.h"

namespace sidewinder {

void SimulatedCpu::WakeThread(const std::shared_ptr<Thread>& thread) {
  thread->has_pending_events = true;
  if (std::exchange(thread->is_runnable, true)) return;
  run_queue_.push_back(thread);
  DispatchThreads();
}

Duration SimulatedCpu::GetSliceLimit() {
  if (quota_ == 0s) return kTimeSlice;
  if (const MonotonicTime time = scheduler_.GetTime(); time >= period_end_time_) {
    // As on separate machines, the periods of two CPUs have unrelated phases.
    if (period_end_time_ == MonotonicTime{})
      period_end_time_ = time - scheduler_.random().DrawDuration(0s, kQuotaPeriod);
    period_end_time_ += ((time - period_end_time_) / kQuotaPeriod + 1) * kQuotaPeriod;
    period_used_time_ = 0s;
  }
  return std::clamp<Duration>(quota_ - period_used_time_, 0s, kTimeSlice);
}

void SimulatedCpu::DispatchThreads() {
  while (!is_throttled_ && idle_core_count_ > 0 && !run_queue_.empty()) {
    if (GetSliceLimit() == 0s) {
      is_throttled_ = true;
      return scheduler_.Schedule(period_end_time_ - scheduler_.GetTime(), [cpu = shared_from_this()] {
        cpu->is_throttled_ = false;
        cpu->DispatchThreads();
      });
    }
    std::shared_ptr<Thread> thread = std::move(run_queue_.front());
    run_queue_.pop_front();
    if (!thread->start_iteration) continue;
    --idle_core_count_;
    if (thread->remaining_time == 0s && std::exchange(thread->has_pending_events, false))
      thread->start_iteration();
    // The iteration's events run at the current time, so their cost is known 1 ns later.
    scheduler_.Schedule(1ns, [cpu = shared_from_this(), thread] { cpu->RunSlice(thread); });
  }
}

void SimulatedCpu::RunSlice(std::shared_ptr<Thread> thread) {
  const Duration slice = std::min(thread->remaining_time, GetSliceLimit());
  period_used_time_ += slice;
  scheduler_.Schedule(slice, [cpu = shared_from_this(), thread = std::move(thread), slice] {
    thread->remaining_time -= slice;
    thread->is_runnable = thread->remaining_time > 0s || thread->has_pending_events;
    if (thread->is_runnable) cpu->run_queue_.push_back(thread);
    ++cpu->idle_core_count_;
    cpu->DispatchThreads();
  });
}

}  // namespace sidewinder
