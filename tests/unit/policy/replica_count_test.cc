#include "policy/replica_count.h"

#include "controller/operations/replica_count_operations.h"
#include "policy/automatic_moves.h"
#include "policy/cluster_health.h"
#include "policy/maintenance.h"
#include "policy/redundancy.h"
#include "policy/repair_planner.h"
#include "protocol/messages.h"
#include "store/layout.h"
#include "tests/unit/mirror/scenario.h"
#include "tests/unit/policy/test_fleet.h"

namespace sidewinder {
namespace {

// The volume starts on server0, server1 and server2.
class ThreeReplicaScenario : public Scenario {
 protected:
  explicit ThreeReplicaScenario(int server_count = 6)
      : Scenario({.server_count = server_count,
                  .three_replica_volume_count = 1,
                  .control = {.overcommit_ratio = 1e9,
                              .rebuild_delay = 5s,
                              .max_unavailable_server_fraction = 0.5,
                              .startup_delay = 0s}}) {
    Write({0, kMiB});
    world_.RunFor(2s);
  }

  const pb::VolumeRecord& GetRecord() { return world_.GetVolumeRecord(kVolumeId); }
  int CountMembers() { return world_.GetCommittedRecord(kVolumeId).in_sync_replica_ids_size(); }

  int CountStoredReplicas() {
    int count = 0;
    for (SimulatedServer& server : world_.servers()) count += server.ListReplicas().replicas_size();
    return count;
  }

  absl::Status RequestCount(int replica_count) {
    pb::admin::SetReplicaCountRequest request;
    request.set_name("vol1");
    request.set_replica_count(replica_count);
    std::optional<absl::Status> status;
    world_.controller().StartOperation("set the replica count", [&](const ControllerContext& context) {
      return *(status = ChangeReplicaCount(context, request).status());
    });
    EXPECT_TRUE(world_.WaitUntil([&] { return status.has_value(); }));
    return status.value_or(absl::UnknownError("no reply"));
  }

