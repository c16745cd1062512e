#include "runtime/descriptor_watcher.h"

#include <liburing.h>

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
      SetEnabled(is_enabled_);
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
    : operation_(new PollOperation(loop, descriptor, readiness, std::move(callback))) {}

DescriptorWatcher::~DescriptorWatcher() { operation_->Release(); }

void DescriptorWatcher::SetEnabled(bool is_enabled) { operation_->SetEnabled(is_enabled); }

}  // namespace sidewinder
