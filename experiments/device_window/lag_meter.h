#pragma once

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/time.h"

namespace sidewinder {

// The highest recent lag of the threads of one server, which compete for the same CPUs. Thread-safe; a race
// can lose one sample.
class ServerLag {
 public:
  void AddSample(Duration lag, MonotonicTime current_time) {
    if (lag < GetLag(current_time)) return;
    lag_ = lag;
    expiry_time_ = current_time + kLifetime;
  }
  Duration GetLag(MonotonicTime current_time) const {
    return current_time < expiry_time_.load() ? lag_.load() : 0s;
  }

 private:
  static constexpr Duration kLifetime = 1s;

  std::atomic<Duration> lag_;
  std::atomic<MonotonicTime> expiry_time_;
};

// Measures how late one thread handles its events while it is short of CPU time. A single pause is no lag.
class LagMeter {
 public:
  static constexpr Duration kMinDelay = 40ms;

  explicit LagMeter(ServerLag& server_lag) : server_lag_(server_lag) {}

  // Requires `delay` >= kMinDelay.
  void RecordTimerDelay(Duration delay, MonotonicTime current_time) {
    const Duration previous_delay = std::exchange(last_delay_, delay);
    const Duration gap = current_time - delay - std::exchange(last_late_time_, current_time);
    if (gap < kMaxGap)
      server_lag_.AddSample(std::min(delay, kMaxGrowthFactor * previous_delay), current_time);
  }
  Duration GetLag(MonotonicTime current_time) const { return server_lag_.GetLag(current_time); }

 private:
  static constexpr Duration kMaxGap = 500ms;
  static constexpr int kMaxGrowthFactor = 4;

  ServerLag& server_lag_;
  Duration last_delay_{};
  MonotonicTime last_late_time_;
};

}  // namespace sidewinder
