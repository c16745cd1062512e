#include <gmock/gmock.h>

#include "tests/unit/replica/test_server.h"

namespace sidewinder {
namespace {

class WriteTrackersTest : public testing::Test {
 protected:
  // The id, the equal_end_offset, and the offset of each written range.
  using Report = std::tuple<uint64_t, uint64_t, std::vector<uint64_t>>;

  static pb::StoreRecordRequest MakeCheckpoint(uint64_t next_id, uint64_t previous_id = 0,
                                               uint64_t equal_end_offset = 0, ReplicaId target_id = 1) {
    pb::StoreRecordRequest request;
    *request.mutable_stream() = MakeStreamId(1);
    pb::ResyncCheckpoint& checkpoint = *request.mutable_resync_checkpoint();
    checkpoint.set_target_replica_id(target_id);
    checkpoint.set_next_id(next_id);
    checkpoint.set_previous_id(previous_id);
    checkpoint.set_equal_end_offset(equal_end_offset);
    return request;
  }

  Frame SendCheckpoint(const pb::StoreRecordRequest& request) {
    return client_->RunRequest(MakeMessageRequest(FrameType::kStoreRecord, request));
  }

  void WriteBlock(uint64_t offset) { client_->RunRequest(MakeWriteRequest({offset, kBlockSize}, 1)); }

  std::vector<Report> OpenAsNextOwner() {
    std::vector<Report> reports;
    const pb::OpenReply reply = server_.ConnectClient()->OpenStream(MakeStreamId(1, 2));
    for (const pb::WriteTracker& tracker : reply.write_trackers()) {
      std::vector<uint64_t> offsets;
      const std::vector<ByteRange> ranges = DecodeRanges(tracker.written_ranges()).value();
      std::ranges::transform(ranges, std::back_inserter(offsets), &ByteRange::offset);
      reports.emplace_back(tracker.id(), tracker.equal_end_offset(), offsets);
    }
    return reports;
  }

  TestServer server_;
  std::unique_ptr<TestClient> client_ = server_.OpenNewReplica(1);
};

TEST_F(WriteTrackersTest, EachTrackerReportsTheWritesSinceItsStart) {
  WriteBlock(0);
  SendCheckpoint(MakeCheckpoint(10));
  WriteBlock(kGiB);
  SendCheckpoint(MakeCheckpoint(11, 10, kMiB));
  client_->RunRequest(MakeRangeRequest(FrameType::kWriteZeroes, {2 * kGiB, kSectorSize}, kBackgroundFlag));
  EXPECT_THAT(OpenAsNextOwner(),
              testing::UnorderedElementsAre(Report{10, kMiB, {kGiB, 2 * kGiB}}, Report{11, 0, {2 * kGiB}}));
}

TEST_F(WriteTrackersTest, FailedWriteIsReported) {
  SendCheckpoint(MakeCheckpoint(10));
  server_.fault_disk().SetFault(FailFault{});
  EXPECT_EQ(client_->GetRequestStatus(MakeWriteRequest({kGiB, kBlockSize}, 1)), FrameStatus::kIoError);
  server_.fault_disk().ClearFaults();
  server_.scheduler.RunFor(1s);
  EXPECT_THAT(OpenAsNextOwner(), testing::ElementsAre(Report{10, 0, {kGiB}}));
}

TEST_F(WriteTrackersTest, ConfirmedTrackerStaysUntilTheCandidateIsConfirmed) {
  SendCheckpoint(MakeCheckpoint(10));
  SendCheckpoint(MakeCheckpoint(11, 10, kMiB));
  SendCheckpoint(MakeCheckpoint(12));
  SendCheckpoint(MakeCheckpoint(13, 11, kGiB));
  EXPECT_THAT(OpenAsNextOwner(), testing::UnorderedElementsAre(Report{10, kMiB, {}}, Report{13, 0, {}}));
}

TEST_F(WriteTrackersTest, EachTargetHasItsOwnTrackers) {
  SendCheckpoint(MakeCheckpoint(10, 0, 0, 2));
  SendCheckpoint(MakeCheckpoint(20, 0, 0, 3));
  SendCheckpoint(MakeCheckpoint(11, 10, kMiB, 2));
  EXPECT_THAT(OpenAsNextOwner(),
              testing::UnorderedElementsAre(Report{10, kMiB, {}}, Report{11, 0, {}}, Report{20, 0, {}}));
}

TEST_F(WriteTrackersTest, TrackerCountIsBounded) {
  for (uint64_t target_id = 1; target_id < 100; ++target_id)
    SendCheckpoint(MakeCheckpoint(10, 0, 0, target_id));
  EXPECT_LE(OpenAsNextOwner().size(), 2 * kMaxReplicaCount);
}

TEST_F(WriteTrackersTest, CheckpointNeedsNoDiskAndHasNoMark) {
  server_.fault_disk().SetFault(FreezeFault{});
  const FrameHeader reply = SendCheckpoint(MakeCheckpoint(10)).header;
  EXPECT_EQ(reply.status, FrameStatus::kOk);
  EXPECT_EQ(reply.mark.mount_id, 0);
}

TEST_F(WriteTrackersTest, CheckpointOfAnotherStreamOrWithAFlagIsRefused) {
  pb::StoreRecordRequest request = MakeCheckpoint(10);
  request.set_rolled_back(true);
  EXPECT_EQ(SendCheckpoint(request).header.status, FrameStatus::kInvalidRequest);
  request = MakeCheckpoint(10);
  request.mutable_stream()->set_stream_number(2);
  EXPECT_EQ(SendCheckpoint(request).header.status, FrameStatus::kFenced);
  EXPECT_THAT(OpenAsNextOwner(), testing::IsEmpty());
}

TEST_F(WriteTrackersTest, ClearOfTheIntentDropsThem) {
  SendCheckpoint(MakeCheckpoint(10));
  client_->RunRequest(MakeMessageRequest(FrameType::kClearIntent, pb::ClearIntentRequest()));
  EXPECT_THAT(OpenAsNextOwner(), testing::IsEmpty());
}

TEST_F(WriteTrackersTest, RolledBackFlagDropsThem) {
  SendCheckpoint(MakeCheckpoint(10));
  client_->RunRequest(MakeRecordRequest(MakeStreamId(1), 1, true));
  EXPECT_THAT(OpenAsNextOwner(), testing::IsEmpty());
}

}  // namespace
}  // namespace sidewinder
