#pragma once

#include <functional>

#include "base/check.h"
#include "runtime/uring_event_loop.h"

namespace sidewinder {

// A real event loop that runs on the test's thread.
class TestLoop {
 public:
  UringEventLoop& operator*() { return *loop_; }
  UringEventLoop* operator->() { return loop_.get(); }

  void RunFor(Duration duration) {
    loop_->StartTimer(loop_->GetTime() + duration, [this] { loop_->Stop(); });
    loop_->Run();
  }

  void RunIteration() { RunFor(0s); }

  // Returns false on a timeout.
  [[nodiscard]] bool RunUntil(const std::function<bool()>& condition) {
    const MonotonicTime deadline = loop_->GetTime() + 60s;
    while (!condition() && loop_->GetTime() < deadline) RunFor(200us);
    return condition();
  }

 private:
  const std::unique_ptr<UringEventLoop> loop_ = UringEventLoop::Create().value();
};

}  // namespace sidewinder
