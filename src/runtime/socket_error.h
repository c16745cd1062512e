#pragma once

#include <string>
#include <system_error>

#include "absl/status/status.h"

namespace sidewinder {

inline absl::Status CreateSocketError(const std::string& operation, int error_number) {
  return absl::UnavailableError(operation + ": " + std::system_category().message(error_number));
}

inline absl::Status CreatePeerClosedError() { return absl::UnavailableError("connection closed by peer"); }

}  // namespace sidewinder
