#include "policy/layout_changes.h"
#include "policy/replica_loss.h"
#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

class PreparedEjectionTest : public Scenario {
 protected:
  explicit PreparedEjectionTest(const MirrorConfig& mirror = {})
      : Scenario({.server_count = 3, .mirror = mirror}) {}

  // Ends shortly before the commit of the ejection of `server`.
  Request PrepareEjection(SimulatedServer& server) {
    Write();
    const uint64_t prepared_count = GetStatus().mirror_counters().prepared_ejection_count();
    server.SetFault(FreezeFault{});
    Request write = StartWrite();
    world_.RunFor(world_.config().mirror.stall_timeout - 20ms);
    EXPECT_EQ(GetStatus().mirror_counters().prepared_ejection_count(), prepared_count + 1);
    return write;
  }

  // The same for server1, with a write that never reaches it and a host that cannot report to etcd.
  Request PrepareEjectionInAPartition() {
    Write();
    world_.SetBlocked(host0_, server1_, true);
    world_.SetBlocked(host0_, world_.controller(), true);
    Request write = StartWrite();
    world_.RunFor(kHealthyLatency - 20ms);
    EXPECT_EQ(GetStatus().mirror_counters().prepared_ejection_count(), 1);
    return write;
  }

  void CrashHostAndEndPartition() {
    host0_.Crash();
    world_.network().ResetConnections("host0", "server1");
    world_.SetBlocked(host0_, server1_, false);
    world_.SetBlocked(host0_, world_.controller(), false);
  }

  // Leaves server0 with the tentative record and with an acknowledged write that server1 lacks.
  void LoseFinalRecordAndHost() {
    const Request write = PrepareEjectionInAPartition();
    server0_.SetFault(FreezeFault{});
    FinishRequest(write);
    CrashHostAndEndPartition();
    host0_.LosePower();
    server0_.LosePower();
    server0_.Start();
  }

  // A takeover reads the tentative record from a later mount of server0, whose disk is then wiped.
  void ExpectWaitAfterLossOfOpenedSurvivor() {
    world_.RunFor(1s);
    server0_.SetFault(kConstantDelay);
    AttachToHost1(AttachKind::kTakeover);
    ASSERT_TRUE(world_.WaitUntil([&] { return GetStatus().wait_reason().ends_with("membership record"); }));
    world_.ReplaceDisk(server0_, 0, {});
    server0_.Start();
    world_.RunFor(5s);
    world_.admin().DeclareServerLost("server0", /*allows_data_loss=*/false);
    EXPECT_TRUE(KeepsWaiting(StartRead()));
    EXPECT_THAT(GetStatus().wait_reason(), testing::HasSubstr("server0 no longer has the replica"));
  }

  void DeclareReplicaLost(int layout_index) {
    world_.controller().UpdateVolume(kVolumeId, [&](pb::VolumeRecord& volume, uint64_t unix_milliseconds) {
      EXPECT_TRUE(
          AcceptReplicaLoss(volume, volume.layout().replicas(layout_index).replica_id(), unix_milliseconds));
    });
  }

  void ExpectNoEjection() {
    Write();
    WaitUntilSettled();
    EXPECT_THAT(ListEjections(), testing::IsEmpty());
    EXPECT_EQ(GetStatus().ejection_count(), 0);
    ExpectEqualReplicas();
  }
};

TEST_F(PreparedEjectionTest, RestartKeepsTheSuspect) {
  PrepareEjection(server1_);
  RestartHost();
  server1_.ClearFaults();
  ExpectNoEjection();
}

TEST_F(PreparedEjectionTest, WithdrawalSurvivesRestartsOfTheSurvivorAndTheHost) {
  const Request write = PrepareEjection(server1_);
  server1_.ClearFaults();
  FinishRequest(write);
  world_.RunFor(100ms);
  server0_.LosePower();
  server0_.Start();
  RestartHost();
  ExpectNoEjection();
}

class LongStallTimeoutTest : public PreparedEjectionTest {
 protected:
  LongStallTimeoutTest() : PreparedEjectionTest({.stall_timeout = 900ms}) {}
};

TEST_F(LongStallTimeoutTest, SuspectReplacesASurvivorThatOpensLateAndGoesSilent) {
  PrepareEjection(server1_);
  host0_.Crash();
  server0_.Crash();  // The tentative record then counts as final.
  server0_.Start();
  server1_.ClearFaults();
  world_.RunFor(2s);
  server0_.SetFault(SlowFault{400ms, 400ms});
  world_.SetBlocked(host0_, server0_, true);
  host0_.Start();
  const Request write = StartWrite();
  world_.RunFor(590ms);
  world_.SetBlocked(host0_, server0_, false);
  world_.RunFor(450ms);
  server0_.SetPaused(true);
  EXPECT_LT(FinishRequest(write), 2s);
  EXPECT_THAT(ListEjections(), testing::ElementsAre(testing::StartsWith("server0")));
}

