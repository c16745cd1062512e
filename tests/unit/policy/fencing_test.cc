#include "policy/fencing.h"

#include <gtest/gtest.h>

#include "policy/replica_labels.h"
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

TEST_F(FencingTest, LabelHoldsTheModeBesideTheReplicaCount) {
  volume_.mutable_layout()->set_is_quorum_requested(true);
  for (const int replica_count : {2, 3}) {
    SetReplicaCount(*volume_.mutable_layout(), replica_count);
    const pb::ReplicaLabel label = MakeReplicaLabel(volume_.layout(), volume_);
    EXPECT_NE(label.retiring_mask() & kQuorumRequestedBit, 0);
    EXPECT_EQ(GetLabelReplicaCount(label), replica_count);
  }
}

TEST(FencingModeTest, OnlyTwoNamesAreValid) {
  EXPECT_TRUE(ParseFencingMode("quorum").value());
  EXPECT_FALSE(ParseFencingMode("all").value());
  for (const char* name : {"", "Quorum", "etcd"})
    EXPECT_TRUE(absl::IsInvalidArgument(ParseFencingMode(name).status()));
}

}  // namespace
}  // namespace sidewinder
