#include "store/retrying_disk.h"

#include "base/coverage.h"
#include "store/layout.h"

namespace sidewinder {
namespace {

constexpr Duration kRetryInterval = 60ms;

}  // namespace

void RetryingDisk::AbortOnError(std::weak_ptr<void> owner, StatusCallback on_abort) {
  owner_ = std::move(owner);
  on_abort_ = std::move(on_abort);
}

void RetryingDisk::RetryOnError(AttemptCallback on_attempt) {
  owner_.reset();
  on_abort_ = nullptr;
  on_attempt_ = std::move(on_attempt);
}

void RetryingDisk::Read(ByteRange range, absl::AnyInvocable<void(Buffer)> on_success) {
  auto data = std::make_shared<Buffer>();
  Run(
      [range, data](Disk& disk, StatusCallback done) {
        disk.Read(range, TrafficClass::kMetadata,
                  [data, done = std::move(done)](absl::StatusOr<Buffer> result) mutable {
                    if (result.ok()) *data = *result;
                    done(result.status());
                  });
      },
      RunOnSuccess([data, on_success = std::move(on_success)]() mutable { on_success(std::move(*data)); }));
}

void RetryingDisk::Flush(FlushCallback callback) {
  Run([](Disk& disk, StatusCallback done) { disk.Flush(std::move(done)); },
      [this, result = FlushResult::kDurable,
       callback = std::move(callback)](const absl::Status& status) mutable {
        if (status.ok()) return callback(take_cache_loss_() ? FlushResult::kCacheLost : result);
        result = FlushResult::kCacheLost;
      });
}

// The read makes the attempt asynchronous, and ties its lifetime to the disk.
void RetryingDisk::ReportError(absl::Status error, Task retry) {
  Run(
      [error = std::move(error)](Disk& disk, StatusCallback done) mutable {
        disk.Read({kProbeOffset, kBlockSize}, TrafficClass::kMetadata,
                  [status = std::exchange(error, absl::OkStatus()),
                   done = std::move(done)](const absl::StatusOr<Buffer>&) mutable { done(status); });
      },
      RunOnSuccess(std::move(retry)));
}

// A delay would hold up the guest writes behind it in the journal. So the first block tests the disk, which
// keeps the retries on a failing one within the background limit.
void RetryingDisk::RetryBackgroundWrite(Disk& disk, uint64_t offset, const BufferList& data,
                                        Durability durability, StatusCallback done) {
  constexpr TrafficClass kClass = TrafficClass::kBackground;
  if (GetTotalSize(data) <= kBlockSize || data.front().size() < kBlockSize)
    return disk.Write(offset, data, durability, kClass, std::move(done));
  disk.Write(offset, {data.front().Slice(0, kBlockSize)}, durability, kClass,
             [&disk, offset, data, durability, done = std::move(done)](absl::Status status) mutable {
               if (!status.ok()) return done(std::move(status));
               disk.Write(offset, data, durability, kClass, std::move(done));
             });
}

void RetryingDisk::StartAttempt(std::unique_ptr<Request> request) {
  ++in_flight_count_;
  request->attempt_number = ++attempt_count_;
  Request& started_request = *request;
  started_request.StartOperation(disk_, [this, request = std::move(request)](absl::Status status) mutable {
    FinishAttempt(std::move(request), status);
  });
}

void RetryingDisk::FinishAttempt(std::unique_ptr<Request> request, const absl::Status& status) {
  --in_flight_count_;
  if (on_abort_) abort_status_.Update(status);
  if (!abort_status_.ok()) {
    if (in_flight_count_ == 0) on_abort_(abort_status_);
    return;
  }
  reported_attempt_number_ = request->attempt_number;
  if (request->is_write) {
    uint64_t& number = status.ok() ? successful_write_number_ : failed_write_number_;
    number = std::max(number, request->attempt_number);
  }
  const bool is_mounted = on_attempt_ != nullptr;  // The last callback of a mount may destroy this object.
  request->ReportAttempt(status);
  if (!status.ok()) {
    request->has_failed = true;
    failed_requests_.push_back(std::move(request));
    ScheduleRetry();
  } else if (request->has_failed) {
    CountRareBranch("store.retry_succeeded");
    for (auto& failed_request : std::exchange(failed_requests_, {})) StartAttempt(std::move(failed_request));
  }
  if (is_mounted) on_attempt_(status);
}

// A dead disk gets one operation per interval. The first success restarts all the others.
void RetryingDisk::ScheduleRetry() {
  if (retry_timer_.IsPending() || failed_requests_.empty()) return;
  retry_timer_.Start(kRetryInterval, [this] {
    if (failed_requests_.empty()) return;
    StartAttempt(std::move(failed_requests_.front()));
    failed_requests_.pop_front();
    ScheduleRetry();
  });
}

}  // namespace sidewinder
