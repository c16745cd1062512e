#include "policy/grants.h"
#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

using testing::HasSubstr;

class RecoveryTest : public Scenario {
 protected:
  // Restarts the host after an unacknowledged write has reached server0 only.
  void DivergeReplicas() {
    Write();
    world_.SetBlocked(host0_, server1_, true);
    StartWrite();
    world_.RunFor(10ms);
    host0_.Crash();
    world_.network().ResetConnections("host0", "server1");
    world_.SetBlocked(host0_, server1_, false);
    host0_.Start();
  }

  void ExpectReadToWaitForServer0() {
    const Request read = StartRead();
    EXPECT_TRUE(KeepsWaiting(read));
    EXPECT_THAT(GetStatus().wait_reason(), HasSubstr("server0"));
    server0_.Start();
    FinishRequest(read);
  }

  // Leaves only the stale replica reachable, while etcd still lists both.
  void LoseSurvivorOfUnreportedEjection() {
    world_.SetBlocked(host0_, world_.controller(), true);
    EjectServer1();
    server0_.Crash();
    server1_.ClearFaults();
  }

  // Leaves host1 with a grant, waiting for server1.
  void StartWaitingAttach() {
    server1_.Crash();
    AttachToHost1(AttachKind::kTakeover);
    ExpectWaitReasonInEtcd(1s);
  }

  // No replica learns of this generation, so none can fence its predecessor.
  void GrantUnusedGeneration(const SimulatedHost& host) {
    pb::AcquireVolumeRequest request;
    request.mutable_caller()->set_host(host.name());
    world_.controller().UpdateVolume(kVolumeId, [&](pb::VolumeRecord& volume, uint64_t unix_milliseconds) {
      request.set_expected_generation(volume.generation());
      EXPECT_TRUE(GrantVolume(volume, request, unix_milliseconds).ok());
    });
  }

  // etcd takes a status only from the latest generation.
  void ExpectWaitReasonInEtcd(Duration timeout) {
    world_.RunFor(timeout + 2s);  // The controller ignores the first 2 s of an attach.
    EXPECT_THAT(world_.GetVolumeRecord(kVolumeId).status().wait_reason(), HasSubstr("server1"));
  }
};

TEST_F(RecoveryTest, RestartNeedsOnlyOneReplica) {
  Write();
  world_.controller().LosePower();
  server1_.SetFault(FreezeFault{});
  RestartHost();
  EXPECT_LT(Read(), 1s);
}

TEST_F(RecoveryTest, RestartKeepsASlowReplica) {
  server1_.SetFault(kConstantDelay);
  RestartHost();
  Write();
  EXPECT_THAT(ListEjections(), testing::IsEmpty());
}

TEST_F(RecoveryTest, RestartKeepsAReplicaWithASlowHandshake) {
  world_.SetBlocked(host0_, server1_, true);
  RestartHost();
  const Request read = StartRead();
  world_.RunFor(900ms);
  world_.SetBlocked(host0_, server1_, false);
  FinishRequest(read);
  EXPECT_THAT(ListEjections(), testing::IsEmpty());
}

TEST_F(RecoveryTest, StaleReplicaServesNothingAfterARestart) {
  LoseSurvivorOfUnreportedEjection();
  RestartHost();
  ExpectReadToWaitForServer0();
}

TEST_F(RecoveryTest, StaleReplicaServesNothingAfterATakeover) {
  LoseSurvivorOfUnreportedEjection();
  host0_.LosePower();
  AttachToHost1(AttachKind::kTakeover);
  ExpectReadToWaitForServer0();
}

TEST_F(RecoveryTest, AttachAfterACleanDetachNeedsOnlyOneReplica) {
  Write();
  world_.controller().UpdateVolume(kVolumeId, BeginDetach);
  ASSERT_TRUE(world_.WaitUntil([&] { return world_.GetVolumeRecord(kVolumeId).owner_host().empty(); }));
  server0_.Crash();
  AttachToHost1(AttachKind::kGuest);
  EXPECT_LT(Read(), 1s);
}

TEST_F(RecoveryTest, TakeoverFencesARunningHost) {
  host0_.SetPaused(true);
  AttachToHost1(AttachKind::kTakeover);
  Write();
  const Request read =
      guest_.SubmitRequest(*host0_.FindAttachment(kVolumeId), GuestRequest::Kind::kRead, kBlock);
  host0_.SetPaused(false);
  ASSERT_FALSE(KeepsWaiting(read, 1s));
  EXPECT_FALSE(read->status->ok());
}

