#include <gtest/gtest.h>
#include <xxhash.h>

#include "replica/local_replica.h"
#include "tests/unit/replica/test_server.h"

namespace sidewinder {
namespace {

constexpr ByteRange kFirstBlock{0, kBlockSize};

class StreamTest : public testing::Test {
 protected:
  TestServer server_;
  std::unique_ptr<TestClient> client_ = server_.OpenNewReplica(1);
};

TEST_F(StreamTest, ReadsWritesZeroesAndHashes) {
  const Frame write = MakeWriteRequest({0, 2 * kBlockSize}, 7);
  EXPECT_NE(client_->RunRequest(write).header.mark.mount_id, 0u);
  EXPECT_EQ(client_->GetRequestStatus(MakeRangeRequest(FrameType::kWriteZeroes, kFirstBlock)),
            FrameStatus::kOk);
  EXPECT_EQ(client_->ReadByte(0), 0);
  EXPECT_EQ(client_->ReadByte(kBlockSize), 7);

  Frame hash_request = MakeRangeRequest(FrameType::kHash, {0, 2 * kBlockSize}, kBackgroundFlag);
  hash_request.header.sequence = 99;
  const Buffer hashes = client_->RunRequest(hash_request).payload;
  ASSERT_EQ(hashes.size(), 2 * kBlockHashSize);
  const XXH128_hash_t expected_hash = XXH3_128bits_withSeed(write.payload.data(), kBlockSize, 99);
  EXPECT_EQ(memcmp(hashes.data() + kBlockHashSize, &expected_hash, kBlockHashSize), 0);

  const pb::DiskReport report = server_.service().GetReport();
  EXPECT_EQ(report.guest_bytes_total(), 2 * kBlockSize + 2 * kSectorSize);
  EXPECT_EQ(report.resync_bytes_total(), 2 * kBlockSize);
}

TEST_F(StreamTest, ProbeWriteChangesNoData) {
  Frame probe = MakeWriteRequest(kFirstBlock, 7);
  probe.header.type = FrameType::kProbeWrite;
  const Frame reply = client_->RunRequest(probe);
  EXPECT_EQ(reply.header.status, FrameStatus::kOk);
  EXPECT_EQ(reply.header.mark.mount_id, 0u);
  EXPECT_EQ(client_->ReadByte(0), 0);
  EXPECT_EQ(server_.ConnectClient()->GetRequestStatus(probe), FrameStatus::kInvalidRequest);
}

TEST_F(StreamTest, HugeRequiredCapacityCausesNoLongQueue) {
  server_.fault_disk().SetFault(LimitFault{.bytes_per_second = 20 * kMiB});
  pb::ProgressRequest message;
  message.mutable_required_capacity()->set_operations_per_second(1);
  message.mutable_required_capacity()->set_bytes_per_second(1e14);
  client_->RunRequest(MakeMessageRequest(FrameType::kGetProgress, message));
  const MonotonicTime start_time = server_.scheduler.GetTime();
  client_->RunRequest(MakeWriteRequest(kFirstBlock, 7));
  EXPECT_LT((server_.scheduler.GetTime() - start_time) / 1ms, 300);
}

TEST_F(StreamTest, FenceSurvivesPowerLoss) {
  EXPECT_EQ(server_.ConnectClient()->OpenStream(MakeStreamId(1, 5, 50, 3)).previous_fence().generation(), 1u);
  server_.RestartProcess();

  const auto client = server_.ConnectClient();
  const Frame older_generation = client->RunRequest(MakeOpenRequest(MakeStreamId(1, 4, 40, 9)));
  EXPECT_EQ(older_generation.header.status, FrameStatus::kFenced);
  EXPECT_EQ(ParseReply<pb::OpenReply>(older_generation).previous_fence().generation(), 5u);
  EXPECT_EQ(client->GetRequestStatus(MakeOpenRequest(MakeStreamId(1, 5, 51, 9))), FrameStatus::kFenced);
  EXPECT_EQ(client->GetRequestStatus(MakeOpenRequest(MakeStreamId(1, 5, 50, 2))), FrameStatus::kFenced);
  EXPECT_EQ(client->OpenStream(MakeStreamId(1, 5, 50, 4)).previous_fence().generation(), 1u);
}

TEST_F(StreamTest, OpenWaitsForTheOperationsOfTheOlderStream) {
  client_->RunRequest(MakeWriteRequest({0, kMaxDataLength}, 1));
  server_.scheduler.RunFor(30s);
  server_.fault_disk().SetFault(FreezeFault{OperationFilter::kReads});
  const auto held_read = client_->SendRequest(MakeRangeRequest(FrameType::kRead, kFirstBlock));
  server_.scheduler.RunFor(10ms);

  const auto successor = server_.ConnectClient();
  const auto open = successor->SendRequest(MakeOpenRequest(MakeStreamId(1, 2, 2)));
  server_.scheduler.RunFor(5s);
  EXPECT_TRUE(client_->IsClosed());
  EXPECT_FALSE(open->has_value());
  server_.fault_disk().ClearFaults();
  EXPECT_EQ(successor->WaitForReply(open).header.status, FrameStatus::kOk);
  EXPECT_FALSE(held_read->has_value());
}

TEST_F(StreamTest, OpenReportsTheHeldWriteAndRecordOfTheOlderStream) {
  server_.fault_disk().SetFault(FreezeFault{}, 3s);
  const auto control = server_.ConnectClient();
  client_->SendRequest(MakeWriteRequest(kFirstBlock, 1, 0, 42));
  control->SendRequest(MakeRecordRequest(MakeStreamId(1), 8));
  server_.scheduler.RunFor(10ms);

  const pb::OpenReply reply = server_.ConnectClient()->OpenStream(MakeStreamId(1, 2, 2));
  EXPECT_EQ(reply.last_write_sequence(), 42u);
  EXPECT_EQ(reply.record().proposal_number(), 8u);
  EXPECT_GT(reply.intent_ranges().runs_size(), 0);
}

TEST_F(StreamTest, StoresOnlyHigherRecordsOfTheCurrentStream) {
  const auto control = server_.ConnectClient();
  EXPECT_EQ(control->GetRequestStatus(MakeRecordRequest(MakeStreamId(1), 5)), FrameStatus::kOk);
  EXPECT_EQ(control->GetRequestStatus(MakeRecordRequest(MakeStreamId(1), 4)), FrameStatus::kOk);
  EXPECT_EQ(control->GetRequestStatus(MakeRecordRequest(MakeStreamId(1, 1, 1, 2), 6)), FrameStatus::kFenced);
  server_.RestartProcess();
  EXPECT_EQ(server_.ConnectClient()->GetRequestStatus(MakeRecordRequest(MakeStreamId(1), 7)),
            FrameStatus::kFenced);
  EXPECT_EQ(server_.ConnectClient()->OpenStream(MakeStreamId(1, 2)).record().proposal_number(), 5u);
}

TEST_F(StreamTest, RepeatedRecordIsNotAcknowledgedWhileTheDiskFails) {
  server_.fault_disk().SetFault(FailFault{});
  const auto control = server_.ConnectClient();
  EXPECT_EQ(control->GetRequestStatus(MakeRecordRequest(MakeStreamId(1), 5)), FrameStatus::kIoError);
  EXPECT_EQ(control->GetRequestStatus(MakeRecordRequest(MakeStreamId(1), 5)), FrameStatus::kIoError);
  EXPECT_EQ(control->GetRequestStatus(MakeOpenRequest(MakeStreamId(1, 2))), FrameStatus::kIoError);
  server_.fault_disk().ClearFaults();
  EXPECT_EQ(control->GetRequestStatus(MakeOpenRequest(MakeStreamId(1, 3))), FrameStatus::kOk);
}

TEST_F(StreamTest, ClearIntentKeepsLaterWritesAndStoresMarks) {
  client_->RunRequest(MakeWriteRequest(kFirstBlock, 1, 0, 10));
  client_->RunRequest(MakeWriteRequest({kGiB, kBlockSize}, 1, 0, 11));
  pb::ClearIntentRequest clear;
  clear.set_sequence(10);
  clear.add_marks()->set_replica_id(2);
  EXPECT_EQ(client_->GetRequestStatus(MakeMessageRequest(FrameType::kClearIntent, clear)), FrameStatus::kOk);

  const pb::OpenReply reply = server_.ConnectClient()->OpenStream(MakeStreamId(1, 2));
  const std::vector<ByteRange> ranges = DecodeRanges(reply.intent_ranges()).value();
  ASSERT_EQ(ranges.size(), 1u);
  EXPECT_EQ(ranges[0].offset, kGiB);
  server_.RestartProcess();
  EXPECT_EQ(server_.ConnectClient()->OpenStream(MakeStreamId(1, 3)).intent_base_marks_size(), 1);
}

// By sector, they would need so many regions that the units double.
TEST_F(StreamTest, IntentOfALargeDiscardHasOnlyItsEdgesBySector) {
  const std::vector<ByteRange> ranges{{kSectorSize, kGiB - kSectorSize}, {2 * kGiB, kGiB - kSectorSize}};
  for (const ByteRange range : ranges) client_->RunRequest(MakeRangeRequest(FrameType::kWriteZeroes, range));
  const pb::OpenReply reply = server_.ConnectClient()->OpenStream(MakeStreamId(1, 2));
  EXPECT_EQ(DecodeRanges(reply.intent_ranges()).value(), ranges);
}

TEST_F(StreamTest, OpenWidensTheIntentOnlyAfterManyLongLists) {
  constexpr uint64_t kRangeCount = 70000;
  constexpr uint64_t kStride = 4 * kBlockSize;
  for (uint64_t index = 0; index < kRangeCount; ++index)
    client_->RunRequest(MakeRangeRequest(FrameType::kWriteZeroes, {index * kStride, kBlockSize}));
  uint64_t stream_number = 1;
  const auto list_intent = [&] {
    ++stream_number;
    return DecodeRanges(server_.ConnectClient()->OpenStream(MakeStreamId(1, stream_number)).intent_ranges())
        .value();
  };
  server_.scheduler.RunFor(IntentListBudget::kPeriod);
  for (size_t listed_count = 0; listed_count < IntentListBudget::kRangeCountPerPeriod;
       listed_count += kRangeCount)
    ASSERT_EQ(list_intent().size(), kRangeCount);
  const std::vector<ByteRange> ranges = list_intent();
  ASSERT_EQ(ranges.size(), 1);
  EXPECT_EQ(ranges.front(), (ByteRange{0, kRangeCount * kStride}));
  server_.scheduler.RunFor(IntentListBudget::kPeriod);
  EXPECT_EQ(list_intent().size(), kRangeCount);
}

TEST(RequestSizeTest, LimitsAdmitTheLargestMarksOfEveryReplica) {
  pb::StoreRecordRequest request;
  *request.mutable_stream() = MakeStreamId(UINT64_MAX, UINT64_MAX);
  request.mutable_stream()->mutable_fence()->set_incarnation(UINT64_MAX);
  request.set_rolled_back(true);
  pb::MembershipRecord& record = *request.mutable_record();
  record.set_generation(UINT64_MAX);
  record.set_incarnation(UINT64_MAX);
  record.set_proposal_number(UINT64_MAX);
  record.set_ejection_count(UINT64_MAX);
  while (std::cmp_less(record.marks_size(), kMaxReplicaCount)) {
    record.add_in_sync_replica_ids(1);
    pb::ReplicaMark& entry = *record.add_marks();
    entry.set_replica_id(1);
    *entry.mutable_mark() = EncodeMark({1, UINT64_MAX, ~HoleBitmap()});
  }
  EXPECT_LE(request.ByteSizeLong(), LocalReplica::kMaxStoreRecordRequestSize);

  pb::ClearIntentRequest clear;
  clear.set_sequence(UINT64_MAX);
  *clear.mutable_marks() = record.marks();
  EXPECT_LE(clear.ByteSizeLong(), LocalReplica::kMaxClearIntentRequestSize);
}

TEST_F(StreamTest, RefusesInvalidRequestsAndStaysUsable) {
  const auto other = server_.ConnectClient();
  EXPECT_EQ(other->GetRequestStatus(MakeWriteRequest(kFirstBlock, 1)), FrameStatus::kInvalidRequest);
  EXPECT_EQ(other->GetRequestStatus(MakeOpenRequest(MakeStreamId(2))), FrameStatus::kNotFound);
  EXPECT_EQ(other->GetRequestStatus(MakeOpenRequest(MakeStreamId(1, 2), kProtocolVersion + 1)),
            FrameStatus::kUnsupportedVersion);
  EXPECT_EQ(server_.ConnectClient(0, 12345)->GetRequestStatus(MakeOpenRequest(MakeStreamId(1, 2))),
            FrameStatus::kNotFound);
  EXPECT_EQ(client_->GetRequestStatus(MakeOpenRequest(MakeStreamId(1, 2))), FrameStatus::kInvalidRequest);

  pb::ClearIntentRequest oversized;
  for (int index = 0; index < 100; ++index) oversized.add_marks()->set_replica_id(2);
  EXPECT_EQ(client_->GetRequestStatus(MakeMessageRequest(FrameType::kClearIntent, oversized)),
            FrameStatus::kInvalidRequest);
  EXPECT_EQ(client_->ReadByte(0), 0);
}

TEST_F(StreamTest, ClosesAConnectionThatExceedsItsCredits) {
  server_.fault_disk().SetFault(FreezeFault{});
  for (int index = 0; index < 4096; ++index) client_->SendRequest(MakeWriteRequest({0, kSectorSize}, 1));
  server_.scheduler.RunFor(1s);
  EXPECT_FALSE(client_->IsClosed());
  client_->SendRequest(MakeWriteRequest({0, kSectorSize}, 1));
  server_.scheduler.RunFor(1s);
  EXPECT_TRUE(client_->IsClosed());
}

TEST_F(StreamTest, StopsServingAHostThatDoesNotRead) {
  client_->connection().SetReceivePaused(true);
  TestClient::PendingReply last_read;
  for (int index = 0; index < 140; ++index) {
    last_read = client_->SendRequest(MakeRangeRequest(FrameType::kRead, {0, kMaxDataLength}));
    server_.scheduler.RunFor(5ms);
  }
  EXPECT_LT(server_.service().GetReport().guest_bytes_total(), 27 * kMiB);
  client_->connection().SetReceivePaused(false);
  EXPECT_EQ(client_->WaitForReply(last_read).header.status, FrameStatus::kOk);
}

}  // namespace
}  // namespace sidewinder
