#include "policy/replica_loss.h"
#include "protocol/messages.h"
#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

// The replica on server0 is declared lost, although its disk is intact. No server can take a replacement.
class LostReplicaTest : public Scenario {
 protected:
  LostReplicaTest() : Scenario({.server_count = 2, .disk_bytes_per_second = 50 * kMiB}) {}

  void SetUp() override {
    world_.RunFor(2s);
    Write();
    world_.RunFor(2s);
    for (const SimulatedServer& server : world_.servers())
      world_.controller().SetServerDraining(server.name(), true);
  }

  const pb::VolumeRecord& GetVolume() { return world_.GetVolumeRecord(kVolumeId); }

  bool DeclareLost(int layout_index) {
    bool is_accepted = false;
    world_.controller().UpdateVolume(kVolumeId, [&](pb::VolumeRecord& volume, uint64_t unix_milliseconds) {
      is_accepted =
          AcceptReplicaLoss(volume, volume.layout().replicas(layout_index).replica_id(), unix_milliseconds);
    });
    return is_accepted;
  }

  void DeclareServer0LostWithTheHost() {
    host0_.LosePower();
    server0_.SetPaused(true);
    ASSERT_TRUE(DeclareLost(0));
  }

  // etcd does not learn of the ejection. server1 gets the last write, and lacks earlier ones.
  void StartResyncOfServer1() {
    world_.SetBlocked(host0_, world_.controller(), true);
    EjectServer1();
    for (uint64_t index = 0; index < 64; ++index) Write({index * kMiB, kMiB});
    server1_.ClearFaults();
    ASSERT_TRUE(world_.WaitUntil([&] { return GetStatus().replicas(1).resync_copied_bytes() > 0; }));
    Write({100 * kMiB, kBlockSize});
    ASSERT_GT(GetStatus().replicas(1).resync_remaining_bytes(), kMiB);
  }
};

TEST_F(LostReplicaTest, HalfResyncedReplicaIsNotServed) {
  StartResyncOfServer1();
  DeclareServer0LostWithTheHost();
  server1_.LosePower();
  server1_.Start();
  AttachToHost1(AttachKind::kTakeover);
  EXPECT_TRUE(KeepsWaiting(StartRead({63 * kMiB, kBlockSize})));
  EXPECT_THAT(GetStatus().wait_reason(), testing::HasSubstr("the resync of server1 did not finish"));
}

TEST_F(LostReplicaTest, HalfResyncedReplicaIsNotServedAfterARestoreOfEtcd) {
  const EtcdContent snapshot = world_.controller().etcd();
  StartResyncOfServer1();
  host0_.LosePower();
  world_.controller().RestoreEtcd(snapshot);
  ASSERT_TRUE(world_.WaitUntil([&] { return world_.controller().AreVolumesVerified(); }));
  DeclareServer0LostWithTheHost();
  AttachToHost1(AttachKind::kTakeover);
  EXPECT_TRUE(KeepsWaiting(StartRead({63 * kMiB, kBlockSize})));
}

TEST_F(LostReplicaTest, EmptyReplacementIsNotServedAfterARestoreOfEtcd) {
  world_.ReplaceDisk(server1_, 0, {});
  server1_.Start();
  Write();
  world_.RunFor(1s);
  host0_.LosePower();
  world_.controller().SetServerDraining(server1_.name(), false);
  ASSERT_TRUE(world_.WaitUntil([&] { return GetVolume().layout().replicas_size() == 3; }));
  world_.controller().RestoreEtcd(world_.controller().etcd());
  ASSERT_TRUE(world_.WaitUntil([&] { return world_.controller().AreVolumesVerified(); }));
  DeclareServer0LostWithTheHost();
  ASSERT_TRUE(DeclareLost(1));
  AttachToHost1(AttachKind::kTakeover);
  EXPECT_TRUE(KeepsWaiting(StartRead()));
}

// Seed 83042541. Only the destroyed disk knew that the ejection was never committed.
TEST_F(LostReplicaTest, DeclarationEndsTheWaitForTheDestroyedSurvivorOfAPreparedEjection) {
  for (const SimulatedServer& server : world_.servers())
    world_.controller().SetServerDraining(server.name(), false);
  server1_.SetFault(FreezeFault{});
  StartWrite();
  ASSERT_TRUE(world_.WaitUntil([&] { return GetStatus().mirror_counters().prepared_ejection_count() > 0; }));
  world_.RunFor(20ms);
  host0_.LosePower();
  server0_.LosePower();
  server0_.Start();
  AttachToHost1(AttachKind::kTakeover);
  ASSERT_TRUE(world_.WaitUntil([&] { return GetStatus().replicas(0).is_connected(); }));
  world_.ReplaceDisk(server0_, 0, {});
  server0_.Start();
  ASSERT_TRUE(world_.WaitUntil([&] { return GetStatus().replicas(0).is_missing(); }));
  server1_.ClearFaults();
  world_.RunFor(10s);
  const uint64_t revision = GetVolume().layout().revision();
  const Request read = StartRead();
  EXPECT_TRUE(KeepsWaiting(read));
  EXPECT_FALSE(GetStatus().replicas(1).is_excluded()) << "declare-lost must list the volume as uncertain";
  EXPECT_EQ(GetVolume().layout().revision(), revision) << "the planner must not create replicas in a loop";

  ASSERT_TRUE(DeclareLost(0));
  FinishRequest(read);
}

