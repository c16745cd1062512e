#include "replica/window_budget.h"

#include <algorithm>

namespace sidewinder {
namespace {

// Slack for observers whose sampling times are imprecise.
constexpr Duration kWindow = 1020ms;
constexpr double kPacingFraction = 0.93;

}  // namespace

Duration GetTransferDuration(uint64_t byte_count, double bytes_per_second) {
  return std::chrono::ceil<Duration>(std::chrono::duration<double>(byte_count / bytes_per_second));
}

std::optional<MonotonicTime> WindowBudget::Reserve(uint64_t cost, uint64_t limit,
                                                   MonotonicTime current_time) {
  if (reserved_cost_ > 0 && reserved_cost_ + cost > limit) return std::nullopt;
  MonotonicTime start_time = std::max(next_start_time_, current_time - kPacingCredit);
  while (!releases_.empty() && reserved_cost_ + released_cost_ + cost > limit) {
    start_time = std::max(start_time, releases_.front().expiry_time);
    ExpireOldest();
  }
  reserved_cost_ += cost;
  next_start_time_ = start_time + GetTransferDuration(cost, kPacingFraction * limit);
  last_start_time_ = std::max(last_start_time_, start_time);
  return last_start_time_;
}

void WindowBudget::Release(uint64_t reserved_cost, uint64_t actual_cost, uint64_t limit,
                           MonotonicTime current_time) {
  while (!releases_.empty() && releases_.front().expiry_time <= current_time) ExpireOldest();
  reserved_cost_ -= reserved_cost;
  released_cost_ += actual_cost;
  next_start_time_ += GetTransferDuration(actual_cost, kPacingFraction * limit) -
                      GetTransferDuration(reserved_cost, kPacingFraction * limit);
  // Rounding up bounds the number of entries.
  const MonotonicTime expiry_time = std::chrono::ceil<std::chrono::milliseconds>(current_time + kWindow);
  if (releases_.empty() || releases_.back().expiry_time < expiry_time) releases_.push_back({expiry_time, 0});
  releases_.back().cost += actual_cost;
}

void WindowBudget::ExpireOldest() {
  released_cost_ -= releases_.front().cost;
  releases_.pop_front();
}

}  // namespace sidewinder
