#pragma once

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/time.h"

namespace sidewinder {

// Spans one durable write on a fast disk; see journal/data-path.md.
inline constexpr Duration kDefaultMaxPollDuration = 500us;

// Decides whether an event loop polls for completions before it sleeps. See journal/cpu-per-request.md.
//
// A short poll costs less CPU time than the wake-up that it saves. A long poll spends CPU time on latency, so
// it is only for clients that send requests back to back at a low queue depth or to a nearly saturated
// thread, and for one thread of the process at a time. Either is used only while nearly all recent waits
// would have ended within it.
class PollingPolicy {
 public:
  struct Poll {
    Duration duration{};
    std::unique_lock<std::mutex> budget;  // Held for a long poll. Release it before sleeping.
  };

  // A `max_poll_duration` of 0 disables polling.
  explicit PollingPolicy(Duration max_poll_duration)
      : short_poll_{std::min(max_poll_duration, kWakeUpCpuTime)}, long_poll_{max_poll_duration} {}

  Poll StartPoll() const {
    static std::mutex budget_mutex;
    if (long_poll_.hit_fraction > kMinHitFraction && back_to_back_fraction_ > kMinBackToBackFraction &&
        (queue_depth_ <= kMaxShallowQueueDepth || wait_seconds_ < kMaxWaitPerBusyTime * busy_seconds_)) {
      if (std::unique_lock budget(budget_mutex, std::try_to_lock); budget)
        return {long_poll_.duration, std::move(budget)};
    }
    return {short_poll_.hit_fraction > kMinHitFraction ? short_poll_.duration : 0s};
  }

  // Call it after every wait, polled or not. `has_completion` is false if the wait timed out.
  void RecordWait(Duration wait_duration, bool has_completion) {
    AddSample(ToSeconds(wait_duration), wait_seconds_);
    AddSample(ToSeconds(std::exchange(busy_time_, 0s)), busy_seconds_);
    for (PollLength* length : {&short_poll_, &long_poll_})
      AddSample(has_completion && wait_duration < length->duration ? 1 : 0, length->hit_fraction);
  }

  void RecordIteration(Duration busy_time) { busy_time_ += busy_time; }
  void RecordQueueDepth(size_t request_count) { AddSample(request_count, queue_depth_); }
  void RecordRequestInterval(Duration interval) {
    AddSample(interval < kMaxBackToBackInterval ? 1 : 0, back_to_back_fraction_);
  }

 private:
  static constexpr double kMinHitFraction = 0.8;
  static constexpr double kMinBackToBackFraction = 0.65;
  static constexpr double kSampleWeight = 1.0 / 32;
  static constexpr double kMaxShallowQueueDepth = 4;  // A deeper queue hides the latency of a wake-up.
  // Unless the thread is nearly saturated, so that each wake-up costs throughput.
  static constexpr double kMaxWaitPerBusyTime = 0.5;
  static constexpr Duration kMaxBackToBackInterval = 1ms;
  static constexpr Duration kWakeUpCpuTime = 50us;  // Of the sleeping and the waking thread.

  struct PollLength {
    Duration duration;
    double hit_fraction = 0;  // Of recent waits: those that ended with a completion within `duration`.
  };

  // Updates an exponential moving average.
  static void AddSample(double sample, double& average) { average += (sample - average) * kSampleWeight; }

  PollLength short_poll_;
  PollLength long_poll_;
  Duration busy_time_{};  // Since the last wait.
  double wait_seconds_ = 0;
  double busy_seconds_ = 0;  // Between two waits.
  double queue_depth_ = 0;
  double back_to_back_fraction_ = 0;
};

}  // namespace sidewinder
