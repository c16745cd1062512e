#pragma once

#include "absl/status/status.h"

namespace sidewinder {

// True if a call was not refused but went unanswered: the callee may not have received it, or may still
// execute it.
inline bool IsOutcomeUnknown(const absl::Status& status) {
  return absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status) || absl::IsCancelled(status);
}

}  // namespace sidewinder
