#include "tests/simulation/control_plane/simulated_environment.h"

#include "base/check.h"
#include "tests/simulation/simulated/fiber.h"

namespace sidewinder {

class SimulatedEnvironment::Thread final : public JoinableThread {
 public:
  Thread(SimulatedEnvironment& environment, Task task)
      : environment_(environment), fiber_(std::move(task)), timer_(environment.loop_) {
    environment_.ScheduleThread(*this, 0s);
  }
  ~Thread() override { environment_.JoinThread(*this); }

 private:
  friend class SimulatedEnvironment;

  SimulatedEnvironment& environment_;
  Fiber fiber_;
  Timer timer_;
  Thread* joiner_ = nullptr;
};

SimulatedEnvironment::SimulatedEnvironment(SimulatedLoop& loop)
    : loop_(loop), random_(loop.GenerateRandom()) {}

SimulatedEnvironment::~SimulatedEnvironment() { SW_CHECK(is_stopped_); }

void SimulatedEnvironment::RunInside(absl::FunctionRef<void()> function) {
  ExecutionEnvironment& previous_environment = SetExecutionEnvironment(*this);
  function();
  SetExecutionEnvironment(previous_environment);
}

void SimulatedEnvironment::StartDetachedThread(Task task) {
  std::erase_if(detached_threads_, [](const auto& thread) { return thread->fiber_.is_finished(); });
  detached_threads_.push_back(std::make_unique<Thread>(*this, std::move(task)));
}

absl::StatusOr<std::unique_ptr<JoinableThread>> SimulatedEnvironment::StartThread(std::function<void()> run) {
  return std::make_unique<Thread>(*this, std::move(run));
}

void SimulatedEnvironment::Stop() {
  SW_CHECK(current_thread_ == nullptr);
  is_stopped_ = true;
  detached_threads_.clear();
}

void SimulatedEnvironment::ScheduleThread(Thread& thread, Duration delay) {
  thread.timer_.Start(delay, [this, &thread] { ResumeThread(thread); });
}

void SimulatedEnvironment::ResumeThread(Thread& thread) {
  Thread* const previous_thread = std::exchange(current_thread_, &thread);
  RunInside([&] { thread.fiber_.Resume(); });
  current_thread_ = previous_thread;
  if (thread.fiber_.is_finished() && thread.joiner_ != nullptr) ScheduleThread(*thread.joiner_, 0s);
}

void SimulatedEnvironment::JoinThread(Thread& thread) {
  thread.joiner_ = current_thread_;
  while (!thread.fiber_.is_finished()) is_stopped_ ? ResumeThread(thread) : BlockUntil(MonotonicTime::max());
}

void SimulatedEnvironment::BlockUntil(MonotonicTime deadline) {
  SW_CHECK(current_thread_ != nullptr);
  if (is_stopped_) {
    SW_CHECK(deadline != MonotonicTime::max());
    last_skipped_deadline_ = std::max(last_skipped_deadline_, deadline);
    return;
  }
  if (deadline != MonotonicTime::max()) ScheduleThread(*current_thread_, deadline - loop_.GetTime());
  current_thread_->fiber_.Suspend();
}

void SimulatedEnvironment::Wait(std::condition_variable& condition, std::unique_lock<std::mutex>& lock,
                                MonotonicTime deadline) {
  waiters_.push_back({&condition, current_thread_});
  lock.unlock();
  BlockUntil(deadline);
  lock.lock();
  std::erase_if(waiters_, [this](const Waiter& waiter) { return waiter.thread == current_thread_; });
}

bool SimulatedEnvironment::WakeWaiter(const std::condition_variable& condition) {
  const auto waiter = std::ranges::find(waiters_, &condition, &Waiter::condition);
  if (waiter == waiters_.end()) return false;
  ScheduleThread(*waiter->thread, 0s);
  waiters_.erase(waiter);
  return true;
}

void SimulatedEnvironment::NotifyAll(std::condition_variable& condition) {
  while (WakeWaiter(condition)) {
  }
}

}  // namespace sidewinder
