// Restores of etcd to a layout that lacks the replica with the latest writes.
#include "protocol/messages.h"
#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

class RestoredLayoutTest : public Scenario {
 protected:
  RestoredLayoutTest() : Scenario({.server_count = 3}) {}

  const pb::VolumeRecord& GetVolume() { return world_.GetVolumeRecord(kVolumeId); }

  void SetPartitioned(SimulatedNode& first, SimulatedNode& second, bool is_partitioned) {
    world_.SetBlocked(first, second, is_partitioned);
    world_.SetBlocked(second, first, is_partitioned);
  }

  // A restart keeps only server2's replica, whose rejoin only etcd has stored. It then holds the only copy of
  // an acknowledged write, and stops together with the host.
  void LoseSurvivorOfAnUnstoredRejoin() {
    world_.SetBlocked(host0_, server2_, true);
    world_.controller().MoveReplica(kVolumeId, GetVolume().layout().replicas(1).replica_id());
    ASSERT_TRUE(world_.WaitUntil([&] { return GetStatus().replicas_size() == 3; }));
    world_.SetBlocked(world_.controller(), host0_, true);
    world_.SetBlocked(host0_, server2_, false);
    ASSERT_TRUE(world_.WaitUntil([&] { return GetVolume().membership().in_sync_replica_ids_size() == 3; }));
    host0_.Crash();
    world_.SetBlocked(world_.controller(), host0_, false);
    world_.SetBlocked(host0_, server0_, true);
    world_.SetBlocked(host0_, server1_, true);
    host0_.Start();
    world_.RunFor(200ms);
    world_.SetBlocked(host0_, world_.controller(), true);
    Write();
    host0_.LosePower();
    server2_.Crash();
  }

  // server0 keeps a prepared ejection of `server`, but is then the replica that is ejected.
  void EjectServer0AfterAPreparedEjection(SimulatedServer& server) {
    server.SetFault(FreezeFault{});
    const Request write = StartWrite();
    world_.RunFor(world_.config().mirror.stall_timeout - 20ms);
    server0_.LosePower();
    server.ClearFaults();
    FinishRequest(write);
    Write();
  }

  // The world reports stale data as a violation.
  void ReadOnHost1() {
    ASSERT_TRUE(world_.admin().FinishRestore());
    AttachToHost1(AttachKind::kTakeover);
    Read();
  }

  void ExpectVerificationToWaitForServer2() {
    EXPECT_FALSE(world_.WaitUntil([&] { return world_.controller().AreVolumesVerified(); }, 30s));
    server2_.Start();
    ReadOnHost1();
  }

  SimulatedServer& server2_ = world_.servers()[2];
};

TEST_F(RestoredLayoutTest, WaitingAttachStillNeedsAGrantedSurvivorThatADeclaredRestoreOmits) {
  Write();
  world_.RunFor(2s);
  const EtcdContent snapshot = world_.controller().etcd();
  LoseSurvivorOfAnUnstoredRejoin();
  AttachToHost1(AttachKind::kTakeover);
  const Request read = StartRead();
  EXPECT_TRUE(KeepsWaiting(read, 2s));
  SetPartitioned(host1_, world_.controller(), true);
  world_.controller().RestoreEtcd(snapshot);
  world_.RunFor(2s);
  world_.AttachVolume(kVolumeId, host1_, AttachKind::kTakeover);
  SetPartitioned(host1_, world_.controller(), false);
  EXPECT_TRUE(KeepsWaiting(read));
}

TEST_F(RestoredLayoutTest, DeclaredRestoreWaitsForAServerThatTheSnapshotDoesNotUse) {
  Write();
  world_.RunFor(2s);
  const EtcdContent snapshot = world_.controller().etcd();
  LoseSurvivorOfAnUnstoredRejoin();
  world_.controller().RestoreEtcd(snapshot);
  ExpectVerificationToWaitForServer2();
}

TEST_F(RestoredLayoutTest, DeclaredRestoreWaitsForADiskThatFailedToMount) {
  Write();
  world_.RunFor(2s);
  const EtcdContent snapshot = world_.controller().etcd();
  LoseSurvivorOfAnUnstoredRejoin();
  world_.controller().RestoreEtcd(snapshot);
  // The world restarts a server after a failed mount, so the fault is set again before the next event.
  const auto is_verified = [&] {
    if (server2_.GetReport().disks(0).disk_id() != 0) {
      server2_.Crash();
      server2_.Start();
      server2_.SetFault(FailFault{});
    }
    return world_.controller().AreVolumesVerified();
  };
  server2_.Start();
  server2_.SetFault(FailFault{});
  EXPECT_FALSE(world_.scheduler().RunUntil(is_verified, 30s));
  server2_.Crash();
  server2_.Start();
  ReadOnHost1();
}

TEST_F(RestoredLayoutTest, DeclaredRestoreWaitsForTheSuspectOfAPreparedEjection) {
  Write();
  world_.RunFor(2s);
  const EtcdContent snapshot = world_.controller().etcd();
  server1_.Crash();
  Write();
  world_.controller().MoveReplica(kVolumeId, GetVolume().layout().replicas(1).replica_id());
  world_.RunFor(10s);
  EjectServer0AfterAPreparedEjection(server2_);
  host0_.LosePower();
  server2_.Crash();
  server0_.Start();
  server1_.Start();
  world_.controller().RestoreEtcd(snapshot);
  ExpectVerificationToWaitForServer2();
}