TEST_F(RecoveryTest, WaitingAttachDropsItsGenerationAfterTheHostLostAndRegainedTheVolume) {
  StartWaitingAttach();
  host0_.LosePower();
  world_.SetBlocked(host1_, world_.controller(), true);
  world_.SetBlocked(world_.controller(), host1_, true);
  world_.AttachVolume(kVolumeId, host0_, AttachKind::kTakeover);
  GrantUnusedGeneration(host0_);
  world_.RunFor(5s);
  world_.SetBlocked(host1_, world_.controller(), false);
  world_.SetBlocked(world_.controller(), host1_, false);
  world_.AttachVolume(kVolumeId, host1_, AttachKind::kTakeover);
  ExpectWaitReasonInEtcd(1s);
}

TEST_F(RecoveryTest, WaitingAttachDropsAGenerationThatADelayedRequestSuperseded) {
  StartWaitingAttach();
  GrantUnusedGeneration(host1_);
  ExpectWaitReasonInEtcd(31s);
}

TEST_F(RecoveryTest, WaitingAttachKeepsItsGenerationWhenAStandbyIsAdded) {
  StartWaitingAttach();
  const uint64_t generation = GetStatus().generation();
  const Request read = StartRead();
  world_.AttachVolume(kVolumeId, host0_, AttachKind::kStandby);
  EXPECT_TRUE(KeepsWaiting(read, 60s));
  server1_.Start();
  FinishRequest(read);
  EXPECT_EQ(GetStatus().generation(), generation);
}

// The parameter is whether the disk is mounted once more before the attach, as in seed 800070715.
class CheckedRollbackTest : public Scenario, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, CheckedRollbackTest, testing::Bool());

TEST_P(CheckedRollbackTest, AttachKeepsAReplicaThatARestartChecked) {
  Write();
  world_.RunFor(20s);
  const SparseImage snapshot = server1_.medium(0).TakeSnapshot();
  // Only the controller learns that server1 has stored this write.
  world_.SetBlocked(server1_, host0_, true);
  server0_.SetFault(FreezeFault{});
  StartWrite();
  world_.RunFor(5s);
  world_.controller().Crash();
  host0_.Crash();
  world_.ReplaceDisk(server1_, 0, snapshot);
  world_.SetBlocked(server1_, host0_, false);
  server0_.ClearFaults();
  server1_.Start();
  world_.RunFor(1s);
  host0_.Start();
  Write();

  // The next grant carries the controller's mark from before the rollback.
  host0_.LosePower();
  world_.SetBlocked(server1_, world_.controller(), true);
  if (GetParam()) {
    for (SimulatedServer& server : world_.servers()) {
      server.Crash();
      server.Start();
    }
  }
  world_.controller().Start();
  AttachToHost1(AttachKind::kTakeover);
  Read();
  EXPECT_THAT(ListEjections(), testing::IsEmpty());
}

TEST_F(RecoveryTest, OldMarkOfTheControllerDoesNotFlagAReplacement) {
  world_.RunFor(2s);
  const SparseImage snapshot = server1_.medium(0).TakeSnapshot();
  Write();
  world_.RunFor(5s);
  const EtcdContent etcd_snapshot = world_.controller().etcd();
  world_.ReplaceDisk(server1_, 0, snapshot);
  server1_.Start();
  Write();
  world_.RunFor(5s);
  ASSERT_EQ(GetStatus().state(), pb::AttachmentStatus::HEALTHY);
  ASSERT_THAT(ListEjections(), testing::SizeIs(1));
  host0_.Crash();
  server1_.Crash();
  world_.controller().RestoreEtcd(etcd_snapshot);
  server1_.Start();
  world_.RunFor(5s);
  EXPECT_THAT(server1_.GetReport().disks(0).rolled_back_replica_ids(), testing::IsEmpty());
}

