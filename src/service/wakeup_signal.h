#pragma once

#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "base/time.h"

namespace sidewinder {

// Wakes one waiting thread. Thread-safe. Notifications before a wait are merged.
class WakeupSignal {
 public:
  void Notify() {
    const std::lock_guard lock(mutex_);
    is_notified_ = true;
    condition_.notify_all();
  }

  // Returns after a notification, a stop request or `timeout`.
  void WaitFor(const std::stop_token& stop_token, Duration timeout) {
    std::unique_lock lock(mutex_);
    condition_.wait_for(lock, stop_token, timeout, [this] { return is_notified_; });
    is_notified_ = false;
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any condition_;
  bool is_notified_ = false;
};

}  // namespace sidewinder
