#pragma once

#include <condition_variable>
#include <functional>
#include <thread>

#include "base/time.h"

namespace sidewinder {

// Calls `run_once` on its own thread, then sleeps for the duration that it returns, until destruction.
// Declare it after the members that `run_once` uses.
class PeriodicThread {
 public:
  explicit PeriodicThread(std::function<Duration()> run_once)
      : thread_([this, run_once = std::move(run_once)](const std::stop_token& stop) {
          while (!stop.stop_requested()) {
            const Duration delay = run_once();
            std::unique_lock lock(mutex_);
            woken_.wait_for(lock, stop, delay, [this] { return is_woken_; });
            is_woken_ = false;
          }
        }) {}

  // Ends the current or the next sleep.
  void WakeUp() {
    const std::lock_guard lock(mutex_);
    is_woken_ = true;
    woken_.notify_one();
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any woken_;
  bool is_woken_ = false;
  std::jthread thread_;
};

}  // namespace sidewinder
