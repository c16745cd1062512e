#pragma once

#include <atomic>
#include <memory>
#include <utility>

#include "base/time.h"
#include "base/types.h"

namespace sidewinder {

// The only source of time and randomness for decision logic. Implemented by the io_uring runtime and by the
// simulator. Every method must be called on the loop's thread.
class EventLoop {
 public:
  using TimerId = uint64_t;  // Never 0.

  // The loop may handle a timer together with later events, which delays it by at most this.
  static constexpr Duration kMaxTimerDelay = 16ms;
  // In one iteration, a client's messages start only within this many bytes. With larger batches, a deep
  // queue moves as a whole from process to process, and only one of them works at a time.
  static constexpr uint64_t kMaxBatchSize = 64 * kKiB;

  virtual ~EventLoop() = default;

  // May be cached for one loop iteration. Always at least one hour after MonotonicTime{}.
  virtual MonotonicTime GetTime() const = 0;
  virtual uint64_t GenerateRandom() = 0;

  // Runs `task` in FIFO order after the I/O events of this iteration, before the loop submits I/O or sleeps.
  // This is the batching point.
  virtual void Post(Task task) = 0;

  // Runs `task` at or after `deadline`, and after the I/O events that were ready in that iteration.
  virtual TimerId StartTimer(MonotonicTime deadline, Task task) = 0;
  // Has no effect if the timer has fired.
  virtual void CancelTimer(TimerId timer_id) = 0;

  // The longest time, in at least the last 2 s, from GetTime() until that iteration's output was sent.
  virtual Duration GetPeakSendDelay() const = 0;
  // For how long every iteration of this thread has left a socket with more to transfer.
  virtual Duration GetBacklogDuration() const { return {}; }

  // A hint for how to wait: a request has arrived, and its volume or disk has `request_count` outstanding.
  virtual void RecordQueueDepth(size_t /*request_count*/) {}
  // A hint for how to wait: a request has arrived from the client that owns `last_request_time`. Updates it.
  virtual void RecordClientRequest(MonotonicTime& /*last_request_time*/) {}
  // A hint for how to wait: a request has completed. `source` identifies its volume or disk.
  virtual void RecordLatency(const void* /*source*/, Duration /*latency*/) {}

  // The loop handles each event at once, not in batches, while a copy of the result exists.
  std::shared_ptr<const void> SuspendBatching() const { return batching_suspension_; }

 protected:
  bool IsBatchingSuspended() const { return batching_suspension_.use_count() > 1; }

 private:
  const std::shared_ptr<const void> batching_suspension_ = std::make_shared<char>();
};

// A one-shot timer that is cancelled on destruction.
class Timer {
 public:
  explicit Timer(EventLoop& loop) : loop_(loop) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { Cancel(); }

  // Replaces a pending task. `task` may restart or destroy the timer.
  void Start(Duration delay, Task task) {
    Cancel();
    task_ = std::move(task);
    timer_id_ = loop_.StartTimer(loop_.GetTime() + delay, [this] {
      timer_id_ = 0;
      std::exchange(task_, nullptr)();
    });
  }

  void Cancel() {
    if (IsPending()) loop_.CancelTimer(std::exchange(timer_id_, 0));
    task_ = nullptr;
  }

  bool IsPending() const { return timer_id_ != 0; }

 private:
  EventLoop& loop_;
  EventLoop::TimerId timer_id_ = 0;
  Task task_;
};

// Turns callbacks into no-ops once the scope is destroyed or reset. For callees that outlive their caller.
class CallbackScope {
 public:
  CallbackScope() = default;
  CallbackScope(const CallbackScope&) = delete;
  CallbackScope& operator=(const CallbackScope&) = delete;
  ~CallbackScope() { token_.Expire(); }

  template <typename Function>
  auto Bind(Function function) const {
    return [token = token_, function = std::move(function)](auto&&... arguments) mutable {
      if (!token.IsExpired()) function(std::forward<decltype(arguments)>(arguments)...);
    };
  }

  void Reset() { std::exchange(token_, {}).Expire(); }

 private:
  // A shared flag. It has half the size of std::weak_ptr, so a Task holds it and `this` without an
  // allocation.
  class Token {
   public:
    Token() = default;
    Token(const Token& other) : state_(other.state_) { ++state_->reference_count; }
    Token(Token&& other) noexcept : state_(std::exchange(other.state_, nullptr)) {}
    Token& operator=(Token other) noexcept {
      std::swap(state_, other.state_);
      return *this;
    }
    ~Token() {
      if (state_ != nullptr && --state_->reference_count == 0) delete state_;
    }

    bool IsExpired() const { return state_->is_expired; }
    void Expire() { state_->is_expired = true; }

   private:
    struct State {
      std::atomic<size_t> reference_count = 1;
      std::atomic<bool> is_expired = false;
    };

    State* state_ = new State;
  };

  Token token_;
};

}  // namespace sidewinder
