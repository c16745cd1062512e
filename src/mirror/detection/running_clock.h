#pragma once

#include "base/event_loop.h"

namespace sidewinder {

// A mirror's clock and its only timer. The clock stands still while the timer is late, so time during which
// the host was paused or starved is never evidence against a replica.
class RunningClock {
 public:
  RunningClock(EventLoop& loop, Task handle_wakeup);

  MonotonicTime GetTime() const;
  // Returns how much later than its time on this clock a recent request may have left the host. Requires that
  // a wake-up followed each request within `wakeup_delay`, since the clock discounts a longer delay.
  Duration GetSendDelay(Duration wakeup_delay) const;
  // How long the clock has stood still, and its time when it last did.
  Duration GetTotalPause() const { return total_pause_ + GetCurrentPause(); }
  MonotonicTime GetLastPauseTime() const { return GetCurrentPause() > 0s ? GetTime() : last_pause_time_; }

  // Each ensures that handle_wakeup runs no later than the given time. A wake-up consumes all requests.
  void WakeAt(MonotonicTime time);
  void WakeAfter(Duration delay) { WakeAt(GetTime() + delay); }
  void WakeNow() { WakeAt(GetTime()); }
  // As WakeAt, for a wake-up that is needed only if a read or write is still unanswered at `time`.
  void WakeUnlessAnswered(MonotonicTime time);
  // Every read and write has been answered. Defers the requests of WakeUnlessAnswered by up to a second.
  void RecordAllAnswered();

  // Returns true if `time` has been reached, and otherwise requests a wake-up for it.
  bool CheckDeadline(MonotonicTime time);

 private:
  Duration GetCurrentPause() const;

  EventLoop& loop_;
  Task handle_wakeup_;
  Timer timer_;
  MonotonicTime wakeup_time_ = MonotonicTime::max();
  MonotonicTime required_wakeup_time_ = MonotonicTime::max();  // The earliest request of WakeAt.
  Duration total_pause_{};
  MonotonicTime last_pause_time_;
};

// Returns min(initial * 2^attempt_count, maximum).
Duration GetBackoffDelay(Duration initial, int attempt_count, Duration maximum);

}  // namespace sidewinder
