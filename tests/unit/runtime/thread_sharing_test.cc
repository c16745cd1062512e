#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include "runtime/descriptor_watcher.h"
#include "runtime/shared_thread_pool.h"
#include "tests/unit/runtime/test_loop.h"

namespace sidewinder {
namespace {

struct SharedThreadPoolTest : testing::Test {
  SharedThreadPoolTest() { pool->AddLoop(*follower); }

  // Each check of a busy loop blocks it for 100 ms. Such a loop must run on its own thread, and no other may.
  bool WaitForThread(bool is_busy) {
    return TestLoop().RunUntil([&] {
      follower->Call([&] { std::this_thread::sleep_for(is_busy ? 100ms : 0ms); });
      return (follower->Call(std::this_thread::get_id) == follower_id) == is_busy;
    });
  }

  std::unique_ptr<SharedThreadPool> pool = SharedThreadPool::Create(1, /*shares_when_idle=*/true).value();
  std::unique_ptr<LoopThread> follower = LoopThread::Start("follower").value();
  const std::thread::id follower_id = follower->Call(std::this_thread::get_id);
};

TEST_F(SharedThreadPoolTest, WatchersAndTimersFollowTheirLoopBetweenThreads) {
  const FileDescriptor event(eventfd(0, EFD_NONBLOCK));
  std::atomic<bool> has_timer_expired = false;
  UringEventLoop& loop = follower->loop();
  std::optional<DescriptorWatcher> watcher;
  std::optional<DescriptorWatcher> disabled_watcher;
  follower->Call([&] {
    disabled_watcher.emplace(loop, event.get(), Readiness::kWritable, [] { FAIL(); });
    watcher.emplace(loop, event.get(), Readiness::kReadable, [&] {
      if (eventfd_t value = 0; eventfd_read(event.get(), &value) == 0)
        loop.StartTimer(loop.GetTime() + 1ms, [&] { has_timer_expired = true; });
    });
    watcher->SetEnabled(true);
  });
  for (const bool is_busy : {false, true, false}) {
    EXPECT_TRUE(WaitForThread(is_busy));
    has_timer_expired = false;
    eventfd_write(event.get(), 1);
    EXPECT_TRUE(TestLoop().RunUntil([&] { return has_timer_expired.load(); }));
  }
  follower->Call([&] {
    watcher.reset();
    disabled_watcher.reset();
  });
}

TEST_F(SharedThreadPoolTest, IdleLoopsRunOnTheSameThread) {
  const std::unique_ptr<LoopThread> second_follower = LoopThread::Start("follower2").value();
  pool->AddLoop(*second_follower);
  EXPECT_TRUE(TestLoop().RunUntil([&] {
    const std::thread::id thread_id = follower->Call(std::this_thread::get_id);
    return second_follower->Call(std::this_thread::get_id) == thread_id && thread_id != follower_id;
  }));
}

TEST_F(SharedThreadPoolTest, FollowerStopsOnItsOwnThread) {
  ASSERT_TRUE(WaitForThread(/*is_busy=*/false));
  std::thread::id destroying_id;
  follower->Call([&] {
    const std::shared_ptr<void> capture(nullptr, [&](void*) { destroying_id = std::this_thread::get_id(); });
    follower->loop().StartTimer(MonotonicTime::max(), [capture] {});
  });
  follower.reset();
  EXPECT_EQ(destroying_id, follower_id);
}

}  // namespace
}  // namespace sidewinder
