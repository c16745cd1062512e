#include "replica/fair_queue.h"

#include <gtest/gtest.h>

#include "tests/unit/replica/test_server.h"

namespace sidewinder {
namespace {

// Runs the scheduler directly over a fault disk, with one device read per request.
class FairQueueTest : public testing::Test {
 protected:
  struct StreamResult {
    Duration max_queue_delay{};
    Duration max_latency{};
    uint64_t finished_count = 0;
  };

  FairQueue::StreamKey AddStream(StreamResult& result, bool is_closed_loop) {
    return requests_.AddStream([=, this, &result](const Frame& request,
                                                  const FairQueue::StartedRequest& started) {
      const MonotonicTime submit_time{Duration(request.header.sequence)};
      result.max_queue_delay = std::max(result.max_queue_delay, loop_.GetTime() - submit_time);
      monitored_disk_.Read({0, kSectorSize}, TrafficClass::kGuest,
                           [=, this, &result, flags = request.header.flags](const auto&) {
                             result.max_latency = std::max(result.max_latency, loop_.GetTime() - submit_time);
                             ++result.finished_count;
                             const FairQueue::StreamKey key = started->stream_key;
                             requests_.FinishRequest(started);
                             if (is_closed_loop) SubmitReads(key, 1, flags);
                           });
    });
  }

  void SubmitReads(FairQueue::StreamKey key, int count, uint8_t flags = 0) {
    Frame request = MakeRangeRequest(FrameType::kRead, {0, kBlockSize}, flags);
    request.header.sequence = loop_.GetTime().time_since_epoch().count();
    for (int index = 0; index < count; ++index) requests_.SubmitRequest(key, request);
  }

