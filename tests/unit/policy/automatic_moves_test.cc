#include "policy/automatic_moves.h"

#include <chrono>

#include "policy/cluster_health.h"
#include "policy/rebalance.h"
#include "policy/server_monitor.h"
#include "tests/unit/policy/modeled_fleet.h"

namespace sidewinder {
namespace {

using testing::Each;
using testing::Field;
using testing::IsEmpty;
using testing::SizeIs;

// Each of three pairs of servers gets `count` volumes. Only those of the first pair have `guest`.
ModeledFleet MakePairedFleet(int count, uint64_t size_bytes, const ModeledFleet::Guest& guest) {
  ModeledFleet model(6);
  for (int pair = 0; pair < 3; ++pair) {
    for (int index = 0; index < count; ++index)
      model.AddVolume({2 * pair, 2 * pair + 1}, size_bytes, pair == 0 ? guest : ModeledFleet::Guest());
  }
  return model;
}

TEST(AutomaticMovesTest, GrowingDisksAreRelievedBeforeTheyFill) {
  // The last 15% of a disk last 21 minutes, and the copy of a replica takes longer by then.
  const ModeledFleet::Guest guest{.growth_bytes_per_second = 40 * kMiB};
  ModeledFleet model = MakePairedFleet(3, 400 * kGiB, guest);
  model.RunFor(6h);
  EXPECT_LT(model.max_allocated_fraction, kMaxPlacementAllocatedFraction);
  EXPECT_THAT(model.moves, SizeIs(2));
  EXPECT_THAT(model.moves, Each(Field(&RepairStep::cause, pb::MOVE_CAUSE_FULL_DISK)));

  ModeledFleet paused = MakePairedFleet(3, 400 * kGiB, guest);
  paused.fleet().topology.cluster.set_are_automatic_moves_paused(true);
  paused.RunFor(6h);
  EXPECT_GT(paused.max_allocated_fraction, 1);
}

TEST(AutomaticMovesTest, OvercommitLimitYieldsOnlyToADiskThatWouldFill) {
  ModeledFleet model = MakePairedFleet(5, 400 * kGiB, {.allocated_bytes = 185 * kGiB});
  model.RunFor(1h);
  EXPECT_THAT(model.moves, IsEmpty());
  model.guests[0].growth_bytes_per_second = 5 * kMiB;
  model.RunFor(24h);
  EXPECT_THAT(model.moves, SizeIs(2));
  EXPECT_LT(model.max_allocated_fraction, 1);
}

TEST(AutomaticMovesTest, ShortBurstOfWritesMovesNothing) {
  ModeledFleet model = MakePairedFleet(3, 400 * kGiB, {.allocated_bytes = 230 * kGiB});
  model.RunFor(10min);
  model.guests[0].growth_bytes_per_second = 200 * kMiB;
  model.RunFor(30s);
  model.guests[0].growth_bytes_per_second = 0;
  model.RunFor(10min);
  EXPECT_THAT(model.moves, IsEmpty());
}

TEST(AutomaticMovesTest, DiskThatCannotRunOutOfSpaceKeepsItsReplicas) {
  ModeledFleet model = MakePairedFleet(3, 340 * kGiB, {.allocated_bytes = 340 * kGiB});
  model.RunFor(1min);
  EXPECT_THAT(model.moves, IsEmpty());
}

TEST(AutomaticMovesTest, UsesRoomAboveThePlacementLimit) {
  ModeledFleet model(4);
  for (int index = 0; index < 40; ++index) {
    model.AddVolume({0, 1}, 40 * kGiB, {.allocated_bytes = 0.99 / 40 * kTiB});
    model.AddVolume({2, 3}, 40 * kGiB, {.allocated_bytes = 0.86 / 40 * kTiB});
  }
  model.RunFor(6h);
  EXPECT_THAT(model.moves, SizeIs(4));
}

TEST(AutomaticMovesTest, MovesOneOfThreeReplicas) {
  FleetSnapshot fleet = MakeTestFleet(4);
  for (int index = 0; index < 11; ++index) {
    pb::VolumeLayout layout = MakeTestVolume(index).layout();
    *layout.add_replicas() = MakeTestLocation(10 * index + 3, 2);
    fleet.volumes.push_back(std::make_shared<pb::VolumeRecord>(MakeVolumeRecord(layout, kTestTime)));
    fleet.topology.CountVolume(*fleet.volumes.back(), 1);
  }
  pb::DiskReport& disk = EditDisk(fleet, 0);
  disk.set_allocated_bytes(900 * kGiB);
  disk.add_nonempty_replica_ids(1);
  disk.add_replica_allocated_mib(100 * kGiB / kMiB);
  const std::vector<RepairStep> steps = AutomaticMovePlanner({}, 1).PlanMoves(fleet, {}, kTestTime);
  ASSERT_THAT(steps, SizeIs(1));
  EXPECT_EQ(steps[0].replica.server(), "server3");
}

TEST(AutomaticMovesTest, RebalanceCountsAllocatedSpace) {
  ModeledFleet model = MakePairedFleet(3, 400 * kGiB, {.allocated_bytes = 330 * kGiB});
  model.fleet().topology.cluster.set_are_automatic_moves_paused(true);
  model.RunFor(ModeledFleet::kStep);
  std::mt19937_64 random(1);
  std::set<std::string> sources;
  for (const RepairStep& step : PlanRebalance(model.fleet(), 2, 100, random))
    sources.insert(FindReplica(*step.volume, step.old_replica_id)->server());
  EXPECT_THAT(sources, testing::IsSupersetOf({"server0", "server1"}));
}

TEST(AutomaticMovesTest, HotDisksAreRelievedOnceTheOverloadHasLastedAsLongAsACopy) {
  ModeledFleet model = MakePairedFleet(4, 200 * kGiB, {.allocated_bytes = 100 * kGiB, .iops = 400});
  model.RunFor(15min);
  EXPECT_THAT(model.moves, IsEmpty());
  EXPECT_THAT(SummarizeFleet(model.fleet(), {}).checks(),
              testing::Contains(testing::Property(&pb::admin::HealthCheck::code, "DISK_HOT")));
  model.RunFor(5min);
  const pb::admin::ClusterStatus status = SummarizeFleet(model.fleet(), {});
  ASSERT_THAT(status.moves(), SizeIs(2));
  EXPECT_EQ(status.moves(0).cause(), pb::MOVE_CAUSE_HOT_DISK);
  model.RunFor(6h);
  EXPECT_EQ(model.saturated_disk_count, 0);
  EXPECT_THAT(model.moves, SizeIs(4));
}

TEST(AutomaticMovesTest, ReplicaThatOverloadsAnyDiskStays) {
  ModeledFleet model = MakePairedFleet(1, 200 * kGiB, {.iops = 5000});
  model.RunFor(1h);
  EXPECT_THAT(model.moves, IsEmpty());
}

TEST(AutomaticMovesTest, OverloadedClusterMovesNothing) {
  ModeledFleet model = MakePairedFleet(4, 200 * kGiB, {.iops = 400});
  for (int index = 4; index < 8; ++index) model.guests[index].iops = 400;
  model.RunFor(1h);
  EXPECT_THAT(model.moves, IsEmpty());
}

TEST(AutomaticMovesTest, BurstThatSlowsEveryDiskMovesNothing) {
  ModeledFleet model = MakePairedFleet(4, 200 * kGiB, {.iops = 200});
  for (int index = 4; index < 12; ++index) model.guests[index].iops = 5;
  model.device_latency = 40ms;
  model.RunFor(1h);
  EXPECT_TRUE(IsDiskHot(EditDisk(model.fleet(), 0)));
  EXPECT_THAT(model.moves, IsEmpty());
}

TEST(AutomaticMovesTest, DiskThatIsHotBesideAFrozenPeerKeepsItsReplicas) {
  ModeledFleet model = MakePairedFleet(4, 200 * kGiB, {.iops = 400});
  model.AddVolume({0, 2}, kGiB, {});
  model.AddVolume({1, 2}, kGiB, {});
  EditDisk(model.fleet(), 2).set_state(pb::DiskReport::STALLED);
  model.RunFor(5min);
  EXPECT_THAT(model.moves, IsEmpty());
  EditDisk(model.fleet(), 2).set_state(pb::DiskReport::UP);
  model.RunFor(5min);
  EXPECT_EQ(model.saturated_disk_count, 0);
}

// Guests change their growth and load every hour, and then keep both for long.
TEST(AutomaticMovesTest, MovesEndOnceTheGuestsStopChanging) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    ModeledFleet model(8);
    for (int index = 0; index < 48; ++index)
      model.AddVolume({index % 8, (index + 1 + index / 8) % 8}, 128 * kGiB, {1.0 * kGiB * (random() % 100)});
    for (int hour = 0; hour < 12; ++hour) {
      for (ModeledFleet::Guest& guest : model.guests) {
        guest.growth_bytes_per_second = random() % 16 == 0 ? 8 * kMiB : 0;
        guest.iops = random() % 8 == 0 ? 400 : 20;
      }
      model.RunFor(1h);
    }
    for (ModeledFleet::Guest& guest : model.guests) guest.growth_bytes_per_second = 0;
    model.RunFor(6h);
    const size_t move_count = model.moves.size();
    EXPECT_GT(move_count, 0);
    EXPECT_LT(move_count, model.guests.size());
    EXPECT_LT(model.max_allocated_fraction, 1);
    model.RunFor(30h);  // Longer than any waiting period.
    EXPECT_THAT(model.moves, SizeIs(move_count));
    std::printf("seed=%lu moves=%zu max_allocated_fraction=%.2f\n", seed, move_count,
                model.max_allocated_fraction);
  }
}