TEST_F(PreparedEjectionTest, TakeoverKeepsTheSuspect) {
  PrepareEjection(server1_);
  host0_.LosePower();
  server1_.ClearFaults();
  AttachToHost1(AttachKind::kTakeover);
  ExpectNoEjection();
}

TEST_F(PreparedEjectionTest, AttachDoesNotWaitForASuspectThatARestoreOfEtcdOmits) {
  world_.RunFor(2s);
  const EtcdContent snapshot = world_.controller().etcd();
  const ReplicaId moved_replica_id = world_.GetVolumeRecord(kVolumeId).layout().replicas(1).replica_id();
  world_.controller().MoveReplica(kVolumeId, moved_replica_id);
  world_.RunFor(10s);
  SimulatedServer& server2 = world_.servers()[2];
  PrepareEjection(server2);
  host0_.LosePower();
  world_.ReplaceDisk(server2, 0, {});
  server2.Start();
  world_.controller().RestoreEtcd(snapshot);
  ASSERT_TRUE(world_.admin().FinishRestore("server2"));
  world_.controller().UpdateVolume(kVolumeId, [&](pb::VolumeRecord& volume, uint64_t unix_milliseconds) {
    EXPECT_TRUE(AcceptReplicaLoss(volume, moved_replica_id, unix_milliseconds));
  });
  AttachToHost1(AttachKind::kTakeover);
  Read();
}

TEST_F(PreparedEjectionTest, AttachDoesNotWaitForAJoiningReplicaThatARestoreOfEtcdOmits) {
  world_.RunFor(2s);
  const EtcdContent snapshot = world_.controller().etcd();
  const pb::VolumeRecord& volume = world_.GetVolumeRecord(kVolumeId);
  SimulatedServer& server2 = world_.servers()[2];
  world_.SetBlocked(host0_, server2, true);
  world_.controller().MoveReplica(kVolumeId, volume.layout().replicas(1).replica_id());
  ASSERT_TRUE(world_.WaitUntil([&] { return GetStatus().replicas_size() == 3; }));
  // Only etcd stores the rejoin.
  world_.SetBlocked(world_.controller(), host0_, true);
  world_.SetBlocked(host0_, server2, false);
  ASSERT_TRUE(world_.WaitUntil([&] { return volume.membership().in_sync_replica_ids_size() == 3; }));
  host0_.LosePower();
  world_.ReplaceDisk(server2, 0, {});
  server2.Start();
  AttachToHost1(AttachKind::kTakeover);
  const Request read = StartRead();
  EXPECT_TRUE(KeepsWaiting(read, 1s));
  world_.controller().RestoreEtcd(snapshot);
  ASSERT_TRUE(world_.admin().FinishRestore("server2"));
  FinishRequest(read);
}

TEST_F(PreparedEjectionTest, EjectionCountExposesARestoreOfEtcdThatNoNodeReports) {
  EjectServer1();
  world_.RunFor(2s);
  const pb::VolumeRecord degraded_volume = world_.GetVolumeRecord(kVolumeId);
  server1_.ClearFaults();
  WaitUntilSettled();
  // server0 keeps a record that names only itself, but is then the replica that is ejected.
  const Request write = PrepareEjection(server1_);
  server0_.LoseDiskPower();
  server1_.ClearFaults();
  FinishRequest(write);
  Write();
  host0_.LosePower();
  server1_.Crash();
  world_.SetBlocked(server0_, world_.controller(), true);
  server0_.Start();
  world_.controller().UpdateVolume(kVolumeId,
                                   [&](pb::VolumeRecord& volume, uint64_t) { volume = degraded_volume; });

  AttachToHost1(AttachKind::kTakeover);
  EXPECT_TRUE(KeepsWaiting(StartRead()));
  // The next attach finds only the previous attach's fence on server0.
  host1_.Crash();
  host1_.Start();
  ASSERT_TRUE(world_.WaitUntil([&] { return host1_.FindAttachment(kVolumeId) != nullptr; }));
  const Request read = StartRead();
  EXPECT_TRUE(KeepsWaiting(read));
  server1_.Start();
  FinishRequest(read);
}

TEST_F(PreparedEjectionTest, RestartsDuringABurstEjectNothing) {
  const Workload workload(world_.scheduler(), guest_, {.mean_interval = 10ms});
  for (int restart_index = 0; restart_index < 500; ++restart_index) {
    for (SimulatedServer& server : world_.servers()) server.SetFault(kReferenceBurst, true);
    world_.RunFor(1500ms);
    RestartHost();
    for (SimulatedServer& server : world_.servers()) server.ClearFaults();
    world_.RunFor(1100ms);
    WaitUntilSettled();
  }
  EXPECT_THAT(ListEjections(), testing::IsEmpty());
}

