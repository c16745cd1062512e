#pragma once

#include "base/types.h"

namespace sidewinder {

// Starts the step with the given index, and later runs the task to report its completion.
using ConcurrentStep = absl::AnyInvocable<void(size_t, Task)>;

// Runs `step_count` steps, at most `max_concurrency` at a time, and then `on_finished`: inside this call if
// there are no steps.
void RunConcurrently(size_t step_count, size_t max_concurrency, ConcurrentStep step, Task on_finished);

// The same with a limit that may change. It is at least 1.
using ConcurrencyLimit = absl::AnyInvocable<size_t() const>;
void RunConcurrently(size_t step_count, ConcurrencyLimit get_max_concurrency, ConcurrentStep step,
                     Task on_finished);

}  // namespace sidewinder
