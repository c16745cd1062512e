#include "policy/placement.h"

#include "policy/rebalance.h"
#include "tests/unit/policy/test_fleet.h"

namespace sidewinder {
namespace {

TEST(PlacementTest, FleetIsBalancedAndServersHaveManyPeers) {
  FleetSnapshot fleet = MakeTestFleet(300, 24);
  std::mt19937_64 random(1);
  Placer placer(fleet.topology, 8, random);
  std::map<std::string, std::set<std::string>> peers;
  for (int index = 0; index < 60'000; ++index) {
    PlacementRequest request{.size_bytes = (1 + random() % 10) * 50 * kGiB};
    for (int replica_index = 0; replica_index < 2; ++replica_index) {
      const pb::ReplicaLocation location = placer.PlaceReplica(request).value();
      fleet.topology.CountReplica(location, request.size_bytes, 1);
      request.peer_servers.push_back(location.server());
    }
    ASSERT_NE(request.peer_servers[0], request.peer_servers[1]);
    peers[request.peer_servers[0]].insert(request.peer_servers[1]);
    peers[request.peer_servers[1]].insert(request.peer_servers[0]);
  }
  constexpr double kMeanBytes = 400 * 275.0 * kGiB;
  for (const auto& [name, server] : fleet.topology.servers) {
    EXPECT_NEAR(fleet.topology.GetServerProvisioning(name).bytes, kMeanBytes, 0.02 * kMeanBytes);
    EXPECT_GE(peers[name].size(), 190);
  }
}

TEST(PlacementTest, SkipsEveryUnsuitableServer) {
  FleetSnapshot fleet = MakeTestFleet(9);
  EditServer(fleet, 0).mutable_registration()->set_failure_domain("rack");
  EditServer(fleet, 1).mutable_registration()->set_failure_domain("rack");
  EditServer(fleet, 2).set_draining(true);
  EditServer(fleet, 3).set_lost(true);
  fleet.topology.server_presence_counts.erase("server4");
  EditDisk(fleet, 5).set_state(pb::DiskReport::STALLED);
  EditDisk(fleet, 6).set_allocated_bytes(900 * kGiB);
  fleet.topology.CountReplica(MakeTestLocation(1, 7), 2 * kTiB, 1);
  std::mt19937_64 random(1);
  Placer placer(fleet.topology, 2, random);
  PlacementRequest request{.size_bytes = kGiB, .peer_servers = {"server0"}};
  EXPECT_EQ(placer.PlaceReplica(request)->server(), "server8");
  request.excluded_servers = {"server8"};
  EXPECT_TRUE(absl::IsResourceExhausted(placer.PlaceReplica(request).status()));
}

TEST(PlacementTest, UsesSuspectServersOnlyAsLastResort) {
  FleetSnapshot fleet = MakeTestFleet(4);
  EditServer(fleet, 0).set_is_unreachable_from_hosts(true);
  EditServer(fleet, 1).add_flapping_disk_ids(MakeTestLocation(0, 1).disk_id());
  EditDisk(fleet, 3).set_allocated_bytes(500 * kGiB);
  std::mt19937_64 random(1);
  Placer placer(fleet.topology, 2, random);
  PlacementRequest request{.size_bytes = kGiB, .avoided_servers = {"server2"}};
  for (int index = 0; index < 20; ++index) EXPECT_EQ(placer.PlaceReplica(request)->server(), "server3");
  request.excluded_servers = {"server3"};
  EXPECT_TRUE(placer.PlaceReplica(request).ok());
}

TEST(PlacementTest, AvoidsGrowingAndHotDisks) {
  FleetSnapshot fleet = MakeTestFleet(1, 3);
  EditDisk(fleet, 0, 0).mutable_trend()->add_replicas()->set_expected_growth_mib(300 * kGiB / kMiB);
  EditDisk(fleet, 0, 1).mutable_trend()->set_hot_seconds(10);
  EditDisk(fleet, 0, 2).set_allocated_bytes(200 * kGiB);
  std::mt19937_64 random(1);
  EXPECT_EQ(Placer(fleet.topology, 2, random).PlaceReplica({.size_bytes = kGiB})->disk_index(), 2);
}

TEST(PlacementTest, AvoidsEveryTargetWhoseResyncWasGivenUp) {
  pb::VolumeRecord volume = MakeTestVolume();
  const auto apply_step = [&](RepairStep step) {
    step.volume = std::make_shared<pb::VolumeRecord>(volume);
    ASSERT_TRUE(ApplyRepairStep(volume, step, kTestTime).ok());
  };
  volume.mutable_membership()->mutable_in_sync_replica_ids()->RemoveLast();
  *volume.mutable_status() = MakeServingStatus(volume);
  volume.mutable_status()->mutable_replicas(1)->set_is_resync_stuck(true);
  apply_step({.kind = RepairStep::Kind::kReplace, .replica = MakeTestLocation(3, 2), .old_replica_id = 2});
  apply_step({.kind = RepairStep::Kind::kRemoveStale, .replica = MakeTestLocation(3, 2)});
  EXPECT_THAT(MakeReplacementRequest(volume, 0).avoided_servers, testing::ElementsAre("server1", "server2"));
}

TEST(RebalanceTest, EvensOutAndThenPlansNothing) {
  std::vector<pb::VolumeRecord> volumes;
  for (int index = 0; index < 8; ++index) volumes.push_back(MakeTestVolume(index));
  std::mt19937_64 random(1);
  std::map<std::string, int> target_counts;
  for (const RepairStep& step : PlanRebalance(MakeTestFleet(4, 1, volumes), 2, 100, random)) {
    ++target_counts[step.replica.server()];
    ASSERT_TRUE(ApplyRepairStep(volumes[step.old_replica_id / 10], step, kTestTime).ok());
  }
  EXPECT_THAT(target_counts, testing::ElementsAre(testing::Pair("server2", 4), testing::Pair("server3", 4)));
  EXPECT_THAT(PlanRebalance(MakeTestFleet(4, 1, volumes), 2, 100, random), testing::IsEmpty());
}

TEST(RebalanceTest, RetiringReplicaStillTakesItsSpace) {
  std::vector volumes = {MakeTestVolume(0, 0, 1), MakeTestVolume(1, 2, 3), MakeTestVolume(2, 2, 3)};
  volumes[0].mutable_layout()->set_size_bytes(kTiB);
  volumes[0].mutable_layout()->mutable_replicas(0)->set_retiring(true);
  FleetSnapshot fleet = MakeTestFleet(4, 1, volumes);
  fleet.topology.server_presence_counts.erase("server1");
  std::mt19937_64 random;
  EXPECT_THAT(PlanRebalance(fleet, /*overcommit_ratio=*/1, 10, random), testing::IsEmpty());
  EXPECT_THAT(PlanRebalance(fleet, /*overcommit_ratio=*/2, 10, random), testing::SizeIs(1));
}

}  // namespace
}  // namespace sidewinder
