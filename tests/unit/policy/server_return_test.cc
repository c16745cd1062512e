#include "controller/operations/maintenance_operations.h"
#include "policy/outage_tracker.h"
#include "policy/server_maintenance.h"
#include "tests/unit/mirror/scenario.h"
#include "tests/unit/policy/test_fleet.h"

namespace sidewinder {
namespace {

// A rebuild of the volume takes about 20 s.
class ServerReturnTest : public Scenario {
 protected:
  ServerReturnTest()
      : Scenario({.server_count = 3,
                  .disk_bytes_per_second = 10 * kMiB,
                  .control = {.overcommit_ratio = 1e9, .rebuild_delay = 5s, .startup_delay = 0s}}) {
    for (uint64_t offset = 0; offset < 32 * kMiB; offset += kMiB) Write({offset, kMiB});
    world_.RunFor(20s);  // Clears the intent bitmaps.
  }

  void StopServer0() {
    server0_.Crash();
    Write();
  }

  bool WaitForRebuild(Duration timeout = 30s) {
    return world_.WaitUntil([&] { return HasRetiringReplica(world_.GetVolumeRecord(kVolumeId)); }, timeout);
  }

  // A `duration` of 0 ends the maintenance.
  void RequestMaintenance(Duration duration) {
    pb::admin::SetMaintenanceRequest request;
    request.add_servers("server0");
    request.set_duration_milliseconds(duration / 1ms);
    request.set_end(duration == 0s);
    world_.controller().StartAdminCall(SetMaintenance, request);
  }

  bool HasReplicaOnServer0() { return HasReplicaOn(world_.GetVolumeRecord(kVolumeId), "server0"); }
};

TEST_F(ServerReturnTest, ReturnCancelsTheRebuild) {
  StopServer0();
  ASSERT_TRUE(WaitForRebuild());
  server0_.Start();
  EXPECT_LT(WaitUntilSettled(), 8s);
  EXPECT_TRUE(HasReplicaOnServer0());
  EXPECT_TRUE(world_.WaitUntil([&] { return world_.servers()[2].ListReplicas().replicas().empty(); }));
  ExpectEqualReplicas();
}

TEST_F(ServerReturnTest, ReturnCancelsTheRebuildOfADetachedVolume) {
  StopServer0();
  world_.admin().DetachVolume(kVolumeId, /*is_forced=*/false);
  ASSERT_TRUE(WaitForRebuild());
  server0_.Start();
  EXPECT_TRUE(world_.WaitUntil([&] { return !HasRetiringReplica(world_.GetVolumeRecord(kVolumeId)); }, 10s));
  EXPECT_TRUE(HasReplicaOnServer0());
}

TEST_F(ServerReturnTest, ReturnOfADrainingServerCancelsNothing) {
  StopServer0();
  ASSERT_TRUE(WaitForRebuild());
  world_.admin().DrainServer("server0", /*is_cancellation=*/false);
  const ReplicaId replacement_id = world_.GetVolumeRecord(kVolumeId).layout().replicas(2).replica_id();
  server0_.Start();
  WaitUntilSettled();
  EXPECT_NE(FindReplica(world_.GetVolumeRecord(kVolumeId), replacement_id), nullptr);
}

TEST_F(ServerReturnTest, ReturnDoesNotCancelAnOperatorsMove) {
  StopServer0();
  world_.controller().MoveReplica(kVolumeId,
                                  world_.GetVolumeRecord(kVolumeId).layout().replicas(0).replica_id());
  ASSERT_TRUE(WaitForRebuild(2s));
  server0_.Start();
  WaitUntilSettled();
  EXPECT_FALSE(HasReplicaOnServer0());
}

TEST_F(ServerReturnTest, MaintenancePostponesTheRebuildUntilItExpires) {
  RequestMaintenance(60s);
  StopServer0();
  EXPECT_FALSE(WaitForRebuild(58s));
  EXPECT_TRUE(WaitForRebuild(4s));
}

TEST_F(ServerReturnTest, ClockThatIsSetBackDoesNotExtendTheMaintenance) {
  world_.controller().SetClockOffset(24h);
  RequestMaintenance(60s);
  StopServer0();
  world_.controller().SetClockOffset(0s);
  EXPECT_FALSE(WaitForRebuild(58s));
  EXPECT_TRUE(WaitForRebuild(4s));
}

TEST_F(ServerReturnTest, MaintenanceOutlivesAControllerAndEndsOnRequest) {
  RequestMaintenance(1h);
  StopServer0();
  world_.RunFor(1s);
  world_.controller().Crash();
  world_.controller().Start();
  EXPECT_FALSE(WaitForRebuild(60s));
  RequestMaintenance(0s);
  EXPECT_TRUE(WaitForRebuild(2s));
}

TEST(ServerMaintenanceTest, PostponesNeitherOtherServersNorAFailedDisk) {
  FleetSnapshot fleet = MakeTestFleet(6, 2, {MakeTestVolume(0, 0, 1), MakeTestVolume(1, 2, 3)});
  for (const int server_index : {0, 1, 3}) EditServer(fleet, server_index).mutable_maintenance();
  for (const int server_index : {0, 1, 2})
    fleet.topology.server_presence_counts.erase(GetServerName(server_index));
  EditDisk(fleet, 3).set_state(pb::DiskReport::FAILED);
  OutageTracker tracker;
  for (const Duration elapsed : {0h, 1h}) tracker.ObserveTopology(fleet.topology, {}, MonotonicTime(elapsed));
  EXPECT_FALSE(tracker.IsRebuildDue(MakeTestLocation(1, 0)));
  EXPECT_TRUE(tracker.IsRebuildDue(MakeTestLocation(11, 2)));
  EXPECT_TRUE(tracker.IsRebuildDue(MakeTestLocation(12, 3)));
}

TEST(ServerMaintenanceTest, NewLeaderKeepsTheEndTime) {
  FleetSnapshot fleet = MakeTestFleet(1);
  pb::ServerRecord::Maintenance& maintenance = *EditServer(fleet, 0).mutable_maintenance();
  maintenance.set_duration_milliseconds(60'000);
  maintenance.set_end_unix_milliseconds(kTestTime);
  EXPECT_TRUE(MaintenanceTimer().FindExpiredMaintenance(fleet.topology, {}, kTestTime - 1).empty());
  EXPECT_EQ(MaintenanceTimer().FindExpiredMaintenance(fleet.topology, {}, kTestTime).size(), 1u);
}

}  // namespace
}  // namespace sidewinder
