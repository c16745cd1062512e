#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "base/time.h"

namespace sidewinder {

class Scheduler;

// Cores that the threads of one or several processes share round-robin, optionally under a cgroup's quota.
// Create it with std::make_shared, and pass it to SimulatedLoop::SetCpu.
class SimulatedCpu : public std::enable_shared_from_this<SimulatedCpu> {
 public:
  static constexpr Duration kTimeSlice = 1ms;
  static constexpr Duration kQuotaPeriod = 100ms;

  struct Thread {
    std::function<void()> start_iteration;  // Null after the thread has exited.
    Duration remaining_time{};              // The CPU time that its current iteration still needs.
    bool has_pending_events = false;
    bool is_runnable = false;  // True in the run queue and on a core.
  };

  explicit SimulatedCpu(Scheduler& scheduler, int core_count = 1)
      : scheduler_(scheduler), idle_core_count_(core_count) {}

  // No thread runs for the rest of a kQuotaPeriod once all have used `core_fraction` of it. 0 is unlimited.
  void SetQuota(double core_fraction) { quota_ = std::chrono::round<Duration>(kQuotaPeriod * core_fraction); }

  // Calls thread->start_iteration when the thread has finished its current iteration and gets a core.
  void WakeThread(const std::shared_ptr<Thread>& thread);

 private:
  // Returns the CPU time that the next slice may take. It is 0 while the quota is exhausted.
  Duration GetSliceLimit();
  void DispatchThreads();
  void RunSlice(std::shared_ptr<Thread> thread);

  Scheduler& scheduler_;
  int idle_core_count_;
  std::deque<std::shared_ptr<Thread>> run_queue_;
  Duration quota_{};
  MonotonicTime period_end_time_;
  Duration period_used_time_{};
  bool is_throttled_ = false;
};

}  // namespace sidewinder