TEST_F(RecoveryTest, RestartOfAWaitingTakeoverStillDetectsARollback) {
  Write();
  EjectServer1();
  world_.RunFor(2s);
  const SparseImage snapshot = server0_.medium(0).TakeSnapshot();
  Write();
  world_.RunFor(20s);
  host0_.LosePower();
  world_.ReplaceDisk(server0_, 0, snapshot);
  // Only the controller's mark shows the rollback, and the server does not learn of it.
  world_.SetBlocked(server0_, world_.controller(), true);
  AttachToHost1(AttachKind::kTakeover);
  world_.RunFor(2s);
  host1_.Crash();
  host1_.Start();
  world_.RunFor(2s);
  server1_.ClearFaults();
  server0_.Start();
  EXPECT_TRUE(KeepsWaiting(StartRead()));
}

TEST_F(RecoveryTest, OldCopyIsFlaggedAfterManyMounts) {
  EjectServer1();
  const SparseImage snapshot = server0_.medium(0).TakeSnapshot();
  Write();
  world_.RunFor(20s);
  world_.controller().Crash();
  world_.SetBlocked(host0_, server0_, true);
  world_.ReplaceDisk(server0_, 0, snapshot);
  for (int mount_count = 0; mount_count < 70; ++mount_count) {
    server0_.Start();
    world_.RunFor(1s);
    server0_.Crash();
  }
  server0_.Start();
  world_.controller().Start();
  world_.SetBlocked(host0_, server0_, false);
  EXPECT_TRUE(KeepsWaiting(StartRead()));
  EXPECT_THAT(GetStatus().wait_reason(), testing::HasSubstr("lacks writes that it acknowledged"));
}

class LostMountTest : public RecoveryTest, public testing::WithParamInterface<int> {
 protected:
  // The controller's mark is of a mount that the copy lacks, and in which the replica stored nothing.
  // Leaves the controller down.
  void StartCopyWithoutMounts(int lost_mount_count) {
    EjectServer1();
    world_.RunFor(10s);
    const SparseImage snapshot = server0_.medium(0).TakeSnapshot();
    for (int mount_count = 0; mount_count < lost_mount_count; ++mount_count) {
      server0_.Crash();
      server0_.Start();
      world_.RunFor(20s);
    }
    world_.controller().Crash();
    world_.ReplaceDisk(server0_, 0, snapshot);
    server0_.Start();
  }

  void WriteToCopyWithoutMounts(int lost_mount_count) {
    StartCopyWithoutMounts(lost_mount_count);
    Write();
  }

  void StartNodesAndRead() {
    server0_.Start();
    world_.controller().Start();
    world_.RunFor(20s);
    Read();
  }
};

TEST_P(LostMountTest, OldMarkSparesALastCopyThatHasEveryWrite) {
  WriteToCopyWithoutMounts(GetParam());
  server0_.Crash();
  StartNodesAndRead();
}

class LostMountRebootTest : public LostMountTest {};

// The reboot clears run_directory before any heartbeat has reported the write's mount.
TEST_F(LostMountRebootTest, OldMarkSparesALastCopyAfterAReboot) {
  WriteToCopyWithoutMounts(1);
  server0_.LosePower();
  StartNodesAndRead();
}

TEST_F(LostMountRebootTest, OldMarkSparesALastCopyThatHasALaterRecord) {
  StartCopyWithoutMounts(1);
  RestartHost();
  Read();
  server0_.LosePower();
  StartNodesAndRead();
}

TEST_P(LostMountRebootTest, SecondOldCopyIsNotServed) {
  WriteToCopyWithoutMounts(1);
  const SparseImage snapshot = server0_.medium(0).TakeSnapshot();
  Write();
  server0_.LosePower();
  world_.ReplaceDisk(server0_, 0, snapshot);
  const bool is_host_lost = GetParam() != 0;
  if (is_host_lost) host0_.LosePower();
  server0_.Start();
  world_.controller().Start();
  world_.RunFor(20s);
  if (is_host_lost) AttachToHost1(AttachKind::kTakeover);
  EXPECT_TRUE(KeepsWaiting(StartRead()));
  EXPECT_THAT(GetStatus().wait_reason(), testing::HasSubstr("lacks writes that it acknowledged"));
}

INSTANTIATE_TEST_SUITE_P(IsHostLost, LostMountRebootTest, testing::Values(0, 1));
INSTANTIATE_TEST_SUITE_P(LostMountCount, LostMountTest, testing::Values(1, 2, 5));

