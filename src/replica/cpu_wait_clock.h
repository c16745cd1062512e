#pragma once

#include <algorithm>

#include "base/event_loop.h"

namespace sidewinder {

// Sums the time for which one disk's thread has not run although it had work, from the delays of a timer.
class CpuWaitClock {
 public:
  struct Reading {
    MonotonicTime time;
    Duration cpu_wait{};  // The sum up to `time`.
  };

  explicit CpuWaitClock(EventLoop& loop) : loop_(loop), timer_(loop) {}

  // Keeps the clock running for one more interval. An idle disk has no timer.
  void RecordActivity() {
    is_active_ = true;
    if (!timer_.IsPending()) StartTimer();
  }
  Reading GetReading() const { return {loop_.GetTime(), total_wait_ + GetCurrentWait()}; }
  // For a request that has just been received: it may have been in the socket throughout the current wait.
  Reading GetArrivalReading() const { return {loop_.GetTime() - GetCurrentWait(), total_wait_}; }

 private:
  static constexpr Duration kInterval = 25ms;

  Duration GetCurrentWait() const {
    const Duration delay = timer_.IsPending() ? loop_.GetTime() - deadline_ : 0s;
    return delay > EventLoop::kMaxTimerDelay ? delay : 0s;
  }
  void StartTimer() {
    deadline_ = loop_.GetTime() + kInterval;
    timer_.Start(kInterval, [this] {
      if (const Duration delay = loop_.GetTime() - deadline_; delay > EventLoop::kMaxTimerDelay)
        total_wait_ += delay;
      if (std::exchange(is_active_, false)) StartTimer();
    });
  }

  EventLoop& loop_;
  Duration total_wait_{};
  MonotonicTime deadline_;
  bool is_active_ = false;
  Timer timer_;
};

}  // namespace sidewinder
