#include <gmock/gmock.h>

#include "tests/unit/replica/test_server.h"

namespace sidewinder {
namespace {

pb::DiskMark MakeDiskMark(WriteMark mark) {
  pb::DiskMark disk_mark;
  *disk_mark.mutable_mark() = EncodeMark(mark);
  for (const ReplicaId replica_id : {1, 2}) disk_mark.mutable_replicas()->add_ids(replica_id);
  return disk_mark;
}

TEST(MountTest, MeasuresBandwidthOnceAndKeepsTheDiskId) {
  TestServer server({.disk_bandwidth = 0});
  const pb::DiskReport before = server.service().GetReport();
  EXPECT_GE(before.bandwidth_bytes_per_second(), kMinBandwidth);
  server.RestartProcess();
  EXPECT_EQ(server.service().GetDiskId(), before.disk_id());
  EXPECT_EQ(server.group().GetServerBandwidth(), before.bandwidth_bytes_per_second());
}

TEST(MountTest, ForeignDiskFailsAloneAndIsUntouched) {
  TestServer server({.disk_count = 2});
  const DiskId old_disk_id = server.service(0).GetDiskId();
  server.LosePower();
  server.medium(0).RestoreSnapshot({});
  const std::vector<uint8_t> foreign_data(kBlockSize, 0x55);
  server.medium(0).WriteBytes(0, foreign_data);

  EXPECT_TRUE(absl::IsFailedPrecondition(server.StartProcess()));
  EXPECT_EQ(server.service(0).GetReport().state(), pb::DiskReport::FAILED);
  EXPECT_TRUE(std::ranges::equal(server.medium(0).ReadBytes({0, kBlockSize}).span(), foreign_data));
  EXPECT_EQ(server.OpenNewReplica(1, 1)->ReadByte(0), 0);
  EXPECT_EQ(server.ConnectClient(1, old_disk_id)->GetRequestStatus(MakeOpenRequest(MakeStreamId(1))),
            FrameStatus::kUnavailable);
}

TEST(MountTest, RefusesACopyOfAnotherDisk) {
  TestServer server({.disk_count = 2});
  server.LosePower();
  server.medium(1).RestoreSnapshot(server.medium(0).TakeSnapshot());
  EXPECT_THAT(server.StartProcess().ToString(), testing::HasSubstr("the same disk_id"));
}

TEST(ReplicaTableTest, CreateAndDeleteAreIdempotent) {
  TestServer server;
  const auto client = server.OpenNewReplica(1);
  client->RunRequest(MakeWriteRequest({0, kBlockSize}, 3));
  EXPECT_TRUE(server.CallService(&DiskService::CreateReplica, MakeReplicaRequest(1)).ok());
  EXPECT_EQ(client->ReadByte(0), 3);

  server.fault_disk().SetFault(FreezeFault{}, 1s);
  client->SendRequest(MakeWriteRequest({0, kBlockSize}, 4));
  server.scheduler.RunFor(10ms);
  server.service().DeleteReplica(MakeReplicaRequest(1), [](const absl::Status&) {});
  EXPECT_TRUE(server.CallService(&DiskService::DeleteReplica, MakeReplicaRequest(1)).ok());
  EXPECT_TRUE(client->IsClosed());
  server.RestartProcess();
  EXPECT_TRUE(server.service().ListReplicas().empty());
}

TEST(ReplicaTableTest, DelayedDeletionKeepsAReplicaThatHasRejoined) {
  TestServer server;
  const auto client = server.OpenNewReplica(1);
  pb::StoreRecordRequest rejoin;
  *rejoin.mutable_stream() = MakeStreamId(1);
  rejoin.mutable_record()->set_generation(1);
  rejoin.mutable_record()->set_proposal_number(7);
  rejoin.mutable_record()->add_in_sync_replica_ids(1);
  ASSERT_EQ(client->GetRequestStatus(MakeMessageRequest(FrameType::kStoreRecord, rejoin)), FrameStatus::kOk);

  pb::ReplicaRequest request = MakeReplicaRequest(1);
  request.mutable_membership()->add_in_sync_replica_ids(2);  // No version, as before the first attach.
  EXPECT_TRUE(absl::IsFailedPrecondition(server.CallService(&DiskService::DeleteReplica, request)));
  request.mutable_membership()->set_generation(1);
  request.mutable_membership()->set_proposal_number(3);
  EXPECT_TRUE(absl::IsFailedPrecondition(server.CallService(&DiskService::DeleteReplica, request)));
  request.mutable_membership()->set_proposal_number(8);
  EXPECT_TRUE(server.CallService(&DiskService::DeleteReplica, request).ok());
  EXPECT_TRUE(server.service().ListReplicas().empty());
}

TEST(ReplicaTableTest, RequestsForAnotherVolumeChangeNothing) {
  TestServer server;
  pb::ReplicaRequest request = MakeReplicaRequest(1);
  request.set_volume_id(7);
  ASSERT_TRUE(server.CallService(&DiskService::CreateReplica, request).ok());
  request.set_volume_id(8);
  for (const auto method :
       {&DiskService::CreateReplica, &DiskService::SetReplicaLabel, &DiskService::DeleteReplica})
    EXPECT_TRUE(absl::IsNotFound(server.CallService(method, request)));
  ASSERT_EQ(server.service().ListReplicas().size(), 1);
  EXPECT_EQ(server.service().ListReplicas().front().volume_id(), 7);
}

TEST(ReplicaTableTest, CreateSucceedsWhenRetriedAfterADiskError) {
  TestServer server;
  server.fault_disk().SetFault(FailFault{}, 1s);
  EXPECT_FALSE(server.CallService(&DiskService::CreateReplica, MakeReplicaRequest(1)).ok());
  EXPECT_FALSE(server.CallService(&DiskService::CreateReplica, MakeReplicaRequest(1)).ok());
  server.scheduler.RunFor(2s);
  EXPECT_EQ(server.OpenNewReplica(1)->ReadByte(0), 0);
}

TEST(ReplicaTableTest, DeleteDoesNotSucceedBeforeItIsDurable) {
  TestServer server;
  server.OpenNewReplica(1);
  server.fault_disk().SetFault(FailFault{}, 1s);
  EXPECT_FALSE(server.CallService(&DiskService::DeleteReplica, MakeReplicaRequest(1)).ok());
  EXPECT_FALSE(server.CallService(&DiskService::DeleteReplica, MakeReplicaRequest(1)).ok());
  server.scheduler.RunFor(2s);
  EXPECT_TRUE(server.CallService(&DiskService::DeleteReplica, MakeReplicaRequest(1)).ok());
}

TEST(ReplicaTableTest, LabelIsDurableAndNeverCreatesAReplica) {
  TestServer server;
  pb::ReplicaRequest request = MakeReplicaRequest(1);
  request.set_label("vol0");
  EXPECT_TRUE(absl::IsNotFound(server.CallService(&DiskService::SetReplicaLabel, request)));
  server.OpenNewReplica(1);
  EXPECT_TRUE(server.CallService(&DiskService::SetReplicaLabel, request).ok());
  request.set_label(std::string(LocalReplica::kMaxLabelSize + 1, 'x'));
  EXPECT_TRUE(absl::IsInvalidArgument(server.CallService(&DiskService::SetReplicaLabel, request)));
  server.RestartProcess();
  EXPECT_EQ(server.service().ListReplicas().at(0).label(), "vol0");
}

TEST(ReplicaTableTest, DelayedLabelDoesNotLowerTheVolumeSize) {
  TestServer server;
  server.OpenNewReplica(1);
  pb::ReplicaRequest request = MakeReplicaRequest(1);
  pb::ReplicaLabel label;
  for (const uint64_t size_bytes : {kGiB, 3 * kGiB, 2 * kGiB}) {
    label.set_size_bytes(size_bytes);
    request.set_label(label.SerializeAsString());
    EXPECT_TRUE(server.CallService(&DiskService::SetReplicaLabel, request).ok());
  }
  server.RestartProcess();
  ASSERT_TRUE(label.ParseFromString(server.service().ListReplicas().at(0).label()));
  EXPECT_EQ(label.size_bytes(), 3 * kGiB);
}

TEST(ReplicaTableTest, UncoveredMarkDurablyFlagsReplicasThatNoHostHasChecked) {
  TestServer server;
  const auto client = server.OpenNewReplica(1);
  server.OpenNewReplica(2);
  const SparseImage old_copy = server.medium().TakeSnapshot();
  const WriteMark mark = client->RunRequest(MakeWriteRequest({0, kBlockSize}, 3)).header.mark;
  server.RestartProcess();
  EXPECT_TRUE(server.CallService(&DiskService::CheckMark, MakeDiskMark(mark)).ok());
  EXPECT_EQ(server.service().GetReport().rolled_back_replica_ids_size(), 0);

  server.LosePower();
  server.medium().RestoreSnapshot(old_copy);
  ASSERT_TRUE(server.StartProcess().ok());
  const auto writer = server.ConnectClient();
  writer->OpenStream(MakeStreamId(2, 2));
  writer->RunRequest(MakeRecordRequest(MakeStreamId(2, 2), 1, false));
  const auto idle_client = server.ConnectClient();
  idle_client->OpenStream(MakeStreamId(1, 2));
  server.OpenNewReplica(3);
  EXPECT_TRUE(server.CallService(&DiskService::CheckMark, MakeDiskMark(mark)).ok());
  server.scheduler.RunFor(10ms);
  EXPECT_TRUE(idle_client->IsClosed());
  EXPECT_FALSE(writer->IsClosed());
  server.RestartProcess();
  EXPECT_THAT(server.service().GetReport().rolled_back_replica_ids(), testing::ElementsAre(1));

  const auto repairer = server.ConnectClient();
  EXPECT_TRUE(repairer->OpenStream(MakeStreamId(1, 3)).rolled_back());
  repairer->RunRequest(MakeRecordRequest(MakeStreamId(1, 3), 1, false));
  EXPECT_EQ(server.service().GetReport().rolled_back_replica_ids_size(), 1) << "the flag is final";
}

TEST(ReplicaTableTest, LostMarkSparesReplicasThatPassedItOrThatItDoesNotName) {
  TestServer server;
  server.OpenNewReplica(1);
  const SparseImage old_copy = server.medium().TakeSnapshot();
  server.RestartProcess();  // The old copy's history lacks this mount.
  const auto client = server.ConnectClient();
  client->OpenStream(MakeStreamId(1, 2));
  WriteMark mark = client->RunRequest(MakeWriteRequest({0, kBlockSize}, 3)).header.mark;
  server.LosePower();
  server.medium().RestoreSnapshot(old_copy);
  ASSERT_TRUE(server.StartProcess().ok());
  const auto list_flagged_replicas = [&] {
    EXPECT_TRUE(server.CallService(&DiskService::CheckMark, MakeDiskMark(mark)).ok());
    return server.service().GetReport().rolled_back_replica_ids();
  };
  server.OpenNewReplica(2);
  EXPECT_THAT(list_flagged_replicas(), testing::ElementsAre(1));
  server.OpenNewReplica(3);

  server.RestartProcess();
  EXPECT_THAT(list_flagged_replicas(), testing::ElementsAre(1));
  ++mark.sequence;
  EXPECT_THAT(list_flagged_replicas(), testing::ElementsAre(1, 2));
}

class ReplicaCopyTest : public testing::Test {
 protected:
  ReplicaCopyTest() {
    const auto source = server_.OpenNewReplica(1);
    for (uint8_t index = 1; index <= 8; ++index)
      source->RunRequest(MakeWriteRequest({index * kGiB, kMaxDataLength}, index));
    SW_CHECK(server_.CallService(&DiskService::CreateReplica, MakeReplicaRequest(2)).ok());
    request_.set_source_replica_id(1);
    *request_.mutable_target() = MakeReplicaRequest(2);
  }

