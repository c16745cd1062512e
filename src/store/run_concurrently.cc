#include "store/run_concurrently.h"

#include <algorithm>
#include <memory>

namespace sidewinder {
namespace {

struct ConcurrentRun {
  size_t step_count = 0;
  ConcurrentStep step;
  Task on_finished;
  size_t started_count = 0;
  size_t finished_count = 0;
};

void StartNextStep(const std::shared_ptr<ConcurrentRun>& run) {
  run->step(run->started_count++, [run] {
    if (++run->finished_count == run->step_count) return run->on_finished();
    if (run->started_count < run->step_count) StartNextStep(run);
  });
}

}  // namespace

void RunConcurrently(size_t step_count, size_t max_concurrency, ConcurrentStep step, Task on_finished) {
  if (step_count == 0) return on_finished();
  auto run =
      std::make_shared<ConcurrentRun>(ConcurrentRun{step_count, std::move(step), std::move(on_finished)});
  while (run->started_count < std::min(step_count, max_concurrency)) StartNextStep(run);
}

}  // namespace sidewinder
