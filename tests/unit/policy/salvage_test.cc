#include "policy/salvage.h"

#include "policy/maintenance.h"
#include "tests/unit/policy/test_fleet.h"

namespace sidewinder {
namespace {

// Replica N is on server N - 1. No server is up, so the volume has no current replica.
class SalvageSourceTest : public testing::Test {
 protected:
  SalvageSourceTest() { *volume_.mutable_layout()->add_replicas() = MakeTestLocation(3, 2); }

  pb::StoredReplica& ListReplica(ReplicaId replica_id) {
    listing_[replica_id].set_replica_id(replica_id);
    return listing_[replica_id];
  }

  // Its resync has begun.
  void ListTarget(ReplicaId replica_id, uint64_t last_in_sync_generation) {
    *ListReplica(replica_id).mutable_record() = MakeMembership(9, 0, {3});
    ListReplica(replica_id).mutable_last_in_sync_version()->set_generation(last_in_sync_generation);
  }

  SalvageSource ChooseSource() { return ChooseSalvageSource(volume_, VolumeHealth(), listing_).value(); }

  pb::VolumeRecord volume_ = MakeTestVolume();
  std::map<ReplicaId, pb::StoredReplica> listing_;
};

TEST_F(SalvageSourceTest, UnopenedCloneIsPreferredToAnUnfinishedReplacement) {
  volume_.add_incomplete_replica_ids(1);
  ListTarget(1, 0);
  ListReplica(2);
  EXPECT_EQ(ChooseSource().location.replica_id(), 1);  // The other one is empty.
  ListReplica(2).set_is_clone(true);
  EXPECT_EQ(ChooseSource().location.replica_id(), 2);
}

TEST_F(SalvageSourceTest, ConsistentReplicaIsPreferredAtEqualAgeAndNamedOtherwise) {
  ListTarget(1, 5);
  *ListReplica(2).mutable_record() = MakeMembership(5, 0, {1, 2, 3});
  EXPECT_EQ(ChooseSource().location.replica_id(), 2);
  EXPECT_THAT(ChooseSource().consistent_servers, testing::IsEmpty());
  ListTarget(1, 6);
  EXPECT_EQ(ChooseSource().location.replica_id(), 1);
  EXPECT_THAT(ChooseSource().consistent_servers, testing::ElementsAre("server1"));
}

TEST_F(SalvageSourceTest, LatestLostReplicaIsChosenAndAnUnlistedOneIsNamed) {
  for (const ReplicaId replica_id : {2, 3}) volume_.mutable_layout()->add_lost_replica_ids(replica_id);
  *ListReplica(1).mutable_record() = MakeMembership(7, 0, {1});
  EXPECT_FALSE(ChooseLostSalvageSource(volume_, listing_).ok());
  *ListReplica(3).mutable_record() = MakeMembership(5, 1, {2, 3});
  EXPECT_THAT(ChooseLostSalvageSource(volume_, listing_)->unlisted_servers, testing::ElementsAre("server1"));
  *ListReplica(2).mutable_record() = MakeMembership(5, 2, {2});
  EXPECT_EQ(ChooseLostSalvageSource(volume_, listing_)->location.replica_id(), 2);
}

TEST(ScrubResultTest, KeptReplicaClearsNoMismatchWhileAnotherCanRejoin) {
  pb::VolumeRecord volume = MakeTestVolume();
  *volume.mutable_layout()->add_replicas() = MakeTestLocation(3, 2);
  pb::ScrubAttachmentReply result;
  result.set_mismatch_bytes(4096);
  StoreScrubResult(volume, result, kTestTime);
  result.Clear();
  result.mutable_request()->set_kept_replica_id(1);
  StoreScrubResult(volume, result, kTestTime);
  EXPECT_TRUE(volume.layout().has_mismatch());
  volume.mutable_membership()->add_in_sync_replica_ids(3);
  StoreScrubResult(volume, result, kTestTime);
  EXPECT_FALSE(volume.layout().has_mismatch());
}

}  // namespace
}  // namespace sidewinder
