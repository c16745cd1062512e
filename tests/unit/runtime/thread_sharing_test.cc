#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include "runtime/descriptor_watcher.h"
#include "runtime/loop_thread.h"
#include "tests/unit/runtime/test_loop.h"

namespace sidewinder {
namespace {

TEST(ThreadSharingPolicyTest, SpreadsByTheThreadsLoadAndSharesByTheGroupsLoad) {
  const auto busy_time = std::make_shared<ThreadSharingPolicy::BusyTimeCounter>();
  const MonotonicTime start_time(1h);
  ThreadSharingPolicy busy(busy_time, start_time);
  ThreadSharingPolicy idle(busy_time, start_time);
  busy.RecordIteration(900ms, start_time + 1s);
  idle.RecordIteration(1ms, start_time + 1s);
  EXPECT_TRUE(busy.ShouldSpread());
  EXPECT_FALSE(idle.ShouldSpread());
  EXPECT_FALSE(idle.ShouldShare());

  busy.RecordIteration(400ms, start_time + 2s);
  idle.RecordIteration(1ms, start_time + 2s);
  EXPECT_FALSE(busy.ShouldSpread());
  EXPECT_TRUE(idle.ShouldShare());
}

struct LoopGroupTest : testing::Test {
  LoopGroupTest() {
    for (LoopThread* thread : {leader.get(), follower.get()})
      thread->Call([&] { thread->loop().JoinGroup(group); });
  }

  // Each check keeps the follower's loop busy for `busy_time`.
  bool WaitForFollowerThread(std::thread::id expected_id, Duration busy_time) {
    return TestLoop().RunUntil([&] {
      follower->Call([&] { std::this_thread::sleep_for(busy_time); });
      return follower->Call(std::this_thread::get_id) == expected_id;
    });
  }

  std::unique_ptr<LoopThread> leader = LoopThread::Start("leader").value();
  std::unique_ptr<LoopThread> follower = LoopThread::Start("follower").value();
  const std::thread::id leader_id = leader->Call(std::this_thread::get_id);
  const std::thread::id follower_id = follower->Call(std::this_thread::get_id);
  const LoopGroup group = leader->loop().CreateGroup();
};

TEST_F(LoopGroupTest, WatchersAndTimersFollowTheirLoopBetweenThreads) {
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
    EXPECT_TRUE(WaitForFollowerThread(is_busy ? follower_id : leader_id, is_busy ? 100ms : 0ms));
    has_timer_expired = false;
    eventfd_write(event.get(), 1);
    EXPECT_TRUE(TestLoop().RunUntil([&] { return has_timer_expired.load(); }));
  }
  follower->Call([&] {
    watcher.reset();
    disabled_watcher.reset();
  });
}

TEST_F(LoopGroupTest, FollowerOutlivesItsLeader) {
  ASSERT_TRUE(WaitForFollowerThread(leader_id, 0ms));
  leader.reset();
  for (int attempt = 0; attempt < 2; ++attempt) {
    std::this_thread::sleep_for(ThreadSharingPolicy::kShareInterval);
    EXPECT_EQ(follower->Call(std::this_thread::get_id), follower_id);
  }
}

}  // namespace
}  // namespace sidewinder
