#include "policy/fencing.h"

#include <gtest/gtest.h>

#include "policy/replica_labels.h"
#include "policy/replica_loss.h"
#include "protocol/messages.h"
#include "tests/unit/policy/test_fleet.h"

namespace sidewinder {
namespace {

class FencingTest : public testing::Test {
 protected:
  // Returns whether the grant has quorum mode.
  bool TakeOver(const std::string& host, bool supports_quorum = true) {
    EXPECT_TRUE(AssignHost(volume_, host, AttachKind::kTakeover, kTestTime).ok());
    pb::AcquireVolumeRequest request = MakeAcquireRequest(host, ++session_id_, volume_.generation());
    request.set_supports_quorum(supports_quorum);
    const pb::Grant grant = GrantVolume(volume_, request, kTestTime).value();
    return HasQuorumMode(grant.record(), grant.generation());
  }

  pb::VolumeRecord volume_ = MakeTestVolume();
  uint64_t session_id_ = 0;
};

TEST_F(FencingTest, OnlyCleanGrantAdoptsTheRequestedMode) {
  volume_.mutable_layout()->set_is_quorum_requested(true);
  EXPECT_TRUE(TakeOver("host0"));
  volume_.mutable_layout()->set_is_quorum_requested(false);
  EXPECT_TRUE(TakeOver("host1"));
  volume_.mutable_layout()->set_is_quorum_requested(true);
  EXPECT_FALSE(TakeOver("host0", /*supports_quorum=*/false));
  EXPECT_FALSE(TakeOver("host1"));
}

TEST_F(FencingTest, ReportNeedsTheCurrentVerification) {
  TakeOver("host0");
  volume_.mutable_layout()->set_verification_id(7);
  pb::MembershipRecord record = MakeMembership(volume_.generation(), 2, {1});
  record.set_quorum_generation(volume_.generation());
  record.set_verification_id(0);
  EXPECT_TRUE(absl::IsUnavailable(StoreMembership(volume_, "host0", record)));
  EXPECT_FALSE(IsQuorumEffective(volume_));
  record.set_verification_id(7);
  EXPECT_TRUE(StoreMembership(volume_, "host0", record).ok());
  EXPECT_TRUE(IsQuorumEffective(volume_));
}

TEST_F(FencingTest, DetachStoresNoEjectionThatNeverTookEffect) {
  volume_.mutable_layout()->set_is_quorum_requested(true);
  TakeOver("host0");
  EXPECT_TRUE(StoreDetachReport(volume_, "host0", MakeMembership(volume_.generation(), 2, {1})).ok());
  EXPECT_FALSE(volume_.clean());
  EXPECT_EQ(volume_.membership().in_sync_replica_ids_size(), 2);
  EXPECT_TRUE(TakeOver("host1"));
}

TEST_F(FencingTest, LabelHoldsTheModeBesideTheReplicaCount) {
  volume_.mutable_layout()->set_is_quorum_requested(true);
  for (const int replica_count : {2, 3}) {
    SetReplicaCount(*volume_.mutable_layout(), replica_count);
    const pb::ReplicaLabel label = MakeReplicaLabel(volume_.layout(), volume_);
    EXPECT_NE(label.retiring_mask() & kQuorumRequestedBit, 0);
    EXPECT_EQ(GetLabelReplicaCount(label), replica_count);
  }
}

class QuorumLossTest : public FencingTest {
 protected:
  // The volume has three replicas, and its owner is down.
  QuorumLossTest() {
    pb::VolumeLayout layout = volume_.layout();
    layout.set_is_quorum_requested(true);
    *layout.add_replicas() = MakeTestLocation(3, 2);
    volume_ = MakeVolumeRecord(layout, kTestTime);
    TakeOver("host1");
    fleet_.topology.server_presence_counts.erase("server0");
  }

  LossRisk AssessLoss() const {
    IdList replica_ids;
    replica_ids.Add(1);
    const VolumeHealth health = AssessQueriedVolume(volume_, fleet_.topology, nullptr);
    return AssessReplicaLoss(volume_, health, fleet_.topology, replica_ids);
  }

  FleetSnapshot fleet_ = MakeTestFleet(3);
};

TEST_F(QuorumLossTest, OneReplicaIsNoRisk) {
  EXPECT_EQ(AssessLoss(), LossRisk::kNone);
  volume_.mutable_membership()->mutable_in_sync_replica_ids()->Truncate(2);
  EXPECT_EQ(AssessLoss(), LossRisk::kNone);
  volume_.mutable_membership()->mutable_in_sync_replica_ids()->Truncate(1);
  EXPECT_EQ(AssessLoss(), LossRisk::kLost);
}

TEST_F(QuorumLossTest, SecondReplicaIsUncertain) {
  volume_.mutable_layout()->add_lost_replica_ids(2);
  EXPECT_EQ(AssessLoss(), LossRisk::kUncertain);
  volume_.mutable_layout()->clear_lost_replica_ids();
  fleet_.topology.server_presence_counts.erase("server1");
  EXPECT_EQ(AssessLoss(), LossRisk::kUncertain);
}

TEST_F(QuorumLossTest, UnconfirmedEtcdIsUncertain) {
  fleet_.topology.cluster.mutable_unconfirmed_restart();
  EXPECT_EQ(AssessLoss(), LossRisk::kUncertain);
}

TEST_F(QuorumLossTest, ModeThatIsOnlyRequestedIsUncertain) {
  TakeOver("host2", /*supports_quorum=*/false);
  EXPECT_EQ(AssessLoss(), LossRisk::kUncertain);
}

TEST_F(QuorumLossTest, OwnerThatRunsAndDoesNotServeIsUncertain) {
  TakeOver("host0");
  EXPECT_EQ(AssessLoss(), LossRisk::kUncertain);
}

TEST(FencingModeTest, OnlyTwoNamesAreValid) {
  EXPECT_TRUE(ParseFencingMode("quorum").value());
  EXPECT_FALSE(ParseFencingMode("all").value());
  for (const char* name : {"", "Quorum", "etcd"})
    EXPECT_TRUE(absl::IsInvalidArgument(ParseFencingMode(name).status()));
}

}  // namespace
}  // namespace sidewinder
