#pragma once

#include <memory>
#include <vector>

#include "runtime/loop_thread.h"
#include "runtime/thread_packing_policy.h"

namespace sidewinder {

// Threads that each run the event loops of several others, as ThreadPackingPolicy decides. They have no disk
// or volume of their own and never block.
class SharedThreadPool {
 public:
  static absl::StatusOr<std::unique_ptr<SharedThreadPool>> Create(size_t thread_count, bool shares_when_idle);

  // The loop of `thread` may from now on run on a shared thread while it is not pinned. The pool must outlive
  // `thread`.
  void AddLoop(LoopThread& thread);

 private:
  SharedThreadPool(size_t thread_count, bool shares_when_idle) : policy_(thread_count, shares_when_idle) {}

  ThreadPackingPolicy policy_;
  std::vector<std::unique_ptr<LoopThread>> threads_;
};

}  // namespace sidewinder
