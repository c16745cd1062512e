#include "replica/window_budget.h"

#include <algorithm>

namespace sidewinder {
namespace {

// Slack for observers whose sampling times are imprecise.
constexpr Duration kWindow = 1020ms;
constexpr double kPacingFraction = 0.93;
constexpr Duration kReleasePollInterval = 20ms;

Duration GetPacedDuration(uint64_t cost, uint64_t limit) {
  return std::chrono::ceil<Duration>(std::chrono::duration<double>(cost / (kPacingFraction * limit)));
}

}  // namespace

Duration WindowBudget::TryReserve(uint64_t cost, uint64_t limit, MonotonicTime current_time) {
  const std::lock_guard lock(mutex_);
  if (const Duration delay = std::max(paced_time_, last_expiry_time_) - current_time; delay > 0s)
    return delay;
  if (reserved_cost_ > 0 && reserved_cost_ + cost > limit) return kReleasePollInterval;
  // Every caller then waits until this operation fits, so small operations cannot starve a large one.
  while (!releases_.empty() && reserved_cost_ + released_cost_ + cost > limit) ExpireOldest();
  if (last_expiry_time_ > current_time) return last_expiry_time_ - current_time;
  reserved_cost_ += cost;
  paced_time_ = std::max(paced_time_, current_time - kPacingCredit) + GetPacedDuration(cost, limit);
  return {};
}

void WindowBudget::Release(uint64_t reserved_cost, uint64_t actual_cost, uint64_t limit,
                           MonotonicTime current_time) {
  const std::lock_guard lock(mutex_);
  while (!releases_.empty() && releases_.front().expiry_time <= current_time) ExpireOldest();
  reserved_cost_ -= reserved_cost;
  released_cost_ += actual_cost;
  total_cost_ += actual_cost;
  paced_time_ += GetPacedDuration(actual_cost, limit) - GetPacedDuration(reserved_cost, limit);
  // Rounding up bounds the number of entries.
  const MonotonicTime expiry_time = std::chrono::ceil<std::chrono::milliseconds>(current_time + kWindow);
  if (releases_.empty() || releases_.back().expiry_time < expiry_time) releases_.push_back({expiry_time, 0});
  releases_.back().cost += actual_cost;
}

uint64_t WindowBudget::GetTotalCost() {
  const std::lock_guard lock(mutex_);
  return total_cost_;
}

void WindowBudget::ExpireOldest() {
  released_cost_ -= releases_.front().cost;
  last_expiry_time_ = releases_.front().expiry_time;
  releases_.pop_front();
}

}  // namespace sidewinder