  // Sends three bursts of 5,000 requests per second.
  Duration MeasureBurstQueueDelay(const SlowFault& fault) {
    disk_.SetFault(fault);
    StreamResult result;
    const auto key = AddStream(result, false);
    for (int step = 1; step <= 6000; ++step) {
      SubmitReads(key, 5);
      scheduler_.RunFor(step % 2000 == 0 ? 2s : 1ms);
    }
    EXPECT_EQ(result.finished_count, 30'000u);
    return result.max_queue_delay;
  }

  Scheduler scheduler_;
  SimulatedLoop loop_{scheduler_};
  SimulatedMedium medium_{scheduler_};
  FaultInjectingDisk disk_{loop_, std::make_unique<SimulatedDisk>(loop_, medium_)};
  DiskGroup group_{{.server_bandwidth_bytes_per_second = kGiB}, 1};
  MonitoredDisk monitored_disk_{loop_, disk_, group_, group_.GetMember(0)};
  FairQueue requests_{loop_, monitored_disk_, [] { return false; }, group_, kGiB};
};

// Until the first completions, such a device cannot be told from one with little capacity.
TEST_F(FairQueueTest, HighLatencyAloneQueuesARequestOnlyAtTheStartOfABurst) {
  EXPECT_LT(MeasureBurstQueueDelay({20ms, 300ms, 900ms}), 50ms);
  EXPECT_LT(MeasureBurstQueueDelay({300ms, 300ms}), 450ms);
  EXPECT_LT(MeasureBurstQueueDelay({900ms, 900ms}), 600ms);
}

TEST_F(FairQueueTest, HighLatencyAloneQueuesNoRequestAfterTheStartOfABurst) {
  for (const SlowFault& fault : {SlowFault{20ms, 300ms, 900ms}, {300ms, 300ms}, {900ms, 900ms}}) {
    disk_.SetFault(fault);
    StreamResult result;
    const auto key = AddStream(result, false);
    for (Duration time{}; time < 8s; time += 1ms) {
      if (time == 2s) result.max_queue_delay = 0s;
      SubmitReads(key, 5);
      scheduler_.RunFor(1ms);
    }
    scheduler_.RunFor(3s);
    EXPECT_EQ(result.max_queue_delay, 0s) << fault.median / 1ms;
  }
}

TEST_F(FairQueueTest, TailOfABatchDoesNotLimitTheNextBatch) {
  disk_.SetFault(SlowFault{20ms, 300ms, 900ms});
  StreamResult result;
  const auto key = AddStream(result, false);
  for (int batch_index = 0; batch_index < 5; ++batch_index) {
    SubmitReads(key, 5000);
    scheduler_.RunFor(1s);
  }
  EXPECT_LT(result.max_queue_delay, 100ms);
}

TEST_F(FairQueueTest, StartOfABurstDoesNotDelayAQuietStream) {
  disk_.SetFault(LimitFault{.operations_per_second = 200});
  StreamResult deep;
  StreamResult quiet;
  SubmitReads(AddStream(deep, true), 1000);
  SubmitReads(AddStream(quiet, true), 1);
  scheduler_.RunFor(5s);
  EXPECT_LT(quiet.max_latency, 120ms);

  disk_.SetFault(FreezeFault{}, 1s);
  scheduler_.RunFor(1100ms);
  quiet = {};
  scheduler_.RunFor(5s);
  EXPECT_LT(quiet.max_latency, 200ms);
}

TEST_F(FairQueueTest, SaturatedDeviceIsSharedEquallyWithAShortQueue) {
  disk_.SetFault(LimitFault{.operations_per_second = 300});
  StreamResult deep;
  StreamResult shallow;
  StreamResult quiet;
  SubmitReads(AddStream(deep, true), 1000);
  SubmitReads(AddStream(shallow, true), 100);
  scheduler_.RunFor(10s);
  deep = shallow = {};
  SubmitReads(AddStream(quiet, true), 1);
  scheduler_.RunFor(10s);
  EXPECT_LT(quiet.max_latency, 120ms);
  EXPECT_NEAR(deep.finished_count + shallow.finished_count + quiet.finished_count, 3000, 10);
  EXPECT_NEAR(deep.finished_count, shallow.finished_count, 10);

  disk_.ClearFaults();
  scheduler_.RunFor(10ms);
  deep = {};
  scheduler_.RunFor(10ms);
  EXPECT_EQ(deep.max_queue_delay, 0s);
}

TEST_F(FairQueueTest, BackgroundGetsASixteenthOfASaturatedDevice) {
  disk_.SetFault(LimitFault{.operations_per_second = 1000});
  StreamResult guest;
  StreamResult background;
  SubmitReads(AddStream(guest, true), 1000);
  scheduler_.RunFor(5s);
  SubmitReads(AddStream(background, true), 256, kBackgroundFlag);
  scheduler_.RunFor(10s);
  EXPECT_NEAR(background.finished_count, 625, 20);
}

TEST(StreamQueueTest, GuestWriteWaitsOnlyForTheBackgroundWriteThatItOverlaps) {
  StreamQueue queue;
  for (uint64_t index = 0; index < 64; ++index)
    queue.Push(
        {MakeRangeRequest(FrameType::kWriteZeroes, {index * kBlockSize, kBlockSize}, kBackgroundFlag)});
  EXPECT_FALSE(queue.HasUrgentBackgroundRequest());
  queue.Push({MakeRangeRequest(FrameType::kWriteZeroes, {50 * kBlockSize, kBlockSize})});
  EXPECT_TRUE(queue.HasUrgentBackgroundRequest());
  EXPECT_EQ(queue.Peek(CreditClass::kWrite), nullptr);
  EXPECT_EQ(queue.Pop(CreditClass::kBackground).header.offset, 50 * kBlockSize);
  EXPECT_FALSE(queue.HasUrgentBackgroundRequest());
  EXPECT_NE(queue.Peek(CreditClass::kWrite), nullptr);
}

TEST(StreamQueueTest, BackgroundWriteBehindAGuestWriteDelaysNoOther) {
  StreamQueue queue;
  queue.Push({MakeRangeRequest(FrameType::kWriteZeroes, {0, kBlockSize})});
  for (const uint64_t offset : {uint64_t{0}, kMiB})
    queue.Push({MakeRangeRequest(FrameType::kWriteZeroes, {offset, kBlockSize}, kBackgroundFlag)});
  queue.PostponeBlockedBackgroundRequest();
  ASSERT_NE(queue.Peek(CreditClass::kBackground), nullptr);
  EXPECT_EQ(queue.Pop(CreditClass::kBackground).header.offset, kMiB);
  EXPECT_EQ(queue.Peek(CreditClass::kBackground), nullptr);
}

TEST(StreamQueueTest, OverlappingWritesLeaveInArrivalOrder) {
  SeededRandom random(1);
  StreamQueue queue;
  std::array<uint64_t, 64> last_sequences{};
  uint64_t pushed_count = 0;
  for (uint64_t popped_count = 0, step = 0; popped_count < 20'000; ++step) {
    ASSERT_LT(step, 1'000'000u);
    if (pushed_count < 20'000 && pushed_count < popped_count + 30 && random.DrawBool()) {
      Frame request =
          MakeRangeRequest(FrameType::kWriteZeroes, {random.DrawIndex(56), random.DrawInteger(1, 8)},
                           random.DrawBool() ? kBackgroundFlag : 0);
      request.header.sequence = ++pushed_count;
      queue.Push({std::move(request)});
      continue;
    }
    const CreditClass credit_class = random.DrawElement({CreditClass::kWrite, CreditClass::kBackground});
    if (random.DrawBool()) queue.PostponeBlockedBackgroundRequest();
    if (!queue.Peek(credit_class)) continue;
    const FrameHeader request = queue.Pop(credit_class).header;
    ++popped_count;
    for (uint64_t offset = request.offset; offset < request.range().end(); ++offset) {
      ASSERT_LT(std::exchange(last_sequences[offset], request.sequence), request.sequence);
    }
  }
}

}  // namespace
}  // namespace sidewinder
