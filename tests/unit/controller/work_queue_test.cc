#include "controller/work_queue.h"

#include <gmock/gmock.h>

#include <latch>

#include "tests/support/thread_start_failure.h"

namespace sidewinder {
namespace {

TEST(WorkQueueTest, RunsOnlyLatestJobOfBusyKeyAndDoesNotDelayOtherKeys) {
  std::latch started(1), released(1), finished(1);
  std::vector<int> job_numbers;
  WorkQueue queue(4);
  const auto make_job = [&](int job_number) {
    return [&, job_number] {
      if (job_number == 1) started.count_down();
      released.wait();
      job_numbers.push_back(job_number);
      if (job_number != 1) finished.count_down();
      return absl::OkStatus();
    };
  };
  queue.SubmitLatest("busy", make_job(1));
  started.wait();
  queue.SubmitLatest("busy", make_job(2));
  queue.SubmitLatest("busy", make_job(3));
  queue.SubmitIfIdle("busy", make_job(4));
  EXPECT_EQ(queue.GetJobCount(), 2);
  queue.SubmitIfIdle("other", [&] {
    released.count_down();
    return absl::OkStatus();
  });
  finished.wait();
  EXPECT_THAT(job_numbers, testing::ElementsAre(1, 3));
}

TEST(WorkQueueTest, SurvivesTheTaskLimit) {
  std::latch finished(1);
  WorkQueue queue(4);
  const auto job = [&] {
    finished.count_down();
    return absl::OkStatus();
  };
  {
    const ScopedThreadStartFailure failure;
    queue.SubmitIfIdle("key", job);
  }
  queue.SubmitIfIdle("key", job);
  finished.wait();
}

}  // namespace
}  // namespace sidewinder
