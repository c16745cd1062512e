#pragma once

#include <functional>
#include <vector>

#include "absl/status/status.h"

namespace sidewinder {

// Calls `run(index)` for each index below `count`, in rising order on up to `max_thread_count` threads.
void RunInParallel(size_t count, size_t max_thread_count, const std::function<void(size_t)>& run);

// Calls `run(item)` for every item in parallel, and returns the error of the first item that failed.
template <typename Item, typename Function>
absl::Status RunForEach(const std::vector<Item>& items, size_t max_thread_count, const Function& run) {
  std::vector<absl::Status> statuses(items.size());
  RunInParallel(items.size(), max_thread_count, [&](size_t index) { statuses[index] = run(items[index]); });
  absl::Status first_error;
  for (const absl::Status& status : statuses) first_error.Update(status);
  return first_error;
}

}  // namespace sidewinder
