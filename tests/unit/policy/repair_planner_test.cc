#include "policy/repair_planner.h"

#include "policy/cluster_health.h"
#include "policy/layout_changes.h"
#include "policy/maintenance.h"
#include "policy/replica_loss.h"
#include "tests/unit/policy/test_fleet.h"

namespace sidewinder {
namespace {

using Kind = RepairStep::Kind;

class RepairPlannerTest : public testing::Test {
 protected:
  // Plans at `elapsed` and applies the step.
  std::optional<Kind> RunStep(Duration elapsed) {
    fleet_.volumes = {std::make_shared<pb::VolumeRecord>(volume_)};
    const std::vector<RepairStep> steps = planner_.PlanRepairs(fleet_, MonotonicTime(elapsed), kTestTime);
    if (steps.empty()) return std::nullopt;
    last_step_ = steps.front();
    EXPECT_TRUE(ApplyRepairStep(volume_, last_step_, kTestTime).ok());
    if (last_step_.kind != Kind::kRemoveRetired) return last_step_.kind;
    pb::AttachmentStatus status = volume_.status();
    status.set_generation(volume_.generation());
    for (auto& replica : *status.mutable_replicas()) replica.set_is_connected(true);
    for (const auto& tombstone :
         RemoveRetiredReplicas(volume_, fleet_.topology, does_owner_answer_ ? &status : nullptr, kTestTime))
      deleted_replica_ids_.push_back(tombstone.replica().replica_id());
    return last_step_.kind;
  }

  // Stores the record and the status of an owner that has committed `replica_ids`.
  void CommitMembers(const std::vector<ReplicaId>& replica_ids) {
    ASSERT_TRUE(ReportMembers(volume_, replica_ids).ok());
    *volume_.mutable_status() = MakeServingStatus(volume_);
  }

  // Starts to move replica 1 to replica 3 on server2.
  void StartMove() {
    AttachTestHost(volume_, "host0");
    ASSERT_TRUE(AddReplacement(volume_, 1, MakeTestLocation(3, 2), kTestTime).ok());
  }

