#include "policy/layout_changes.h"
#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

// An earlier release has started to move both replicas. server0 and server1 are retiring, server2 has joined,
// and host0 cannot reach server3. server4 takes no replica while it drains.
class FourReplicaTest : public Scenario {
 protected:
  FourReplicaTest() : Scenario({.server_count = 5}) {}

  void SetUp() override {
    Write();
    SetDraining("server4", true);
    StartMoveWithThreeInSyncReplicas();
  }

  void SetDraining(const std::string& server, bool is_draining) {
    world_.controller().SetServerDraining(server, is_draining);
  }

  SimulatedServer& server2_ = world_.servers()[2];
  SimulatedServer& server3_ = world_.servers()[3];
};

TEST_F(FourReplicaTest, SecondSurvivorReplacesAFirstThatHangsOnTheRecord) {
  world_.RunFor(20s);
  HangNextWrite(server2_);
  const Request write = StartWrite();
  world_.RunFor(100ms);
  HangNextWrite(server0_);
  EXPECT_LT(FinishRequest(write), 2s);
  EXPECT_THAT(ListEjections(), testing::Contains("server0: it did not store a membership record in time"));
}

TEST_F(FourReplicaTest, SecondSurvivorReplacesAFirstThatMissesTheFinalRecord) {
  server2_.SetPaused(true);
  const Request write = StartWrite();
  world_.RunFor(900ms);
  server0_.SetPaused(true);
  EXPECT_LT(FinishRequest(write), 2s);
}

TEST_F(FourReplicaTest, SurvivorsGetTimeToReceiveTheFinalRecordOfAnOldProposal) {
  uint64_t offset = 0;
  const auto write_with_latency = [&](Duration latency) {
    server2_.SetExtraLatency(0, [latency](const SimulatedDiskOperation&) { return latency; });
    for (int count = 0; count < 60; ++count) {
      StartWrite({offset += kBlockSize, kBlockSize});
      world_.RunFor(50ms);
    }
    return GetStatus().mirror_counters().prepared_ejection_count();
  };
  for (const Duration latency : {300ms, 600ms}) write_with_latency(latency);
  // Some write is always late enough to keep the ejection prepared, and none takes 1 s.
  const uint64_t prepared_count = write_with_latency(900ms);
  ASSERT_GT(prepared_count, 0);
  ASSERT_EQ(write_with_latency(900ms), prepared_count);

  HangNextWrite(server2_);
  const Request write = StartWrite();
  world_.RunFor(990ms);
  server0_.SetPaused(true);
  world_.RunFor(100ms);
  server0_.SetPaused(false);
  FinishRequest(write);
  EXPECT_THAT(ListEjections(), testing::ElementsAre(testing::StartsWith("server2")));
}

TEST_F(FourReplicaTest, RestartSurvivesThreeReplicasThatGoSilentInTurn) {
  world_.SetBlocked(host0_, server3_, false);
  // The retirement of server0 and server1 follows at once.
  ASSERT_TRUE(world_.scheduler().RunUntil(
      [&] { return world_.GetCommittedRecord(kVolumeId).in_sync_replica_ids_size() == 4; }));
  server0_.SetPaused(true);
  RestartHost();
  const Request write = StartWrite();
  world_.RunFor(900ms);
  server1_.SetPaused(true);
  world_.RunFor(500ms);
  server2_.SetPaused(true);
  EXPECT_LT(FinishRequest(write), 2s);
  EXPECT_EQ(world_.GetCommittedRecord(kVolumeId).in_sync_replica_ids_size(), 1);
}

TEST_F(FourReplicaTest, FullLayoutWithThreeRetiringReplicasFreesASlot) {
  world_.controller().UpdateVolume(kVolumeId, [&](pb::VolumeRecord& volume, uint64_t unix_milliseconds) {
    for (pb::ReplicaLocation& replica : *volume.mutable_layout()->mutable_replicas())
      replica.set_retiring(replica.server() != server3_.name());
    RaiseLayoutRevision(volume, unix_milliseconds);
  });
  world_.SetBlocked(host0_, server3_, false);
  world_.RunFor(20s);
  SetDraining("server4", false);
  ExpectEqualReplicas();
  EXPECT_THAT(ListEjections(), testing::IsEmpty());
}

class MoveTest : public Scenario {
 protected:
  MoveTest() : Scenario({.server_count = 3}) {}
};

TEST_F(MoveTest, RejoinOfAnIdleVolumeDoesNotWaitForAFailedDisk) {
  Write();
  world_.RunFor(30s);
  server0_.SetFault(FailFault{});
  const pb::VolumeLayout& layout = world_.GetVolumeRecord(kVolumeId).layout();
  const ReplicaId failed_replica_id = layout.replicas(0).replica_id();
  world_.controller().MoveReplica(kVolumeId, failed_replica_id);
  EXPECT_TRUE(world_.WaitUntil([&] { return layout.replicas(0).replica_id() != failed_replica_id; }, 20s));
}

}  // namespace
}  // namespace sidewinder
