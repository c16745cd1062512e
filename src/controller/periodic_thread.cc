#include "controller/periodic_thread.h"

namespace sidewinder {

PeriodicThread::PeriodicThread(std::function<Duration()> run_once)
    : run_once_(std::move(run_once)),
      thread_(GetExecutionEnvironment().StartThread([this] { RunUntilStopped(); }).value()) {}

PeriodicThread::~PeriodicThread() {
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
  wakeup_.NotifyOne();
}

void PeriodicThread::WakeUp() {
  const std::lock_guard lock(mutex_);
  is_woken_ = true;
  wakeup_.NotifyOne();
}

void PeriodicThread::RunUntilStopped() {
  std::unique_lock lock(mutex_);
  while (!is_stopped_) {
    lock.unlock();
    const Duration sleep_time = run_once_();
    lock.lock();
    wakeup_.WaitFor(lock, sleep_time, [this] { return is_woken_ || is_stopped_; });
    is_woken_ = false;
  }
}

}  // namespace sidewinder
