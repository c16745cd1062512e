#include "policy/failure_domains.h"

#include <ctime>

#include "policy/cluster_health.h"
#include "policy/rebalance.h"
#include "tests/unit/policy/modeled_fleet.h"

namespace sidewinder {
namespace {

// Server i goes into rack i / servers_per_rack, and host0 into rack0.
void AssignRacks(FleetSnapshot& fleet, int servers_per_rack) {
  for (int index = 0; index < std::ssize(fleet.topology.servers); ++index)
    EditServer(fleet, index)
        .mutable_registration()
        ->set_failure_domain("rack" + std::to_string(index / servers_per_rack));
  const auto host = std::make_shared<pb::HostRegistration>(*fleet.topology.FindHost("host0"));
  host->set_failure_domain("rack0");
  fleet.topology.hosts["host0"] = host;
}

std::vector<std::string> ListDomainChecks(const FleetSnapshot& fleet) {
  std::vector<std::string> codes;
  for (const auto status = SummarizeFleet(fleet, {}); const auto& check : status.checks()) {
    if (check.code().ends_with("_DOMAIN")) codes.push_back(check.code());
  }
  return codes;
}

std::multiset<std::string> ListReplicaRacks(const FleetSnapshot& fleet, size_t volume_index) {
  std::multiset<std::string> racks;
  for (const pb::ReplicaLocation& replica : fleet.volumes[volume_index]->layout().replicas())
    racks.insert(fleet.topology.FindServer(replica.server())->registration().failure_domain());
  return racks;
}

TEST(FailureDomainsTest, ReplicasThatShareADomainAreReportedAndMovedApartOnce) {
  ModeledFleet model(6);
  model.AddVolume({0, 1}, kGiB, {});
  model.AddVolume({2, 3, 4}, kGiB, {});
  model.RunFor(1min);
  EXPECT_THAT(ListDomainChecks(model.fleet()), testing::IsEmpty());
  AssignRacks(model.fleet(), 2);
  EXPECT_THAT(ListDomainChecks(model.fleet()), testing::ElementsAre("REPLICAS_SHARE_DOMAIN"));
  model.RunFor(1h);
  EXPECT_THAT(model.moves, testing::SizeIs(2));
  EXPECT_EQ(ListReplicaRacks(model.fleet(), 0).count("rack0"), 1);
  EXPECT_THAT(ListReplicaRacks(model.fleet(), 1), testing::ElementsAre("rack0", "rack1", "rack2"));
  EXPECT_THAT(ListDomainChecks(model.fleet()), testing::IsEmpty());
}

TEST(FailureDomainsTest, ReplicaLeavesItsOwnersDomainOnlyIfEnoughOthersExist) {
  ModeledFleet model(6);
  AssignRacks(model.fleet(), 2);
  model.AddVolume({0, 2}, kGiB, {});
  model.AddVolume({0, 2, 4}, kGiB, {});
  model.AddVolume({0, 2}, kGiB, {});
  for (const size_t index : {0, 1}) model.AttachVolume(index, "host0");
  EXPECT_THAT(ListDomainChecks(model.fleet()), testing::ElementsAre("REPLICA_IN_HOST_DOMAIN"));
  model.RunFor(1h);
  EXPECT_THAT(model.moves, testing::SizeIs(1));
  EXPECT_THAT(ListReplicaRacks(model.fleet(), 0), testing::ElementsAre("rack1", "rack2"));
  EXPECT_THAT(ListDomainChecks(model.fleet()), testing::IsEmpty());
}

TEST(FailureDomainsTest, SeparationOfReplicasMayUseTheOwnersDomain) {
  ModeledFleet model(4);
  AssignRacks(model.fleet(), 2);
  model.AddVolume({2, 3}, kGiB, {});
  model.AttachVolume(0, "host0");
  model.RunFor(1h);
  EXPECT_THAT(model.moves, testing::SizeIs(1));
  EXPECT_THAT(ListReplicaRacks(model.fleet(), 0), testing::ElementsAre("rack0", "rack1"));
}

TEST(FailureDomainsTest, RebuildUsesTheOwnersDomainOnlyAsALastResort) {
  pb::VolumeRecord volume = MakeTestVolume(0, 2, 4);
  AttachTestHost(volume, "host0");
  FleetSnapshot fleet = MakeTestFleet(6, 1, {volume});
  AssignRacks(fleet, 2);
  fleet.topology.server_presence_counts.erase("server4");
  std::mt19937_64 random(1);
  const auto place_replica = [&] {
    return Placer(fleet.topology, 2, random).PlaceReplica(MakeReplacementRequest(volume, 2)).value().server();
  };
  for (int attempt = 0; attempt < 20; ++attempt) EXPECT_EQ(place_replica(), "server5");
  fleet.topology.server_presence_counts.erase("server5");
  EXPECT_THAT(place_replica(), testing::AnyOf("server0", "server1"));
}

TEST(FailureDomainsTest, RebalanceMovesNothingIntoTheOwnersDomain) {
  ModeledFleet model(3);
  AssignRacks(model.fleet(), 1);
  for (int index = 0; index < 6; ++index) model.AddVolume({1, 2}, 100 * kGiB, {});
  std::mt19937_64 random(1);
  EXPECT_THAT(PlanRebalance(model.fleet(), 2, 100, random), testing::Not(testing::IsEmpty()));
  for (int index = 0; index < 6; ++index) model.AttachVolume(index, "host0");
  EXPECT_THAT(PlanRebalance(model.fleet(), 2, 100, random), testing::IsEmpty());
}

TEST(FailureDomainsTest, OneDomainCountsAsOneOutageAndASecondOneSuspendsRebuilds) {
  std::vector<pb::VolumeRecord> volumes;
  volumes.reserve(300);
  for (int index = 0; index < 300; ++index)
    volumes.push_back(MakeTestVolume(index, index, (index + 150) % 300));
  FleetSnapshot fleet = MakeTestFleet(300, 1, volumes);
  AssignRacks(fleet, 10);
  const auto stop_server = [&](int index) {
    fleet.topology.server_presence_counts.erase(GetServerName(index));
  };
  for (int index = 0; index < 15; ++index) stop_server(index);
  EXPECT_FALSE(AreRebuildsSuspended(fleet.topology, {}));
  stop_server(15);
  EXPECT_TRUE(AreRebuildsSuspended(fleet.topology, {}));
}

// A pass of over 10 s would restart the leader's outage timers, and so stop every rebuild.
TEST(FailureDomainsTest, LostDomainThatCannotBeRebuiltKeepsAPassShort) {
  for (const int servers_per_rack : {150, 10}) {
    std::vector<pb::VolumeRecord> volumes;
    volumes.reserve(60'000);
    for (int index = 0; index < 60'000; ++index)
      volumes.push_back(MakeTestVolume(index, index % 150, 150 + index / 400));
    FleetSnapshot fleet = MakeTestFleet(300, 24, volumes);
    AssignRacks(fleet, servers_per_rack);
    for (int index = 0; index < servers_per_rack; ++index)
      fleet.topology.server_presence_counts.erase(GetServerName(index));
    // Two racks lack another domain, and 30 lack space.
    RepairPlanner planner({.overcommit_ratio = servers_per_rack == 150 ? 1000 : 0.01}, /*seed=*/1);
    const auto measure_pass = [&](Duration time) {
      const std::clock_t start_time = std::clock();
      EXPECT_THAT(planner.PlanRepairs(fleet, MonotonicTime(time), kTestTime), testing::IsEmpty());
      return (std::clock() - start_time) * 1000 / CLOCKS_PER_SEC;
    };
    const int64_t idle_milliseconds = measure_pass(0s);
    const int64_t due_milliseconds = measure_pass(1h);
    std::cout << "CPU time of a pass: " << idle_milliseconds << " ms before rebuild_delay, "
              << due_milliseconds << " ms after\n";
    EXPECT_LT(due_milliseconds, 6 * idle_milliseconds);
  }
}

}  // namespace
}  // namespace sidewinder
