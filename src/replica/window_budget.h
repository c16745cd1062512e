#pragma once

#include <cstdint>
#include <deque>
#include <mutex>

#include "base/time.h"

namespace sidewinder {

// Paces operations so that those active in any one-second window cost at most `limit` together. An operation
// counts from its reservation until one second after its release, so the bound holds wherever between start
// and completion it is counted, and also when a disk completes a backlog at once. Thread-safe.
class WindowBudget {
 public:
  // Unused time that a later operation may make up for, which absorbs late timers.
  static constexpr Duration kPacingCredit = 10ms;

  // Reserves `cost` and returns zero, or returns the delay after which to try again. An operation that
  // exceeds `limit` by itself runs alone. Requires `limit` > 0.
  Duration TryReserve(uint64_t cost, uint64_t limit, MonotonicTime current_time);
  // Replaces the reservation by what the operation really cost.
  void Release(uint64_t reserved_cost, uint64_t actual_cost, uint64_t limit, MonotonicTime current_time);
  // Returns the sum of all actual costs.
  uint64_t GetTotalCost();

 private:
  struct ReleasedCost {
    MonotonicTime expiry_time;
    uint64_t cost;
  };

  void ExpireOldest();

  std::mutex mutex_;
  uint64_t total_cost_ = 0;
  uint64_t reserved_cost_ = 0;
  uint64_t released_cost_ = 0;  // The sum over `releases_`.
  std::deque<ReleasedCost> releases_;
  MonotonicTime paced_time_;
  MonotonicTime last_expiry_time_;  // Of the entries removed from `releases_`. Nothing starts before it.
};

}  // namespace sidewinder
