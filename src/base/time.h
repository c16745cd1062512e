#pragma once

#include <chrono>

namespace sidewinder {

using Duration = std::chrono::nanoseconds;
using MonotonicTime = std::chrono::steady_clock::time_point;
using namespace std::chrono_literals;

constexpr double ToSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
constexpr double ToMilliseconds(Duration duration) { return ToSeconds(duration) * 1e3; }

}  // namespace sidewinder
