#pragma once

#include "base/time.h"

namespace sidewinder {

// Spans one round trip to a fast disk; see journal/event-loop.md.
inline constexpr Duration kDefaultMaxPollDuration = 250us;

// Decides whether an event loop polls for completions before it sleeps. It polls only while nearly all of its
// recent waits were short, which takes thousands of events per second.
class PollingPolicy {
 public:
  // A `max_poll_duration` of 0 disables polling.
  explicit PollingPolicy(Duration max_poll_duration) : max_poll_duration_(max_poll_duration) {}

  Duration GetPollDuration() const {
    return short_wait_fraction_ > kMinShortWaitFraction ? max_poll_duration_ : 0s;
  }

  // Call it after every wait, polled or not. `has_completion` is false if the wait timed out.
  void RecordWait(Duration wait_duration, bool has_completion) {
    const double sample = has_completion && wait_duration < max_poll_duration_ ? 1 : 0;
    short_wait_fraction_ += (sample - short_wait_fraction_) * kSampleWeight;
  }

 private:
  static constexpr double kMinShortWaitFraction = 0.8;
  static constexpr double kSampleWeight = 1.0 / 32;

  const Duration max_poll_duration_;
  double short_wait_fraction_ = 0;  // An exponential moving average.
};

}  // namespace sidewinder
