#include "store/run_concurrently.h"

#include <memory>

namespace sidewinder {
namespace {

struct ConcurrentRun {
  size_t step_count = 0;
  ConcurrencyLimit get_max_concurrency;
  ConcurrentStep step;
  Task on_finished;
  size_t started_count = 0;
  size_t finished_count = 0;
};

void StartSteps(const std::shared_ptr<ConcurrentRun>& run) {
  while (run->started_count < run->step_count &&
         run->started_count - run->finished_count < run->get_max_concurrency()) {
    run->step(run->started_count++,
              [run] { ++run->finished_count == run->step_count ? run->on_finished() : StartSteps(run); });
  }
}

}  // namespace

void RunConcurrently(size_t step_count, size_t max_concurrency, ConcurrentStep step, Task on_finished) {
  RunConcurrently(
      step_count, [max_concurrency] { return max_concurrency; }, std::move(step), std::move(on_finished));
}

void RunConcurrently(size_t step_count, ConcurrencyLimit get_max_concurrency, ConcurrentStep step,
                     Task on_finished) {
  if (step_count == 0) return on_finished();
  StartSteps(std::make_shared<ConcurrentRun>(
      ConcurrentRun{step_count, std::move(get_max_concurrency), std::move(step), std::move(on_finished)}));
}

}  // namespace sidewinder
