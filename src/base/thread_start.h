#pragma once

#include <string>
#include <system_error>

#include "absl/functional/function_ref.h"
#include "absl/status/status.h"

namespace sidewinder {

// Calls `start_thread`. Returns ResourceExhausted if it throws because the process is at its task limit.
inline absl::Status TryStartThread(absl::FunctionRef<void()> start_thread) {
  try {
    start_thread();
    return absl::OkStatus();
  } catch (const std::system_error& error) {
    return absl::ResourceExhaustedError(std::string("cannot start a thread: ") + error.what());
  }
}

}  // namespace sidewinder
