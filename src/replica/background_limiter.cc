#include "replica/background_limiter.h"

#include <algorithm>

namespace sidewinder {
namespace {

// A disk holds at most this share of a second's budget, which is all that it takes from others if it freezes.
constexpr double kMaxOutstandingShare = 0.1;
// Retries are late by a random time, so that each disk is equally likely to get the server's budget next.
// This also batches small operations, which cost less CPU time than a wake-up.
constexpr Duration kMaxRetryJitter = 6ms;
static_assert(kMaxRetryJitter < WindowBudget::kPacingCredit, "a retry must not lose budget");
constexpr Duration kStartDelay = 1s;  // The previous process may have used the current second's budget.
// Without a recent bandwidth check, a disk counts as having kMinBandwidth. Once that has delayed operations
// by this much, a check runs, and has a second to itself.
constexpr Duration kMaxUncheckedDelay = 100ms;
constexpr Duration kCheckSeparation = 1s;
constexpr Duration kCheckLifetime = 30s;
// A result far below the estimate may stem from a short fault, and so expires sooner.
constexpr Duration kLowCheckLifetime = 10s;
constexpr uint64_t kLowCheckDivisor = 8;

// Reserved with each operation for the headers that the store may add, and refunded if unused.
constexpr uint64_t kMaxOverheadBytes = 2 * kBlockSize;
// The same for each layer that a read can visit, since only a layer's data shows what that layer inherits. An
// operation reserves at most this share of a second's budget for that, which bounds the loss of pace.
constexpr double kMaxLayerShare = 0.5;
constexpr uint64_t kMinExtraLayerCount = 3;  // On a disk with layers.
// The first operations after a pause may each pad a unit of the largest disks.
constexpr uint64_t kInitialDeferredBytes = 128 * kKiB;
constexpr Duration kDeferredPeakLifetime = 2s;
constexpr uint64_t kPeakDecayDivisor = 8;

}  // namespace

uint64_t GetBackgroundCost(const FrameHeader& request) {
  // A write-back is read, written to the journal and written in place. It pays twice that, because the
  // store collects the writes in place and issues megabytes of them at once.
  return std::min(request.length, kMaxDataLength) + 6 * request.GetWriteBackRange().length;
}

BackgroundLimiter::BackgroundLimiter(EventLoop& loop, DiskGroup& group, uint64_t disk_bandwidth,
                                     Task retry_handler)
    : loop_(loop),
      group_(group),
      disk_bandwidth_(disk_bandwidth),
      retry_handler_(std::move(retry_handler)),
      earliest_start_time_(loop.GetTime() + kStartDelay),
      retry_timer_(loop) {}

bool BackgroundLimiter::TryAcquire(uint64_t byte_count) {
  if (is_merge_next_ && !merge_steps_.empty() && !TryStartMergeStep()) return false;
  if (!TryReserveOperation(byte_count)) return false;
  is_merge_next_ = true;
  return true;
}

void BackgroundLimiter::Release(uint64_t byte_count) {
  ReleaseOperation(byte_count);
  TryStartMergeStep();
}

void BackgroundLimiter::AcquireBudget(uint64_t byte_count, Task start) {
  merge_steps_.push_back({byte_count, std::move(start)});
  TryStartMergeStep();
}

void BackgroundLimiter::ReleaseBudget(uint64_t byte_count) {
  ReleaseOperation(byte_count);
  RetryOperations();
}

void BackgroundLimiter::RetryOperations() {
  retry_handler_();
  while (TryStartMergeStep()) continue;
}

bool BackgroundLimiter::TryStartMergeStep() {
  if (merge_steps_.empty() || !TryReserveOperation(merge_steps_.front().byte_count)) return false;
  is_merge_next_ = false;
  Task start = std::move(merge_steps_.front().start);
  merge_steps_.pop_front();
  start();
  return true;
}

bool BackgroundLimiter::TryReserveOperation(uint64_t byte_count) {
  if (retry_timer_.IsPending()) return false;
  const uint64_t limit = std::min(GetDiskLimit(), GetServerLimit());
  if (reserved_bytes_ > kMaxOutstandingShare * limit) return false;
  if (loop_.GetTime() >= peak_expiry_time_) peak_deferred_bytes_ = kInitialDeferredBytes;
  const uint64_t layer_count =
      HasLayers() ? std::max(snapshots_->GetMaxAncestorCount(), kMinExtraLayerCount) : 0;
  const uint64_t layer_bytes = std::min<uint64_t>(
      layer_count * (std::min(byte_count, kMaxDataLength) + kBlockSize), kMaxLayerShare * limit);
  const uint64_t reserved_bytes = byte_count + kMaxOverheadBytes + peak_deferred_bytes_ + layer_bytes;
  if (const Duration delay = TryReserveBudgets(reserved_bytes); delay > 0s) {
    retry_timer_.Start(delay + Duration(loop_.GenerateRandom() % kMaxRetryJitter.count()),
                       [this] { RetryOperations(); });
    return false;
  }
  outstanding_bytes_ += byte_count;
  prepaid_bytes_ += byte_count;
  reserved_bytes_ += reserved_bytes;
  ++outstanding_count_;
  return true;
}

void BackgroundLimiter::ReleaseOperation(uint64_t byte_count) {
  const uint64_t reserved_bytes = byte_count + (reserved_bytes_ - outstanding_bytes_) / outstanding_count_--;
  peak_deferred_bytes_ -= peak_deferred_bytes_ / kPeakDecayDivisor;
  peak_expiry_time_ = loop_.GetTime() + kDeferredPeakLifetime;
  ReleaseBudgets(reserved_bytes, byte_count + std::exchange(overhead_bytes_, 0));
  outstanding_bytes_ -= byte_count;
  prepaid_bytes_ = std::min(prepaid_bytes_, outstanding_bytes_);
  reserved_bytes_ -= reserved_bytes;
  // The delay paid for the whole reservation, most of which a read through few layers has just returned.
  if (HasLayers()) retry_timer_.Cancel();
}

void BackgroundLimiter::RecordDeviceBytes(uint64_t byte_count) {
  const uint64_t paid_bytes = std::min(byte_count, prepaid_bytes_);
  prepaid_bytes_ -= paid_bytes;
  AddOverhead(byte_count - paid_bytes);
}

void BackgroundLimiter::AddOverhead(uint64_t byte_count) {
  overhead_bytes_ += byte_count;
  // The store retries a failed write after its request has ended, so no later Release may charge it.
  if (outstanding_bytes_ == 0 && overhead_bytes_ > 0) ReleaseBudgets(0, std::exchange(overhead_bytes_, 0));
}

void BackgroundLimiter::RecordDeferredBytes(uint64_t byte_count) {
  const uint64_t cost = byte_count + byte_count / 8;  // It reaches the device later, and less evenly.
  peak_deferred_bytes_ = std::max(peak_deferred_bytes_, cost);
  AddOverhead(cost);
}

uint64_t BackgroundLimiter::GetDiskLimit() const {
  return group_.GetBackgroundLimit(
      std::min(disk_bandwidth_, IsCheckExpired() ? kMinBandwidth : checked_bandwidth_));
}

Duration BackgroundLimiter::StartBandwidthCheck() {
  const Duration delay = check_expiry_time_ + kCheckSeparation - loop_.GetTime();
  if (delay > 0s) return delay;
  earliest_start_time_ = loop_.GetTime() + BandwidthCheck::kTimeout;
  check_.emplace(loop_, *checked_disk_, probe_area_,
                 std::bind_front(&BackgroundLimiter::HandleCheckResult, this));
  return BandwidthCheck::kTimeout;
}

void BackgroundLimiter::HandleCheckResult(std::optional<uint64_t> bandwidth) {
  unchecked_delay_ = {};
  checked_bandwidth_ = std::max(bandwidth.value_or(UINT64_MAX), kMinBandwidth);
  const Duration separation = bandwidth ? kCheckSeparation : 0s;
  earliest_start_time_ = loop_.GetTime() + separation;
  const bool is_low = checked_bandwidth_ < disk_bandwidth_ / kLowCheckDivisor;
  check_expiry_time_ = earliest_start_time_ + (is_low ? kLowCheckLifetime : kCheckLifetime);
  retry_timer_.Start(separation, [this] { RetryOperations(); });
}

Duration BackgroundLimiter::TryReserveBudgets(uint64_t reserved_bytes) {
  const MonotonicTime current_time = loop_.GetTime();
  if (current_time < earliest_start_time_) return earliest_start_time_ - current_time;
  Duration delay = disk_budget_.TryReserve(reserved_bytes, GetDiskLimit(), current_time);
  if (delay > 0s && IsCheckExpired()) {
    unchecked_delay_ += delay;
    if (unchecked_delay_ > kMaxUncheckedDelay) return StartBandwidthCheck();
  }
  if (delay > 0s) return delay;
  delay = group_.background_budget().TryReserve(reserved_bytes, GetServerLimit(), current_time);
  if (delay > 0s) disk_budget_.Release(reserved_bytes, 0, GetDiskLimit(), current_time);
  return delay;
}

void BackgroundLimiter::ReleaseBudgets(uint64_t reserved_bytes, uint64_t actual_bytes) {
  disk_budget_.Release(reserved_bytes, std::max(actual_bytes, kMinDiskCost), GetDiskLimit(), loop_.GetTime());
  group_.background_budget().Release(reserved_bytes, actual_bytes, GetServerLimit(), loop_.GetTime());
}

}  // namespace sidewinder
