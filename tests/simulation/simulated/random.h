#pragma once

#include <cmath>
#include <cstdint>
#include <initializer_list>

#include "base/time.h"

namespace sidewinder {

// SplitMix64. Unlike the standard distributions, its results do not depend on the standard library.
class SeededRandom {
 public:
  explicit SeededRandom(uint64_t seed) : state_(seed) {}

  uint64_t DrawBits() {
    uint64_t value = state_ += 0x9e3779b97f4a7c15;
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  }

  // In [0, count). Requires `count` > 0.
  uint64_t DrawIndex(uint64_t count) { return DrawBits() % count; }
  // In [minimum, maximum].
  uint64_t DrawInteger(uint64_t minimum, uint64_t maximum) {
    return minimum + DrawIndex(maximum - minimum + 1);
  }
  // In [0, 1).
  double DrawFraction() { return static_cast<double>(DrawBits() >> 11) * 0x1p-53; }
  bool DrawBool(double probability = 0.5) { return DrawFraction() < probability; }

  Duration DrawDuration(Duration minimum, Duration maximum) {
    return Duration(DrawInteger(minimum.count(), maximum.count()));
  }

  // Log-uniform. Requires `minimum` > 0.
  Duration DrawLogDuration(Duration minimum, Duration maximum) {
    const double factor = std::pow(ToSeconds(maximum) / ToSeconds(minimum), DrawFraction());
    return std::chrono::duration_cast<Duration>(minimum * factor);
  }

  template <typename Value>
  Value DrawElement(std::initializer_list<Value> values) {
    return values.begin()[DrawIndex(values.size())];
  }

 private:
  uint64_t state_;
};

}  // namespace sidewinder
