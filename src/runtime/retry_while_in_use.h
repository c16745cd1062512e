#pragma once

#include <cerrno>
#include <thread>

#include "base/time.h"

namespace sidewinder {

// Repeats a system call for up to a second while it fails with `in_use_error`, and returns its last result.
// The kernel closes the files that a killed process used through io_uring some milliseconds after that
// process has exited, so its successor can find a port or a lock still taken.
template <typename SystemCall>
int RetryWhileInUse(int in_use_error, SystemCall system_call) {
  constexpr int kMaxRetryCount = 200;
  for (int retry_count = 0;; ++retry_count) {
    const int result = system_call();
    if (result >= 0 || errno != in_use_error || retry_count == kMaxRetryCount) return result;
    std::this_thread::sleep_for(5ms);
  }
}

}  // namespace sidewinder
