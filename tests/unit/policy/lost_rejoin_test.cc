#include "protocol/messages.h"
#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

// etcd acknowledges the rejoin of a move's new replica, and is restored and verified without that replica.
// The host, which is still cut off from the controller, then commits the rejoin and retires the old replica.
class LostRejoinTest : public Scenario {
 protected:
  LostRejoinTest() : Scenario({.server_count = 3}) {}

  void SetUp() override {
    world_.RunFor(2s);
    Write();
    const EtcdContent snapshot = world_.controller().etcd();
    world_.controller().MoveReplica(kVolumeId, GetVolume().layout().replicas(0).replica_id());
    ASSERT_TRUE(world_.scheduler().RunUntil(
        [&] { return GetVolume().membership().in_sync_replica_ids_size() == 3; }, 10s));
    new_replica_id_ = GetVolume().layout().replicas(2).replica_id();
    SetOldServersBlocked(true);
    world_.RunFor(100ms);

    SetControllerBlocked(true);
    world_.controller().RestoreEtcd(snapshot);
    ASSERT_TRUE(world_.WaitUntil([&] { return world_.controller().etcd().cluster.restore_id() != 0; }));
    world_.RunFor(15s);
    world_.admin().DeclareServerLost("server2", /*allows_data_loss=*/true);  // The verification waits for it.
    ASSERT_TRUE(world_.WaitUntil([&] { return world_.controller().AreVolumesVerified(); }));
    ASSERT_EQ(FindReplica(GetVolume(), new_replica_id_), nullptr);

    SetOldServersBlocked(false);
    world_.RunFor(2s);
    ASSERT_TRUE(IsInSync(world_.GetCommittedRecord(kVolumeId), new_replica_id_));
    Write();
  }

  const pb::VolumeRecord& GetVolume() { return world_.GetVolumeRecord(kVolumeId); }

  void SetOldServersBlocked(bool is_blocked) {
    for (SimulatedServer* server : {&server0_, &server1_}) world_.SetBlocked(host0_, *server, is_blocked);
  }

  void SetControllerBlocked(bool is_blocked) {
    for (SimulatedNode* node : std::initializer_list<SimulatedNode*>{&host0_, &world_.servers()[2]}) {
      world_.SetBlocked(*node, world_.controller(), is_blocked);
      world_.SetBlocked(world_.controller(), *node, is_blocked);
    }
  }

  ReplicaId new_replica_id_ = 0;
};

TEST_F(LostRejoinTest, ReportOfTheOwnerHealsTheVolume) {
  SetControllerBlocked(false);
  ExpectEqualReplicas();
}

TEST_F(LostRejoinTest, DetachEndsWithASetThatNamesTheNewReplica) {
  world_.controller().UpdateVolume(kVolumeId, BeginDetach);
  // The mirror stops before it can report its record.
  EXPECT_TRUE(host0_.FindAttachment(kVolumeId)->StartRemoval(GetVolume().assignment_sequence()).ok());
  world_.RunFor(5s);
  // The report precedes the search of server2, which would find the replica too.
  world_.SetBlocked(host0_, world_.controller(), false);
  world_.SetBlocked(world_.controller(), host0_, false);
  world_.RunFor(5s);
  SetControllerBlocked(false);
  ASSERT_TRUE(world_.WaitUntil([&] { return GetVolume().owner_host().empty(); }));
  EXPECT_FALSE(GetVolume().clean());
  EXPECT_TRUE(IsInSync(GetVolume().membership(), new_replica_id_));

  AttachToHost1(AttachKind::kGuest);
  Read();
  ExpectEqualReplicas();
}

}  // namespace
}  // namespace sidewinder