// Every server is running at the attach, and the attach detects the restore.
TEST_F(RestoredLayoutTest, DetectedRestoreNeedsAReplicaThatTheSnapshotLacks) {
  server1_.Crash();
  Write();
  world_.RunFor(2s);
  const EtcdContent snapshot = world_.controller().etcd();
  world_.controller().MoveReplica(kVolumeId, GetVolume().layout().replicas(1).replica_id());
  world_.RunFor(10s);
  EjectServer0AfterAPreparedEjection(server2_);
  for (SimulatedNode* node : std::initializer_list<SimulatedNode*>{&host0_, &host1_, &server2_})
    node->LosePower();
  world_.controller().RollBackEtcd(snapshot);
  for (SimulatedServer& server : world_.servers()) server.Start();
  host1_.Start();
  world_.RunFor(10s);
  ReadOnHost1();
}

TEST_F(RestoredLayoutTest, GrantFromBeforeARestoreDoesNotFlagTheReplacementOfARolledBackReplica) {
  world_.RunFor(2s);
  const EtcdContent snapshot = world_.controller().etcd();
  const SparseImage disk_snapshot = server0_.medium(0).TakeSnapshot();
  Write();
  world_.ReplaceDisk(server0_, 0, disk_snapshot);
  server0_.Start();
  ASSERT_TRUE(world_.WaitUntil([&] { return GetVolume().membership().in_sync_replica_ids_size() == 1; }));
  // host1 gets a grant with the mark that server0 lost, and uses it only after the repair.
  host0_.SetPaused(true);
  for (SimulatedServer& server : world_.servers()) world_.SetBlocked(host1_, server, true);
  SetPartitioned(host0_, world_.controller(), true);
  AttachToHost1(AttachKind::kTakeover);
  world_.RunFor(100ms);
  host1_.SetPaused(true);
  world_.controller().RestoreEtcd(snapshot);
  SetPartitioned(host0_, world_.controller(), false);
  host0_.SetPaused(false);
  ASSERT_TRUE(
      world_.WaitUntil([&] { return world_.GetCommittedRecord(kVolumeId).in_sync_replica_ids_size() == 2; }));
  const pb::MembershipRecord repaired_record = world_.GetCommittedRecord(kVolumeId);
  const auto count_rollbacks = [&] {
    return std::ranges::count_if(world_.mirror_events(), [&](const MirrorEvent& event) {
      return event.kind == MirrorEvent::Kind::kRolledBack && IsInSync(repaired_record, event.replica_id);
    });
  };
  SetPartitioned(host1_, world_.controller(), true);
  for (SimulatedServer& server : world_.servers()) world_.SetBlocked(host1_, server, false);
  host1_.SetPaused(false);
  world_.RunFor(5s);
  EXPECT_EQ(count_rollbacks(), 0);
}

TEST_F(RestoredLayoutTest, DetachWithAnOldStateFileThatNamesADeletedReplicaEnds) {
  Write();
  world_.RunFor(2s);
  const SimulatedHost::StateFiles state_files = host0_.state_files();
  world_.controller().MoveReplica(kVolumeId, GetVolume().layout().replicas(0).replica_id());
  world_.RunFor(10s);
  Write();
  world_.controller().RestoreEtcd(world_.controller().etcd());
  ASSERT_TRUE(world_.WaitUntil([&] { return world_.controller().AreVolumesVerified(); }));
  host0_.Crash();
  host0_.state_files() = state_files;
  world_.SetBlocked(host0_, server1_, true);
  world_.controller().UpdateVolume(kVolumeId, BeginDetach);
  host0_.Start();
  ASSERT_TRUE(world_.WaitUntil([&] { return GetVolume().owner_host().empty(); }));
  ReadOnHost1();
}

TEST_F(RestoredLayoutTest, DeletionWaitsUntilTheRecordHasAVersion) {
  world_.RunFor(2s);
  world_.SetBlocked(world_.controller(), server1_, true);
  world_.controller().MoveReplica(kVolumeId, GetVolume().layout().replicas(1).replica_id());
  ASSERT_TRUE(world_.WaitUntil([&] { return !world_.controller().etcd().tombstones.empty(); }));
  SetPartitioned(host0_, world_.controller(), true);
  world_.RunFor(50ms);  // A report may be in flight.
                        // As rebuilt by a verification.
  world_.controller().UpdateVolume(
      kVolumeId, [](pb::VolumeRecord& volume, uint64_t) { volume.mutable_membership()->clear_generation(); });
  world_.SetBlocked(world_.controller(), server1_, false);
  world_.RunFor(10s);
  EXPECT_EQ(server1_.ListReplicas().replicas_size(), 1);
  SetPartitioned(host0_, world_.controller(), false);
  RestartHost();
  EXPECT_TRUE(world_.WaitUntil([&] { return server1_.ListReplicas().replicas().empty(); }));
}

}  // namespace
}  // namespace sidewinder
