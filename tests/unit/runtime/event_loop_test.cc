#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <deque>
#include <thread>

#include "runtime/descriptor_watcher.h"
#include "runtime/loop_thread.h"
#include "runtime/resolver.h"
#include "tests/support/thread_start_failure.h"
#include "tests/unit/runtime/test_loop.h"

namespace sidewinder {
namespace {

using testing::ElementsAre;

TEST(EventLoopTest, RunsTimersInDeadlineOrderAndNeverEarly) {
  TestLoop loop;
  const MonotonicTime start_time = loop->GetTime();
  std::vector<Duration> fired_delays;
  for (const Duration delay : {3ms, 1ms, 2ms}) {
    loop->StartTimer(start_time + delay, [&, delay] {
      EXPECT_GE(loop->GetTime(), start_time + delay);
      fired_delays.push_back(delay);
    });
  }
  loop->CancelTimer(loop->StartTimer(start_time, [] { FAIL(); }));
  loop.RunFor(4ms);
  EXPECT_THAT(fired_delays, ElementsAre(1ms, 2ms, 3ms));
}

TEST(EventLoopTest, ReportsHowLateAnIterationSentItsOutput) {
  TestLoop loop;
  loop->PostFlush([] { std::this_thread::sleep_for(30ms); });
  loop.RunFor(1ms);
  EXPECT_GE(loop->GetPeakSendDelay(), 30ms);
}

TEST(EventLoopTest, BacklogLastsWhileEveryIterationLeavesARemainder) {
  TestLoop loop;
  std::vector<Duration> durations;
  for (const bool has_remainder : {true, true, false, false}) {
    std::this_thread::sleep_for(5ms);
    loop->Post([&] {
      durations.push_back(loop->GetBacklogDuration());
      if (has_remainder) loop->SkipBatchInterval();
    });
    loop.RunIteration();
  }
  EXPECT_THAT(durations, ElementsAre(0s, testing::Ge(5ms), testing::Ge(10ms), 0s));
}

TEST(EventLoopTest, RunsInputThenPostedTasksThenTimersThenFlushes) {
  TestLoop loop;
  std::vector<std::string> events;
  const FileDescriptor event(eventfd(1, 0));
  DescriptorWatcher watcher(*loop, event.get(), Readiness::kReadable, [&] { events.push_back("input"); });
  loop->PostFlush([&] { events.push_back("flush"); });
  loop->StartTimer(loop->GetTime(), [&] { events.push_back("timer"); });
  loop->Post([&] { loop->Post([&] { events.push_back("nested post"); }); });
  watcher.SetEnabled(true);
  loop.RunIteration();
  EXPECT_THAT(events, ElementsAre("input", "nested post", "timer", "flush"));
}

TEST(EventLoopTest, DrainsMoreInputThanTheRingsHoldBeforeATimer) {
  constexpr int kWatcherCount = 2000;
  TestLoop loop;
  const FileDescriptor event(eventfd(1, 0));
  int callback_count = 0;
  std::deque<DescriptorWatcher> watchers;
  for (int index = 0; index < kWatcherCount; ++index)
    watchers.emplace_back(*loop, event.get(), Readiness::kReadable, [&] { ++callback_count; })
        .SetEnabled(true);
  loop.RunIteration();
  EXPECT_EQ(callback_count, kWatcherCount);

  // The kernel defers the completions of descriptors that become ready later, and runs only some per call.
  eventfd_t value = 0;
  ASSERT_EQ(eventfd_read(event.get(), &value), 0);
  loop.RunIteration();  // Consumes the polls that were submitted before the read.
  callback_count = 0;
  loop.RunIteration();
  ASSERT_EQ(callback_count, 0);
  ASSERT_EQ(eventfd_write(event.get(), 1), 0);
  loop.RunIteration();
  EXPECT_EQ(callback_count, kWatcherCount);
}

TEST(EventLoopTest, SpacesIterationsWhileRequestsAreSlow) {
  TestLoop loop;
  const FileDescriptor event(eventfd(1, 0));
  MonotonicTime previous_time;
  int spaced_count = 0;
  DescriptorWatcher watcher(*loop, event.get(), Readiness::kReadable, [&] {
    const Duration gap = loop->GetTime() - std::exchange(previous_time, loop->GetTime());
    // The policy discounts the wait for the batch. A twelfth of the rest is 6 ms, and alignment takes up to 1
    // ms.
    loop->RecordLatency(nullptr, 72ms + gap);
    spaced_count = gap >= 5ms ? spaced_count + 1 : 0;
  });
  watcher.SetEnabled(true);
  EXPECT_TRUE(loop.RunUntil([&] { return spaced_count >= 20; }));
}

TEST(EventLoopTest, TaskThatKeepsPostingDoesNotStarveTimers) {
  TestLoop loop;
  int run_count = 0;
  std::function<void()> repost = [&] {
    ++run_count;
    loop->Post(repost);
  };
  repost();
  loop.RunFor(1ms);
  EXPECT_GT(run_count, 1);
}

TEST(EventLoopTest, InboxDropsTasksAfterTheLoopIsDestroyed) {
  const std::shared_ptr<TaskInbox> inbox = TestLoop()->inbox();
  const auto capture = std::make_shared<int>();
  inbox->Post([capture] { FAIL(); });
  EXPECT_EQ(capture.use_count(), 1);
}

TEST(LoopThreadTest, RunsEveryTaskOfEveryThreadInOrderBeforeItStops) {
  constexpr int kTaskCount = 20000;
  std::array<int, 4> next_indexes{};
  {
    const std::unique_ptr<LoopThread> loop_thread = LoopThread::Start("a name of more than 15 bytes").value();
    EXPECT_NE(loop_thread->Call(std::this_thread::get_id), std::this_thread::get_id());
    std::vector<std::jthread> producers;
    for (int& next_index : next_indexes) {
      producers.emplace_back([&] {
        for (int index = 0; index < kTaskCount; ++index)
          loop_thread->Post([&next_index, index] { ASSERT_EQ(next_index++, index); });
      });
    }
  }
  EXPECT_THAT(next_indexes, testing::Each(kTaskCount));
}

TEST(EventLoopTest, TaskLimitFailsThreadStartAndNameLookup) {
  const std::unique_ptr<LoopThread> thread = LoopThread::Start("first").value();
  const ScopedThreadStartFailure failure;
  EXPECT_TRUE(absl::IsResourceExhausted(LoopThread::Start("second").status()));
  absl::Status lookup_status;
  thread->Call([&] {
    Resolver resolver(thread->loop(), std::make_shared<AddressCache>(),
                      [&](const auto&, const auto& result) { lookup_status = result.status(); });
    resolver.Resolve("localhost:1");
  });
  EXPECT_TRUE(absl::IsUnavailable(lookup_status));
}

}  // namespace
}  // namespace sidewinder
