#pragma once

#include <future>
#include <memory>
#include <string>
#include <thread>

#include "runtime/uring_event_loop.h"

namespace sidewinder {

// A thread that runs one event loop. Every method is thread-safe. Create, use and destroy the objects of the
// loop inside Post or Call.
class LoopThread {
 public:
  // The first 15 characters of `name` become the thread's name.
  static absl::StatusOr<std::unique_ptr<LoopThread>> Start(
      const std::string& name, Duration max_poll_duration = kDefaultMaxPollDuration);
  // Runs the tasks posted so far, then stops the loop and joins the thread.
  ~LoopThread();

  UringEventLoop& loop() const { return loop_; }

  void Post(Task task) { inbox_->Post(std::move(task)); }

  // Runs `function` on the loop and returns its result. Blocks, so never call it from a loop thread.
  template <typename Function>
  auto Call(Function function) {
    std::packaged_task<std::invoke_result_t<Function>()> task(std::move(function));
    auto result = task.get_future();
    Post(std::move(task));
    return result.get();
  }

 private:
  LoopThread(UringEventLoop& loop, std::jthread thread);

  UringEventLoop& loop_;  // Owned by the thread.
  const std::shared_ptr<TaskInbox> inbox_;
  std::jthread thread_;
};

}  // namespace sidewinder
