#pragma once

#include <thread>

#include "absl/functional/function_ref.h"
#include "base/time.h"

namespace sidewinder {

// Calls `predicate` every `interval`, at least once. Returns false if it is still false after `timeout`.
inline bool WaitUntil(Duration timeout, Duration interval, absl::FunctionRef<bool()> predicate) {
  const MonotonicTime deadline = std::chrono::steady_clock::now() + timeout;
  while (!predicate()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(interval);
  }
  return true;
}

}  // namespace sidewinder
