#include "replica/admission_window.h"

#include <algorithm>

#include "replica/window_budget.h"

namespace sidewinder {
namespace {

// With kMaxLengthPerResync, these let 400 resyncs end within 5 s plus 1.5 times their time at the limit.
constexpr Duration kRejoinCost = 8ms;
constexpr double kSpreadRateFraction = 0.6;

}  // namespace

Duration AdmissionWindow::ComputeCost(uint64_t byte_count, uint64_t background_limit) {
  const double bytes_per_second = kSpreadRateFraction * background_limit;
  const double max_byte_count = bytes_per_second * ToSeconds(kMaxLength);
  return kRejoinCost + GetTransferDuration(std::min<double>(byte_count, max_byte_count), bytes_per_second);
}

void AdmissionWindow::AddResync(Duration cost, MonotonicTime current_time) {
  if (current_time >= GetEndTime()) {
    start_time_ = current_time;
    total_cost_ = {};
    resync_count_ = 0;
  }
  total_cost_ = std::min(total_cost_ + cost, kMaxLength);
  ++resync_count_;
}

MonotonicTime AdmissionWindow::GetEndTime() const {
  return start_time_ + std::min(total_cost_, resync_count_ * kMaxLengthPerResync);
}

}  // namespace sidewinder
