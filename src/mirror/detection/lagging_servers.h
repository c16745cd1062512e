#pragma once

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>
#include <string>

#include "mirror/detection/timing.h"

namespace sidewinder {

// The last lag that each server has stated in a reply to any volume of this host. One thread of a server that
// is short of CPU time can be silent for seconds, but only a stopped server is silent on all. Thread-safe.
class LaggingServers {
 public:
  // Times are an event loop's. A race can lose one sample.
  class LaggingReply {
   public:
    // `stated_lag` is that of the server's threads that have run lately, and so omits the most starved ones.
    // Polls need no disk, so those that took longer than a healthy write correct it. Returns the result.
    Duration RecordReply(Duration stated_lag, Duration poll_round_trip, MonotonicTime current_time) {
      // The reply to a late poll can precede the measurement of that delay.
      if (stated_lag == 0s && poll_round_trip > kHealthyLatency &&
          time_.load() > current_time - poll_round_trip - kHealthyLatency)
        stated_lag = lag_;
      // A server without work measures no lag, so only a prompt reply shows that it has recovered.
      if (stated_lag == 0s) return poll_round_trip > kToleratedServerLag ? GetRoundTrip(current_time) : 0s;
      if (poll_round_trip > std::max(kHealthyLatency, GetRoundTrip(current_time))) {
        round_trip_ = std::min(poll_round_trip, kMaxLaggingSilenceTimeout);
        round_trip_time_ = current_time;
      }
      const Duration lag = std::clamp(GetRoundTrip(current_time), stated_lag, kLagRoundCount * stated_lag);
      lag_ = lag;
      time_ = current_time;
      return lag;
    }
    Duration lag() const { return lag_; }
    MonotonicTime time() const { return time_; }

   private:
    // The next such poll needs that long to return.
    Duration GetRoundTrip(MonotonicTime current_time) const {
      const Duration round_trip = round_trip_;
      return current_time < round_trip_time_.load() + 2 * round_trip ? round_trip : 0s;
    }

    std::atomic<MonotonicTime> time_;
    std::atomic<Duration> lag_;
    std::atomic<MonotonicTime> round_trip_time_;
    std::atomic<Duration> round_trip_;
  };

  // The reference is valid as long as this object.
  LaggingReply& GetLastReply(const std::string& server) {
    const std::lock_guard lock(mutex_);
    return last_replies_[server];
  }

 private:
  std::mutex mutex_;
  std::map<std::string, LaggingReply> last_replies_;
};

}  // namespace sidewinder
