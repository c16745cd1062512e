#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "base/time.h"

namespace sidewinder {

// Paces operations so that those active in any one-second window cost at most `limit` together. An operation
// counts from its reservation until one second after its release, so the bound holds wherever between start
// and completion it is counted, and also when a disk completes a backlog at once. Not thread-safe.
class WindowBudget {
 public:
  // Returns the time at which the operation may start, or nothing if it has to wait for a release. Start
  // times follow call order. An operation that exceeds `limit` by itself runs alone. Requires `limit` > 0.
  std::optional<MonotonicTime> Reserve(uint64_t cost, uint64_t limit, MonotonicTime current_time);
  // Replaces the reservation by what the operation really cost.
  void Release(uint64_t reserved_cost, uint64_t actual_cost, uint64_t limit, MonotonicTime current_time);

 private:
  struct ReleasedCost {
    MonotonicTime expiry_time;
    uint64_t cost;
  };

  void ExpireOldest();

  uint64_t reserved_cost_ = 0;
  uint64_t released_cost_ = 0;  // The sum over `releases_`.
  std::deque<ReleasedCost> releases_;
  MonotonicTime last_start_time_;  // No later reservation starts before it.
  MonotonicTime next_start_time_;
};

// Unused time that a paced sender may make up for, which absorbs late timers.
inline constexpr Duration kPacingCredit = 10ms;

Duration GetTransferDuration(uint64_t byte_count, double bytes_per_second);

}  // namespace sidewinder
