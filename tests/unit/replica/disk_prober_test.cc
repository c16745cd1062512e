#include <gtest/gtest.h>

#include "tests/unit/replica/test_server.h"

namespace sidewinder {
namespace {

class DiskProberTest : public testing::Test {
 protected:
  static constexpr uint32_t kDiskCount = 4;

  pb::ProgressReply PollFor(Duration duration) {
    for (; duration > 0s; duration -= 50ms) {
      control_->PollProgress();
      server_.scheduler.RunFor(50ms);
    }
    return control_->PollProgress();
  }

  void SetServerFault(const DiskFault& fault) {
    for (uint32_t index = 0; index < kDiskCount; ++index) server_.fault_disk(index).SetFault(fault);
  }

  void SendWrite() { client_->SendRequest(MakeWriteRequest({0, kBlockSize}, 1)); }
  pb::DiskReport GetReport() { return server_.service().GetReport(); }

  TestServer server_{{.disk_count = kDiskCount}};
  std::unique_ptr<TestClient> client_ = server_.OpenNewReplica(1);
  std::unique_ptr<TestClient> control_ = server_.ConnectClient();
};

TEST_F(DiskProberTest, PolledIdleDiskShowsProgress) {
  server_.scheduler.RunFor(60s);
  const pb::ProgressReply progress = PollFor(500ms);
  EXPECT_LT(progress.read_idle_microseconds(), 60'000u);
  EXPECT_LT(progress.write_idle_microseconds(), 60'000u);
}

TEST_F(DiskProberTest, PollOfAHostThatWaitsForNoReadProbesOnlyWrites) {
  server_.scheduler.RunFor(1s);  // The store reads back its mark.
  server_.scheduler.RunFor(60s);
  pb::ProgressRequest request;
  request.set_skips_read_probe(true);
  const Frame poll = MakeMessageRequest(FrameType::kGetProgress, request);
  control_->RunRequest(poll);
  server_.scheduler.RunFor(25ms);
  const auto progress = ParseReply<pb::ProgressReply>(control_->RunRequest(poll));
  EXPECT_GT(progress.read_idle_microseconds(), 60'000'000u);
  EXPECT_LT(progress.write_idle_microseconds(), 60'000u);
}

TEST_F(DiskProberTest, SlowServerHasNoEventsOnceIdle) {
  SetServerFault(SlowFault{300ms, 300ms});
  SendWrite();
  PollFor(1s);
  server_.scheduler.RunFor(120s);
  EXPECT_FALSE(server_.scheduler.RunNextEvent());
}

TEST_F(DiskProberTest, WriteFreezeLeavesReadsProgressing) {
  server_.fault_disk().SetFault(FreezeFault{OperationFilter::kWrites});
  SendWrite();
  const pb::ProgressReply progress = PollFor(1500ms);
  EXPECT_GE(progress.write_idle_microseconds(), 1'500'000u);
  EXPECT_LT(progress.read_idle_microseconds(), 60'000u);
  EXPECT_EQ(GetReport().state(), pb::DiskReport::STALLED);
}

TEST_F(DiskProberTest, LongServerFreezeCausesFewProbes) {
  SetServerFault(FreezeFault{});
  SendWrite();
  EXPECT_GE(PollFor(150ms).write_idle_microseconds(), 150'000u);
  PollFor(600s);
  EXPECT_LT(GetReport().probes_total(), 100u);

  server_.fault_disk().ClearFaults();
  EXPECT_LT(PollFor(200ms).write_idle_microseconds(), 60'000u);
  EXPECT_EQ(GetReport().state(), pb::DiskReport::UP);
}

TEST_F(DiskProberTest, HungProbesDoNotStopLaterProbes) {
  server_.device().options().get_extra_latency = [](const auto&) { return 24h; };
  SendWrite();
  PollFor(10s);
  server_.device().options().get_extra_latency = nullptr;
  EXPECT_LT(PollFor(10s).write_idle_microseconds(), 60'000u);
  EXPECT_EQ(GetReport().state(), pb::DiskReport::UP);
}

TEST_F(DiskProberTest, ErrorsAreNoProgressAndTheDiskRecoversUnaided) {
  server_.fault_disk().SetFault(FailFault{}, 5s);
  EXPECT_GE(PollFor(3s).write_idle_microseconds(), 3'000'000u);
  EXPECT_EQ(GetReport().state(), pb::DiskReport::FAILED);
  server_.scheduler.RunFor(3s);
  EXPECT_EQ(GetReport().state(), pb::DiskReport::UP);
}

}  // namespace
}  // namespace sidewinder
