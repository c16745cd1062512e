#include "controller/operations/restore_operations.h"
#include "policy/fencing.h"
#include "protocol/messages.h"
#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

// The parameter is the replica count.
class QuorumTest : public Scenario, public testing::WithParamInterface<int> {
 protected:
  QuorumTest()
      : Scenario({.server_count = GetParam(),
                  .three_replica_volume_count = GetParam() == 3 ? 1 : 0,
                  .quorum_volume_count = 1}) {}

  const pb::VolumeRecord& GetVolume() { return world_.GetVolumeRecord(kVolumeId); }

  void SetPartitioned(const SimulatedNode& first, const SimulatedNode& second, bool is_partitioned) {
    world_.SetBlocked(first, second, is_partitioned);
    world_.SetBlocked(second, first, is_partitioned);
  }

  // host0 and server0 then reach only each other.
  void SetOwnerIsolated(bool is_isolated) {
    SetPartitioned(host0_, world_.controller(), is_isolated);
    SetPartitioned(server0_, world_.controller(), is_isolated);
    SetPartitioned(host1_, server0_, is_isolated);
    for (const SimulatedServer& server : world_.servers()) {
      if (&server != &server0_) SetPartitioned(host0_, server, is_isolated);
    }
  }

  // Requires an isolated owner. Its new attach commits a record with server0 alone, and waits for etcd.
  void RestartOwnerWithPendingEjection() {
    EXPECT_TRUE(KeepsWaiting(StartWrite(), 10s));
    RestartHost();
    world_.RunFor(10s);
  }

  void SwitchMode(bool is_quorum) {
    world_.admin().SetFencingMode(kVolumeId, is_quorum);
    ASSERT_TRUE(world_.WaitUntil([&] { return IsQuorumEffective(GetVolume()) == is_quorum; }));
    world_.RunFor(100ms);
  }

  void CrashAllButServer0() {
    for (SimulatedServer& server : world_.servers()) {
      if (&server != &server0_) server.Crash();
    }
  }
};

TEST_P(QuorumTest, IsolatedOwnerAnswersNothingAfterTakeover) {
  Write();
  SimulatedAttachment& old_owner = *world_.FindOwner(kVolumeId);
  SetOwnerIsolated(true);
  AttachToHost1(AttachKind::kTakeover);
  EXPECT_LT(Write(), 2s);
  EXPECT_THAT(ListEjections(), ElementsAre(StartsWith("server0: skipped in quorum mode")));

  std::vector<Request> requests;
  for (const auto kind : {GuestRequest::Kind::kRead, GuestRequest::Kind::kGetAllocation})
    requests.push_back(guest_.SubmitRequest(old_owner, kind, kBlock));
  // It reaches only the skipped replica, whose resync must undo it.
  requests.push_back(guest_.SubmitRequest(old_owner, GuestRequest::Kind::kWrite, {64 * kMiB, kBlockSize}));
  world_.RunFor(30s);
  for (const Request& request : requests) EXPECT_EQ(request->status, std::nullopt);
  EXPECT_THAT(old_owner.product().GetStatus().wait_reason(), HasSubstr("waiting for etcd"));
  Read({64 * kMiB, kBlockSize});

  SetOwnerIsolated(false);
  ExpectEqualReplicas();
  for (const Request& request : requests) EXPECT_NE(request->status, absl::OkStatus());
}

TEST_P(QuorumTest, OwnerThatOnlySendsLeavesTheTakeoverItsReplicas) {
  Write();
  SimulatedAttachment& old_owner = *world_.FindOwner(kVolumeId);
  SetOwnerIsolated(true);
  world_.SetBlocked(host0_, world_.controller(), false);
  const Request write = guest_.SubmitRequest(old_owner, GuestRequest::Kind::kWrite, {kMiB, kBlockSize});
  EXPECT_TRUE(KeepsWaiting(write, 10s));
  ASSERT_EQ(GetVolume().membership().in_sync_replica_ids_size(), GetParam());
  AttachToHost1(AttachKind::kTakeover);
  EXPECT_LT(Write(), 2s);
  SetOwnerIsolated(false);
  ExpectEqualReplicas();
}

