#include "protocol/time_account.h"

#include <gtest/gtest.h>

#include "tests/unit/replica/test_server.h"

namespace sidewinder {
namespace {

class TimeAccountTest : public testing::Test {
 protected:
  pb::OverloadReport GetReport(ReplicaId replica_id = 1) {
    pb::ProgressRequest request;
    request.set_reported_replica_id(replica_id);
    const Frame reply = control_->RunRequest(MakeMessageRequest(FrameType::kGetProgress, request));
    return ParseReply<pb::ProgressReply>(reply).overload();
  }

  TestServer server_;
  std::unique_ptr<TestClient> client_ = server_.OpenNewReplica(1);
  std::unique_ptr<TestClient> control_ = server_.ConnectClient();
};

TEST(TimeAccountEncodingTest, EchoedSequenceIsNoAccount) {
  FrameHeader reply{.type = FrameType::kWrite, .sequence = 12345};
  EXPECT_FALSE(GetTimeAccount(reply));
  SetTimeAccount(reply, {16ms, 1h, 32us});
  const TimeAccount account = GetTimeAccount(reply).value_or(TimeAccount());
  EXPECT_EQ(account.cpu_wait, 16ms);
  EXPECT_GT(account.scheduler_wait, 33s);
  EXPECT_EQ(account.device_time, 32us);
}

TEST_F(TimeAccountTest, SlowDeviceIsDeviceTime) {
  server_.fault_disk().SetFault(SlowFault{300ms, 300ms});
  const auto pending = client_->SendRequest(MakeWriteRequest({0, kBlockSize}, 1, 0, /*sequence=*/7));
  server_.scheduler.RunFor(200ms);
  const pb::OverloadReport report = GetReport();
  EXPECT_EQ(report.oldest_write_sequence(), 7u);
  EXPECT_NEAR(report.oldest_write().device_microseconds(), 200'000, 5000);
  EXPECT_FALSE(report.is_oldest_write_hung());

  const TimeAccount account = GetTimeAccount(client_->WaitForReply(pending).header).value_or(TimeAccount());
  EXPECT_GE(account.device_time, 300ms);
  EXPECT_EQ(account.GetTotal(), account.device_time);
  EXPECT_FALSE(GetReport().has_oldest_write());
}

TEST_F(TimeAccountTest, OvertakenWriteIsHung) {
  server_.device().options().get_extra_latency = [](const auto&) { return 24h; };
  client_->SendRequest(MakeWriteRequest({0, kBlockSize}, 1));
  server_.scheduler.RunFor(10ms);
  server_.device().options().get_extra_latency = nullptr;
  server_.scheduler.RunFor(200ms);
  EXPECT_FALSE(GetReport().is_oldest_write_hung());
  server_.scheduler.RunFor(350ms);
  EXPECT_TRUE(GetReport().is_oldest_write_hung());
}

TEST_F(TimeAccountTest, BacklogIsSchedulerWaitAndOnlyTheBusyVolumeGetsTheToken) {
  const auto quiet_client = server_.OpenNewReplica(2);
  server_.fault_disk().SetFault(LimitFault{.bytes_per_second = 20 * kMiB});
  uint64_t offset = 0;
  client_->StartClosedLoop(128, [&] {
    return MakeWriteRequest({offset += kMaxDataLength, kMaxDataLength}, 1);
  });
  server_.scheduler.RunFor(3s);
  const pb::OverloadReport report = GetReport();
  EXPECT_GT(report.oldest_write().scheduler_wait_microseconds(), 1'000'000u);
  EXPECT_LT(report.oldest_write().device_microseconds(), 300'000u);
  EXPECT_TRUE(report.disk().has_backlog());
  EXPECT_NEAR(report.disk().delivered().bytes_per_second(), 20 * kMiB, 3 * kMiB);
  EXPECT_TRUE(report.has_ejection_token());
  EXPECT_FALSE(GetReport(2).has_ejection_token());
}

}  // namespace
}  // namespace sidewinder
