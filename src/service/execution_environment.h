#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <random>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "base/time.h"

namespace sidewinder {

// The destructor waits until the thread has ended.
class JoinableThread {
 public:
  virtual ~JoinableThread() = default;
};

// The clocks, randomness and threads of blocking code. The simulator replaces them, and runs all threads of
// an environment in turn on one. So such code must hold no mutex while it blocks, except in Wait.
class ExecutionEnvironment {
 public:
  virtual ~ExecutionEnvironment() = default;

  virtual MonotonicTime GetMonotonicTime() const = 0;
  virtual Duration GetUnixTime() const = 0;
  // For the calling thread only.
  virtual std::mt19937_64& GetRandom() = 0;
  // ResourceExhausted if the process is at its task limit.
  virtual absl::StatusOr<std::unique_ptr<JoinableThread>> StartThread(std::function<void()> run) = 0;

  // These implement ConditionVariable. Wait may return early.
  virtual void Wait(std::condition_variable& condition, std::unique_lock<std::mutex>& lock,
                    MonotonicTime deadline) = 0;
  virtual void NotifyOne(std::condition_variable& condition) = 0;
  virtual void NotifyAll(std::condition_variable& condition) = 0;
};

// Returns the environment of the calling thread, which by default is the operating system.
ExecutionEnvironment& GetExecutionEnvironment();
// Returns the previous one.
ExecutionEnvironment& SetExecutionEnvironment(ExecutionEnvironment& environment);

// A std::condition_variable in the time of the calling thread's environment.
class ConditionVariable {
 public:
  // Returns the last result of `predicate`.
  bool WaitUntil(std::unique_lock<std::mutex>& lock, MonotonicTime deadline,
                 absl::FunctionRef<bool()> predicate);
  bool WaitFor(std::unique_lock<std::mutex>& lock, Duration timeout, absl::FunctionRef<bool()> predicate) {
    return WaitUntil(lock, GetExecutionEnvironment().GetMonotonicTime() + timeout, predicate);
  }
  void NotifyOne() { GetExecutionEnvironment().NotifyOne(condition_); }
  void NotifyAll() { GetExecutionEnvironment().NotifyAll(condition_); }

 private:
  std::condition_variable condition_;
};

void SleepFor(Duration duration);

}  // namespace sidewinder
