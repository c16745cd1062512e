#include "service/parallel.h"

#include <gmock/gmock.h>

#include <atomic>

#include "tests/support/thread_start_failure.h"

namespace sidewinder {
namespace {

TEST(ParallelTest, RunsEveryIndexAtTheTaskLimit) {
  const ScopedThreadStartFailure failure;
  std::vector<size_t> indexes;
  RunInParallel(5, 5, [&](size_t index) { indexes.push_back(index); });
  EXPECT_THAT(indexes, testing::ElementsAre(0, 1, 2, 3, 4));
}

TEST(ParallelTest, RunsEveryItemAndReturnsTheErrorOfTheFirstThatFailed) {
  std::atomic<int> call_count = 0;
  const absl::Status status = RunForEach(std::vector{0, 1, 2, 3}, 4, [&](int item) {
    ++call_count;
    return item % 2 == 0 ? absl::OkStatus() : absl::InternalError(std::to_string(item));
  });
  EXPECT_EQ(status, absl::InternalError("1"));
  EXPECT_EQ(call_count, 4);
}

}  // namespace
}  // namespace sidewinder
