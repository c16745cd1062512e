#pragma once

#include <algorithm>

#include "base/time.h"

namespace sidewinder {

// Spans one durable write on a fast disk; see journal/data-path.md.
inline constexpr Duration kDefaultMaxPollDuration = 500us;

// Decides whether an event loop polls for completions before it sleeps. It polls only while nearly all of its
// recent waits were short, which takes thousands of events per second.
class PollingPolicy {
 public:
  // A `max_poll_duration` of 0 disables polling.
  explicit PollingPolicy(Duration max_poll_duration) : max_poll_duration_(max_poll_duration) {}

  Duration GetPollDuration() const {
    return short_wait_fraction_ > kMinShortWaitFraction ? GetShortWaitLimit() : 0s;
  }

  // Call it after every wait, polled or not. `has_completion` is false if the wait timed out.
  void RecordWait(Duration wait_duration, bool has_completion) {
    AddSample(has_completion && wait_duration < GetShortWaitLimit() ? 1 : 0, short_wait_fraction_);
  }

  void RecordQueueDepth(size_t request_count) { AddSample(request_count, queue_depth_); }

 private:
  static constexpr double kMinShortWaitFraction = 0.8;
  static constexpr double kSampleWeight = 1.0 / 32;
  static constexpr double kMaxShallowQueueDepth = 4;
  static constexpr Duration kWakeUpCpuTime = 50us;  // Of the sleeping and the waking thread.

  static void AddSample(double sample, double& average) { average += (sample - average) * kSampleWeight; }

  // A deep queue hides the latency of a wake-up, so polling then pays only if it saves CPU time.
  Duration GetShortWaitLimit() const {
    return queue_depth_ > kMaxShallowQueueDepth ? std::min(max_poll_duration_, kWakeUpCpuTime)
                                                : max_poll_duration_;
  }

  const Duration max_poll_duration_;
  // Exponential moving averages.
  double short_wait_fraction_ = 0;
  double queue_depth_ = 0;
};

}  // namespace sidewinder
