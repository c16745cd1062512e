#include <gmock/gmock.h>

#include "tests/unit/replica/snapshot_requests.h"

namespace sidewinder {
namespace {

class SnapshotFrameTest : public testing::Test {
 protected:
  using Action = pb::SetSnapshotRequest;
  static constexpr ByteRange kFirstBlock{0, kBlockSize};

  void ExpectSuccess(Frame request) {
    EXPECT_EQ(client_->GetRequestStatus(std::move(request)), FrameStatus::kOk);
  }

  // The snapshot's first block has `snapshot_id` as its bytes.
  void CreateSnapshot(SnapshotId snapshot_id) {
    ExpectSuccess(MakeWriteRequest(kFirstBlock, snapshot_id));
    ExpectSuccess(MakeSealRequest(snapshot_id));
    ExpectSuccess(MakeSetSnapshotRequest(Action::CONFIRM, snapshot_id));
  }

  static int ReadSnapshotByte(TestClient& client, SnapshotId snapshot_id, uint64_t offset = 0) {
    const Frame reply = client.RunRequest(
        MakeSnapshotAccess(snapshot_id, MakeRangeRequest(FrameType::kRead, {offset, kSectorSize})));
    return reply.header.status == FrameStatus::kOk ? reply.payload.data()[0] : -1;
  }