  void MoveFirstReplica() {
    world_.controller().MoveReplica(kVolumeId, ListKeptReplicas(GetRecord()).front()->replica_id());
    ASSERT_TRUE(world_.scheduler().RunUntil([&] { return HasRetiringReplica(GetRecord()); }));
  }
};

TEST_F(ThreeReplicaScenario, TwoFreezesAtAnyIntervalCostUnderTwoSeconds) {
  for (Duration interval = 0ms; interval <= 1200ms; interval += 50ms) {
    world_.RunFor(10min);  // Ends the back-off of rejoins.
    server0_.SetFault(FreezeFault{});
    const Request first = StartWrite();
    world_.RunFor(interval);
    server1_.SetFault(FreezeFault{});
    EXPECT_LT(Write({kMiB, kBlockSize}), 2s) << interval / 1ms;
    EXPECT_LT(FinishRequest(first), 2s) << interval / 1ms;
    EXPECT_LT(Read(), 2s);
    EXPECT_EQ(CountMembers(), 1);
    server0_.ClearFaults();
    server1_.ClearFaults();
    WaitUntilSettled();
  }
  ExpectEqualReplicas();
}

TEST_F(ThreeReplicaScenario, TwoLostServersAreBothReplaced) {
  server0_.Crash();
  server1_.Crash();
  EXPECT_LT(Write(), 2s);
  EXPECT_TRUE(world_.WaitUntil(
      [&] { return !HasReplicaOn(GetRecord(), "server0") && !HasReplicaOn(GetRecord(), "server1"); }));
  ExpectEqualReplicas();
}

TEST_F(ThreeReplicaScenario, MoveKeepsThreeReplicasInSync) {
  MoveFirstReplica();
  ASSERT_TRUE(
      world_.scheduler().RunUntil([&] { return CountMembers() < 3 || !HasRetiringReplica(GetRecord()); }));
  EXPECT_EQ(CountMembers(), 3);
  EXPECT_FALSE(HasReplicaOn(GetRecord(), "server0"));
  ExpectEqualReplicas();
}

TEST_F(ThreeReplicaScenario, CountChangesInBothDirectionsWithoutAnEjection) {
  for (const int replica_count : {2, 3, 2}) {
    ASSERT_EQ(RequestCount(replica_count), absl::OkStatus());
    Write();
    WaitUntilSettled();
    EXPECT_EQ(CountMembers(), replica_count);
    EXPECT_TRUE(world_.WaitUntil([&] { return CountStoredReplicas() == replica_count; }));
  }
  EXPECT_THAT(ListEjections(), testing::IsEmpty());
  ExpectEqualReplicas();
}

TEST_F(ThreeReplicaScenario, CountOfADetachedVolumeChanges) {
  world_.admin().DetachVolume(kVolumeId, /*is_forced=*/false);
  for (const int replica_count : {2, 3}) {
    world_.RunFor(5s);
    ASSERT_EQ(RequestCount(replica_count), absl::OkStatus());
    EXPECT_TRUE(world_.WaitUntil([&] {
      return CountMembers() == replica_count && CountStoredReplicas() == replica_count && GetRecord().clean();
    }));
  }
}

TEST_F(ThreeReplicaScenario, LoweringRetiresTheStaleReplica) {
  EjectServer1();
  ASSERT_EQ(RequestCount(2), absl::OkStatus());
  WaitUntilSettled();
  EXPECT_FALSE(HasReplicaOn(GetRecord(), "server1"));
}

TEST_F(ThreeReplicaScenario, RefusedChangesLeaveTheLayout) {
  host0_.Crash();  // So the move cannot end.
  MoveFirstReplica();
  ASSERT_EQ(RequestCount(2), absl::OkStatus());
  const uint64_t revision = GetRecord().layout().revision();
  for (const int replica_count : {0, 1, 4}) EXPECT_TRUE(absl::IsInvalidArgument(RequestCount(replica_count)));
  EXPECT_THAT(RequestCount(3).ToString(), testing::HasSubstr("wait until its move ends"));
  EXPECT_EQ(GetRecord().layout().revision(), revision);
  EXPECT_EQ(CountStoredReplicas(), 4);
  host0_.Start();
  ExpectEqualReplicas();
}

TEST_F(ThreeReplicaScenario, FullLayoutWithTwoRetiringReplicasMakesRoomForTheThird) {
  host0_.Crash();
  MoveFirstReplica();
  world_.controller().UpdateVolume(kVolumeId, [](pb::VolumeRecord& volume, uint64_t unix_milliseconds) {
    volume.mutable_layout()->mutable_replicas(1)->set_retiring(true);
    RaiseLayoutRevision(volume, unix_milliseconds);
  });
  host0_.Start();
  ExpectEqualReplicas();
}

TEST_F(ThreeReplicaScenario, RestoreRecoversEachCountFromTheLabels) {
  for (const int replica_count : {2, 3}) {
    const EtcdContent snapshot = world_.controller().etcd();
    ASSERT_EQ(RequestCount(replica_count), absl::OkStatus());
    WaitUntilSettled();
    world_.admin().DetachVolume(kVolumeId, /*is_forced=*/false);
    world_.RunFor(5s);
    world_.controller().RestoreEtcd(snapshot);
    ASSERT_TRUE(world_.admin().FinishRestore());
    EXPECT_EQ(GetReplicaCount(GetRecord().layout()), replica_count);
    EXPECT_EQ(std::ssize(ListKeptReplicas(GetRecord())), replica_count);
    world_.AttachVolume(kVolumeId, host0_, AttachKind::kTakeover);
    WaitUntilSettled();
  }
  ExpectEqualReplicas();
}

// The snapshot's replicas cannot be deleted, and would leave one slot for the three present ones.
TEST_F(ThreeReplicaScenario, RestoreAfterEveryReplicaHasMovedFindsTheNewOnes) {
  const EtcdContent snapshot = world_.controller().etcd();
  for (const int index : {0, 1, 2}) {
    world_.servers()[index].Crash();
    Write();
    ASSERT_TRUE(world_.WaitUntil([&] { return !HasReplicaOn(GetRecord(), GetServerName(index)); }));
    WaitUntilSettled();
  }
  world_.admin().DetachVolume(kVolumeId, /*is_forced=*/false);
  world_.RunFor(5s);
  world_.controller().RestoreEtcd(snapshot);
  for (const int index : {0, 1, 2}) world_.servers()[index].Start();
  ASSERT_TRUE(world_.admin().FinishRestore());
  for (const int index : {3, 4, 5}) EXPECT_TRUE(HasReplicaOn(GetRecord(), GetServerName(index)));
  world_.AttachVolume(kVolumeId, host0_, AttachKind::kTakeover);
  WaitUntilSettled();
  Read();
  ExpectEqualReplicas();
}

// The parameter is the index of the server with the bad block.
class ThreeReplicaMergeTest : public ThreeReplicaScenario, public testing::WithParamInterface<int> {};

TEST_P(ThreeReplicaMergeTest, BadBlockInOneOfTwoCopiesOfARecentWriteDelaysNoAttach) {
  constexpr ByteRange kRange{256 * kKiB, 64 * kKiB};
  SimulatedServer& damaged_server = world_.servers()[GetParam()];
  world_.corruption().SetCorruptDisk(MakeDiskSubject(damaged_server.name(), 0));
  world_.RunFor(15s);
  world_.servers()[2].SetFault(FreezeFault{});
  StartWrite(kRange);
  world_.RunFor(20ms);
  host0_.LosePower();
  for (const int index : {0, 1, 2}) {
    world_.servers()[index].LosePower();
    world_.servers()[index].Start();
  }
  world_.RunFor(3s);
  damaged_server.defects(0).AddBadRange({ChooseLayout(kGiB).GetExtentOffset(0) + kRange.offset, kBlockSize},
                                        OperationFilter::kReads);
  host0_.Start();
  ASSERT_TRUE(world_.WaitUntil([&] { return world_.FindOwner(kVolumeId) != nullptr; }));
  EXPECT_FALSE(KeepsWaiting(StartRead(kRange), 2s)) << GetStatus().wait_reason();
}

INSTANTIATE_TEST_SUITE_P(EitherSource, ThreeReplicaMergeTest, testing::Values(0, 1));

class ThreeServerScenario : public ThreeReplicaScenario {
 protected:
  ThreeServerScenario() : ThreeReplicaScenario(3) {}
};

TEST_F(ThreeServerScenario, RaiseWithoutAThirdDomainChangesNothing) {
  server0_.Crash();
  Write();
  ASSERT_EQ(RequestCount(2), absl::OkStatus());
  WaitUntilSettled();
  world_.RunFor(10s);
  EXPECT_THAT(RequestCount(3).ToString(), testing::HasSubstr("third failure domain"));
  EXPECT_EQ(GetReplicaCount(GetRecord().layout()), 2);
}

// Its third replica is on `third_server`, and has the id 10 * index + 3.
pb::VolumeRecord MakeThreeReplicaVolume(int index, int first_server, int second_server, int third_server) {
  pb::VolumeLayout layout = MakeTestVolume(index, first_server, second_server).layout();
  *layout.add_replicas() = MakeTestLocation(10 * index + 3, third_server);
  SetReplicaCount(layout, 3);
  return MakeVolumeRecord(layout, kTestTime);
}

TEST(ReplicaCountTest, SecondCopyIsPlannedBeforeAThirdAndAThirdBeforeADrain) {
  FleetSnapshot fleet = MakeTestFleet(
      6, 1, {MakeTestVolume(0, 2, 3), MakeThreeReplicaVolume(1, 0, 1, 4), MakeTestVolume(2, 0, 1)});
  EditServer(fleet, 0).mutable_report()->clear_disks();
  EditServer(fleet, 2).set_draining(true);
  std::vector<std::string> names;
  for (const RepairStep& step : RepairPlanner({}, /*seed=*/1).PlanRepairs(fleet, {}, kTestTime))
    names.push_back(step.volume->layout().name());
  EXPECT_THAT(names, testing::ElementsAre("vol2", "vol1", "vol0"));
}

TEST(ReplicaCountTest, TwoOfThreeCopiesAreDegradedAndStillScrubbed) {
  pb::VolumeRecord volume = MakeThreeReplicaVolume(0, 0, 1, 2);
  volume.mutable_membership()->mutable_in_sync_replica_ids()->RemoveLast();
  FleetSnapshot fleet = MakeTestFleet(3, 1, {volume});
  const auto plan_scrubs = [&] { return PlanScrubs(fleet, {}, 1h, 2 * kTestTime); };
  EXPECT_THAT(plan_scrubs(), testing::IsEmpty());  // The resync goes first.
  const pb::admin::ClusterStatus status = SummarizeFleet(fleet, {});
  EXPECT_EQ(status.degraded_volume_count(), 1);
  EXPECT_THAT(status.checks(),
              testing::ElementsAre(testing::Property(&pb::admin::HealthCheck::code, "THIRD_COPY_MISSING")));
  fleet.topology.server_presence_counts.erase("server2");
  EXPECT_THAT(plan_scrubs(), testing::SizeIs(1));

  const VolumeHealth health = AssessVolume(volume, fleet.topology);
  EXPECT_FALSE(IsReplicaSuperseded(volume, health, fleet.topology, 3));
  EXPECT_FALSE(DependsOnServers(volume, health, fleet.topology, {"server0", "server2"}));
  EXPECT_TRUE(DependsOnServers(volume, health, fleet.topology, {"server0", "server1"}));
}

TEST(ReplicaCountTest, OneOfTwoReplicasOnFlappingDisksMovesWhileBothAreUnavailable) {
  FleetSnapshot fleet = MakeTestFleet(5, 1, {MakeThreeReplicaVolume(0, 0, 1, 2)});
  for (const int server_index : {0, 1}) {
    EditServer(fleet, server_index).add_flapping_disk_ids(MakeTestLocation(0, server_index).disk_id());
    EditDisk(fleet, server_index).set_state(pb::DiskReport::STALLED);
  }
  AutomaticMovePlanner planner({.max_unavailable_server_fraction = 0.5}, /*seed=*/1);
  EXPECT_THAT(planner.PlanMoves(fleet, {}, kTestTime),
              testing::ElementsAre(testing::Field(&RepairStep::old_replica_id, testing::AnyOf(1, 2))));
}

TEST(ReplicaCountTest, HostOfAnEarlierReleaseRepairsOnlyVolumesWithTwoReplicas) {
  FleetSnapshot fleet = MakeTestFleet(3);
  const auto host = std::make_shared<pb::HostRegistration>();
  host->set_name("host0");
  fleet.topology.hosts["host0"] = host;
  std::mt19937_64 random(1);
  Placer placer(fleet.topology, 2, random);
  EXPECT_EQ(placer.ChooseRepairHost(MakeTestVolume()), "host0");
  EXPECT_EQ(placer.ChooseRepairHost(MakeThreeReplicaVolume(0, 0, 1, 2)), std::nullopt);
}

}  // namespace
}  // namespace sidewinder
