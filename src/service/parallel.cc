#include "service/parallel.h"

#include <algorithm>
#include <atomic>

#include "service/execution_environment.h"

namespace sidewinder {

void RunInParallel(size_t count, size_t max_thread_count, const std::function<void(size_t)>& run) {
  std::atomic<size_t> next_index = 0;
  const auto run_remaining = [&] {
    for (size_t index = next_index++; index < count; index = next_index++) run(index);
  };
  std::vector<std::unique_ptr<JoinableThread>> threads;
  while (threads.size() + 1 < std::min(count, max_thread_count) && next_index < count) {
    auto thread = GetExecutionEnvironment().StartThread(run_remaining);
    if (!thread.ok()) break;
    threads.push_back(*std::move(thread));
  }
  run_remaining();
}

}  // namespace sidewinder
