#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>

#include "runtime/uring_event_loop.h"

namespace sidewinder {

// Runs blocking gRPC calls for the data threads. Threads start on demand and exit when idle. Thread-safe.
class CallPool {
 public:
  static constexpr size_t kMaxThreadCount = 64;
  static constexpr size_t kMaxQueuedCallCount = 4096;

  using Job = absl::AnyInvocable<void(bool is_admitted)>;

  // A single thread runs the calls in order.
  explicit CallPool(size_t max_thread_count) : max_thread_count_(max_thread_count) {}
  CallPool() = default;
  // Waits for the queued and running calls.
  ~CallPool();

  // Runs `call` on a pool thread, then `callback` on `loop` with its result: a Status or a StatusOr, which is
  // Unavailable if the queue is full or no thread can start.
  template <typename Call, typename Callback>
  void StartCall(UringEventLoop& loop, Call call, Callback callback) {
    Enqueue([inbox = loop.inbox(), call = std::move(call),
             callback = std::move(callback)](bool is_admitted) mutable {
      auto result = is_admitted ? call() : absl::UnavailableError("no thread is available for the call");
      inbox->Post([result = std::move(result), callback = std::move(callback)]() mutable {
        callback(std::move(result));
      });
    });
  }

  // Runs `job` on a pool thread, or at once with false if it is not admitted.
  void Enqueue(Job job);

 private:
  void RunJobs();

  const size_t max_thread_count_ = kMaxThreadCount;
  std::mutex mutex_;
  std::condition_variable job_added_;
  std::condition_variable thread_exited_;
  std::deque<Job> jobs_;
  size_t thread_count_ = 0;
  size_t running_job_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace sidewinder