  bool does_owner_answer_ = true;
  pb::VolumeRecord volume_ = MakeTestVolume();
  FleetSnapshot fleet_ = MakeTestFleet(6, 2, {volume_, MakeTestVolume(1, 4, 5)});
  RepairPlanner planner_{ControlPolicy(), /*seed=*/1};
  RepairStep last_step_;
  std::vector<ReplicaId> deleted_replica_ids_;
};

TEST_F(RepairPlannerTest, KeepsStaleReplicaUntilReplacementIsInSync) {
  AttachTestHost(volume_, "host0");
  fleet_.topology.server_presence_counts.erase("server0");
  ASSERT_TRUE(ReportMembers(volume_, {2}).ok());
  EXPECT_EQ(RunStep(0s), std::nullopt);
  EXPECT_EQ(RunStep(299s), std::nullopt);
  ASSERT_EQ(RunStep(300s), Kind::kReplace);
  EXPECT_TRUE(absl::IsAborted(ApplyRepairStep(volume_, last_step_, kTestTime))) << "a second leader";
  EXPECT_EQ(RunStep(301s), std::nullopt);

  ASSERT_TRUE(ReportMembers(volume_, {2, last_step_.replica.replica_id()}).ok());
  EXPECT_EQ(RunStep(301s), std::nullopt) << "etcd stores a rejoin before the owner commits it";
  CommitMembers({2, last_step_.replica.replica_id()});
  EXPECT_EQ(RunStep(302s), Kind::kRemoveRetired);
  EXPECT_EQ(FindReplica(volume_, 1), nullptr);
  fleet_.topology.server_presence_counts["server0"] = 1;
  EXPECT_EQ(RunStep(303s), Kind::kRemoveRetired);
  EXPECT_THAT(deleted_replica_ids_, testing::ElementsAre(1));
}

TEST_F(RepairPlannerTest, SuspensionRestartsOutageTimer) {
  fleet_.topology.server_presence_counts.erase("server0");
  EXPECT_EQ(RunStep(0s), std::nullopt);
  fleet_.topology.server_presence_counts.erase("server4");
  EXPECT_EQ(RunStep(1h), std::nullopt);
  fleet_.topology.server_presence_counts["server4"] = 1;
  EXPECT_EQ(RunStep(2h), std::nullopt);
  EXPECT_EQ(RunStep(2h + 5min), Kind::kReplace);
}

TEST_F(RepairPlannerTest, SingleFailedDiskIsRebuiltSoonerThanFailedServer) {
  EditDisk(fleet_, 0, 0).set_state(pb::DiskReport::FAILED);
  EditDisk(fleet_, 0, 1).set_state(pb::DiskReport::FAILED);
  EXPECT_EQ(RunStep(0s), std::nullopt);
  EXPECT_EQ(RunStep(60s), std::nullopt);
  EditDisk(fleet_, 0, 1).set_state(pb::DiskReport::UP);
  EXPECT_EQ(RunStep(61s), std::nullopt);
  EXPECT_EQ(RunStep(91s), Kind::kReplace);
}

TEST_F(RepairPlannerTest, NeverReplacesLastInSyncReplica) {
  AttachTestHost(volume_, "host0");
  ASSERT_TRUE(ReportMembers(volume_, {1}).ok());
  EditDisk(fleet_, 0).set_disk_id(77);
  EXPECT_EQ(RunStep(0s), std::nullopt);
  EXPECT_EQ(RunStep(24h), std::nullopt);
  EXPECT_EQ(AssessVolume(volume_, fleet_.topology).state, pb::admin::Volume::STALLED);
}

TEST_F(RepairPlannerTest, LostReplicaIsNoSourceEvenIfTheOwnerStillServesIt) {
  AttachTestHost(volume_, "host0");
  ASSERT_TRUE(ReportMembers(volume_, {1}).ok());
  volume_.mutable_layout()->add_lost_replica_ids(1);
  EXPECT_EQ(RunStep(0s), std::nullopt);
  pb::AttachmentStatus status;
  *status.mutable_assignment() = *MakeAssignment(volume_, "host0");
  status.set_generation(volume_.generation());
  status.set_state(pb::AttachmentStatus::DEGRADED);
  pb::AttachmentStatus::Replica& report = *status.add_replicas();
  report.set_replica_id(1);
  report.set_state(pb::AttachmentStatus::Replica::IN_SYNC);
  report.set_is_connected(true);
  StoreStatus(volume_, "host0", status);
  EditDisk(fleet_, 1).set_disk_id(77);
  EXPECT_EQ(RunStep(1s), std::nullopt);
  EXPECT_NE(FindReplica(volume_, 1), nullptr);
  EXPECT_THAT(volume_.layout().lost_replica_ids(), testing::ElementsAre(1));
}

TEST_F(RepairPlannerTest, MoveThatEndsBetweenTheRecordAndTheLiveStatusLeavesTheVolumeHealthy) {
  using Status = pb::AttachmentStatus;
  Status status;
  status.set_generation(AttachTestHost(volume_, "host0").generation());
  const auto before_move = std::make_shared<pb::VolumeRecord>(volume_);
  ASSERT_TRUE(AddReplacement(volume_, 1, MakeTestLocation(3, 2), kTestTime).ok());
  const auto before_rejoin = std::make_shared<pb::VolumeRecord>(volume_);
  *status.mutable_assignment() = *MakeAssignment(volume_, "host0");
  status.set_state(Status::HEALTHY);
  for (const ReplicaId replica_id : {1, 2, 3}) {
    Status::Replica& report = *status.add_replicas();
    report.set_replica_id(replica_id);
    report.set_state(replica_id == 1 ? Status::Replica::STALE : Status::Replica::IN_SYNC);
  }
  const auto get_state = [&](const SharedVolume& volume) {
    return AssessVolume(*AddOwnerProgress(volume, status), fleet_.topology, &status).state;
  };
  EXPECT_EQ(get_state(before_move), pb::admin::Volume::HEALTHY);
  EXPECT_EQ(get_state(before_rejoin), pb::admin::Volume::HEALTHY);
  status.set_generation(status.generation() - 1);
  EXPECT_EQ(get_state(before_rejoin), pb::admin::Volume::DEGRADED) << "a displaced mirror is no witness";
}

TEST_F(RepairPlannerTest, FullLayoutKeepsAUsableReplacement) {
  AttachTestHost(volume_, "host0");
  ASSERT_TRUE(AddReplacement(volume_, 1, MakeTestLocation(3, 2), kTestTime).ok());
  EXPECT_TRUE(absl::IsFailedPrecondition(AddReplacement(volume_, 2, MakeTestLocation(4, 3), kTestTime)));
  ASSERT_TRUE(AcceptReplicaLoss(volume_, 2, kTestTime));
  EXPECT_EQ(RunStep(0s), std::nullopt) << "the next step would only create replica 3 again";
  EditDisk(fleet_, 2).set_disk_id(77);
  EXPECT_EQ(RunStep(1s), Kind::kRemoveStale);
}

TEST_F(RepairPlannerTest, AttachesDetachedVolumeUntilRolledBackReplicaIsReplaced) {
  EditDisk(fleet_, 0).add_rolled_back_replica_ids(1);
  EXPECT_EQ(RunStep(0s), Kind::kReplace);
  EXPECT_EQ(RunStep(0s), Kind::kAttach);
  volume_.mutable_status()->set_state(pb::AttachmentStatus::RESYNCING);
  EXPECT_EQ(RunStep(1s), std::nullopt);
  EXPECT_THAT(deleted_replica_ids_, testing::IsEmpty());
  *volume_.mutable_membership() = MakeMembership(1, 1, {2, volume_.layout().replicas(2).replica_id()});
  for (const ReplicaId replica_id : volume_.membership().in_sync_replica_ids()) {
    pb::AttachmentStatus::Replica& replica = *volume_.mutable_status()->add_replicas();
    replica.set_replica_id(replica_id);
    replica.set_state(pb::AttachmentStatus::Replica::IN_SYNC);
  }
  volume_.mutable_status()->set_state(pb::AttachmentStatus::HEALTHY);
  EXPECT_EQ(RunStep(2s), Kind::kRemoveRetired);
  EXPECT_THAT(deleted_replica_ids_, testing::ElementsAre(1));
  EXPECT_EQ(RunStep(2s), Kind::kDetach);
  fleet_.topology.host_presence_counts.clear();
  EXPECT_EQ(RunStep(3s), Kind::kForceDetach);
  EXPECT_EQ(volume_.owner_host(), "");
}

TEST_F(RepairPlannerTest, FullLayoutGivesUpMissingReplicaFirst) {
  AttachTestHost(volume_, "host0");
  ASSERT_TRUE(AddReplacement(volume_, 1, MakeTestLocation(3, 2), kTestTime).ok());
  CommitMembers({2});
  volume_.add_missing_replica_ids(3);
  EXPECT_EQ(RunStep(0s), Kind::kRemoveStale);
  EXPECT_EQ(RunStep(1s), Kind::kRemoveRetired);
  EXPECT_EQ(RunStep(1s), Kind::kReplace);
  EXPECT_THAT(deleted_replica_ids_, testing::ElementsAre(3));
}

TEST_F(RepairPlannerTest, FullLayoutLetsAnEjectedReplicaOfADrainingServerRejoin) {
  StartMove();
  EditServer(fleet_, 1).set_draining(true);
  CommitMembers({1});
  EXPECT_EQ(RunStep(0s), std::nullopt);
  EditDisk(fleet_, 1).set_state(pb::DiskReport::STALLED);
  EXPECT_EQ(RunStep(1s), std::nullopt);
}

TEST_F(RepairPlannerTest, FullLayoutKeepsTheDataOfAStaleReplicaUntilTwoOthersAreInSync) {
  StartMove();
  CommitMembers({1});
  fleet_.topology.server_presence_counts.erase("server1");
  EXPECT_EQ(RunStep(0s), std::nullopt);
  EXPECT_EQ(RunStep(5min), Kind::kRemoveStale);
  ASSERT_EQ(RunStep(5min), Kind::kReplace);
  const ReplicaId replacement_id = last_step_.replica.replica_id();
  fleet_.topology.server_presence_counts["server1"] = 1;
  EXPECT_EQ(RunStep(6min), std::nullopt);
  EXPECT_THAT(deleted_replica_ids_, testing::IsEmpty());
  CommitMembers({3, replacement_id});
  EXPECT_EQ(RunStep(7min), Kind::kRemoveRetired);
  EXPECT_THAT(deleted_replica_ids_, testing::UnorderedElementsAre(1, 2));
}

TEST_F(RepairPlannerTest, DeletionWaitsForTheOwnerAndForTwoReliableReplicas) {
  StartMove();
  CommitMembers({2, 3});
  EditDisk(fleet_, 2).set_state(pb::DiskReport::FAILED);
  RunStep(0s);
  EditDisk(fleet_, 2).set_state(pb::DiskReport::UP);
  volume_.mutable_status()->mutable_replicas(1)->set_has_repairable_damage(true);
  RunStep(1s);
  CommitMembers({2, 3});
  does_owner_answer_ = false;
  RunStep(2s);
  does_owner_answer_ = true;
  volume_.mutable_unreadable()->set_total_bytes(512);
  RunStep(3s);
  EXPECT_FALSE(HasRetiringReplica(volume_));
  EXPECT_THAT(deleted_replica_ids_, testing::IsEmpty());
  volume_.clear_unreadable();
  RunStep(4s);
  EXPECT_THAT(deleted_replica_ids_, testing::ElementsAre(1));
}

TEST_F(RepairPlannerTest, ReplacedReplicaIsKeptIfItsServerReturnsToADegradedVolume) {
  StartMove();
  fleet_.topology.server_presence_counts.erase("server0");
  CommitMembers({2, 3});
  EXPECT_EQ(RunStep(0s), Kind::kRemoveRetired);
  fleet_.topology.server_presence_counts = {{"server0", 1}, {"server1", 1}};
  EXPECT_EQ(RunStep(1s), std::nullopt);
  EXPECT_THAT(deleted_replica_ids_, testing::IsEmpty());
}

TEST_F(RepairPlannerTest, ScrubWithoutTheDisputedReplicaDoesNotClearAMismatch) {
  StartMove();
  pb::ScrubAttachmentReply mismatch;
  mismatch.set_mismatch_bytes(4096);
  StoreScrubResult(volume_, mismatch, kTestTime);
  EXPECT_TRUE(volume_.layout().has_mismatch());
  CommitMembers({2, 3});
  StoreScrubResult(volume_, {}, kTestTime);
  EXPECT_EQ(RunStep(0s), std::nullopt);
  pb::ScrubAttachmentReply resolution;
  resolution.mutable_request()->set_kept_replica_id(2);
  StoreScrubResult(volume_, resolution, kTestTime);
  EXPECT_EQ(RunStep(1s), Kind::kRemoveRetired);
}

TEST(RepairAttachmentTest, NextGrantIsCleanUnlessTheRepairHostGotAGuest) {
  for (const bool has_guest : {false, true}) {
    pb::VolumeRecord volume = MakeTestVolume();
    AttachTestHost(volume, "host0", AttachKind::kRepair);
    ASSERT_TRUE(!has_guest || AssignHost(volume, "host0", AttachKind::kGuest, kTestTime).ok());
    EXPECT_EQ(IsVolumeUnused(volume), !has_guest);
    EXPECT_EQ(AttachTestHost(volume, "host1").clean(), !has_guest);
    EXPECT_FALSE(AttachTestHost(volume, "host2").clean());
  }
}

TEST_F(RepairPlannerTest, MoveIsCancelledIfItsFinishedReplacementIsUnusableAndNoDiskIsLeft) {
  fleet_ = MakeTestFleet(3, 1, {volume_});
  StartMove();
  CommitMembers({1, 2, 3});
  CommitMembers({1, 2});
  EditDisk(fleet_, 2).add_rolled_back_replica_ids(3);
  EditServer(fleet_, 2).set_draining(true);
  EXPECT_EQ(RunStep(0s), Kind::kCancelMove);
  EXPECT_EQ(RunStep(1s), Kind::kRemoveRetired);
  EXPECT_THAT(deleted_replica_ids_, testing::ElementsAre(3));
}

TEST_F(RepairPlannerTest, MoveIsNotCancelledIntoTheFailureDomainOfTheOtherReplica) {
  fleet_ = MakeTestFleet(3, 1, {volume_});
  for (const int server_index : {0, 1})
    EditServer(fleet_, server_index).mutable_registration()->set_failure_domain("rack1");
  StartMove();
  CommitMembers({1, 2});
  fleet_.topology.server_presence_counts.erase("server2");
  EditServer(fleet_, 2).set_lost(true);
  EXPECT_EQ(RunStep(0s), std::nullopt);
  EditServer(fleet_, 0).mutable_registration()->set_failure_domain("rack0");
  EXPECT_EQ(RunStep(1s), Kind::kCancelMove);
}

TEST_F(RepairPlannerTest, MoveIsCancelledIfItsTargetIsLostAfterTheOldReplicaLeftTheSet) {
  fleet_ = MakeTestFleet(3, 1, {volume_});
  StartMove();
  CommitMembers({2, 3});
  CommitMembers({2});
  fleet_.topology.server_presence_counts.erase("server2");
  EditServer(fleet_, 2).set_lost(true);
  EditDisk(fleet_, 0).set_allocated_bytes(kTiB);
  ASSERT_EQ(RunStep(0s), Kind::kCancelMove);
  EXPECT_FALSE(FindReplica(volume_, 1)->retiring());
  EXPECT_EQ(RunStep(1s), std::nullopt);
  CommitMembers({1, 2});
  EXPECT_EQ(RunStep(2s), Kind::kRemoveRetired);
  EXPECT_EQ(FindReplica(volume_, 3), nullptr);
}

TEST_F(RepairPlannerTest, DetachBeforeTheLastStatusOfAMoveRequiresAScrub) {
  does_owner_answer_ = false;
  StartMove();
  volume_.mutable_status()->set_state(pb::AttachmentStatus::RESYNCING);
  ASSERT_TRUE(StoreDetachReport(volume_, "host0", MakeMembership(volume_.generation(), 9, {2, 3})).ok());
  RunStep(0s);
  EXPECT_THAT(deleted_replica_ids_, testing::IsEmpty());
  StoreScrubResult(volume_, {}, kTestTime);
  RunStep(1s);
  EXPECT_THAT(deleted_replica_ids_, testing::ElementsAre(1));
}

// 100 detached volumes need a mirror. The last one has a single copy.
class RepairLimitTest : public testing::Test {
 protected:
  RepairLimitTest() {
    for (int index = 0; index < 100; ++index) {
      pb::VolumeRecord& volume = volumes_.emplace_back(MakeTestVolume(index));
      AttachTestHost(volume, "host0");
      EXPECT_TRUE(index != 99 || ReportMembers(volume, {10 * 99 + 1}).ok());
      volume.clear_owner_host();
    }
  }