TEST(AutomaticMovesTest, MoveThatDoesNotStartIsRetriedOnAnotherDisk) {
  FleetSnapshot fleet = MakeTestFleet(4, 1, {MakeTestVolume()});
  EditServer(fleet, 0).add_flapping_disk_ids(MakeTestLocation(0, 0).disk_id());
  EditDisk(fleet, 0).set_state(pb::DiskReport::STALLED);
  EditDisk(fleet, 3).set_allocated_bytes(100 * kGiB);
  AutomaticMovePlanner planner({}, 1);
  std::vector<std::string> targets;
  for (Duration time = 0s; time < 25s; time += 1s) {
    for (const RepairStep& step : planner.PlanMoves(fleet, MonotonicTime(time), kTestTime))
      targets.push_back(step.replica.server());
  }
  EXPECT_THAT(targets, testing::ElementsAre("server2", "server3"));
}

TEST(AutomaticMovesTest, LastAvailableReplicaOnAFlappingDiskIsLeftToTheRepair) {
  FleetSnapshot fleet = MakeTestFleet(4, 1, {MakeTestVolume()});
  EditServer(fleet, 0).add_flapping_disk_ids(MakeTestLocation(0, 0).disk_id());
  EditDisk(fleet, 1).set_state(pb::DiskReport::STALLED);
  EXPECT_THAT(AutomaticMovePlanner({}, 1).PlanMoves(fleet, {}, kTestTime), IsEmpty());
}

