#include "control/layout_changes.h"
#include "protocol/messages.h"
#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

// The replica on server0 is declared lost, although its disk is intact. No server can take a replacement.
class LostReplicaTest : public Scenario {
 protected:
  LostReplicaTest() : Scenario({.server_count = 2}) {}

  void SetUp() override {
    world_.RunFor(2s);
    Write();
    world_.RunFor(2s);
    for (auto& [name, server] : world_.controller().etcd().servers) server.set_draining(true);
  }

  const pb::VolumeRecord& GetVolume() { return world_.GetVolumeRecord(kVolumeId); }

  bool DeclareLost(int layout_index) {
    bool is_accepted = false;
    world_.controller().UpdateVolume(kVolumeId, [&](pb::VolumeRecord& volume, uint64_t unix_milliseconds) {
      is_accepted =
          MarkReplicaLost(volume, volume.layout().replicas(layout_index).replica_id(), unix_milliseconds);
    });
    return is_accepted;
  }

  void DeclareServer0LostWithTheHost() {
    host0_.LosePower();
    server0_.SetPaused(true);
    ASSERT_TRUE(DeclareLost(0));
  }

  void ReturnServer0AndAttachToHost1() {
    DeclareServer0LostWithTheHost();
    server0_.SetPaused(false);
    world_.RunFor(2s);
    server1_.SetFault(kConstantDelay, /*keeps_disks_healthy=*/true);  // server0 then opens first.
    AttachToHost1(AttachKind::kTakeover);
    Write();
    server1_.ClearFaults();
    world_.RunFor(3s);
    ASSERT_EQ(GetVolume().membership().in_sync_replica_ids_size(), 2);
  }

  void WipeServer1() {
    world_.ReplaceDisk(server1_, 0, {});
    server1_.Start();
  }

  // Makes server0 the survivor of an ejection that etcd does not learn of.
  void EjectServer1AndLoseHost1() {
    world_.SetBlocked(host1_, world_.controller(), true);
    world_.SetBlocked(host1_, server1_, true);
    Write();
    host1_.LosePower();
  }

  void ExpectTakeoverToWaitForServer0() {
    world_.SetBlocked(host0_, server0_, true);
    host0_.Start();
    world_.AttachVolume(kVolumeId, host0_, AttachKind::kTakeover);
    world_.RunFor(3s);
    const Request read = StartRead();
    EXPECT_TRUE(KeepsWaiting(read, 10s));
    world_.SetBlocked(host0_, server0_, false);
    FinishRequest(read);
  }
};

TEST_F(LostReplicaTest, ReturnedReplicaOutlivesItsPeer) {
  ReturnServer0AndAttachToHost1();
  host1_.LosePower();
  WipeServer1();
  ASSERT_TRUE(DeclareLost(1));
  host0_.Start();
  world_.AttachVolume(kVolumeId, host0_, AttachKind::kTakeover);
  world_.RunFor(3s);
  Read();
}

TEST_F(LostReplicaTest, ReplicaReturnsWhileTheAttachWaitsForItsPeer) {
  DeclareServer0LostWithTheHost();
  WipeServer1();
  AttachToHost1(AttachKind::kTakeover);
  const Request read = StartRead();
  EXPECT_TRUE(KeepsWaiting(read, 5s));
  EXPECT_FALSE(DeclareLost(1));
  server0_.SetPaused(false);
  EXPECT_TRUE(KeepsWaiting(read, 5s)) << "server1 may have been the survivor of an ejection";
  ASSERT_TRUE(DeclareLost(1));
  FinishRequest(read);
}

TEST_F(LostReplicaTest, TakeoverWaitsForAReturnedReplicaThatHasTheLatestWrite) {
  ReturnServer0AndAttachToHost1();
  EjectServer1AndLoseHost1();
  ExpectTakeoverToWaitForServer0();
}

TEST_F(LostReplicaTest, SurvivorThatIsStillLostAcknowledgesNoWriteBeforeEtcdHasTheEjection) {
  world_.SetBlocked(host0_, server0_, true);
  ASSERT_TRUE(DeclareLost(0));
  world_.RunFor(1s);
  world_.SetBlocked(host0_, world_.controller(), true);
  world_.SetBlocked(host0_, server0_, false);
  world_.RunFor(900ms);
  ASSERT_EQ(GetVolume().layout().lost_replica_ids_size(), 1);
  world_.SetBlocked(host0_, server1_, true);
  const Request write = StartWrite();
  EXPECT_TRUE(KeepsWaiting(write, 7900ms)) << "a takeover would serve server1 without this write";
  world_.SetBlocked(host0_, world_.controller(), false);
  Write({2 * kMiB, kBlockSize});
  FinishRequest(write);
  EXPECT_EQ(GetVolume().membership().in_sync_replica_ids_size(), 1);
}

TEST_F(LostReplicaTest, AttachHearsAReturnedReplicaThatOpensAfterItsStalePeer) {
  world_.SetBlocked(host0_, world_.controller(), true);
  EjectServer1();
  Write({0, kMiB});
  DeclareServer0LostWithTheHost();
  server1_.ClearFaults();
  server0_.SetPaused(false);
  server0_.SetFault(kConstantDelay, /*keeps_disks_healthy=*/true);
  AttachToHost1(AttachKind::kTakeover);
  Read({0, kMiB});
  world_.RunFor(2s);
  Read({0, kMiB});
}

TEST_F(LostReplicaTest, ReplicaThatOpensAfterTheDecisionIsNotMergedWithItsStalePeer) {
  world_.SetBlocked(host0_, world_.controller(), true);
  EjectServer1();
  DeclareServer0LostWithTheHost();
  server1_.ClearFaults();
  AttachToHost1(AttachKind::kTakeover);
  world_.RunFor(1500ms);
  server0_.SetPaused(false);
  ASSERT_TRUE(world_.WaitUntil([&] { return GetStatus().state() != pb::AttachmentStatus::OPENING; }));
  EXPECT_EQ(world_.GetCommittedRecord(kVolumeId).in_sync_replica_ids_size(), 1);
}

TEST_F(LostReplicaTest, RestoreOfEtcdDoesNotRepeatTheDeclaration) {
  EtcdContent snapshot = world_.controller().etcd();
  pb::VolumeRecord& snapshot_volume = snapshot.volumes.at(kVolumeId);
  ASSERT_TRUE(MarkReplicaLost(snapshot_volume, snapshot_volume.layout().replicas(0).replica_id(), 0));
  ReturnServer0AndAttachToHost1();
  EjectServer1AndLoseHost1();
  world_.controller().RestoreEtcd(snapshot);
  ASSERT_TRUE(world_.WaitUntil([&] { return world_.controller().AreVolumesVerified(); }));
  ExpectTakeoverToWaitForServer0();
}

TEST_F(LostReplicaTest, StreamThatPredatesTheDeclarationDoesNotRevokeIt) {
  server0_.SetPaused(true);
  ASSERT_TRUE(DeclareLost(0));
  EXPECT_FALSE(world_.WaitUntil([&] { return GetVolume().layout().lost_replica_ids().empty(); }, 10s));
}

TEST_F(LostReplicaTest, EjectedReplicaStaysLost) {
  DeclareServer0LostWithTheHost();
  AttachToHost1(AttachKind::kTakeover);
  Write();
  world_.RunFor(1s);
  server0_.SetPaused(false);
  world_.RunFor(10s);
  EXPECT_EQ(GetVolume().layout().lost_replica_ids_size(), 1);
  EXPECT_EQ(GetVolume().membership().in_sync_replica_ids_size(), 1);
}

}  // namespace
}  // namespace sidewinder