// The previous daemon's report of an ejection reaches etcd after its successor has read etcd's set.
TEST_F(RecoveryTest, RestartStopsWaitingForAReplicaThatALateReportRemoves) {
  Write();
  world_.controller().Crash();
  server1_.Crash();
  Write();
  const pb::MembershipRecord late_record = world_.GetCommittedRecord(kVolumeId);
  host0_.Crash();
  host0_.state_files().at(kVolumeId).RemoveCopyDetection();
  world_.controller().Start();
  host0_.Start();
  const Request read = StartRead();
  ASSERT_TRUE(KeepsWaiting(read, 10s));
  world_.controller().UpdateVolume(
      kVolumeId, [&](pb::VolumeRecord& volume, uint64_t) { *volume.mutable_membership() = late_record; });
  EXPECT_FALSE(KeepsWaiting(read, 2s));
}

TEST_F(RecoveryTest, OldStateFileDoesNotKeepAnEjectedReplicaIfTheSurvivorFailsWrites) {
  Write();
  const SimulatedHost::StateFiles old_files = host0_.state_files();
  world_.controller().Crash();
  EjectServer1();
  host0_.Crash();
  server1_.Crash();
  server1_.Start();
  world_.RunFor(1s);
  server0_.SetFault(ReadOnlyFault{});
  host0_.state_files() = old_files;
  host0_.state_files().at(kVolumeId).RemoveCopyDetection();
  host0_.Start();
  const Request read = StartRead();
  world_.RunFor(10s);
  const ReplicaId stale_replica_id = world_.GetVolumeRecord(kVolumeId).layout().replicas(1).replica_id();
  EXPECT_THAT(world_.GetCommittedRecord(kVolumeId).in_sync_replica_ids(),
              testing::Not(testing::Contains(stale_replica_id)));
  server0_.ClearFaults();
  FinishRequest(read);
}

TEST_F(RecoveryTest, OpenByAHostThatIsThenLostDoesNotHideARollback) {
  EjectServer1();
  world_.RunFor(2s);
  const SparseImage snapshot = server0_.medium(0).TakeSnapshot();
  Write();
  world_.RunFor(20s);
  world_.controller().Crash();
  host0_.Crash();
  world_.ReplaceDisk(server0_, 0, snapshot);
  server0_.Start();
  host0_.Start();  // It sets no flag until etcd confirms its state file.
  world_.RunFor(5s);
  host0_.LosePower();
  world_.controller().Start();
  world_.RunFor(10s);
  AttachToHost1(AttachKind::kTakeover);
  EXPECT_TRUE(KeepsWaiting(StartRead()));
}

TEST_F(RecoveryTest, RollbackOfAFailedWriteThatAReadReturnedIsDetected) {
  EjectServer1();
  world_.RunFor(20s);
  world_.SetBlocked(server0_, world_.controller(), true);
  const SparseImage snapshot = server0_.medium(0).TakeSnapshot();
  server0_.SetFault(FailFault{OperationFilter::kWrites});
  const Request failed_write = StartWrite();
  ASSERT_FALSE(KeepsWaiting(failed_write));
  ASSERT_FALSE(failed_write->status->ok());
  server0_.ClearFaults();  // Its store retries the write, which then becomes visible.
  Read();
  world_.ReplaceDisk(server0_, 0, snapshot);
  server0_.Start();
  EXPECT_TRUE(KeepsWaiting(StartRead()));
}

TEST_F(RecoveryTest, PeerExposesARollbackWhoseMarksWereLostWithTheHost) {
  Write();
  world_.RunFor(20s);
  const SparseImage snapshot = server0_.medium(0).TakeSnapshot();
  Write();
  host0_.LosePower();
  world_.ReplaceDisk(server0_, 0, snapshot);
  server0_.Start();
  AttachToHost1(AttachKind::kTakeover);
  Read();
  ExpectEqualReplicas();
}

TEST_F(RecoveryTest, TakeoverKeepsAReplicaThatWasWrittenAfterItsServerRestarted) {
  Write();
  server1_.Crash();
  server1_.Start();
  Write();
  host0_.LosePower();
  AttachToHost1(AttachKind::kTakeover);
  Read();
  EXPECT_THAT(ListEjections(), testing::IsEmpty());
}

