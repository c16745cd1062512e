#pragma once

#include <list>
#include <memory>

#include "base/event_loop.h"
#include "disk/disk.h"

namespace sidewinder {

// Runs with the error of each failed attempt, and a last time with OK.
using AttemptCallback = absl::AnyInvocable<void(const absl::Status&)>;

// Adapts a task that only continues after the successful attempt.
template <typename Function>
auto RunOnSuccess(Function task) {
  return [task = std::move(task)](const absl::Status& status) mutable {
    if (status.ok()) task();
  };
}

enum class FlushResult : uint8_t {
  kDurable,
  kCacheLost,  // An attempt or a durable write failed, so the disk may have dropped volatile writes.
};
using FlushCallback = absl::AnyInvocable<void(FlushResult)>;

// Repeats each disk operation until it succeeds. A failed write may have reached the medium, so completing it
// is the only way to know what the disk holds, and the store never has to roll back its state.
class RetryingDisk {
 public:
  // For `take_cache_loss`, see CacheLossDetectingDisk::TakeCacheLoss.
  RetryingDisk(
      EventLoop& loop, Disk& disk, absl::AnyInvocable<bool()> take_cache_loss = [] { return false; })
      : disk_(disk), take_cache_loss_(std::move(take_cache_loss)), retry_timer_(loop) {}

  // For mounting. Operations in flight keep `owner` alive. After the first error no callback runs, except
  // `on_abort` once nothing is in flight.
  void AbortOnError(std::weak_ptr<void> owner, StatusCallback on_abort);
  // For normal operation. `on_attempt` runs after each attempt's own callback.
  void RetryOnError(AttemptCallback on_attempt);
  // True if a write has failed, and no write that started later has succeeded.
  bool IsFailingWrites() const { return failed_write_number_ > successful_write_number_; }

  bool IsInFileSystem() const { return disk_.IsInFileSystem(); }

  // An error says nothing about a request that arrived during the attempt, since the disk may have recovered.
  // In a callback that reports an error, IsErrorNewerThan tells if its attempt started after GetAttemptCount
  // returned `attempt_count`.
  uint64_t GetAttemptCount() const { return attempt_count_; }
  bool IsErrorNewerThan(uint64_t attempt_count) const { return reported_attempt_number_ > attempt_count; }

  // `operation` takes a Disk& and a StatusCallback, and starts one attempt. `callback` is as AttemptCallback.
  // They share one allocation.
  template <typename Operation, typename Callback>
  void Run(Operation operation, Callback callback, bool is_write = false) {
    auto request =
        std::make_unique<TypedRequest<Operation, Callback>>(std::move(operation), std::move(callback));
    request->owner = owner_.lock();
    request->is_write = is_write;
    StartAttempt(std::move(request));
  }
  void Read(ByteRange range, absl::AnyInvocable<void(Buffer)> on_success);
  template <typename Callback>
  void Write(uint64_t offset, BufferList data, Durability durability, TrafficClass traffic_class,
             Callback callback) {
    auto operation = [=, data = std::move(data), is_retry = false](Disk& disk, StatusCallback done) mutable {
      if (std::exchange(is_retry, true) && traffic_class == TrafficClass::kBackground)
        return RetryBackgroundWrite(disk, offset, data, durability, std::move(done));
      disk.Write(offset, data, durability, traffic_class, std::move(done));
    };
    Run(std::move(operation), std::move(callback), /*is_write=*/true);
  }
  void Flush(FlushCallback callback);
  // Handles `error` as that of an attempt, and runs `retry` in place of the next attempt.
  void ReportError(absl::Status error, Task retry);

 private:
  struct Request {
    virtual ~Request() = default;
    virtual void StartOperation(Disk& disk, StatusCallback done) = 0;
    virtual void ReportAttempt(const absl::Status& status) = 0;

    std::shared_ptr<void> owner;
    uint64_t attempt_number = 0;
    bool is_write = false;
    bool has_failed = false;
  };
  template <typename Operation, typename Callback>
  struct TypedRequest final : Request {
    TypedRequest(Operation operation, Callback callback)
        : operation(std::move(operation)), callback(std::move(callback)) {}
    void StartOperation(Disk& disk, StatusCallback done) override { operation(disk, std::move(done)); }
    void ReportAttempt(const absl::Status& status) override { callback(status); }

    Operation operation;
    Callback callback;
  };

  static void RetryBackgroundWrite(Disk& disk, uint64_t offset, const BufferList& data, Durability durability,
                                   StatusCallback done);
  void StartAttempt(std::unique_ptr<Request> request);
  void FinishAttempt(std::unique_ptr<Request> request, const absl::Status& status);
  void ScheduleRetry();

  Disk& disk_;
  absl::AnyInvocable<bool()> take_cache_loss_;
  Timer retry_timer_;
  std::list<std::unique_ptr<Request>> failed_requests_;
  size_t in_flight_count_ = 0;
  uint64_t attempt_count_ = 0;
  uint64_t reported_attempt_number_ = 0;
  uint64_t failed_write_number_ = 0;  // Both are the highest attempt number.
  uint64_t successful_write_number_ = 0;
  AttemptCallback on_attempt_;

  std::weak_ptr<void> owner_;
  StatusCallback on_abort_;
  absl::Status abort_status_;
};

}  // namespace sidewinder
