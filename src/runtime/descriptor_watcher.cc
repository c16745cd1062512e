#include "runtime/descriptor_watcher.h"

#include <liburing.h>

#include "base/check.h"

namespace sidewinder {

// A single-shot poll that is submitted again after each callback, which makes it level-triggered.
class DescriptorWatcher::PollOperation final : public UringEventLoop::Operation {
 public:
  PollOperation(UringEventLoop& loop, int descriptor, Readiness readiness, Task callback)
      : loop_(loop), descriptor_(descriptor), readiness_(readiness), callback_(std::move(callback)) {}

  void SetEnabled(bool is_enabled) {
    is_enabled_ = is_enabled;
    if (!is_enabled_ || state_ != State::kIdle) return;
    state_ = State::kSubmitted;
    io_uring_sqe entry{};
    io_uring_prep_poll_add(&entry, descriptor_, static_cast<unsigned>(readiness_));
    loop_.Submit(entry, this);
  }

  // Releases this operation, and returns an equivalent one that has not been submitted.
  PollOperation* Replace() {
    SW_CHECK(state_ != State::kInCallback);
    auto* replacement = new PollOperation(loop_, descriptor_, readiness_, std::move(callback_));
    replacement->is_enabled_ = is_enabled_;
    Release();
    return replacement;
  }

  void SubmitIfEnabled() { SetEnabled(is_enabled_); }

  // Its completion then no longer uses the loop, which may have moved to another thread.
  void Release() {
    is_enabled_ = false;
    is_released_ = true;
    if (state_ == State::kIdle) {
      delete this;
    } else if (state_ == State::kSubmitted) {
      io_uring_sqe entry{};
      io_uring_prep_cancel(&entry, static_cast<Operation*>(this), 0);
      loop_.Submit(entry, nullptr);
    }
  }

 private:
  enum class State : uint8_t { kIdle, kSubmitted, kInCallback };

  void HandleCompletion(int /*result*/) override {
    state_ = State::kInCallback;
    if (is_enabled_) callback_();
    state_ = State::kIdle;
    if (is_released_) {
      delete this;
    } else {
      SubmitIfEnabled();
    }
  }

  UringEventLoop& loop_;
  const int descriptor_;
  const Readiness readiness_;
  Task callback_;
  State state_ = State::kIdle;
  bool is_enabled_ = false;
  bool is_released_ = false;
};

DescriptorWatcher::DescriptorWatcher(UringEventLoop& loop, int descriptor, Readiness readiness, Task callback)
    : loop_(loop), operation_(new PollOperation(loop, descriptor, readiness, std::move(callback))) {
  loop_.watchers_.insert(this);
}

DescriptorWatcher::~DescriptorWatcher() {
  loop_.watchers_.erase(this);
  operation_->Release();
}

void DescriptorWatcher::Suspend() { operation_ = operation_->Replace(); }

void DescriptorWatcher::Resume() { operation_->SubmitIfEnabled(); }

void DescriptorWatcher::SetEnabled(bool is_enabled) { operation_->SetEnabled(is_enabled); }

}  // namespace sidewinder