TEST_F(RecoveryTest, WriteOfAnInterruptedAttachDoesNotHideARollback) {
  const ByteRange second_block{kBlockSize, kBlockSize};
  Write();
  world_.RunFor(20s);
  const SparseImage snapshot = server0_.medium(0).TakeSnapshot();
  Write();
  world_.controller().Crash();
  host0_.LosePower();
  world_.ReplaceDisk(server0_, 0, snapshot);
  server0_.Start();
  world_.RunFor(1s);
  world_.SetBlocked(server0_, world_.controller(), true);
  world_.controller().Start();
  server1_.SetFault(kConstantDelay);
  AttachToHost1(AttachKind::kTakeover);
  StartWrite(second_block);
  ASSERT_TRUE(world_.WaitUntil([&] { return GetStatus().wait_reason().ends_with("membership record"); }));
  world_.RunFor(100ms);
  host1_.LosePower();
  server1_.LosePower();
  for (SimulatedNode* node : std::initializer_list<SimulatedNode*>{&server1_, &host1_}) node->Start();
  ASSERT_TRUE(world_.WaitUntil([&] { return host1_.FindAttachment(kVolumeId) != nullptr; }));
  Read();
  EXPECT_THAT(ListEjections(), testing::ElementsAre(testing::StartsWith("server0")));
}

TEST_F(RecoveryTest, DetachDuringARejoinKeepsTheMarksThatExposeARollback) {
  EjectServer1();
  world_.RunFor(100ms);
  world_.SetBlocked(world_.controller(), host0_, true);
  server1_.ClearFaults();
  const pb::VolumeRecord& volume = world_.GetVolumeRecord(kVolumeId);
  ASSERT_TRUE(world_.WaitUntil([&] { return volume.membership().in_sync_replica_ids_size() == 2; }));
  const SparseImage snapshot = server1_.medium(0).TakeSnapshot();
  world_.SetBlocked(server1_, world_.controller(), true);
  Write();
  server0_.SetFault(FreezeFault{});
  world_.controller().UpdateVolume(kVolumeId, BeginDetach);
  world_.SetBlocked(world_.controller(), host0_, false);
  ASSERT_TRUE(world_.WaitUntil([&] { return volume.owner_host().empty(); }));
  server0_.Crash();
  world_.ReplaceDisk(server1_, 0, snapshot);
  server1_.Start();
  AttachToHost1(AttachKind::kGuest);
  ExpectReadToWaitForServer0();
}

TEST_F(RecoveryTest, DetachDuringARestartKeepsTheMarksUntilEtcdAnswers) {
  EjectServer1();
  world_.RunFor(2s);
  world_.SetBlocked(server0_, world_.controller(), true);
  const SparseImage snapshot = server0_.medium(0).TakeSnapshot();
  Write();
  world_.SetBlocked(host0_, world_.controller(), true);
  world_.ReplaceDisk(server0_, 0, snapshot);
  RestartHost();
  world_.controller().UpdateVolume(kVolumeId, BeginDetach);
  world_.RunFor(3s);
  world_.SetBlocked(host0_, world_.controller(), false);
  ASSERT_TRUE(world_.WaitUntil([&] { return world_.GetVolumeRecord(kVolumeId).owner_host().empty(); }));
  server0_.Start();
  AttachToHost1(AttachKind::kGuest);
  EXPECT_TRUE(KeepsWaiting(StartRead()));
}

class DisconnectedGuestTest : public Scenario {
 protected:
  // host1 is left attached for repair, with a slow write of its former guest in flight.
  void SetUp() override {
    static constexpr ByteRange kLargeRange{0, 128 * kKiB};
    world_.RunFor(2s);
    host0_.LosePower();
    for (SimulatedServer* server : {&server0_, &server1_}) {
      server->SetExtraLatency(0, [](const SimulatedDiskOperation& operation) -> Duration {
        if (operation.kind != SimulatedDiskOperation::Kind::kWrite) return 0ms;
        return operation.range.length >= kLargeRange.length ? 400ms : 100ms;
      });
    }
    AttachToHost1(AttachKind::kTakeover);
    ASSERT_TRUE(world_.WaitUntil([&] { return GetStatus().wait_reason().ends_with("membership record"); }));
    const Request write = StartWrite(kLargeRange);
    world_.RunFor(1ms);
    // The host misses the detach, and keeps its mirror.
    world_.controller().UpdateVolume(kVolumeId, [&](pb::VolumeRecord& volume, uint64_t unix_milliseconds) {
      BeginDetach(volume, unix_milliseconds);
      FinishTransition(volume, volume.assignment_sequence(), unix_milliseconds);
      EXPECT_TRUE(AssignHost(volume, host1_.name(), AttachKind::kRepair, unix_milliseconds).ok());
    });
    world_.RunFor(10ms);
    ASSERT_TRUE(absl::IsCancelled(write->status.value_or(absl::OkStatus())));
  }

