#include <gtest/gtest.h>

#include "tests/unit/replica/test_server.h"

namespace sidewinder {
namespace {

Frame MakeWatchRequest(Duration known_latency) {
  pb::ReadLatency message;
  message.set_microseconds(known_latency / 1us);
  return MakeMessageRequest(FrameType::kWatchReadLatency, message);
}

// Every disk has a subscriber. Only disk 0 has guest requests.
class ReadLatencyMonitorTest : public testing::Test {
 protected:
  static constexpr uint32_t kDiskCount = 8;

  ReadLatencyMonitorTest() {
    for (uint32_t index = 0; index < kDiskCount; ++index) {
      watchers_.push_back(server_.ConnectClient(index));
      WatchDisk(index);
    }
  }

  void WatchDisk(uint32_t index) {
    watchers_[index]->SendRequest(MakeWatchRequest(latencies_[index]), [this, index](const Frame& reply) {
      latencies_[index] = std::chrono::microseconds(ParseReply<pb::ReadLatency>(reply).microseconds());
      ++report_count_;
      WatchDisk(index);
    });
  }

  void SetServerFault(const DiskFault& fault) {
    for (uint32_t index = 0; index < kDiskCount; ++index) server_.fault_disk(index).SetFault(fault);
  }

  void RunWrites() {
    for (int count = 0; count < 10; ++count) client_->RunRequest(MakeWriteRequest({0, kBlockSize}, 1));
    server_.scheduler.RunFor(2s);
  }

  uint64_t CountProbes() {
    uint64_t probe_count = 0;
    for (uint32_t index = 0; index < kDiskCount; ++index)
      probe_count += server_.service(index).GetReport().probes_total();
    return probe_count;
  }

  TestServer server_{{.disk_count = kDiskCount}};
  std::unique_ptr<TestClient> client_ = server_.OpenNewReplica(1);
  std::vector<std::unique_ptr<TestClient>> watchers_;
  std::array<Duration, kDiskCount> latencies_{};
  uint32_t report_count_ = 0;
};

TEST_F(ReadLatencyMonitorTest, FastDisksCauseNoProbeAndNoReport) {
  RunWrites();
  server_.scheduler.RunFor(60s);
  EXPECT_EQ(CountProbes(), 0);
  EXPECT_EQ(report_count_, 0);
}

TEST_F(ReadLatencyMonitorTest, EachChangeIsReportedOnceForEveryDisk) {
  uint32_t expected_report_count = 0;
  for (const Duration delay : {20ms, 300ms, 0ms}) {
    SetServerFault(SlowFault{delay + 1us, delay + 1us});
    RunWrites();
    server_.scheduler.RunFor(60s);
    for (const Duration latency : latencies_)
      EXPECT_NEAR(ToSeconds(latency), ToSeconds(delay), 0.1 * ToSeconds(delay));
    EXPECT_EQ(report_count_, expected_report_count += kDiskCount);
  }
}

TEST_F(ReadLatencyMonitorTest, OneSlowDiskIsReportedAlone) {
  server_.fault_disk().SetFault(SlowFault{20ms, 20ms});
  RunWrites();
  EXPECT_GE(latencies_[0], 20ms);
  EXPECT_EQ(report_count_, 1);
}

TEST_F(ReadLatencyMonitorTest, LateCompletionsAfterAFreezeAreNotReported) {
  server_.fault_disk().SetFault(FreezeFault{}, 5s);
  RunWrites();
  EXPECT_EQ(report_count_, 0);
}

TEST_F(ReadLatencyMonitorTest, FreezeOfASlowDiskWithdrawsTheReport) {
  SetServerFault(SlowFault{20ms, 20ms});
  RunWrites();
  SetServerFault(FreezeFault{});
  server_.scheduler.RunFor(20s);
  EXPECT_EQ(latencies_, decltype(latencies_){});
}

TEST_F(ReadLatencyMonitorTest, IdleSlowServerGetsFewProbesAndNoneWithoutSubscribers) {
  SetServerFault(SlowFault{20ms, 20ms});
  RunWrites();
  const uint64_t initial_count = CountProbes();
  server_.scheduler.RunFor(100s);
  EXPECT_LT(CountProbes() - initial_count, 300);
  watchers_.clear();
  server_.scheduler.RunFor(120s);
  EXPECT_FALSE(server_.scheduler.RunNextEvent());
}

TEST_F(ReadLatencyMonitorTest, WatchWithAnOutdatedValueIsAnsweredAtOnce) {
  EXPECT_EQ(ParseReply<pb::ReadLatency>(client_->RunRequest(MakeWatchRequest(20ms))).microseconds(), 0);
}

TEST_F(ReadLatencyMonitorTest, SecondWatchOfAConnectionIsRefused) {
  EXPECT_EQ(watchers_[0]->GetRequestStatus(MakeWatchRequest(0s)), FrameStatus::kInvalidRequest);
}

}  // namespace
}  // namespace sidewinder