TEST_P(QuorumTest, OwnerDoesNotReportASurvivorThatHasStopped) {
  Write();
  SimulatedAttachment& old_owner = *world_.FindOwner(kVolumeId);
  SetOwnerIsolated(true);
  EXPECT_TRUE(
      KeepsWaiting(guest_.SubmitRequest(old_owner, GuestRequest::Kind::kWrite, {kMiB, kBlockSize}), 10s));
  server0_.Crash();
  SetOwnerIsolated(false);
  world_.RunFor(10s);
  ASSERT_EQ(GetVolume().membership().in_sync_replica_ids_size(), GetParam());
  AttachToHost1(AttachKind::kTakeover);
  EXPECT_LT(Read(), 2s);
}

TEST_P(QuorumTest, RestartedOwnerThatOnlySendsLeavesTheTakeoverItsReplicas) {
  Write();
  SetOwnerIsolated(true);
  world_.SetBlocked(host0_, world_.controller(), false);
  RestartOwnerWithPendingEjection();
  ASSERT_EQ(GetVolume().membership().in_sync_replica_ids_size(), GetParam());
  AttachToHost1(AttachKind::kTakeover);
  EXPECT_LT(Write(), 2s);
}

TEST_P(QuorumTest, RestartedOwnerDoesNotReportASurvivorThatHasStopped) {
  Write();
  SetOwnerIsolated(true);
  RestartOwnerWithPendingEjection();
  server0_.Crash();
  SetOwnerIsolated(false);
  world_.RunFor(10s);
  ASSERT_EQ(GetVolume().membership().in_sync_replica_ids_size(), GetParam());
  EXPECT_THAT(host0_.FindAttachment(kVolumeId)->product().GetStatus().wait_reason(), HasSubstr("server0"));
  AttachToHost1(AttachKind::kTakeover);
  EXPECT_LT(Read(), 2s);
}

TEST_P(QuorumTest, RestartedOwnerAnswersNothingAfterTakeover) {
  Write();
  SetOwnerIsolated(true);
  AttachToHost1(AttachKind::kTakeover);
  Write();
  RestartHost();
  ASSERT_TRUE(world_.WaitUntil([&] { return host0_.FindAttachment(kVolumeId) != nullptr; }));
  SimulatedAttachment& old_owner = *host0_.FindAttachment(kVolumeId);
  const Request write = guest_.SubmitRequest(old_owner, GuestRequest::Kind::kWrite, {kMiB, kBlockSize});
  EXPECT_TRUE(KeepsWaiting(guest_.SubmitRequest(old_owner, GuestRequest::Kind::kRead, kBlock)));
  EXPECT_EQ(write->status, std::nullopt);
  SetOwnerIsolated(false);
  ExpectEqualReplicas();
}

TEST_P(QuorumTest, OnlyTheLastEjectionWaitsForEtcd) {
  world_.controller().Crash();
  for (int index = 2; index < GetParam(); ++index) {
    world_.servers()[index].SetFault(FreezeFault{});
    EXPECT_LT(Write(), 2s);
  }
  server1_.SetFault(FreezeFault{});
  const Request write = StartWrite();
  EXPECT_TRUE(KeepsWaiting(write, 10s));
  EXPECT_LT(Read({kMiB, kBlockSize}), 2s);  // A frozen disk's server still confirms reads.
  world_.controller().Start();
  FinishRequest(write);
  EXPECT_EQ(GetVolume().membership().in_sync_replica_ids_size(), 1);
}

TEST_P(QuorumTest, ReadEjectsSilentReplicasOnlyIfItNeedsThem) {
  Write();
  for (int index = 2; index < GetParam(); ++index) {
    world_.servers()[index].SetPaused(true);
    for (int count = 0; count < 200; ++count) EXPECT_LT(Read(), 100ms);
    EXPECT_THAT(ListEjections(), IsEmpty());
  }
  server1_.SetPaused(true);
  EXPECT_LT(Read(), 1200ms);
  EXPECT_THAT(ListEjections(), testing::Contains(StartsWith("server1: it did not confirm a read")));
  EXPECT_LT(Read(), 10ms);
}

TEST_P(QuorumTest, ShortSilenceEjectsNothing) {
  Write();
  for (SimulatedServer& server : world_.servers()) server.SetPaused(&server != &server0_);
  const Request read = StartRead();
  EXPECT_TRUE(KeepsWaiting(read, 950ms));
  for (SimulatedServer& server : world_.servers()) server.SetPaused(false);
  FinishRequest(read);
  world_.RunFor(5s);
  EXPECT_THAT(ListEjections(), IsEmpty());
}

TEST_P(QuorumTest, TakeoverSkipsNoSecondReplica) {
  Write();
  host0_.LosePower();
  server0_.Crash();
  server1_.Crash();
  AttachToHost1(AttachKind::kTakeover);
  const Request read = StartRead();
  EXPECT_TRUE(KeepsWaiting(read));
  server1_.Start();
  FinishRequest(read);
}

