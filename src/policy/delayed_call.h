#pragma once

#include <cstdint>
#include <utility>

#include "base/time.h"

namespace sidewinder {

// True if a node's call was sent before another event on that node, by its wall clock. A difference beyond
// any delay of a call means that the clock was set back, which must not lock the node out.
inline bool IsDelayedCall(uint64_t call_unix_microseconds, uint64_t event_unix_microseconds) {
  constexpr Duration kMaxCallDelay = 30s;
  return call_unix_microseconds < event_unix_microseconds &&
         std::cmp_less(event_unix_microseconds - call_unix_microseconds, kMaxCallDelay / 1us);
}

}  // namespace sidewinder
