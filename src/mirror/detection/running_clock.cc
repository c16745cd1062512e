#include "mirror/detection/running_clock.h"

#include <algorithm>

namespace sidewinder {
namespace {

// Timer lateness up to this value is batching or ordinary scheduling delay.
constexpr Duration kLatenessTolerance = 20ms;
static_assert(kLatenessTolerance > EventLoop::kMaxTimerDelay);
constexpr Duration kMaxWakeupDeferral = 1s;

}  // namespace

RunningClock::RunningClock(EventLoop& loop, Task handle_wakeup)
    : loop_(loop), handle_wakeup_(std::move(handle_wakeup)), timer_(loop) {}

Duration RunningClock::GetCurrentPause() const {
  const MonotonicTime tolerated_time = loop_.GetTime() - total_pause_ - kLatenessTolerance;
  return tolerated_time > wakeup_time_ ? tolerated_time - wakeup_time_ : Duration::zero();
}

MonotonicTime RunningClock::GetTime() const { return loop_.GetTime() - total_pause_ - GetCurrentPause(); }

Duration RunningClock::GetSendDelay(Duration wakeup_delay) const {
  return std::min(loop_.GetPeakSendDelay(), wakeup_delay + kLatenessTolerance);
}

void RunningClock::WakeAt(MonotonicTime time) {
  required_wakeup_time_ = std::min(required_wakeup_time_, time);
  WakeUnlessAnswered(time);
}

void RunningClock::RecordAllAnswered() {
  const MonotonicTime current_time = GetTime();
  // A due timer must run, since its lateness is the current pause.
  if (current_time >= wakeup_time_ || required_wakeup_time_ <= wakeup_time_) return;
  wakeup_time_ = MonotonicTime::max();
  WakeAt(std::min(required_wakeup_time_, current_time + kMaxWakeupDeferral));
}

void RunningClock::WakeUnlessAnswered(MonotonicTime time) {
  if (time >= wakeup_time_) return;
  const MonotonicTime current_time = GetTime();
  if (current_time >= wakeup_time_) return;
  wakeup_time_ = std::max(time, current_time);
  timer_.Start(wakeup_time_ - current_time, [this] {
    last_pause_time_ = GetLastPauseTime();
    total_pause_ += GetCurrentPause();
    wakeup_time_ = required_wakeup_time_ = MonotonicTime::max();
    handle_wakeup_();
  });
}

bool RunningClock::CheckDeadline(MonotonicTime time) {
  if (GetTime() >= time) return true;
  WakeAt(time);
  return false;
}

Duration GetBackoffDelay(Duration initial, int attempt_count, Duration maximum) {
  constexpr int kMaxExponent = 16;
  return std::min(initial * (1 << std::min(attempt_count, kMaxExponent)), maximum);
}

}  // namespace sidewinder
