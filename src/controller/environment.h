#pragma once

#include "service/execution_environment.h"

// The clocks and randomness that the daemon passes to src/policy.
namespace sidewinder {

inline MonotonicTime GetMonotonicTime() { return GetExecutionEnvironment().GetMonotonicTime(); }
inline uint64_t GetUnixMilliseconds() { return GetExecutionEnvironment().GetUnixTime() / 1ms; }
inline std::mt19937_64& GetThreadRandom() { return GetExecutionEnvironment().GetRandom(); }

}  // namespace sidewinder
