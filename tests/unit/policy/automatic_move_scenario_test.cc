#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

// Volume 1 is on server0 and server1, and volume 2 on server1 and server2. server3 is empty.
class AutomaticMoveScenarioTest : public Scenario {
 protected:
  AutomaticMoveScenarioTest()
      : Scenario({.server_count = 4,
                  .volume_count = 2,
                  .control = {.overcommit_ratio = 2, .rebuild_delay = 10s, .startup_delay = 0s}}) {}

  void StartGuests(const WorkloadConfig& config) {
    for (Guest& guest : world_.guests()) workloads_.emplace_back(world_.scheduler(), guest, config);
  }

  std::vector<pb::MoveCause> ListMoveCauses() {
    std::vector<pb::MoveCause> causes;
    for (const VolumeId volume_id : {1, 2}) {
      for (const auto& move : world_.GetVolumeRecord(volume_id).moves()) causes.push_back(move.cause());
    }
    return causes;
  }

  std::deque<Workload> workloads_;
};

TEST_F(AutomaticMoveScenarioTest, OneReplicaLeavesASharedDiskThatIsOverloaded) {
  for (SimulatedServer& server : world_.servers())
    server.SetFault(LimitFault{.bytes_per_second = 8 * kMiB}, /*keeps_disks_healthy=*/true);
  StartGuests({.mean_interval = 2ms, .max_outstanding_count = 8, .write_fraction = 1});
  world_.RunFor(90s);
  EXPECT_THAT(ListMoveCauses(), testing::ElementsAre(pb::MOVE_CAUSE_HOT_DISK));
  EXPECT_NE(HasReplicaOn(world_.GetVolumeRecord(1), "server1"),
            HasReplicaOn(world_.GetVolumeRecord(2), "server1"));
  EXPECT_THAT(ListEjections(), testing::IsEmpty());
}

TEST_F(AutomaticMoveScenarioTest, DisksOfOneBusyDeviceKeepTheirReplicas) {
  const LimitFault device{.bytes_per_second = 16 * kMiB};  // Its copies share one queue.
  for (SimulatedServer& server : world_.servers()) server.SetFault(device, /*keeps_disks_healthy=*/true);
  StartGuests({.mean_interval = 2ms, .max_outstanding_count = 8, .write_fraction = 1});
  world_.RunFor(90s);
  EXPECT_THAT(ListMoveCauses(), testing::IsEmpty());
}

TEST_F(AutomaticMoveScenarioTest, FreezesMoveNothingUntilTheServerFlaps) {
  StartGuests({});
  const auto freeze_server1 = [&](int count) {
    for (int index = 0; index < count; ++index) {
      server1_.SetFault(FreezeFault{});
      world_.RunFor(7s);
      server1_.ClearFaults();
      world_.RunFor(3s);
    }
  };
  freeze_server1(4);
  EXPECT_THAT(ListMoveCauses(), testing::IsEmpty());
  freeze_server1(4);
  EXPECT_THAT(ListMoveCauses(),
              testing::ElementsAre(pb::MOVE_CAUSE_FLAPPING_DISK, pb::MOVE_CAUSE_FLAPPING_DISK));
  for (const VolumeId volume_id : {1, 2})
    EXPECT_FALSE(HasReplicaOn(world_.GetVolumeRecord(volume_id), "server1"));
  workloads_.clear();
  // The power loss of the check may leave an unacknowledged write on only one replica.
  ASSERT_TRUE(world_.WaitUntil([&] { return guest_.GetOutstandingCount() == 0; }));
  ExpectEqualReplicas();
}

}  // namespace
}  // namespace sidewinder
