#pragma once

#include "disk/disk_fault.h"

// The slow but healthy disks that must never cause an ejection.
namespace sidewinder {

inline constexpr SlowFault kReferenceBurst{.median = 20ms, .p99 = 300ms, .maximum = 900ms};
inline constexpr SlowFault kConstantDelay{.median = 300ms, .p99 = 300ms};
inline constexpr Duration kHealthyPauseDuration = 300ms;

}  // namespace sidewinder
