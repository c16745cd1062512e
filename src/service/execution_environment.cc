#include "service/execution_environment.h"

#include <thread>
#include <utility>

#include "base/status_macros.h"
#include "base/thread_start.h"

namespace sidewinder {
namespace {

class SystemThread final : public JoinableThread {
 public:
  explicit SystemThread(std::function<void()> run) : thread_(std::move(run)) {}

 private:
  std::jthread thread_;
};

class SystemEnvironment final : public ExecutionEnvironment {
 public:
  MonotonicTime GetMonotonicTime() const override { return std::chrono::steady_clock::now(); }
  Duration GetUnixTime() const override { return std::chrono::system_clock::now().time_since_epoch(); }

  std::mt19937_64& GetRandom() override {
    thread_local std::mt19937_64 random = [] {
      std::random_device device;
      std::seed_seq seed{device(), device(), device(), device()};
      return std::mt19937_64(seed);
    }();
    return random;
  }

  absl::StatusOr<std::unique_ptr<JoinableThread>> StartThread(std::function<void()> run) override {
    std::unique_ptr<JoinableThread> thread;
    SW_RETURN_IF_ERROR(TryStartThread([&] { thread = std::make_unique<SystemThread>(std::move(run)); }));
    return thread;
  }

  void Wait(std::condition_variable& condition, std::unique_lock<std::mutex>& lock,
            MonotonicTime deadline) override {
    condition.wait_until(lock, deadline);
  }
  void NotifyOne(std::condition_variable& condition) override { condition.notify_one(); }
  void NotifyAll(std::condition_variable& condition) override { condition.notify_all(); }
};

thread_local ExecutionEnvironment* current_environment = nullptr;

}  // namespace

ExecutionEnvironment& GetExecutionEnvironment() {
  static auto* const system_environment = new SystemEnvironment;  // Threads may outlive static destructors.
  return current_environment != nullptr ? *current_environment : *system_environment;
}

ExecutionEnvironment& SetExecutionEnvironment(ExecutionEnvironment& environment) {
  ExecutionEnvironment& previous_environment = GetExecutionEnvironment();
  current_environment = &environment;
  return previous_environment;
}

bool ConditionVariable::WaitUntil(std::unique_lock<std::mutex>& lock, MonotonicTime deadline,
                                  absl::FunctionRef<bool()> predicate) {
  ExecutionEnvironment& environment = GetExecutionEnvironment();
  while (!predicate()) {
    if (environment.GetMonotonicTime() >= deadline) return false;
    environment.Wait(condition_, lock, deadline);
  }
  return true;
}

void SleepFor(Duration duration) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  ConditionVariable().WaitFor(lock, duration, [] { return false; });
}

}  // namespace sidewinder
