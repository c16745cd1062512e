#pragma once

#include "service/execution_environment.h"

namespace sidewinder {

// Calls `run_once` on its own thread, then sleeps for the duration that it returns, until destruction.
// Declare it after the members that `run_once` uses.
class PeriodicThread {
 public:
  explicit PeriodicThread(std::function<Duration()> run_once);
  ~PeriodicThread();

  // Ends the current or the next sleep.
  void WakeUp();

 private:
  void RunUntilStopped();

  const std::function<Duration()> run_once_;
  std::mutex mutex_;
  ConditionVariable wakeup_;
  bool is_woken_ = false;
  bool is_stopped_ = false;
  const std::unique_ptr<JoinableThread> thread_;
};

}  // namespace sidewinder
