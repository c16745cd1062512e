#pragma once

#include <cstdint>
#include <random>

#include "base/time.h"

// The real clocks and randomness that the daemon passes to src/policy.
namespace sidewinder {

inline MonotonicTime GetMonotonicTime() { return std::chrono::steady_clock::now(); }
inline uint64_t GetUnixMilliseconds() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

inline std::mt19937_64& GetThreadRandom() {
  thread_local std::mt19937_64 random = [] {
    std::random_device device;
    std::seed_seq seed{device(), device(), device(), device()};
    return std::mt19937_64(seed);
  }();
  return random;
}

}  // namespace sidewinder
