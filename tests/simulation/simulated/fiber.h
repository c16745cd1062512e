#pragma once

#include <ucontext.h>

#include <memory>

#include "base/event_loop.h"

namespace sidewinder {

// A task with its own stack, which runs on the thread that resumes it. Supports ASan and TSan.
class Fiber {
 public:
  explicit Fiber(Task task);
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;
  // Requires is_finished().
  ~Fiber();

  // Runs the task until it suspends or returns. Requires !is_finished().
  void Resume();
  // Returns from Resume. Only the task may call it.
  void Suspend();
  bool is_finished() const { return is_finished_; }

 private:
  class Stack;

  static void RunTask();

  Task task_;
  std::unique_ptr<Stack> stack_;
  ucontext_t context_{};
  ucontext_t resumer_context_{};
  bool is_finished_ = false;

  // For the sanitizers.
  [[maybe_unused]] const void* resumer_stack_ = nullptr;
  [[maybe_unused]] size_t resumer_stack_size_ = 0;
  [[maybe_unused]] void* tsan_fiber_ = nullptr;
  [[maybe_unused]] void* tsan_resumer_ = nullptr;
};

}  // namespace sidewinder
