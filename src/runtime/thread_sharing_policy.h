#pragma once

#include <atomic>
#include <memory>
#include <utility>

#include "base/time.h"

namespace sidewinder {

// Decides when the event loops of a group run on one thread, which costs less CPU time per event, and when
// each runs on its own. Every thread has its own policy. See journal/cpu-per-request.md.
class ThreadSharingPolicy {
 public:
  using BusyTimeCounter = std::atomic<Duration::rep>;  // Summed over the group's threads.

  static constexpr Duration kSpreadInterval = 50ms;
  static constexpr Duration kShareInterval = 500ms;

  ThreadSharingPolicy(std::shared_ptr<BusyTimeCounter> group_busy_time, MonotonicTime current_time)
      : group_busy_time_(std::move(group_busy_time)) {
    Restart(current_time);
  }

  // Discards the measurements so far.
  void Restart(MonotonicTime current_time) {
    thread_busy_time_ = {};
    thread_start_time_ = group_start_time_ = current_time;
    group_start_busy_time_ = Duration(*group_busy_time_);
    should_spread_ = should_share_ = false;
  }

  // `busy_time` excludes the wait for events, polled or not.
  void RecordIteration(Duration busy_time, MonotonicTime current_time) {
    should_spread_ = should_share_ = false;
    thread_busy_time_ += busy_time;
    if (current_time - thread_start_time_ < kSpreadInterval) return;
    should_spread_ = thread_busy_time_ > kMaxThreadLoad * (current_time - thread_start_time_);
    const Duration group_busy_time(*group_busy_time_ += thread_busy_time_.count());
    thread_busy_time_ = {};
    thread_start_time_ = current_time;

    if (current_time - group_start_time_ < kShareInterval) return;
    should_share_ =
        group_busy_time - group_start_busy_time_ < kMaxGroupLoad * (current_time - group_start_time_);
    group_start_busy_time_ = group_busy_time;
    group_start_time_ = current_time;
  }

  // Both describe the last iteration.
  bool ShouldSpread() const { return should_spread_; }
  bool ShouldShare() const { return should_share_; }

 private:
  // In cores. On one thread, a thin load takes about 0.6 of the CPU time that it takes on eight.
  static constexpr double kMaxThreadLoad = 0.7;
  static constexpr double kMaxGroupLoad = 0.85;

  const std::shared_ptr<BusyTimeCounter> group_busy_time_;
  Duration thread_busy_time_{};
  MonotonicTime thread_start_time_;
  Duration group_start_busy_time_{};
  MonotonicTime group_start_time_;
  bool should_spread_ = false;
  bool should_share_ = false;
};

}  // namespace sidewinder