// 60,000 volumes on 7,200 disks. The replicas of each server are `get_percent(server_index)` allocated.
FleetSnapshot MakeFullSizeFleet(auto get_percent) {
  FleetSnapshot fleet = MakeTestFleet(300, 24);
  std::vector<pb::ServerRecord*> servers;
  for (int index = 0; index < 300; ++index) servers.push_back(&EditServer(fleet, index));
  for (int index = 0; index < 60'000; ++index) {
    pb::VolumeLayout layout = MakeTestVolume(100'000 + index).layout();
    for (int slot = 0; slot < 2; ++slot) {
      const int server_index = (index + slot * (1 + index / 300)) % 300;
      pb::ReplicaLocation& replica = *layout.mutable_replicas(slot);
      replica = MakeTestLocation(replica.replica_id(), server_index, (index / 300 + 12 * slot) % 24);
      pb::DiskReport& disk = *servers[server_index]->mutable_report()->mutable_disks(replica.disk_index());
      const uint64_t allocated_bytes = get_percent(server_index) * kGiB;
      disk.add_nonempty_replica_ids(replica.replica_id());
      disk.add_replica_allocated_mib(allocated_bytes / kMiB);
      disk.set_allocated_bytes(disk.allocated_bytes() + allocated_bytes);
    }
    fleet.volumes.push_back(std::make_shared<pb::VolumeRecord>(MakeVolumeRecord(layout, kTestTime)));
    fleet.topology.CountVolume(*fleet.volumes.back(), 1);
  }
  return fleet;
}

// Prints the time of one pass of the leader.
std::vector<RepairStep> TimePass(const char* name, const FleetSnapshot& fleet) {
  const std::clock_t start_time = std::clock();
  EXPECT_THAT(ServerMonitor({}).ObserveFleet(fleet, {}), IsEmpty());
  std::vector<RepairStep> steps = AutomaticMovePlanner({}, 1).PlanMoves(fleet, {}, kTestTime);
  std::printf("%s: %zu moves in %.0f ms of CPU time\n", name, steps.size(),
              1e3 * (std::clock() - start_time) / CLOCKS_PER_SEC);
  return steps;
}

TEST(AutomaticMovesTest, MovesInAFullSizeFleetAreBounded) {
  EXPECT_THAT(TimePass("no full disk", MakeFullSizeFleet([](int) { return 45; })), IsEmpty());
  EXPECT_THAT(TimePass("every disk full", MakeFullSizeFleet([](int) { return 56; })), IsEmpty());
  const FleetSnapshot fleet = MakeFullSizeFleet([](int index) { return index % 2 == 0 ? 56 : 30; });
  const std::vector<RepairStep> steps = TimePass("half of the disks full", fleet);
  EXPECT_THAT(steps, SizeIs(testing::AllOf(testing::Ge(32), testing::Le(360))));
  std::map<DiskId, int> counts_by_disk;
  std::map<std::string, int> counts_by_server;
  for (const RepairStep& step : steps) {
    const pb::ReplicaLocation& source = *FindReplica(*step.volume, step.old_replica_id);
    EXPECT_LE(++counts_by_disk[source.disk_id()], 2);
    EXPECT_EQ(++counts_by_disk[step.replica.disk_id()], 1);
    EXPECT_LE(++counts_by_server[source.server()], 16);
    EXPECT_LE(++counts_by_server[step.replica.server()], 16);
  }
}

}  // namespace
}  // namespace sidewinder
