#include "policy/etcd_history.h"

#include <gtest/gtest.h>

namespace sidewinder {
namespace {

class EtcdHistoryTest : public testing::Test {
 protected:
  void StartTerm(int64_t revision, bool is_restore = false) {
    SetTermStart(cluster_, BeginTerm(cluster_, is_restore, ++random_), revision);
  }

  pb::ClusterRecord cluster_;
  uint64_t random_ = 0;
};

TEST_F(EtcdHistoryTest, RestartsOfControllersAreNoRestore) {
  StartTerm(10);
  const pb::EtcdPosition position = MakeEtcdPosition(cluster_, 19);
  for (int64_t revision = 20; revision < 1000; ++revision) {
    StartTerm(revision);
    ASSERT_FALSE(ShowsUnrecordedRestore(position, cluster_, revision)) << "revision=" << revision;
  }
}

TEST_F(EtcdHistoryTest, NewWritesDoNotHideARestoreAndItsIdNeverRepeats) {
  StartTerm(10);
  const pb::ClusterRecord snapshot = cluster_;
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    const pb::EtcdPosition position = MakeEtcdPosition(cluster_, 50);
    const uint64_t lost_restore_id = std::exchange(cluster_, snapshot).restore_id();
    StartTerm(20);
    EXPECT_TRUE(ShowsUnrecordedRestore(position, cluster_, 100));
    StartTerm(101, /*is_restore=*/true);
    EXPECT_FALSE(ShowsUnrecordedRestore(position, cluster_, 101));
    EXPECT_NE(cluster_.restore_id(), lost_restore_id);
  }
}

TEST(LastWriteTest, LabelAfterTheLastWriteOfItsTermIsLost) {
  pb::ClusterRecord cluster;
  const auto begin_term = [&](int64_t revision) {
    const uint64_t term_id = BeginTerm(cluster, /*is_restore=*/false, /*random=*/1);
    SetTermStart(cluster, term_id, revision);
    return term_id;
  };
  begin_term(2);
  const pb::EtcdPosition kept = MakeEtcdPosition(cluster, 10);
  const pb::EtcdPosition lost = MakeEtcdPosition(cluster, 11);
  const uint64_t second_id = begin_term(20);
  const pb::EtcdPosition later = MakeEtcdPosition(cluster, 25);
  const uint64_t third_id = begin_term(30);
  EXPECT_FALSE(IsLabelPositionLost(lost, cluster));

  SetLastWriteRevision(cluster, second_id, 10);
  SetLastWriteRevision(cluster, third_id, 35);  // Another controller has written since.
  SetLastWriteRevision(cluster, second_id, 15);
  EXPECT_TRUE(IsLabelPositionLost(lost, cluster));
  EXPECT_FALSE(IsLabelPositionLost(kept, cluster));
  EXPECT_FALSE(IsLabelPositionLost(later, cluster));
  EXPECT_FALSE(IsPositionLost(lost, cluster, 40)) << "a node's position can be that of a deletion";
}

}  // namespace
}  // namespace sidewinder