  TestServer server_{{.disk_bandwidth = 10 * kMiB}};
  pb::CopyReplicaRequest request_;
};

TEST_F(ReplicaCopyTest, CopiesOnceWithinTheBackgroundLimit) {
  const MonotonicTime start_time = server_.scheduler.GetTime();
  EXPECT_TRUE(server_.CallService(&DiskService::CopyReplica, request_).ok());
  EXPECT_GT(server_.scheduler.GetTime() - start_time, 1800ms);
  const auto target = server_.ConnectClient();
  target->OpenStream(MakeStreamId(2));
  EXPECT_EQ(target->ReadByte(8 * kGiB), 8);

  target->RunRequest(MakeWriteRequest({kGiB, kBlockSize}, 99));
  EXPECT_TRUE(server_.CallService(&DiskService::CopyReplica, request_).ok());
  EXPECT_EQ(target->ReadByte(kGiB), 99);
}

TEST_F(ReplicaCopyTest, StopsWhenAHostOpensTheTarget) {
  const auto target = server_.ConnectClient();
  server_.scheduler.Schedule(500ms, [&] { target->SendRequest(MakeOpenRequest(MakeStreamId(2))); });
  EXPECT_TRUE(absl::IsFailedPrecondition(server_.CallService(&DiskService::CopyReplica, request_)));
  EXPECT_TRUE(absl::IsFailedPrecondition(server_.CallService(&DiskService::CopyReplica, request_)));
  EXPECT_EQ(target->ReadByte(8 * kGiB), 0);
}

}  // namespace
}  // namespace sidewinder