  TestServer server_{{.disk_bandwidth = 10 * kMiB, .disk_size = kGiB}};
  std::unique_ptr<TestClient> client_ = server_.OpenNewReplica(1);
};

TEST_F(SnapshotFrameTest, SealIsOrderedWithQueuedBackgroundWrites) {
  for (uint64_t index = 1; index <= 8; ++index)
    client_->SendRequest(MakeWriteRequest({index * kMiB, kMaxDataLength}, 1, kBackgroundFlag));
  client_->SendRequest(MakeSealRequest(7));
  ExpectSuccess(MakeWriteRequest(kFirstBlock, 2));
  ExpectSuccess(MakeSetSnapshotRequest(Action::CONFIRM, 7));
  EXPECT_EQ(ReadSnapshotByte(*client_, 7, 8 * kMiB), 1);
  EXPECT_EQ(ReadSnapshotByte(*client_, 7), 0);
  EXPECT_EQ(client_->ReadByte(0), 2);
}

TEST_F(SnapshotFrameTest, GuestWriteAndSealOvertakeQueuedBackfill) {
  ExpectSuccess(MakeSetSnapshotRequest(Action::START_FILL, 7));
  TestClient::PendingReply last_fill;
  for (int index = 0; index < 16; ++index)
    last_fill = client_->SendRequest(MakeSnapshotAccess(7, MakeWriteRequest({0, kMaxDataLength}, 1)));
  ExpectSuccess(MakeWriteRequest(kFirstBlock, 2));
  ExpectSuccess(MakeSealRequest(8));
  EXPECT_FALSE(last_fill->has_value());
  client_->WaitForReply(last_fill);
  ExpectSuccess(MakeSetSnapshotRequest(Action::CONFIRM, 7));
  EXPECT_EQ(ReadSnapshotByte(*client_, 7), 1);
  EXPECT_EQ(client_->ReadByte(0), 2);
}

TEST_F(SnapshotFrameTest, OpenDeletesSealedCopiesAndListsTheOthers) {
  CreateSnapshot(7);
  ExpectSuccess(MakeSetSnapshotRequest(Action::START_FILL, 8, 7));
  ExpectSuccess(MakeSealRequest(9));
  client_ = server_.ConnectClient();
  const pb::SnapshotList list = client_->OpenStream(MakeStreamId(1, 2)).snapshots();
  ASSERT_EQ(list.copies_size(), 2);
  EXPECT_EQ(list.copies(0).state(), pb::SnapshotCopy::CONFIRMED);
  EXPECT_EQ(list.copies(1).base_snapshot_id(), 7);
  EXPECT_EQ(client_->GetRequestStatus(MakeSetSnapshotRequest(Action::CONFIRM, 9)), FrameStatus::kIoError);
}

TEST_F(SnapshotFrameTest, StreamReachesOnlyItsOwnConfirmedSnapshots) {
  CreateSnapshot(7);
  ExpectSuccess(MakeSealRequest(8));
  EXPECT_EQ(ReadSnapshotByte(*client_, 8), -1);
  ASSERT_TRUE(server_.CallService(&DiskService::CreateReplica, MakeCloneRequest(2, {1, 7})).ok());
  const auto clone_client = server_.ConnectClient();
  EXPECT_EQ(clone_client->GetRequestStatus(MakeSealRequest(9)), FrameStatus::kInvalidRequest);
  EXPECT_TRUE(clone_client->OpenStream(MakeStreamId(2)).snapshots().copies().empty());
  EXPECT_EQ(clone_client->ReadByte(0), 7);
  EXPECT_EQ(ReadSnapshotByte(*clone_client, 7), -1);
  EXPECT_EQ(clone_client->GetRequestStatus(MakeChangesRequest(7, 0)), FrameStatus::kIoError);
  EXPECT_EQ(clone_client->GetRequestStatus(MakeSetSnapshotRequest(Action::START_FILL, 9, 7)),
            FrameStatus::kIoError);
}

TEST_F(SnapshotFrameTest, OnlyControllerChangesCompleteCopy) {
  CreateSnapshot(7);
  EXPECT_EQ(client_->GetRequestStatus(MakeSetSnapshotRequest(Action::DELETE, 7)), FrameStatus::kIoError);
  EXPECT_EQ(client_->GetRequestStatus(MakeSnapshotAccess(7, MakeWriteRequest(kFirstBlock, 1))),
            FrameStatus::kIoError);
  ExpectSuccess(MakeSnapshotAccess(7, MakeWriteRequest(kFirstBlock, 1, kChecksumFlag)));
  EXPECT_EQ(ReadSnapshotByte(*client_, 7), 7);

  pb::DeleteSnapshotRequest deletion = MakeSnapshotDeletion({1, 7});
  deletion.set_volume_id(5);
  EXPECT_TRUE(absl::IsNotFound(server_.CallService(&DiskService::DeleteSnapshot, deletion)));
  for (int attempt = 0; attempt < 2; ++attempt)
    EXPECT_TRUE(server_.CallService(&DiskService::DeleteSnapshot, MakeSnapshotDeletion({1, 7})).ok());
  EXPECT_EQ(ReadSnapshotByte(*client_, 7), -1);
}

TEST_F(SnapshotFrameTest, DamageBeyondTheTrackedRangesIsReportedUntilItIsOverwritten) {
  constexpr uint64_t kDamagedSectorCount = 3000;
  const auto write_sectors = [&](uint64_t first_index, uint64_t end_index, uint8_t flags) {
    for (uint64_t index = first_index; index < end_index; ++index)
      ExpectSuccess(MakeRangeRequest(FrameType::kWriteZeroes, {2 * index * kSectorSize, kSectorSize}, flags));
    server_.scheduler.RunFor(10s);
  };
  write_sectors(0, kDamagedSectorCount, kChecksumFlag);
  write_sectors(0, kDamagedSectorCount - 1, 0);
  EXPECT_EQ(server_.service().GetReport().damage_summaries_size(), 1);
  write_sectors(kDamagedSectorCount - 1, kDamagedSectorCount, 0);
  EXPECT_EQ(server_.service().GetReport().damage_summaries_size(), 0);
}

TEST_F(SnapshotFrameTest, CopyWhoseDeletionMayStillTakeEffectIsNotComplete) {
  CreateSnapshot(7);
  server_.fault_disk().SetFault(FailFault{});
  ASSERT_FALSE(server_.CallService(&DiskService::DeleteSnapshot, MakeSnapshotDeletion({1, 7})).ok());
  EXPECT_THAT(server_.service().GetReport().snapshots().digests(), testing::ElementsAre(0));
  server_.fault_disk().ClearFaults();
  server_.scheduler.RunFor(5s);
  ExpectSuccess(MakeSetSnapshotRequest(Action::START_FILL, 7));
  ExpectSuccess(MakeSetSnapshotRequest(Action::CONFIRM, 7));
  EXPECT_THAT(server_.service().GetReport().snapshots().digests(), testing::ElementsAre(7));
}

TEST_F(SnapshotFrameTest, CloneNeedsCompleteParentOfAtMostItsSize) {
  CreateSnapshot(7);
  ExpectSuccess(MakeSealRequest(8));
  const auto expect_refusal = [&](const pb::ReplicaRequest& request) {
    EXPECT_TRUE(absl::IsFailedPrecondition(server_.CallService(&DiskService::CreateReplica, request)));
  };
  for (const SnapshotKey parent : {SnapshotKey{1, 8}, {1, 9}, {3, 7}, {1, 0}, {0, 7}})
    expect_refusal(MakeCloneRequest(2, parent));
  expect_refusal(MakeCloneRequest(2, {1, 7}, kMiB - kSectorSize));
  ExpectSuccess(MakeRecordRequest(MakeStreamId(1), 1, /*rolled_back=*/true));
  pb::DiskMark lost_mark;
  *lost_mark.mutable_mark() = EncodeMark({.mount_id = uint64_t{9} << 32, .sequence = 1});
  ASSERT_TRUE(server_.CallService(&DiskService::CheckMark, lost_mark).ok());
  expect_refusal(MakeCloneRequest(2, {1, 7}));
  EXPECT_EQ(server_.service().ListReplicas().size(), 1);
}

TEST_F(SnapshotFrameTest, HostsClaimOfARollbackLeavesItsSnapshotsUsable) {
  CreateSnapshot(7);
  ExpectSuccess(MakeRecordRequest(MakeStreamId(1), 1, /*rolled_back=*/true));
  server_.RestartProcess();
  EXPECT_THAT(server_.service().GetReport().snapshots().unproven_rollback_replica_ids(),
              testing::ElementsAre(1));
  EXPECT_TRUE(server_.CallService(&DiskService::CreateReplica, MakeCloneRequest(2, {1, 7})).ok());
}

TEST_F(SnapshotFrameTest, ReportSummarizesCopies) {
  EXPECT_FALSE(server_.service().GetReport().has_snapshots());
  CreateSnapshot(5);
  CreateSnapshot(6);
  ExpectSuccess(MakeSealRequest(8));
  const pb::SnapshotSummary summary = server_.service().GetReport().snapshots();
  EXPECT_THAT(summary.replica_ids(), testing::ElementsAre(1));
  EXPECT_THAT(summary.digests(), testing::ElementsAre(5 ^ 6));
  EXPECT_THAT(summary.incomplete_counts(), testing::ElementsAre(1));
  EXPECT_EQ(summary.snapshot_bytes(), 2 * server_.service().GetReport().extent_size_bytes());
  EXPECT_EQ(server_.service().ListReplicas().front().snapshots_size(), 3);
}

// No controller has ordered these snapshots, or checked the space for them.
TEST(SnapshotSpaceTest, SealsOfOneHostCannotFillDisk) {
  TestServer server({.disk_size = 64 * kMiB});
  const std::unique_ptr<TestClient> client = server.OpenNewReplica(1);
  SnapshotId snapshot_id = 0;
  do {
    for (uint64_t offset = 0; offset < 2 * kMiB; offset += kMaxDataLength)
      ASSERT_EQ(client->GetRequestStatus(MakeWriteRequest({offset, kMaxDataLength}, 1)), FrameStatus::kOk);
  } while (client->GetRequestStatus(MakeSealRequest(++snapshot_id)) == FrameStatus::kOk);
  const pb::DiskReport report = server.service().GetReport();
  EXPECT_NEAR(report.allocated_bytes(), 0.85 * report.capacity_bytes(), 2 * kMiB);
}

TEST(SnapshotSpaceTest, UnreadableSectorsOfBackfillsCannotFillDisk) {
  TestServer server({.disk_size = 64 * kMiB});
  const std::unique_ptr<TestClient> client = server.OpenNewReplica(1);
  ASSERT_EQ(client->GetRequestStatus(MakeSetSnapshotRequest(pb::SetSnapshotRequest::START_FILL, 7)),
            FrameStatus::kOk);
  for (uint64_t offset = 0; offset < 64 * kMiB; offset += kMaxDataLength) {
    Frame request =
        MakeSnapshotAccess(7, MakeRangeRequest(FrameType::kWriteZeroes, {offset, kMaxDataLength}));
    request.header.flags |= kChecksumFlag;
    client->RunRequest(std::move(request));
  }
  const pb::DiskReport report = server.service().GetReport();
  EXPECT_LE(report.allocated_bytes(), 0.95 * report.capacity_bytes());
  EXPECT_GT(report.allocated_bytes(), 0.9 * report.capacity_bytes());
}

TEST_F(SnapshotFrameTest, MalformedRequestsChangeNothing) {
  Frame oversized = MakeSealRequest(7);
  oversized.payload = Buffer::AllocateZeroed(kKiB);
  for (const Frame& request :
       {MakeSealRequest(0), oversized, MakeChangesRequest(0, 0), MakeChangesRequest(7, 0, kMaxVolumeSize),
        MakeSetSnapshotRequest(Action::DELETE, 0), MakeSetSnapshotRequest(static_cast<Action::Action>(9), 7)})
    EXPECT_EQ(client_->GetRequestStatus(request), FrameStatus::kIoError);
  EXPECT_FALSE(server_.service().GetReport().has_snapshots());
  client_->SendRequest(MakeRangeRequest(FrameType::kSeal, {}, kBackgroundFlag));
  server_.scheduler.RunFor(10ms);
  EXPECT_TRUE(client_->IsClosed());
}

}  // namespace
}  // namespace sidewinder