  std::string ForwardRead() {
    std::optional<std::string> content;
    world_.FindOwner(kVolumeId)->product().ServeForwardedRead(kBlock, [&](absl::StatusOr<BufferList> data) {
      content = data.ok() ? std::string(data->front().span().begin(), data->front().span().end()) : "";
    });
    EXPECT_TRUE(world_.WaitUntil([&] { return content.has_value(); }));
    return content.value_or("");
  }
};

TEST_F(DisconnectedGuestTest, WriteDoesNotLandAfterAForwardedRead) {
  // Keeps the repair attachment, and lets it start serving.
  world_.controller().Crash();
  ASSERT_TRUE(world_.WaitUntil([&] { return GetStatus().state() != pb::AttachmentStatus::OPENING; }));
  const std::string content = ForwardRead();
  EXPECT_EQ(content.size(), kBlockSize);
  world_.RunFor(1s);
  EXPECT_TRUE(content == ForwardRead());
}

TEST_F(DisconnectedGuestTest, WriteDoesNotLandAfterTheNextGuestHasRead) {
  world_.AttachVolume(kVolumeId, host1_, AttachKind::kGuest);
  world_.RunFor(10ms);
  Read();
  world_.RunFor(1s);
  Read();
}

TEST_F(RecoveryTest, ReadMakesDivergedReplicasAgree) {
  DivergeReplicas();
  Read();
  CheckStoredReplicas(world_, {kVolumeId});
}

TEST_F(RecoveryTest, ReadBeforeTheCommitIsRepeatedIfAnotherReplicaIsKept) {
  DivergeReplicas();
  server1_.SetFault(FreezeFault{});
  const Request read = StartRead();
  world_.RunFor(100ms);
  server0_.SetFault(FreezeFault{OperationFilter::kWrites});
  EXPECT_TRUE(KeepsWaiting(read, 2s));
  server1_.ClearFaults();
  FinishRequest(read);
  EXPECT_THAT(ListEjections(), testing::ElementsAre(testing::StartsWith("server0")));
  Read();
}

TEST_F(RecoveryTest, DivergedReplicasAreReconciledInTheBackground) {
  DivergeReplicas();
  ExpectEqualReplicas();
  EXPECT_THAT(ListEjections(), testing::IsEmpty());
}

class ReadOnlyAttachTest : public Scenario {};

// The read's result is invalid, since it precedes the open of server0. The mirror has committed, but holds
// guests.
TEST_F(ReadOnlyAttachTest, CancelsAnEarlyReadThatWouldBeRepeated) {
  Write();
  const SparseImage snapshot = server1_.medium(0).TakeSnapshot();
  Write();
  world_.RunFor(15s);
  server0_.SetFault(ReadOnlyFault{});
  server1_.SetExtraLatency(0, [](const SimulatedDiskOperation& operation) {
    return operation.kind == SimulatedDiskOperation::Kind::kWrite ? 200ms : 0ms;
  });
  world_.controller().Crash();  // Its confirmation of the record would release the read.
  RestartHost();
  const Request read = StartRead();
  ASSERT_TRUE(world_.WaitUntil([&] { return GetStatus().wait_reason().ends_with("membership record"); }));
  world_.RunFor(20ms);
  world_.ReplaceDisk(server1_, 0, snapshot);
  server1_.Start();
  ASSERT_TRUE(
      world_.WaitUntil([&] { return GetStatus().wait_reason().ends_with("another one is in sync"); }));
  ASSERT_FALSE(read->status);

  Attachment& attachment = world_.FindOwner(kVolumeId)->product();
  ASSERT_EQ(attachment.StartRemoval(attachment.assignment().sequence()), absl::OkStatus());
  ASSERT_FALSE(KeepsWaiting(read));
  world_.controller().Start();
  world_.controller().UpdateVolume(kVolumeId, BeginDetach);
  EXPECT_TRUE(world_.WaitUntil([&] { return world_.GetVolumeRecord(kVolumeId).owner_host().empty(); }));
  EXPECT_FALSE(read->status.value_or(absl::OkStatus()).ok());
}

}  // namespace
}  // namespace sidewinder
