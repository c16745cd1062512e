#pragma once

#include "base/time.h"

namespace sidewinder {

// QEMU's NBD client doubles the interval between its attempts to reconnect, from the first to the second.
inline constexpr Duration kMinQemuRetryInterval = 1s;
inline constexpr Duration kMaxQemuRetryInterval = 16s;
// It repeats its requests within this time of a reconnect.
inline constexpr Duration kQemuResendTimeout = 2s;

}  // namespace sidewinder