TEST_F(LostReplicaTest, ReturnedReplicaIsNeverOpenedAgain) {
  DeclareServer0LostWithTheHost();
  server0_.SetPaused(false);
  AttachToHost1(AttachKind::kTakeover);
  Write();
  EXPECT_FALSE(world_.WaitUntil([&] { return GetStatus().replicas(0).is_connected(); }, 10s));
  EXPECT_EQ(GetVolume().layout().lost_replica_ids_size(), 1);
  EXPECT_THAT(GetVolume().membership().in_sync_replica_ids(),
              testing::ElementsAre(GetVolume().layout().replicas(1).replica_id()));
}

TEST_F(LostReplicaTest, ReturnedReplicaCannotSurviveAnEjection) {
  DeclareServer0LostWithTheHost();
  server0_.SetPaused(false);
  AttachToHost1(AttachKind::kTakeover);
  Write();
  world_.SetBlocked(host1_, world_.controller(), true);
  world_.SetBlocked(host1_, server1_, true);
  const Request write = StartWrite();
  EXPECT_TRUE(KeepsWaiting(write, 10s)) << "a takeover would serve server1 without this write";
  world_.SetBlocked(host1_, server1_, false);
  FinishRequest(write);
}

TEST_F(LostReplicaTest, HigherRecordOfAReturnedReplicaDoesNotBlockTheAttach) {
  // The ejection of server1 is only prepared, but counts as final once server0 has restarted.
  server1_.SetFault(FreezeFault{});
  StartWrite();
  ASSERT_TRUE(world_.WaitUntil([&] { return GetStatus().mirror_counters().prepared_ejection_count() > 0; }));
  world_.RunFor(20ms);
  DeclareServer0LostWithTheHost();
  server0_.LosePower();
  server0_.Start();
  server1_.ClearFaults();
  AttachToHost1(AttachKind::kTakeover);
  EXPECT_LT(Read(), 2s);
  EXPECT_THAT(ListEjections(), testing::ElementsAre(testing::StartsWith("server0")));
}

TEST_F(LostReplicaTest, HostThatLearnsOfTheDeclarationEjectsWithoutEtcd) {
  server0_.SetPaused(true);
  ASSERT_TRUE(DeclareLost(0));
  ASSERT_TRUE(world_.scheduler().RunUntil([&] { return !GetStatus().replicas(0).is_connected(); }));
  world_.SetBlocked(host0_, world_.controller(), true);
  EXPECT_LT(Write(), 100ms);
  EXPECT_THAT(ListEjections(), testing::ElementsAre(testing::HasSubstr("server0 was declared lost")));
}

TEST_F(LostReplicaTest, RestoreOfEtcdKeepsTheDeclaration) {
  DeclareServer0LostWithTheHost();
  server0_.SetPaused(false);
  world_.controller().RestoreEtcd(world_.controller().etcd());
  ASSERT_TRUE(world_.WaitUntil([&] { return world_.controller().AreVolumesVerified(); }));
  EXPECT_EQ(GetVolume().layout().lost_replica_ids_size(), 1);
}

TEST_F(LostReplicaTest, ReplacedReplicaIsKeptForASalvage) {
  const ReplicaId lost_replica_id = GetVolume().layout().replicas(0).replica_id();
  DeclareServer0LostWithTheHost();
  server0_.SetPaused(false);
  for (const SimulatedServer& server : world_.servers())
    world_.controller().SetServerDraining(server.name(), false);
  AttachToHost1(AttachKind::kTakeover);
  ASSERT_TRUE(world_.WaitUntil([&] { return FindReplica(GetVolume(), lost_replica_id) == nullptr; }));
  world_.RunFor(10s);
  EXPECT_EQ(GetVolume().removed_lost_replicas(0).replica_id(), lost_replica_id);
  EXPECT_THAT(server0_.ListReplicas().replicas(),
              testing::Contains(testing::Property(&pb::StoredReplica::replica_id, lost_replica_id)));
}

}  // namespace
}  // namespace sidewinder
