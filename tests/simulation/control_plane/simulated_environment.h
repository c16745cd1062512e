#pragma once

#include <optional>

#include "service/execution_environment.h"
#include "tests/simulation/simulated/scheduler.h"

namespace sidewinder {

// Runs the threads of blocking code as fibers on `loop`, in virtual time. A thread runs until it blocks.
class SimulatedEnvironment final : public ExecutionEnvironment {
 public:
  explicit SimulatedEnvironment(SimulatedLoop& loop);
  // Requires a call of Stop.
  ~SimulatedEnvironment() override;

  // Calls `function` with this as the calling thread's environment. It may not block before Stop.
  void RunInside(absl::FunctionRef<void()> function);
  void StartDetachedThread(Task task);
  // The Unix time is the elapsed time plus `offset`.
  void SetClockOffset(Duration offset) { clock_offset_ = offset; }

  // Calls `start(callback)`, and blocks until `callback` gets the result. Returns Cancelled after Stop.
  template <typename Result, typename Start>
  Result AwaitResult(Start start) {
    std::optional<Result> result;
    if (!is_stopped_) {
      start([&, &thread = *current_thread_](Result value) {
        result = std::move(value);
        ScheduleThread(thread, 0s);
      });
      BlockUntil(MonotonicTime::max());
    }
    return result ? *std::move(result) : Result(absl::CancelledError("the process has stopped"));
  }

  // Unwinds the detached threads. From now on every wait ends at once, and each other thread unwinds when it
  // is joined. Requires that `loop` has crashed.
  void Stop();
  bool is_stopped() const { return is_stopped_; }

  MonotonicTime GetMonotonicTime() const override {
    return std::max(loop_.GetTime(), last_skipped_deadline_);
  }
  Duration GetUnixTime() const override { return loop_.scheduler().GetElapsedTime() + clock_offset_; }
  std::mt19937_64& GetRandom() override { return random_; }
  absl::StatusOr<std::unique_ptr<JoinableThread>> StartThread(std::function<void()> run) override;
  void Wait(std::condition_variable& condition, std::unique_lock<std::mutex>& lock,
            MonotonicTime deadline) override;
  void NotifyOne(std::condition_variable& condition) override { WakeWaiter(condition); }
  void NotifyAll(std::condition_variable& condition) override;

 private:
  class Thread;
  struct Waiter {
    const std::condition_variable* condition;
    Thread* thread;
  };

  // Replaces an earlier schedule of `thread`.
  void ScheduleThread(Thread& thread, Duration delay);
  void ResumeThread(Thread& thread);
  void JoinThread(Thread& thread);
  // Returns earlier if the thread is scheduled.
  void BlockUntil(MonotonicTime deadline);
  // Returns false if `condition` has no waiter.
  bool WakeWaiter(const std::condition_variable& condition);

  SimulatedLoop& loop_;
  Duration clock_offset_{};
  std::mt19937_64 random_;
  bool is_stopped_ = false;
  MonotonicTime last_skipped_deadline_;
  Thread* current_thread_ = nullptr;
  std::vector<Waiter> waiters_;
  std::vector<std::unique_ptr<Thread>> detached_threads_;
};

}  // namespace sidewinder
