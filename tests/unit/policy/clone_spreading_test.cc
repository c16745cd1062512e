#include "policy/clone_spreading.h"

#include "tests/unit/policy/test_fleet.h"

namespace sidewinder {
namespace {

// A fleet with one snapshot, and one copy volume of it that was created at kTestTime.
class CopyVolumeDeletionTest : public testing::Test {
 protected:
  static constexpr SnapshotId kSnapshotId = 77;

  CopyVolumeDeletionTest() {
    source_.mutable_catalog()->add_snapshots()->set_snapshot_id(kSnapshotId);
    copy_.mutable_layout()->set_name(MakeCopyVolumePrefix(GetSourceContentId()) + "0");
  }

  SnapshotId GetSourceContentId() const { return GetContentId(source_, source_.catalog().snapshots(0)); }

  std::vector<std::string> ListDeletedNames(int clone_count, Duration age) const {
    FleetSnapshot fleet = MakeTestFleet(2);
    for (const pb::VolumeRecord& volume : {source_, copy_})
      fleet.volumes.push_back(std::make_shared<pb::VolumeRecord>(volume));
    for (int index = 0; index < clone_count; ++index) {
      pb::VolumeRecord clone = MakeTestVolume(2 + index);
      clone.set_origin_snapshot_id(GetSourceContentId());
      fleet.volumes.push_back(std::make_shared<pb::VolumeRecord>(clone));
    }
    std::vector<std::string> names;
    for (const CopyVolumeStep& step :
         PlanCopyVolumeDeletions(CountClones(fleet, 2), fleet.topology, kTestTime + age / 1ms))
      names.push_back(step.name);
    return names;
  }

  pb::VolumeRecord source_ = MakeTestVolume(0);
  pb::VolumeRecord copy_ = MakeTestVolume(1);
};

TEST_F(CopyVolumeDeletionTest, ExpiresAfterOneDayWithAtMostTwelveClones) {
  EXPECT_THAT(ListDeletedNames(0, 23h), testing::IsEmpty());
  EXPECT_THAT(ListDeletedNames(13, 25h), testing::IsEmpty());
  EXPECT_THAT(ListDeletedNames(12, 25h), testing::ElementsAre(copy_.layout().name()));
}

TEST_F(CopyVolumeDeletionTest, IsNotKeptForAnotherVolumesSnapshotWithTheSameId) {
  source_.mutable_layout()->set_volume_id(99);
  EXPECT_THAT(ListDeletedNames(0, 0s), testing::ElementsAre(copy_.layout().name()));
}

TEST_F(CopyVolumeDeletionTest, IsDeletedOnceEveryReplicaIsLost) {
  pb::VolumeLayout& layout = *copy_.mutable_layout();
  layout.add_lost_replica_ids(layout.replicas(0).replica_id());
  EXPECT_THAT(ListDeletedNames(30, 0s), testing::IsEmpty());
  layout.add_lost_replica_ids(layout.replicas(1).replica_id());
  EXPECT_THAT(ListDeletedNames(30, 0s), testing::ElementsAre(layout.name()));
}

}  // namespace
}  // namespace sidewinder
