#pragma once

#include <deque>
#include <optional>
#include <string>

#include "absl/functional/function_ref.h"
#include "cli/command.h"

namespace sidewinder {

struct Progress {
  bool is_complete = false;
  uint64_t remaining_amount = 0;  // In any unit; used only for the estimate.
  std::string description;
};

// Estimates the time to completion from the recent decrease of the remaining amount.
class CompletionEstimator {
 public:
  // Returns nullopt until the amount has decreased. An increase restarts the estimate.
  std::optional<Duration> AddSample(MonotonicTime time, uint64_t remaining_amount);

 private:
  std::deque<std::pair<MonotonicTime, uint64_t>> samples_;
};

// The option that WaitForCompletion reads.
Parameter MakeTimeoutOption();

// Polls until the operation is complete, and shows its progress and an estimate on stderr. Keeps polling
// while the control plane is unavailable.
absl::Status WaitForCompletion(const Arguments& arguments,
                               absl::FunctionRef<absl::StatusOr<Progress>()> get_progress);

}  // namespace sidewinder