TEST_F(PreparedEjectionTest, CommitDoesNotWaitForTheSurvivorsDisk) {
  const Request write = PrepareEjection(server1_);
  server0_.SetFault(kConstantDelay);
  EXPECT_LT(FinishRequest(write), MirrorConfig{}.stall_timeout + 2ms);
}

TEST_F(PreparedEjectionTest, CommitWaitsUntilTheSurvivorHasReceivedTheFinalRecord) {
  const Request write = PrepareEjection(server1_);
  server0_.SetPaused(true);
  EXPECT_TRUE(KeepsWaiting(write, 300ms));
  server0_.SetPaused(false);
  EXPECT_FALSE(KeepsWaiting(write, 10ms));
}

TEST_F(PreparedEjectionTest, StateFileFromBeforeTheCommitDoesNotRestoreTheSuspect) {
  const Request write = PrepareEjectionInAPartition();
  SimulatedHost::StateFiles state_files = host0_.state_files();
  FinishRequest(write);
  CrashHostAndEndPartition();
  host0_.state_files() = std::move(state_files);
  host0_.Start();
  Read();
  EXPECT_THAT(ListEjections(), testing::SizeIs(2));  // At the commit, and again at the restart.
  ExpectEqualReplicas();
}

TEST_F(PreparedEjectionTest, SurvivorThatLostTheFinalRecordDoesNotRestoreTheSuspect) {
  LoseFinalRecordAndHost();
  AttachToHost1(AttachKind::kTakeover);
  Read();
  EXPECT_EQ(world_.GetCommittedRecord(kVolumeId).ejection_count(), 1);
  ExpectEqualReplicas();
}

TEST_F(PreparedEjectionTest, RestoreOfEtcdAfterALostFinalRecordDoesNotRestoreTheSuspect) {
  const EtcdContent snapshot = world_.controller().etcd();
  LoseFinalRecordAndHost();
  world_.controller().RestoreEtcd(snapshot);
  ASSERT_TRUE(world_.WaitUntil([&] { return world_.controller().AreVolumesVerified(); }));
  const pb::MembershipRecord& record = world_.GetCommittedRecord(kVolumeId);
  const uint64_t old_generation = record.generation();
  world_.AttachVolume(kVolumeId, host1_, AttachKind::kTakeover);
  ASSERT_TRUE(world_.scheduler().RunUntil([&] { return record.generation() > old_generation; }));
  EXPECT_EQ(record.in_sync_replica_ids_size(), 1);
  Read();
  EXPECT_EQ(world_.GetCommittedRecord(kVolumeId).ejection_count(), 1);
  ExpectEqualReplicas();
}

TEST_F(PreparedEjectionTest, FinalRecordThatArrivesAfterATakeoverCommitsNothing) {
  const Request write = PrepareEjectionInAPartition();
  world_.SetBlocked(world_.controller(), host0_, true);
  world_.SetBlocked(host0_, server0_, true);
  world_.RunFor(30ms);
  AttachToHost1(AttachKind::kTakeover);
  world_.RunFor(100ms);
  world_.SetBlocked(host0_, server0_, false);
  ASSERT_FALSE(KeepsWaiting(write));
  EXPECT_FALSE(write->status->ok());
  EXPECT_THAT(ListEjections(), testing::IsEmpty());
}

TEST_F(PreparedEjectionTest, AttachWaitsForADeadSuspectOnlyUntilItIsDeclaredLost) {
  PrepareEjection(server1_);
  host0_.LosePower();
  server1_.LosePower();
  AttachToHost1(AttachKind::kTakeover);
  const Request read = StartRead();
  EXPECT_TRUE(KeepsWaiting(read, 5s));
  DeclareReplicaLost(1);
  FinishRequest(read);
  EXPECT_EQ(GetStatus().ejection_count(), 1);
}

TEST_F(PreparedEjectionTest, AttachThatSawACommittedEjectionWaitsAfterItsSurvivorIsLost) {
  LoseFinalRecordAndHost();
  ExpectWaitAfterLossOfOpenedSurvivor();
}

// The attach cannot tell this history from the previous test's.
TEST_F(PreparedEjectionTest, AttachThatSawAPreparedEjectionWaitsUntilTheLossIsAccepted) {
  PrepareEjection(server1_);
  host0_.LosePower();
  server0_.LosePower();
  server0_.Start();
  server1_.ClearFaults();
  ExpectWaitAfterLossOfOpenedSurvivor();
  world_.admin().DeclareServerLost("server0", /*allows_data_loss=*/true);
  Read();
}

}  // namespace
}  // namespace sidewinder