  // Plans at `elapsed`, applies the steps, and returns the number of repair attachments.
  int64_t RunSteps(Duration elapsed) {
    const FleetSnapshot fleet = MakeTestFleet(2, 1, volumes_);
    for (const RepairStep& step : planner_.PlanRepairs(fleet, MonotonicTime(elapsed), kTestTime)) {
      pb::VolumeRecord& volume = volumes_.at(step.volume->layout().volume_id() - 500);
      EXPECT_TRUE(ApplyRepairStep(volume, step, kTestTime).ok());
    }
    return std::ranges::count_if(volumes_, &pb::VolumeRecord::is_repair);
  }

  std::vector<pb::VolumeRecord> volumes_;
  RepairPlanner planner_{ControlPolicy(), /*seed=*/1};
};

TEST_F(RepairLimitTest, HostGetsAtMost64RepairsAndTheSingleCopyFirst) {
  EXPECT_EQ(RunSteps(0s), 64);
  EXPECT_TRUE(volumes_.back().is_repair());
  EXPECT_EQ(RunSteps(1s), 64);
  volumes_.front() = MakeTestVolume();  // Its repair has ended.
  EXPECT_EQ(RunSteps(2s), 64);
}

TEST_F(RepairLimitTest, SingleCopiesHaveTheirOwnLimit) {
  const pb::VolumeRecord single_copy = volumes_.back();
  volumes_.pop_back();
  ASSERT_EQ(RunSteps(0s), 64);
  for (int index = 99; index < 199; ++index) {
    volumes_.push_back(single_copy);
    volumes_.back().mutable_layout()->set_volume_id(500 + index);
  }
  EXPECT_EQ(RunSteps(1s), 128);
  EXPECT_TRUE(volumes_.at(99).is_repair());
  EXPECT_EQ(RunSteps(2s), 128);
}

TEST_F(RepairLimitTest, BlockedRepairsDoNotKeepOthersWaiting) {
  ASSERT_EQ(RunSteps(0s), 64);
  for (pb::VolumeRecord& volume : volumes_) {
    if (volume.is_repair()) volume.mutable_status()->set_state(pb::AttachmentStatus::OPENING);
  }
  EXPECT_EQ(RunSteps(1s), 64);
  EXPECT_EQ(RunSteps(11s), 100);
}

TEST_F(RepairPlannerTest, FollowsNewServerAddress) {
  EditServer(fleet_, 1).mutable_registration()->set_data_address("192.0.2.9:7421");
  EXPECT_EQ(RunStep(0s), Kind::kUpdateLocation);
  EXPECT_EQ(volume_.layout().replicas(1).data_address(), "192.0.2.9:7421");
}

TEST_F(RepairPlannerTest, LossOfAMemberIsARiskWhileSectorsAreUnreadable) {
  volume_.mutable_unreadable()->set_total_bytes(kSectorSize);
  IdList replica_ids;
  replica_ids.Add(1);
  const VolumeHealth health = AssessQueriedVolume(volume_, fleet_.topology, nullptr);
  EXPECT_EQ(AssessReplicaLoss(volume_, health, fleet_.topology, replica_ids), LossRisk::kUnreliable);
}

TEST(VolumeHealthTest, OwnerReportOverridesOutdatedMembership) {
  pb::VolumeRecord volume = MakeTestVolume();
  AttachTestHost(volume, "host0");
  pb::AttachmentStatus status;
  status.set_state(pb::AttachmentStatus::DEGRADED);
  status.set_ejection_count(1);
  status.add_replicas()->set_replica_id(2);
  status.mutable_replicas(0)->set_state(pb::AttachmentStatus::Replica::IN_SYNC);
  const pb::admin::Volume description = DescribeVolume(volume, MakeTestFleet(2).topology, &status);
  EXPECT_EQ(description.state(), pb::admin::Volume::DEGRADED);
  EXPECT_EQ(description.ejection_count(), 1);
  EXPECT_EQ(description.replicas(0).state(), pb::admin::Replica::STALE);
}

TEST(ClusterHealthTest, WarnsBeforeDiskIsFull) {
  FleetSnapshot fleet = MakeTestFleet(2);
  EXPECT_EQ(SummarizeFleet(fleet, {}).health(), pb::admin::HealthCheck::OK);
  EditDisk(fleet, 1).set_allocated_bytes(800 * kGiB);
  EXPECT_EQ(SummarizeFleet(fleet, {}).checks(0).message(), "disks over 75% full: 1 (server1 disk 0)");
  EditDisk(fleet, 1).set_allocated_bytes(1000 * kGiB);
  EXPECT_EQ(SummarizeFleet(fleet, {}).health(), pb::admin::HealthCheck::CRITICAL);
}

TEST(ScrubScheduleTest, UsesEachServerOnceAndStartsWithMostOverdue) {
  std::vector volumes = {MakeTestVolume(0, 0, 1), MakeTestVolume(1, 1, 2), MakeTestVolume(2, 3, 4)};
  volumes[0].mutable_last_scrub()->set_unix_milliseconds(kTestTime + 1);
  const FleetSnapshot fleet = MakeTestFleet(5, 1, volumes);
  EXPECT_THAT(PlanScrubs(fleet, {}, 1s, kTestTime + 999), testing::IsEmpty());
  EXPECT_THAT(PlanScrubs(fleet, {}, 1s, kTestTime + 2000),
              testing::ElementsAre(fleet.volumes[1], fleet.volumes[2]));
  EXPECT_THAT(PlanScrubs(fleet, {500}, 1s, kTestTime + 2000), testing::ElementsAre(fleet.volumes[2]));
}

}  // namespace
}  // namespace sidewinder
