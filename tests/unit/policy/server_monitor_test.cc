#include "policy/server_monitor.h"

#include "tests/unit/policy/test_fleet.h"

namespace sidewinder {
namespace {

class ServerMonitorTest : public testing::Test {
 protected:
  void RunFor(Duration duration) {
    for (const MonotonicTime end_time = time_ + duration; time_ < end_time; time_ += 1s) {
      for (const ServerSuspicion& suspicion : monitor_->ObserveFleet(fleet_, time_))
        ApplyServerSuspicion(EditServer(fleet_, suspicion.server.back() - '0'), suspicion);
    }
  }

  void RepeatStall(int count, Duration stall_duration, Duration pause) {
    for (int index = 0; index < count; ++index) {
      EditDisk(fleet_, 0, 1).set_state(pb::DiskReport::STALLED);
      RunFor(stall_duration);
      EditDisk(fleet_, 0, 1).set_state(pb::DiskReport::UP);
      RunFor(pause);
    }
  }

  // Adds a volume on server0 and server1 with its own host.
  void AddHostVolume(bool reaches_server0) {
    const std::string host = "host" + std::to_string(fleet_.volumes.size());
    fleet_.topology.host_presence_counts[host] = 1;
    pb::VolumeRecord volume = MakeTestVolume(fleet_.volumes.size());
    AttachTestHost(volume, host);
    pb::AttachmentStatus status = MakeServingStatus(volume);
    if (!reaches_server0) {
      status.mutable_replicas(0)->clear_state();
      status.mutable_replicas(0)->clear_is_connected();
      status.mutable_replicas(0)->set_is_resync_stuck(true);
    }
    StoreStatus(volume, host, status);
    fleet_.volumes.push_back(std::make_shared<pb::VolumeRecord>(volume));
    RunFor(1s);
  }

  const pb::ServerRecord& GetServer0() const { return *fleet_.topology.FindServer("server0"); }

  FleetSnapshot fleet_ = MakeTestFleet(3, 2);
  std::optional<ServerMonitor> monitor_{ControlPolicy()};
  MonotonicTime time_;
};

TEST_F(ServerMonitorTest, FlappingDiskIsFlaggedUntilAnHourHasPassedWithoutAnOutage) {
  RepeatStall(4, 4min, 1min);
  EXPECT_THAT(GetServer0().flapping_disk_ids(), testing::IsEmpty()) << "a few reboots";
  RepeatStall(1, 4min, 1min);
  EXPECT_THAT(GetServer0().flapping_disk_ids(), testing::ElementsAre(MakeTestLocation(0, 0, 1).disk_id()));
  monitor_.emplace(ControlPolicy());  // A new leader.
  RunFor(59min);
  EXPECT_THAT(GetServer0().flapping_disk_ids(), testing::SizeIs(1));
  RunFor(2min);
  EXPECT_THAT(GetServer0().flapping_disk_ids(), testing::IsEmpty());
}

TEST_F(ServerMonitorTest, ShortOutagesCountOnlyIfTheyAreFrequent) {
  RepeatStall(30, 2s, 10min);
  EXPECT_THAT(GetServer0().flapping_disk_ids(), testing::IsEmpty());
  RepeatStall(21, 2s, 1min);
  EXPECT_THAT(GetServer0().flapping_disk_ids(), testing::SizeIs(1));
}

TEST_F(ServerMonitorTest, OutagesOfManyServersTogetherAreNoFlapping) {
  fleet_ = MakeTestFleet(3, 2, {MakeTestVolume()});
  const auto presence_counts = fleet_.topology.server_presence_counts;
  for (int index = 0; index < 10; ++index) {
    fleet_.topology.server_presence_counts.clear();
    RunFor(4min);
    fleet_.topology.server_presence_counts = presence_counts;
    RunFor(1min);
  }
  EXPECT_THAT(GetServer0().flapping_disk_ids(), testing::IsEmpty());
}

TEST_F(ServerMonitorTest, ServerIsUnreachableIfHalfOfItsHostsSaySo) {
  AddHostVolume(/*reaches_server0=*/true);
  AddHostVolume(/*reaches_server0=*/true);
  AddHostVolume(/*reaches_server0=*/false);
  EXPECT_FALSE(GetServer0().is_unreachable_from_hosts());
  AddHostVolume(/*reaches_server0=*/false);
  EXPECT_TRUE(GetServer0().is_unreachable_from_hosts());
  AddHostVolume(/*reaches_server0=*/true);
  EXPECT_FALSE(GetServer0().is_unreachable_from_hosts());
}

TEST_F(ServerMonitorTest, EmptiedServerCountsAsUnreachableForAnHour) {
  AddHostVolume(/*reaches_server0=*/false);
  fleet_.volumes.clear();
  RunFor(59min);
  EXPECT_TRUE(GetServer0().is_unreachable_from_hosts());
  RunFor(2min);
  EXPECT_FALSE(GetServer0().is_unreachable_from_hosts());
}

}  // namespace
}  // namespace sidewinder
