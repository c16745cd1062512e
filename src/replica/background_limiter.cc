#include "replica/background_limiter.h"

#include <algorithm>

namespace sidewinder {
namespace {

// A disk holds at most this share of a second's budget, which is all that it takes from others if it freezes.
constexpr double kMaxOutstandingShare = 0.1;
// Batches small operations, since a wake-up costs more CPU time than a small copy.
constexpr Duration kMinRetryDelay = 4ms;
static_assert(kMinRetryDelay < kPacingCredit, "a retry must not lose budget");
constexpr Duration kStartDelay = 1s;  // The previous process may have used the current second's budget.
constexpr Duration kServerBudgetPollInterval = 20ms;

// Reserved with each operation for the headers and padding that the store may add, and refunded if unused.
constexpr uint64_t kMaxOverheadBytes = 2 * kBlockSize;

}  // namespace

BackgroundLimiter::BackgroundLimiter(EventLoop& loop, DiskGroup& group, uint64_t disk_bandwidth,
                                     Task retry_handler)
    : loop_(loop),
      group_(group),
      disk_bandwidth_(disk_bandwidth),
      retry_handler_(std::move(retry_handler)),
      earliest_start_time_(loop.GetTime() + kStartDelay),
      retry_timer_(loop) {}

bool BackgroundLimiter::TryAcquire(uint64_t byte_count) {
  if (reservation_ && reservation_->byte_count != byte_count) CancelReservation();
  if (retry_timer_.IsPending()) return false;
  if (!reservation_ && !ReserveDiskBudget(byte_count)) return false;
  if (!reservation_->has_server_budget && !ReserveServerBudget()) {
    ScheduleRetry(kServerBudgetPollInterval);
    return false;
  }
  if (reservation_->start_time > loop_.GetTime()) {
    ScheduleRetry(reservation_->start_time - loop_.GetTime());
    return false;
  }
  reservation_.reset();
  outstanding_bytes_ += byte_count;
  prepaid_bytes_ += byte_count;
  reserved_bytes_ += byte_count + kMaxOverheadBytes;
  return true;
}

void BackgroundLimiter::CancelReservation() {
  if (!reservation_) return;
  const uint64_t reserved_bytes = reservation_->byte_count + kMaxOverheadBytes;
  disk_budget_.Release(reserved_bytes, 0, GetDiskLimit(), loop_.GetTime());
  if (reservation_->has_server_budget) group_.ReleaseBackground(reserved_bytes, 0, loop_.GetTime());
  reservation_.reset();
  retry_timer_.Cancel();
}

void BackgroundLimiter::Release(uint64_t byte_count) {
  const uint64_t reserved_bytes = byte_count + kMaxOverheadBytes;
  const uint64_t actual_bytes = byte_count + std::exchange(overhead_bytes_, 0);
  disk_budget_.Release(reserved_bytes, std::max(actual_bytes, kMinDiskCost), GetDiskLimit(), loop_.GetTime());
  group_.ReleaseBackground(reserved_bytes, actual_bytes, loop_.GetTime());
  outstanding_bytes_ -= byte_count;
  prepaid_bytes_ = std::min(prepaid_bytes_, outstanding_bytes_);
  reserved_bytes_ -= reserved_bytes;
}

void BackgroundLimiter::RecordDeviceBytes(uint64_t byte_count) {
  const uint64_t paid_bytes = std::min(byte_count, prepaid_bytes_);
  prepaid_bytes_ -= paid_bytes;
  overhead_bytes_ += byte_count - paid_bytes;
  if (outstanding_bytes_ > 0) return;
  // The store retries a failed write after its request has ended, so no later Release may charge it.
  const uint64_t retried_bytes = std::exchange(overhead_bytes_, 0);
  disk_budget_.Release(0, retried_bytes, GetDiskLimit(), loop_.GetTime());
  group_.ReleaseBackground(0, retried_bytes, loop_.GetTime());
}

void BackgroundLimiter::RecordGuestLatency(Duration latency) {
  backoff_.RecordGuestLatency(latency);
  backoff_.Update(loop_.GetTime());
}

bool BackgroundLimiter::ReserveDiskBudget(uint64_t byte_count) {
  const MonotonicTime current_time = loop_.GetTime();
  const uint64_t effective_limit = group_.GetEffectiveLimit(disk_bandwidth_);
  if (reserved_bytes_ > kMaxOutstandingShare * effective_limit) return false;
  const auto budget_time = disk_budget_.Reserve(byte_count + kMaxOverheadBytes, GetDiskLimit(), current_time);
  if (!budget_time) return false;

  backoff_.Update(current_time);
  const MonotonicTime start_time = std::max(*budget_time, earliest_start_time_);
  earliest_start_time_ =
      start_time + GetTransferDuration(byte_count, backoff_.GetRateFactor() * effective_limit);
  reservation_ = Reservation{byte_count, start_time};
  return true;
}

bool BackgroundLimiter::ReserveServerBudget() {
  const auto budget_time =
      group_.ReserveBackground(reservation_->byte_count + kMaxOverheadBytes, loop_.GetTime());
  if (!budget_time) return false;
  reservation_->start_time = std::max(reservation_->start_time, *budget_time);
  reservation_->has_server_budget = true;
  return true;
}

void BackgroundLimiter::ScheduleRetry(Duration delay) {
  retry_timer_.Start(std::max(delay, kMinRetryDelay), [this] { retry_handler_(); });
}

}  // namespace sidewinder
