#include "mirror/membership/expected_mark.h"

#include <gtest/gtest.h>

namespace sidewinder {
namespace {

constexpr ReplicaId kReplicaId = 7;
constexpr WriteMark kFirstMount{MakeMountId(1, 0), 5};
constexpr WriteMark kLostWrite{MakeMountId(1, 0), 9};
constexpr WriteMark kSecondMount{MakeMountId(2, 0), 3};

pb::MembershipRecord MakeRecord(uint64_t proposal_number, WriteMark mark) {
  pb::MembershipRecord record;
  record.set_proposal_number(proposal_number);
  record.add_in_sync_replica_ids(kReplicaId);
  pb::ReplicaMark& entry = *record.add_marks();
  entry.set_replica_id(kReplicaId);
  *entry.mutable_mark() = EncodeMark(mark);
  return record;
}

class ExpectedMarkTest : public testing::Test {
 protected:
  ExpectedMarkTest() { expected_.Initialize(kLostWrite, MakeRecord(5, kFirstMount)); }

  // Returns whether a disk that lacks kLostWrite counts as rolled back.
  bool OpenOldDisk(const pb::MembershipRecord& record) {
    expected_.HandleOpen({kFirstMount, kSecondMount}, record, kReplicaId);
    return expected_.is_uncovered();
  }

  ExpectedMark expected_;
};

TEST_F(ExpectedMarkTest, EvidenceOfARollbackLastsUntilTheCurrentDiskReturns) {
  EXPECT_TRUE(OpenOldDisk(MakeRecord(6, kFirstMount)));
  EXPECT_FALSE(expected_.Advance(kSecondMount));
  EXPECT_TRUE(OpenOldDisk(MakeRecord(7, kSecondMount)));
  expected_.HandleOpen({kLostWrite}, MakeRecord(5, kFirstMount), kReplicaId);
  EXPECT_FALSE(expected_.is_uncovered());
}

TEST_F(ExpectedMarkTest, OldStateFileDoesNotFlagAReplicaThatRejoinedInALaterMount) {
  EXPECT_FALSE(OpenOldDisk(MakeRecord(6, kSecondMount)));
  EXPECT_EQ(expected_.mark(), kSecondMount);
}

TEST_F(ExpectedMarkTest, LaterMountOfAnAbandonedHistoryProvesNothing) {
  EXPECT_TRUE(OpenOldDisk(MakeRecord(4, kSecondMount)));
}

}  // namespace
}  // namespace sidewinder
