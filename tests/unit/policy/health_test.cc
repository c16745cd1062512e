#include "policy/cluster_health.h"
#include "tests/unit/policy/test_fleet.h"

namespace sidewinder {
namespace {

struct AttachedVolumeTest : testing::Test {
  AttachedVolumeTest() {
    AttachTestHost(volume, "host0");
    status.set_state(pb::AttachmentStatus::HEALTHY);
    for (const ReplicaId replica_id : {1, 2}) {
      pb::AttachmentStatus::Replica& replica = *status.add_replicas();
      replica.set_replica_id(replica_id);
      replica.set_state(pb::AttachmentStatus::Replica::IN_SYNC);
    }
  }

  pb::VolumeRecord volume = MakeTestVolume();
  Topology topology = MakeTestFleet(2).topology;
  pb::AttachmentStatus status;
};

TEST_F(AttachedVolumeTest, OwnerThatCompletesRequestsOutranksMissingHeartbeats) {
  topology.host_presence_counts.clear();
  EXPECT_EQ(AssessVolume(volume, topology).state, pb::admin::Volume::STALLED);
  EXPECT_EQ(AssessVolume(volume, topology, &status).state, pb::admin::Volume::HEALTHY);
  topology.server_presence_counts.clear();
  EXPECT_EQ(AssessVolume(volume, topology, &status).state, pb::admin::Volume::STALLED);
  status.mutable_activity()->set_p99_latency_microseconds(64);
  EXPECT_EQ(AssessVolume(volume, topology, &status).state, pb::admin::Volume::HEALTHY);
}

TEST_F(AttachedVolumeTest, FinishedResyncAddsNoProgressToTheNextOne) {
  status.mutable_replicas(0)->set_resync_copied_bytes(900);
  status.mutable_replicas(1)->set_state(pb::AttachmentStatus::Replica::RESYNCING);
  status.mutable_replicas(1)->set_resync_copied_bytes(1);
  const pb::admin::Volume description = DescribeVolume(volume, topology, &status);
  EXPECT_EQ(description.replicas(0).resync_copied_bytes(), 0);
  EXPECT_EQ(description.replicas(1).resync_copied_bytes(), 1);
}

TEST_F(AttachedVolumeTest, StatusFromBeforeTheEndOfAMoveRaisesNoCheck) {
  volume.mutable_layout()->mutable_replicas(0)->set_retiring(true);
  *volume.mutable_layout()->add_replicas() = MakeTestLocation(3, 2);
  *volume.mutable_membership() = MakeMembership(volume.generation(), 2, {2, 3});
  *volume.mutable_status() = status;
  FleetSnapshot fleet = MakeTestFleet(3, 1, {volume});
  const auto is_degraded =
      testing::Contains(testing::Property(&pb::admin::HealthCheck::code, "VOLUME_DEGRADED"));
  EXPECT_THAT(SummarizeFleet(fleet, {}).checks(), testing::Not(is_degraded));
  fleet.topology.server_presence_counts.erase("server2");
  EXPECT_THAT(SummarizeFleet(fleet, {}).checks(), is_degraded);
}

TEST(DetachedVolumeTest, UncleanVolumeNamesTheReplicaThatItsRebuildWaitsFor) {
  const Topology topology = MakeTestFleet(3).topology;
  pb::VolumeRecord volume = MakeTestVolume();
  volume.add_missing_replica_ids(2);
  EXPECT_EQ(DescribeVolume(volume, topology).wait_reason(), "");
  volume.set_clean(false);
  EXPECT_THAT(DescribeVolume(volume, topology).wait_reason(),
              testing::HasSubstr("server declare-lost server1"));
}

TEST(DiskHealthTest, FullFileSystemIsNoDiskFailure) {
  FleetSnapshot fleet = MakeTestFleet(2);
  EditDisk(fleet, 1).set_state(pb::DiskReport::FAILED);
  EXPECT_EQ(SummarizeFleet(fleet, {}).checks(0).code(), "DISK_FAILED");
  EditDisk(fleet, 1).set_is_being_checked(true);
  EXPECT_EQ(SummarizeFleet(fleet, {}).checks(0).code(), "DISK_BEING_CHECKED");
  EditDisk(fleet, 1).set_is_being_checked(false);
  EditDisk(fleet, 1).set_is_out_of_space(true);
  const pb::admin::ClusterStatus status = SummarizeFleet(fleet, {});
  ASSERT_EQ(status.checks_size(), 1);
  EXPECT_EQ(status.checks(0).code(), "BACKING_STORE_FULL");
}

}  // namespace
}  // namespace sidewinder
