#include "host/call_pool.h"

#include <gtest/gtest.h>

#include "runtime/loop_thread.h"

namespace sidewinder {
namespace {

// Returns the previous size.
size_t SetDefaultStackSize(size_t size) {
  pthread_attr_t attributes;
  size_t previous_size = 0;
  pthread_getattr_default_np(&attributes);
  pthread_attr_getstacksize(&attributes, &previous_size);
  pthread_attr_setstacksize(&attributes, size);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
  return previous_size;
}

struct CallPoolTest : testing::Test {
  std::future<absl::Status> StartCall(std::function<absl::Status()> call) {
    std::promise<absl::Status> promise;
    std::future<absl::Status> result = promise.get_future();
    pool.StartCall(
        thread->loop(), std::move(call),
        [promise = std::move(promise)](const absl::Status& status) mutable { promise.set_value(status); });
    return result;
  }

  const std::unique_ptr<LoopThread> thread = LoopThread::Start("test").value();
  CallPool pool;
};

TEST_F(CallPoolTest, BlockedCallDoesNotDelayAnother) {
  std::promise<absl::Status> release;
  std::future<absl::Status> blocked_result =
      StartCall([status = release.get_future().share()] { return status.get(); });
  EXPECT_EQ(StartCall(absl::OkStatus).wait_for(60s), std::future_status::ready);
  release.set_value(absl::CancelledError());
  EXPECT_EQ(blocked_result.get(), absl::CancelledError());
}

TEST_F(CallPoolTest, FailureToStartThreadFailsOnlyTheCall) {
  const size_t stack_size = SetDefaultStackSize(size_t{1} << 60);
  EXPECT_TRUE(absl::IsUnavailable(StartCall(absl::OkStatus).get()));
  SetDefaultStackSize(stack_size);
  EXPECT_TRUE(StartCall(absl::OkStatus).get().ok());
}

}  // namespace
}  // namespace sidewinder
