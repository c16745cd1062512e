#include "attachment/migration_router.h"

#include <spdlog/spdlog.h>

namespace sidewinder {
namespace {

constexpr Duration kRetryInterval = 100ms;
// After forwarded reads have failed for this long, the standby requests a handover as for a write.
constexpr Duration kForwardingTimeout = 1s;

}  // namespace

void MigrationRouter::SetLocalDevice(BlockDevice* device) {
  local_device_ = device;
  if (device == nullptr) return;
  CancelClientCalls();
  for (WaitingRead& read : std::exchange(waiting_reads_, {}))
    device->Read(read.range, std::move(read.callback));
  for (HeldRequest& write : std::exchange(waiting_writes_, {})) write.Submit();
}

void MigrationRouter::CancelWaitingRequests() {
  CancelClientCalls();
  for (WaitingRead& read : std::exchange(waiting_reads_, {})) read.callback(MakeDisconnectedError());
  for (HeldRequest& write : std::exchange(waiting_writes_, {})) write.Cancel();
}

void MigrationRouter::Read(ByteRange range, ResultCallback<BufferList> callback) {
  if (local_device_ != nullptr) return local_device_->Read(range, std::move(callback));
  waiting_reads_.push_back({range, std::move(callback)});
  ForwardReads();
}

void MigrationRouter::Write(uint64_t offset, Buffer data, StatusCallback callback) {
  if (local_device_ != nullptr) return local_device_->Write(offset, std::move(data), std::move(callback));
  HoldWrite(std::move(callback), [this, offset, data = std::move(data)](auto callback) mutable {
    Write(offset, std::move(data), std::move(callback));
  });
}

void MigrationRouter::WriteZeroes(ByteRange range, StatusCallback callback) {
  if (local_device_ != nullptr) return local_device_->WriteZeroes(range, std::move(callback));
  HoldWrite(std::move(callback), [this, range](auto callback) { WriteZeroes(range, std::move(callback)); });
}

void MigrationRouter::GetAllocatedRanges(ByteRange range, ResultCallback<std::vector<ByteRange>> callback) {
  if (local_device_ != nullptr) return local_device_->GetAllocatedRanges(range, std::move(callback));
  // "May hold data" is always a correct answer.
  loop_.Post(
      scope_.Bind([range, callback = std::move(callback)]() mutable { callback(std::vector{range}); }));
}

void MigrationRouter::ForwardReads() {
  if (read_retry_timer_.IsPending()) return;
  while (!waiting_reads_.empty() && forwarded_reads_.size() < kMaxForwardedReadCount) {
    const uint64_t read_id = next_read_id_++;
    const WaitingRead& read = forwarded_reads_[read_id] = std::move(waiting_reads_.front());
    waiting_reads_.pop_front();
    client_.ReadFromOwner(read.range, client_scope_.Bind([this, read_id](absl::StatusOr<BufferList> data) {
      HandleForwardedRead(read_id, std::move(data));
    }));
  }
}

void MigrationRouter::HandleForwardedRead(uint64_t read_id, absl::StatusOr<BufferList> data) {
  WaitingRead read = std::move(forwarded_reads_.extract(read_id).mapped());
  // The owner reports an I/O error as DataLoss. Any other error concerns the call or the ownership.
  if (data.ok() || absl::IsDataLoss(data.status())) {
    first_failure_time_.reset();
    ForwardReads();
    read.callback(std::move(data));
    return;
  }
  spdlog::debug("retrying a forwarded read: {}", data.status().ToString());
  waiting_reads_.push_front(std::move(read));
  read_retry_timer_.Start(kRetryInterval, [this] { ForwardReads(); });
  if (!first_failure_time_) first_failure_time_ = loop_.GetTime();
  RequestHandoverIfNeeded();
}

template <typename Function>
void MigrationRouter::HoldWrite(StatusCallback callback, Function submit) {
  waiting_writes_.emplace_back(std::move(callback), std::move(submit));
  RequestHandoverIfNeeded();
}

void MigrationRouter::RequestHandoverIfNeeded() {
  const bool cannot_forward =
      first_failure_time_ && loop_.GetTime() >= *first_failure_time_ + kForwardingTimeout;
  if (is_requesting_handover_ || (waiting_writes_.empty() && !cannot_forward)) return;
  is_requesting_handover_ = true;
  // Repeats after a success too, since the assignment that follows it can be lost.
  client_.RequestHandover(client_scope_.Bind([this](const absl::Status& status) {
    if (!status.ok()) spdlog::debug("retrying a handover request: {}", status.ToString());
    handover_retry_timer_.Start(kRetryInterval, [this] {
      is_requesting_handover_ = false;
      RequestHandoverIfNeeded();
    });
  }));
}

void MigrationRouter::CancelClientCalls() {
  client_scope_.Reset();
  for (auto& [read_id, read] : std::exchange(forwarded_reads_, {})) waiting_reads_.push_back(std::move(read));
  first_failure_time_.reset();
  is_requesting_handover_ = false;
  read_retry_timer_.Cancel();
  handover_retry_timer_.Cancel();
}

}  // namespace sidewinder
