#pragma once

#include <algorithm>

#include "base/event_loop.h"

namespace sidewinder {

// Sums the time for which one disk's thread has not run although it had work, from the delays of a timer. An
// idle disk has no timer.
class CpuWaitClock {
 public:
  struct Reading {
    MonotonicTime GetRunningTime() const { return time - cpu_wait; }  // Never decreases.

    MonotonicTime time;
    Duration cpu_wait{};  // The sum up to `time`.
  };

  // `delay_handler` gets the delay of each timer.
  CpuWaitClock(EventLoop& loop, absl::AnyInvocable<void(Duration)> delay_handler)
      : loop_(loop), delay_handler_(std::move(delay_handler)), timer_(loop) {}

  void BeginOperation() {
    ++operation_count_;
    has_new_operation_ = true;
    if (!timer_.IsPending()) StartTimer();
  }
  void EndOperation() { --operation_count_; }
  Reading GetReading() const { return {loop_.GetTime(), total_wait_ + GetCurrentWait()}; }
  // For a request that has just been received: it may have been in the socket throughout the current wait.
  Reading GetArrivalReading() const { return {loop_.GetTime() - GetCurrentWait(), total_wait_}; }

 private:
  static constexpr Duration kInterval = 25ms;

  Duration GetCurrentWait() const {
    return std::max<Duration>(loop_.GetTime() - EventLoop::kMaxTimerDelay - deadline_, 0s);
  }
  void StartTimer() {
    deadline_ = loop_.GetTime() + kInterval;
    timer_.Start(kInterval, [this] {
      total_wait_ += GetCurrentWait();
      delay_handler_(loop_.GetTime() - std::exchange(deadline_, MonotonicTime::max()));
      if (std::exchange(has_new_operation_, false) || operation_count_ > 0) StartTimer();
    });
  }

  EventLoop& loop_;
  absl::AnyInvocable<void(Duration)> delay_handler_;
  Duration total_wait_{};
  MonotonicTime deadline_ = MonotonicTime::max();
  uint64_t operation_count_ = 0;
  bool has_new_operation_ = false;
  Timer timer_;
};

}  // namespace sidewinder