TEST_P(QuorumTest, TakeoverWaitsForTheLastInSyncReplica) {
  CrashAllButServer0();
  Write();
  host0_.LosePower();
  server0_.Crash();
  for (SimulatedServer& server : world_.servers()) {
    if (&server != &server0_) server.Start();
  }
  AttachToHost1(AttachKind::kTakeover);
  const Request read = StartRead();
  EXPECT_TRUE(KeepsWaiting(read));
  server0_.Start();
  FinishRequest(read);
}

TEST_P(QuorumTest, DefaultModeNeedsNoEtcdAndSkipsNothing) {
  SwitchMode(/*is_quorum=*/false);
  SetOwnerIsolated(true);
  EXPECT_LT(Write(), 2s);
  AttachToHost1(AttachKind::kTakeover);
  const Request read = StartRead();
  EXPECT_TRUE(KeepsWaiting(read));
  SetOwnerIsolated(false);
  FinishRequest(read);
}

TEST_P(QuorumTest, ModeSurvivesSwitchesAndRestart) {
  SwitchMode(/*is_quorum=*/false);
  SwitchMode(/*is_quorum=*/true);
  world_.controller().Crash();
  RestartHost();
  ASSERT_TRUE(world_.WaitUntil([&] { return host0_.FindAttachment(kVolumeId) != nullptr; }));
  EXPECT_LT(Write(), 2s);
  CrashAllButServer0();
  EXPECT_TRUE(KeepsWaiting(StartWrite()));
}

TEST_P(QuorumTest, RestartBetweenTheStepsOfDisablingKeepsTheVolume) {
  world_.admin().SetFencingMode(kVolumeId, /*is_quorum=*/false);
  ASSERT_TRUE(world_.scheduler().RunUntil([&] { return !IsQuorumEffective(GetVolume()); }, 10s));
  const uint64_t generation = GetVolume().generation();
  server1_.SetPaused(true);  // So that the restart waits for etcd's record.
  RestartHost();
  world_.RunFor(300ms);
  server1_.SetPaused(false);
  WaitUntilSettled();
  EXPECT_EQ(GetVolume().generation(), generation);
}

TEST_P(QuorumTest, OwnerEnablesTheModeAgainAfterRestoreOfEtcd) {
  const EtcdContent snapshot = world_.controller().etcd();
  CrashAllButServer0();
  Write();
  for (SimulatedServer& server : world_.servers()) server.Start();
  WaitUntilSettled();
  world_.controller().RestoreEtcd(snapshot);
  ASSERT_TRUE(world_.WaitUntil([&] { return GetVolume().layout().verification_id() != 0; }));
  WaitUntilSettled();
  EXPECT_TRUE(IsQuorumEffective(GetVolume()));
}

TEST_P(QuorumTest, SupersededOwnerProvesNothingAfterRestoreOfEtcd) {
  Write();
  const EtcdContent snapshot = world_.controller().etcd();
  SimulatedAttachment& old_owner = *world_.FindOwner(kVolumeId);
  SetOwnerIsolated(true);
  AttachToHost1(AttachKind::kTakeover);
  Write();
  host1_.LosePower();
  CrashAllButServer0();
  world_.controller().RestoreEtcd(snapshot);
  world_.controller().StartOperation("declare the restore", DeclareRestore);
  world_.RunFor(1s);
  SetOwnerIsolated(false);
  world_.RunFor(20s);
  EXPECT_FALSE(world_.controller().IsVerified(GetVolume()));
  EXPECT_TRUE(KeepsWaiting(guest_.SubmitRequest(old_owner, GuestRequest::Kind::kRead, kBlock)));
}

TEST_P(QuorumTest, ReturningOwnerDoesNotMakeAFrozenReplicaTheOnlyOne) {
  Write();
  SetOwnerIsolated(true);
  EXPECT_TRUE(KeepsWaiting(StartWrite(), 3s));
  server0_.SetFault(FreezeFault{});
  EXPECT_TRUE(KeepsWaiting(StartWrite(), 2s));
  SetOwnerIsolated(false);
  world_.RunFor(8s);
  server0_.Crash();
  host0_.LosePower();
  AttachToHost1(AttachKind::kTakeover);
  Read();
}

INSTANTIATE_TEST_SUITE_P(ReplicaCounts, QuorumTest, testing::Values(2, 3));

}  // namespace
}  // namespace sidewinder
