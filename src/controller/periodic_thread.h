#pragma once

#include <functional>
#include <thread>

#include "service/wakeup_signal.h"

namespace sidewinder {

// Calls `run_once` on its own thread, then sleeps for the duration that it returns, until destruction.
// Declare it after the members that `run_once` uses.
class PeriodicThread {
 public:
  explicit PeriodicThread(std::function<Duration()> run_once)
      : thread_([this, run_once = std::move(run_once)](const std::stop_token& stop) {
          while (!stop.stop_requested()) wakeup_.WaitFor(stop, run_once());
        }) {}

  // Ends the current or the next sleep.
  void WakeUp() { wakeup_.Notify(); }

 private:
  WakeupSignal wakeup_;
  std::jthread thread_;
};

}  // namespace sidewinder
