#include "base/units.h"
#include "policy/adopted_groups.h"
#include "policy/grants.h"
#include "policy/layout_changes.h"
#include "policy/maintenance.h"
#include "policy/redundancy.h"
#include "policy/repair_planner.h"
#include "policy/replica_loss.h"
#include "policy/snapshot_copies.h"
#include "policy/snapshot_health.h"
#include "policy/unknown_cuts.h"
#include "protocol/snapshot_order.h"
#include "tests/unit/policy/test_fleet.h"

namespace sidewinder {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Snapshot N is named "sN", and has the request id 100 + N. Replica N is on server N - 1.
class SnapshotCatalogTest : public testing::Test {
 protected:
  SnapshotCatalogTest() {
    for (int index = 0; index < 4; ++index)
      EditServer(fleet_, index).mutable_registration()->set_supports_snapshots(true);
    SetHostSupport(true);
  }

  void SetHostSupport(bool supports_snapshots) {
    const auto host = std::make_shared<pb::HostRegistration>(*fleet_.topology.hosts["host0"]);
    host->set_supports_snapshots(supports_snapshots);
    fleet_.topology.hosts["host0"] = host;
  }

  pb::SnapshotDescription DescribeCut(SnapshotId snapshot_id) const {
    pb::SnapshotDescription description;
    description.set_snapshot_id(snapshot_id);
    description.set_name("s" + std::to_string(snapshot_id));
    description.set_request_id(100 + snapshot_id);
    description.set_size_bytes(volume_.layout().size_bytes());
    description.set_generation(volume_.generation());
    description.set_create_unix_microseconds((kTestTime + snapshot_id) * 1000);
    return description;
  }

  void StoreCopy(ReplicaId replica_id, const pb::SnapshotDescription& description) {
    pb::SnapshotCopy& copy = *listings_[replica_id].add_snapshots();
    *copy.mutable_description() = description;
    copy.set_state(pb::SnapshotCopy::CONFIRMED);
    copy.set_allocated_bytes(kGiB);
    pb::SnapshotSummary& summary = *EditDisk(fleet_, replica_id - 1).mutable_snapshots();
    if (summary.replica_ids().empty()) {
      summary.add_replica_ids(replica_id);
      summary.add_digests(0);
      summary.add_allocated_mib(0);
    }
    summary.set_digests(0, summary.digests(0) ^ description.snapshot_id());
    summary.set_allocated_mib(0, summary.allocated_mib(0) + 1024);
    summary.set_snapshot_bytes(summary.snapshot_bytes() + kGiB);
  }

  void ReconcileCatalog() {
    for (const auto& replica : volume_.layout().replicas()) listings_.try_emplace(replica.replica_id());
    ApplySnapshotListings(volume_, listings_);
  }

  void AddSnapshot(SnapshotId snapshot_id, const std::vector<ReplicaId>& holder_ids) {
    pb::CreateSnapshotReply cut;
    *cut.mutable_description() = DescribeCut(snapshot_id);
    ASSERT_TRUE(BeginSnapshot(volume_, cut.description().name(), 100 + snapshot_id, kTestTime).ok());
    RecordCut(volume_, 100 + snapshot_id, cut);
    for (const ReplicaId replica_id : holder_ids) StoreCopy(replica_id, cut.description());
    ReconcileCatalog();
  }

  // Replica 3 replaces replica 1, and has no snapshot yet.
  void FinishHeadMove() {
    ASSERT_TRUE(AddReplacement(volume_, 1, MakeTestLocation(3, 2), kTestTime).ok());
    *volume_.mutable_membership() = MakeMembership(0, 0, {2, 3});
    volume_.clear_incomplete_replica_ids();
    ReconcileCatalog();
  }

  const FleetSnapshot& GetFleet() {
    fleet_.volumes = {std::make_shared<pb::VolumeRecord>(volume_)};
    return fleet_;
  }

  std::vector<RepairStep::Kind> PlanStepKinds() {
    std::vector<RepairStep::Kind> kinds;
    for (const RepairStep& step : RepairPlanner({}, 1).PlanRepairs(GetFleet(), {}, kTestTime))
      kinds.push_back(step.kind);
    return kinds;
  }

  std::vector<std::string> ListNames() const {
    std::vector<std::string> names;
    for (const auto& snapshot : DescribeSnapshots(volume_, fleet_.topology)) names.push_back(snapshot.name());
    return names;
  }

  std::set<SnapshotId> ListUnusedCopies() const {
    std::set<SnapshotId> snapshot_ids;
    for (const auto& [replica_id, stored] : listings_) {
      for (const pb::SnapshotCopy& copy : stored.snapshots()) {
        if (IsCopyUnused(volume_, copy)) snapshot_ids.insert(copy.description().snapshot_id());
      }
    }
    return snapshot_ids;
  }

  // Verifies `volume_` as after a restore of etcd, in which the servers of `replica_ids` answer.
  void VerifyRestoredVolume(const std::vector<ReplicaId>& replica_ids) {
    FoundVolume found;
    for (const ReplicaId replica_id : replica_ids)
      found.replicas[replica_id].snapshots = listings_[replica_id].snapshots();
    const pb::VolumeRecord stored = volume_;
    volume_.mutable_layout()->set_verification_id(stored.layout().verification_id() + 1);
    AdoptSnapshots(stored, found, volume_, kTestTime);
  }

  std::string GetRefusal(double overcommit_ratio = 2) {
    pb::VolumeRecord volume = volume_;
    EXPECT_TRUE(BeginSnapshot(volume, "new", 99, kTestTime).ok());
    return std::string(CheckNewSnapshot(volume, fleet_.topology, overcommit_ratio).message());
  }

  pb::VolumeRecord volume_ = MakeTestVolume();
  FleetSnapshot fleet_ = MakeTestFleet(4, 1, {volume_});
  ReplicaListings listings_;
};

TEST_F(SnapshotCatalogTest, VolumeWithoutSnapshotsGetsNoCatalog) {
  ReconcileCatalog();
  RemoveSnapshotsIf(volume_, IsSnapshotPending, kTestTime);
  EXPECT_EQ(volume_.SerializeAsString(), MakeTestVolume().SerializeAsString());
  EXPECT_THAT(ListOutdatedCatalogs(GetFleet(), kTestTime), testing::IsEmpty());
}

TEST_F(SnapshotCatalogTest, CutOfASupersededOwnerIsDeleted) {
  pb::CreateSnapshotReply cut;
  *cut.mutable_description() = DescribeCut(1);
  ASSERT_TRUE(BeginSnapshot(volume_, "s1", 101, kTestTime).ok());
  AttachTestHost(volume_, "host0");
  RecordCut(volume_, 101, cut);
  StoreCopy(1, cut.description());
  ReconcileCatalog();
  EXPECT_THAT(ListUnusedCopies(), ElementsAre(1));
  EXPECT_TRUE(IsSnapshotPending(*FindSnapshotByRequest(volume_, 101)));
}

TEST_F(SnapshotCatalogTest, RestoreAdoptsUnknownCopyUnlessItsRequestHasEnded) {
  AddSnapshot(1, {1, 2});
  ASSERT_TRUE(BeginSnapshot(volume_, "s2", 102, kTestTime).ok());
  RemoveSnapshotsIf(volume_, IsSnapshotPending, kTestTime);
  pb::SnapshotDescription second_cut = DescribeCut(1);
  second_cut.set_snapshot_id(8);
  pb::SnapshotDescription same_name = DescribeCut(16);
  same_name.set_name("s1");
  for (const auto& description : {DescribeCut(2), DescribeCut(4), second_cut, same_name})
    StoreCopy(1, description);
  EXPECT_EQ(ListOutdatedCatalogs(GetFleet(), kTestTime).size(), 1);
  VerifyRestoredVolume({1, 2});
  EXPECT_THAT(ListNames(), ElementsAre("s1-0000000000000001", "s4", "s1"));
  EXPECT_THAT(ListUnusedCopies(), ElementsAre(2, 8));
}

TEST_F(SnapshotCatalogTest, UnorderedCopyIsNeitherListedNorDeletedWithoutARestore) {
  AddSnapshot(1, {1, 2});
  pb::SnapshotDescription same_name = DescribeCut(16);
  same_name.set_name("s1");
  StoreCopy(1, same_name);
  ReconcileCatalog();
  EXPECT_THAT(ListNames(), ElementsAre("s1"));
  EXPECT_EQ(FindSnapshotByName(volume_, "s1").value()->snapshot_id(), 1);
  EXPECT_THAT(ListUnusedCopies(), testing::IsEmpty());
  EXPECT_THAT(ListOutdatedCatalogs(GetFleet(), kTestTime), testing::IsEmpty());
  EXPECT_TRUE(absl::IsNotFound(MakeBackfillOrder(volume_, 16).status()));
}

TEST_F(SnapshotCatalogTest, OrderThatAnUndetectedRestoreHasLostIsAdoptedWithoutTakingAName) {
  AddSnapshot(1, {1, 2});
  pb::SnapshotDescription ordered = DescribeCut(2);
  ordered.set_name("s1");
  ordered.set_snapshot_id(MakeSnapshotIdPrefix(volume_.layout().volume_id(), ordered.request_id()) | 2);
  StoreCopy(1, ordered);
  ReconcileCatalog();
  EXPECT_THAT(ListNames(), ElementsAre("s1", testing::EndsWith("00000002")));
}

TEST_F(SnapshotCatalogTest, HiddenCopiesAreDeletedWithoutGrowingTheLayout) {
  for (SnapshotId snapshot_id = 1; snapshot_id <= 2000; ++snapshot_id) {
    pb::SnapshotDescription hidden = DescribeCut(snapshot_id);
    hidden.set_is_hidden(true);
    StoreCopy(1, hidden);
  }
  ReconcileCatalog();
  EXPECT_EQ(ListUnusedCopies().size(), 2000);
  EXPECT_THAT(volume_.layout().deleted_snapshot_ids(), testing::IsEmpty());
  EXPECT_EQ(ListOutdatedCatalogs(GetFleet(), kTestTime).size(), 1);
}

TEST_F(SnapshotCatalogTest, CutWithAnotherSizeIsNotRecorded) {
  ASSERT_TRUE(BeginSnapshot(volume_, "s1", 101, kTestTime).ok());
  for (const uint64_t size_bytes : {0, 1, 512, 513}) {
    pb::CreateSnapshotReply cut;
    *cut.mutable_description() = DescribeCut(1);
    cut.mutable_description()->set_size_bytes(size_bytes);
    RecordCut(volume_, 101, cut);
    EXPECT_THAT(ListNames(), testing::IsEmpty()) << size_bytes;
  }
}

TEST_F(SnapshotCatalogTest, CutOfAFailedRequestStaysDeletedAfterManyOthers) {
  for (uint64_t request_id = 101; request_id < 200; ++request_id) {
    ASSERT_TRUE(BeginSnapshot(volume_, "s1", request_id, kTestTime + 1).ok());
    RemoveSnapshotsIf(volume_, IsSnapshotPending, kTestTime + 1);
  }
  StoreCopy(1, DescribeCut(1));
  ReconcileCatalog();
  EXPECT_THAT(ListNames(), testing::IsEmpty());
  EXPECT_THAT(ListUnusedCopies(), ElementsAre(1));
}

TEST_F(SnapshotCatalogTest, RestoreListsAMemberOfAGroupThatTheBackupHides) {
  AddSnapshot(1, {1, 2});
  volume_.mutable_catalog()->mutable_snapshots(0)->set_group_request_id(9);
  VerifyRestoredVolume({1, 2});
  EXPECT_THAT(ListNames(), ElementsAre("s1"));
}

TEST_F(SnapshotCatalogTest, RestoreKeepsTheNameOnlyForTheLastAttemptOfAGroup) {
  pb::SnapshotDescription first_attempt = DescribeCut(1);
  first_attempt.set_group_request_id(9);
  StoreCopy(1, first_attempt);
  VerifyRestoredVolume({1, 2});
  FleetSnapshot fleet = GetFleet();
  const auto other = std::make_shared<pb::VolumeRecord>(volume_);
  fleet.volumes.push_back(other);
  pb::SnapshotRecord& member = *other->mutable_catalog()->mutable_snapshots(0);
  member.set_snapshot_id(2);
  member.set_created_unix_milliseconds(kTestTime + 2);
  EXPECT_THAT(ListOutdatedGroupMembers(fleet), testing::IsEmpty());
  member.set_request_id(102);
  ASSERT_THAT(ListOutdatedGroupMembers(fleet),
              ElementsAre(testing::Field(&OutdatedGroupMember::snapshot_id, 1)));
  for (int count = 0; count < 2; ++count) RenameOutdatedGroupMember(volume_, 1);
  EXPECT_THAT(ListNames(), ElementsAre("s1-0000000000000001"));
}

// The host has died between the confirmations of the two members.
TEST_F(SnapshotCatalogTest, DISABLED_RestoreListsAllMembersOfAGroupOrNone) {
  const pb::VolumeRecord stored = volume_;
  int listed_member_count = 0;
  for (const auto state : {pb::SnapshotCopy::CONFIRMED, pb::SnapshotCopy::SEALED}) {
    volume_ = stored;
    listings_.clear();
    pb::SnapshotDescription member = DescribeCut(1);
    member.set_group_request_id(9);
    StoreCopy(1, member);
    listings_[1].mutable_snapshots(0)->set_state(state);
    VerifyRestoredVolume({1, 2});
    listed_member_count += volume_.catalog().snapshots_size();
  }
  EXPECT_NE(listed_member_count, 1);
}

TEST_F(SnapshotCatalogTest, ReplicaThatARestoreHasMissedStillAddsItsSnapshots) {
  pb::SnapshotDescription second_cut = DescribeCut(1);
  second_cut.set_snapshot_id(8);
  StoreCopy(1, DescribeCut(1));
  for (const auto& description : {DescribeCut(2), second_cut}) StoreCopy(2, description);
  VerifyRestoredVolume({1});
  ASSERT_TRUE(BeginSnapshot(volume_, "later", 99, kTestTime + 100).ok());
  RemoveSnapshotsIf(volume_, IsSnapshotPending, kTestTime + 100);
  ReconcileCatalog();
  EXPECT_THAT(ListNames(), ElementsAre("s1", "s1-0000000000000008", "s2"));
  StoreCopy(2, DescribeCut(200));
  ReconcileCatalog();
  EXPECT_EQ(ListNames().size(), 3);
}

TEST_F(SnapshotCatalogTest, ReplicaThatARestoreHasMissedRevivesNoDeletedSnapshot) {
  for (const ReplicaId replica_id : {1, 2}) StoreCopy(replica_id, DescribeCut(1));
  StoreCopy(2, DescribeCut(2));
  VerifyRestoredVolume({1});
  ASSERT_TRUE(RemoveNamedSnapshot(volume_, "s1", kTestTime + 100).ok());
  // Replica 2 has left the layout, so no tombstone waits for it.
  volume_.mutable_layout()->clear_deleted_snapshot_ids();
  listings_[1].clear_snapshots();
  ReconcileCatalog();
  EXPECT_THAT(ListNames(), ElementsAre("s2"));
  EXPECT_THAT(ListUnusedCopies(), ElementsAre(1));
}

TEST_F(SnapshotCatalogTest, RestoreDropsADeletedSnapshotOnceItsLastHolderAnswers) {
  AddSnapshot(1, {1, 2});
  listings_.clear();
  VerifyRestoredVolume({1});
  EXPECT_THAT(ListNames(), ElementsAre("s1"));
  ReconcileCatalog();
  EXPECT_THAT(ListNames(), testing::IsEmpty());
}

TEST_F(SnapshotCatalogTest, RestoreAdoptsNothingFromAReplicaThatWasLostBefore) {
  AddSnapshot(1, {1, 2});
  StoreCopy(2, DescribeCut(2));
  volume_.mutable_layout()->add_lost_replica_ids(2);
  VerifyRestoredVolume({1, 2});
  EXPECT_THAT(ListNames(), ElementsAre("s1"));
}

TEST_F(SnapshotCatalogTest, OrderPermitsOnlyItsOwnCopies) {
  AddSnapshot(1, {1, 2});
  ASSERT_TRUE(BeginSnapshot(volume_, "new", 99, kTestTime).ok());
  const pb::SnapshotOrder cut_order = MakeCutOrder(volume_, *FindSnapshotByRequest(volume_, 99));
  const pb::SnapshotOrder backfill_order = MakeBackfillOrder(volume_, 1).value();
  pb::SnapshotDescription requested = DescribeCut(1);
  requested.set_name("forged");
  requested.set_size_bytes(1);
  EXPECT_FALSE(ApplySnapshotOrder(cut_order, requested, CopyCreation::kSeal).ok());
  EXPECT_FALSE(ApplySnapshotOrder(backfill_order, requested, CopyCreation::kSeal).ok());
  EXPECT_EQ(ApplySnapshotOrder(backfill_order, requested, CopyCreation::kFill).value().name(), "s1");
  requested.set_snapshot_id(cut_order.description().snapshot_id() | 5);
  EXPECT_FALSE(ApplySnapshotOrder(cut_order, requested, CopyCreation::kFill).ok());
  EXPECT_FALSE(ApplySnapshotOrder(backfill_order, requested, CopyCreation::kFill).ok());
  const pb::SnapshotDescription stored =
      ApplySnapshotOrder(cut_order, requested, CopyCreation::kSeal).value();
  EXPECT_EQ(stored.name(), "new");
  EXPECT_EQ(stored.size_bytes(), volume_.layout().size_bytes());
}

TEST_F(SnapshotCatalogTest, TombstoneStaysUntilEveryReplicaLacksTheCopy) {
  AddSnapshot(1, {1, 2});
  EXPECT_THAT(ListOutdatedCatalogs(GetFleet(), kTestTime), testing::IsEmpty());
  ASSERT_TRUE(RemoveNamedSnapshot(volume_, "s1", kTestTime).ok());
  DropSnapshotTombstones(volume_, {{1, {}}}, kTestTime);
  DropSnapshotTombstones(volume_, {{1, {}}, {2, listings_[2]}}, kTestTime);
  EXPECT_THAT(volume_.layout().deleted_snapshot_ids(), ElementsAre(1));
  DropSnapshotTombstones(volume_, {{1, {}}, {2, {}}}, kTestTime);
  EXPECT_THAT(volume_.layout().deleted_snapshot_ids(), testing::IsEmpty());
}

TEST_F(SnapshotCatalogTest, RecordIsBoundedAndNoDeletionIsRefused) {
  const std::string prefix(kMaxNameLength - 3, 'n');
  for (int index = 1; index <= kMaxSnapshotCount; ++index) {
    pb::CreateSnapshotReply cut;
    *cut.mutable_description() = DescribeCut(index);
    for (const ReplicaId replica_id : {1, 2}) cut.add_confirmed_replica_ids(replica_id);
    ASSERT_TRUE(BeginSnapshot(volume_, prefix + std::to_string(index), 100 + index, kTestTime).ok());
    RecordCut(volume_, 100 + index, cut);
  }
  EXPECT_LT(volume_.ByteSizeLong(), 32 * kKiB);
  for (int index = 1; index <= kMaxSnapshotCount; ++index) {
    EXPECT_TRUE(absl::IsResourceExhausted(BeginSnapshot(volume_, "excess", 999, kTestTime)));
    ASSERT_TRUE(RemoveNamedSnapshot(volume_, prefix + std::to_string(index), kTestTime).ok());
  }
  EXPECT_LT(volume_.layout().ByteSizeLong(), 4 * kKiB);  // The limit for a host's claim after a restore.
}

TEST_F(SnapshotCatalogTest, ReplacedReplicaStaysUntilTheOthersHoldEachSnapshot) {
  AddSnapshot(1, {1, 2});
  FinishHeadMove();
  EXPECT_THAT(PlanStepKinds(), ElementsAre(RepairStep::Kind::kAttach));
  StoreCopy(3, DescribeCut(1));
  EXPECT_THAT(PlanStepKinds(), ElementsAre(RepairStep::Kind::kAttach));
  ReconcileCatalog();
  EditDisk(fleet_, 2).mutable_snapshots()->add_damaged_replica_ids(3);
  EXPECT_THAT(PlanStepKinds(), ElementsAre(RepairStep::Kind::kAttach));
  EditDisk(fleet_, 2).mutable_snapshots()->clear_damaged_replica_ids();
  EXPECT_THAT(PlanStepKinds(), ElementsAre(RepairStep::Kind::kRemoveRetired));
}

TEST_F(SnapshotCatalogTest, ReplicaWithAnUnknownSnapshotStays) {
  FinishHeadMove();
  StoreCopy(1, DescribeCut(1));
  EXPECT_THAT(PlanStepKinds(), testing::Not(testing::Contains(RepairStep::Kind::kRemoveRetired)));
}

TEST_F(SnapshotCatalogTest, UnreachableLastCopyStaysWithoutARepairAttachment) {
  AddSnapshot(1, {1});
  FinishHeadMove();
  fleet_.topology.server_presence_counts.erase("server0");
  EXPECT_THAT(PlanStepKinds(), testing::IsEmpty());
}

TEST_F(SnapshotCatalogTest, RebuildDoesNotTakeTheSlotOfAReachableLastCopy) {
  AddSnapshot(1, {1});
  FinishHeadMove();
  EditDisk(fleet_, 2).set_state(pb::DiskReport::FAILED);
  RepairPlanner planner({}, 1);
  planner.PlanRepairs(GetFleet(), {}, kTestTime);
  EXPECT_EQ(planner.PlanRepairs(GetFleet(), MonotonicTime(1h), kTestTime).at(0).kind,
            RepairStep::Kind::kAttach);
  *volume_.mutable_membership() = MakeMembership(0, 0, {2});
  const std::vector<RepairStep> steps = planner.PlanRepairs(GetFleet(), MonotonicTime(1h), kTestTime);
  ASSERT_EQ(steps.size(), 1);
  EXPECT_EQ(steps[0].kind, RepairStep::Kind::kRemoveStale);
  EXPECT_EQ(steps[0].replica.replica_id(), 3);
}

TEST_F(SnapshotCatalogTest, StaleReplicaMakesRoomIfAMemberHasItsSnapshots) {
  AddSnapshot(1, {1, 2});
  FinishHeadMove();
  volume_.mutable_layout()->mutable_replicas(1)->set_retiring(true);
  EXPECT_THAT(PlanStepKinds(), ElementsAre(RepairStep::Kind::kRemoveStale));
}

TEST_F(SnapshotCatalogTest, CopyOutsideTheLayoutDoesNotReplaceTheLastSourceOfABackfill) {
  AddSnapshot(1, {1});
  FinishHeadMove();
  pb::ReplicaLocation& kept_replica = *volume_.add_removed_stale_replicas();
  kept_replica = volume_.layout().replicas(2);
  kept_replica.set_replica_id(4);
  volume_.mutable_catalog()->mutable_snapshots(0)->add_holder_ids(4);
  pb::SnapshotSummary& summary = *EditDisk(fleet_, 2).mutable_snapshots();
  summary.add_replica_ids(4);
  summary.add_digests(1);
  ASSERT_EQ(ListAvailableCopies(volume_, volume_.catalog().snapshots(0), fleet_.topology).size(), 2);
  volume_.mutable_layout()->mutable_replicas(1)->set_retiring(true);
  EXPECT_THAT(PlanStepKinds(), testing::Not(testing::Contains(RepairStep::Kind::kRemoveStale)));
}

TEST_F(SnapshotCatalogTest, CopyThatCannotBeDeletedKeepsNoReplica) {
  AddSnapshot(1, {1});
  FinishHeadMove();
  ASSERT_TRUE(RemoveNamedSnapshot(volume_, "s1", kTestTime).ok());
  ReconcileCatalog();
  EXPECT_THAT(PlanStepKinds(), ElementsAre(RepairStep::Kind::kRemoveRetired));
  fleet_.topology.server_presence_counts.erase("server1");
  EXPECT_EQ(ListOutdatedCatalogs(GetFleet(), kTestTime).size(), 1);
}

TEST_F(SnapshotCatalogTest, ReplicaOutsideTheLayoutKeepsItsLastCopy) {
  AddSnapshot(1, {1});
  FinishHeadMove();
  RemoveStaleReplica(volume_, 1, kTestTime);
  listings_.erase(1);
  ReconcileCatalog();
  EXPECT_THAT(PlanStepKinds(), testing::IsEmpty());
  ASSERT_TRUE(RemoveNamedSnapshot(volume_, "s1", kTestTime).ok());
  EXPECT_THAT(PlanStepKinds(), ElementsAre(RepairStep::Kind::kRemoveRetired));
}

TEST_F(SnapshotCatalogTest, LastCopyBlocksAStopAndADeclarationOfLoss) {
  AddSnapshot(1, {1});
  const auto is_needed = [&](ReplicaId replica_id) {
    const VolumeHealth health = AssessVolume(volume_, fleet_.topology);
    IdList replica_ids;
    replica_ids.Add(replica_id);
    return std::pair(DependsOnServers(volume_, health, fleet_.topology, {GetServerName(replica_id - 1)}),
                     AssessReplicaLoss(volume_, health, fleet_.topology, replica_ids) != LossRisk::kNone);
  };
  EXPECT_EQ(is_needed(1), std::pair(true, true));
  EXPECT_EQ(is_needed(2), std::pair(false, false));
  EXPECT_EQ(CountDegradedSnapshots(volume_, fleet_.topology), 1);
  StoreCopy(2, DescribeCut(1));
  ReconcileCatalog();
  EXPECT_EQ(is_needed(1), std::pair(false, false));
  EXPECT_EQ(CountDegradedSnapshots(volume_, fleet_.topology), 0);
}

TEST_F(SnapshotCatalogTest, RefusalsNameTheNodeOrTheLimit) {
  EXPECT_EQ(GetRefusal(), "");
  EditDisk(fleet_, 1).add_nonempty_replica_ids(2);
  EditDisk(fleet_, 1).add_replica_allocated_mib(100 * 1024);
  EXPECT_THAT(GetRefusal(0.15), HasSubstr("server1 cannot take another 100"));
  EditDisk(fleet_, 1).set_capacity_bytes(200 * kGiB);
  EditDisk(fleet_, 1).set_allocated_bytes(100 * kGiB);
  EXPECT_THAT(GetRefusal(), HasSubstr("server1 would be over 95% full"));
  EditDisk(fleet_, 1).set_allocated_bytes(171 * kGiB);
  EXPECT_THAT(GetRefusal(), HasSubstr("server1 is over 85% full"));
  EditServer(fleet_, 0).mutable_registration()->clear_supports_snapshots();
  EXPECT_THAT(GetRefusal(), HasSubstr("server server0 runs a release without snapshots"));
  SetHostSupport(false);
  AttachTestHost(volume_, "host0");
  EXPECT_THAT(GetRefusal(), HasSubstr("host host0 runs a release without snapshots"));
}

TEST_F(SnapshotCatalogTest, PlacementCountsSnapshotsAndAvoidsOldNodes) {
  AddSnapshot(1, {1, 2});
  std::mt19937_64 random;
  Placer placer(fleet_.topology, /*overcommit_ratio=*/1, random);
  EditServer(fleet_, 3).mutable_registration()->clear_supports_snapshots();
  EditDisk(fleet_, 2).set_capacity_bytes(100 * kGiB);
  PlacementRequest request = MakeReplacementRequest(volume_, 1);
  request.excluded_servers = {"server0"};
  EXPECT_FALSE(placer.PlaceReplica(request).ok());
  EditDisk(fleet_, 2).set_capacity_bytes(101 * kGiB);
  EXPECT_EQ(placer.PlaceReplica(request)->server(), "server2");
  SetHostSupport(false);
  EXPECT_EQ(placer.ChooseRepairHost(volume_), std::nullopt);

  // Its head alone could not fill the disk.
  pb::DiskReport& disk = EditDisk(fleet_, 0);
  disk.set_capacity_bytes(100 * kGiB);
  disk.set_allocated_bytes(90 * kGiB);
  EXPECT_TRUE(placer.GetDiskSpace(*fleet_.topology.FindServer("server0"), disk).Exceeds(0.85, 100 * kGiB));
}

TEST_F(SnapshotCatalogTest, RevertBlocksGuestsUntilNoMembersLabelNamesIt) {
  AddSnapshot(1, {1, 2});
  ASSERT_TRUE(BeginRevert(volume_, 1, kTestTime).ok());
  EXPECT_FALSE(RemoveNamedSnapshot(volume_, "s1", kTestTime).ok());
  EXPECT_THAT(PlanStepKinds(), ElementsAre(RepairStep::Kind::kAttach));
  AttachTestHost(volume_, "host0", AttachKind::kRepair);
  EXPECT_FALSE(IsUnwrittenSinceDetach(volume_));
  FinishRevertCopy(volume_, kTestTime);
  for (const ReplicaId replica_id : {1, 2}) {
    EXPECT_FALSE(AssignHost(volume_, "host0", AttachKind::kTakeover, kTestTime).ok());
    IdList labelled_ids;
    labelled_ids.Add(replica_id);
    RecordRevertLabels(volume_, labelled_ids);
  }
  AttachTestHost(volume_, "host0");
  EXPECT_THAT(BeginRevert(volume_, 1, kTestTime).ToString(), HasSubstr("is attached to host0"));
}

// Otherwise a restore of etcd from that replica would repeat the revert, over a guest's later writes.
TEST_F(SnapshotCatalogTest, ReplicaRejoinsOnlyOnceItsLabelNamesNoRevert) {
  AddSnapshot(1, {1, 2});
  ASSERT_TRUE(BeginRevert(volume_, 1, kTestTime).ok());
  AttachTestHost(volume_, "host0", AttachKind::kRepair);
  const auto store_members = [&](uint64_t proposal_number, std::vector<ReplicaId> replica_ids) {
    return StoreMembership(volume_, "host0",
                           MakeMembership(volume_.generation(), proposal_number, replica_ids));
  };
  ASSERT_TRUE(store_members(10, {1}).ok());
  FinishRevertCopy(volume_, kTestTime);
  IdList labelled_ids;
  labelled_ids.Add(1);
  RecordRevertLabels(volume_, labelled_ids);
  ASSERT_FALSE(IsBeingReverted(volume_));
  EXPECT_TRUE(absl::IsUnavailable(store_members(11, {1, 2})));
  labelled_ids.Add(2);
  RecordRevertLabels(volume_, labelled_ids);
  EXPECT_TRUE(store_members(11, {1, 2}).ok());
}

TEST_F(SnapshotCatalogTest, RestoreTakesNoOrderFromAHostsLayout) {
  AddSnapshot(1, {1, 2});
  FoundVolume found;
  for (const ReplicaId replica_id : {1, 2})
    found.replicas[replica_id].snapshots = listings_[replica_id].snapshots();
  pb::VolumeRecord rebuilt = volume_;
  rebuilt.mutable_layout()->add_deleted_snapshot_ids(1);
  rebuilt.mutable_layout()->set_revert_snapshot_id(1);
  AdoptSnapshots(volume_, found, rebuilt, kTestTime);
  EXPECT_EQ(rebuilt.SerializeAsString(), volume_.SerializeAsString());
}

class SnapshotCopiesTest : public SnapshotCatalogTest {
 protected:
  SnapshotCopiesTest() {
    for (int index = 0; index < 4; ++index) EditDisk(fleet_, index).set_tracks_damage(true);
  }

  bool IsReady() { return CountDegradedSnapshots(volume_, fleet_.topology) == 0; }

  bool BlocksStop(ReplicaId replica_id) {
    return DependsOnServers(volume_, AssessVolume(volume_, fleet_.topology), fleet_.topology,
                            {GetServerName(replica_id - 1)});
  }

  bool BlocksLoss(ReplicaId replica_id) {
    IdList replica_ids;
    replica_ids.Add(replica_id);
    return AssessReplicaLoss(volume_, AssessVolume(volume_, fleet_.topology), fleet_.topology, replica_ids) !=
           LossRisk::kNone;
  }

  bool IsDeletable() {
    return HasDeletableReplica(volume_, AssessVolume(volume_, fleet_.topology), fleet_.topology);
  }

  // Replica 1 has left the layout, which has the replicas 2 and 3.
  void KeepFirstReplica() {
    FinishHeadMove();
    RemoveStaleReplica(volume_, 1, kTestTime);
  }

  pb::DamageSummary& ResetDamage(ReplicaId replica_id) {
    pb::DiskReport& disk = EditDisk(fleet_, replica_id - 1);
    disk.clear_damage_summaries();
    disk.add_damage_summaries()->set_replica_id(replica_id);
    return *disk.mutable_damage_summaries(0);
  }

  // Of snapshot 1.
  void DamageSnapshot(ReplicaId replica_id, uint64_t digest, bool may_end = false) {
    EditDisk(fleet_, replica_id - 1).mutable_snapshots()->add_damaged_replica_ids(replica_id);
    pb::DamageSummary& summary = ResetDamage(replica_id);
    summary.add_snapshot_ids(1);
    summary.add_snapshot_digests(digest);
    summary.set_may_snapshot_damage_end(may_end);
  }
};

TEST_F(SnapshotCopiesTest, ReplicaOutsideTheLayoutCountsOnlyWhileItsServerReportsTheCopy) {
  AddSnapshot(1, {1, 2});
  KeepFirstReplica();
  EXPECT_TRUE(IsReady());
  EditDisk(fleet_, 0).clear_snapshots();
  EXPECT_FALSE(IsReady());
  EXPECT_TRUE(BlocksStop(2));
  EXPECT_TRUE(BlocksLoss(2));
}

TEST_F(SnapshotCopiesTest, LastCopyOnAnAbsentDiskIsKeptAndReturnsToTheLayout) {
  AddSnapshot(1, {1});
  KeepFirstReplica();
  const DiskId disk_id = EditDisk(fleet_, 0).disk_id();
  EditDisk(fleet_, 0).set_disk_id(disk_id + 1000);
  EXPECT_FALSE(IsDeletable());
  EXPECT_EQ(FindKeptBackfillSource(volume_, fleet_.topology), nullptr);
  EditDisk(fleet_, 0).set_disk_id(disk_id);
  ASSERT_EQ(FindKeptBackfillSource(volume_, fleet_.topology), &volume_.removed_stale_replicas(0));
  ReturnKeptReplica(volume_, 1, kTestTime);
  ReconcileCatalog();
  EXPECT_THAT(PlanStepKinds(), ElementsAre(RepairStep::Kind::kAttach));
}

TEST_F(SnapshotCopiesTest, RolledBackReplicaWithTheLastCopyIsKept) {
  AddSnapshot(1, {1});
  listings_[1].set_rolled_back(true);
  EditDisk(fleet_, 0).add_rolled_back_replica_ids(1);
  KeepFirstReplica();
  EXPECT_THAT(ListAvailableCopies(volume_, volume_.catalog().snapshots(0), fleet_.topology),
              testing::IsEmpty());
  EXPECT_FALSE(IsDeletable());
  EXPECT_TRUE(BlocksLoss(1));
  ASSERT_TRUE(RemoveNamedSnapshot(volume_, "s1", kTestTime).ok());
  EXPECT_TRUE(IsDeletable());
}

TEST_F(SnapshotCopiesTest, UnlistedReplicaIsKeptUntilItsSnapshotsAreAdopted) {
  KeepFirstReplica();
  volume_.add_unlisted_replica_ids(1);
  EXPECT_FALSE(IsDeletable());
  EXPECT_TRUE(BlocksLoss(1));
  EXPECT_TRUE(absl::IsFailedPrecondition(CheckSnapshotsListed(volume_, fleet_.topology)));
  EXPECT_EQ(ListOutdatedCatalogs(GetFleet(), kTestTime).size(), 1);
  StoreCopy(1, DescribeCut(1));
  ReconcileCatalog();
  EXPECT_TRUE(FindSnapshotByName(volume_, "s1").ok());
  EXPECT_TRUE(CheckSnapshotsListed(volume_, fleet_.topology).ok());
  EXPECT_FALSE(IsDeletable());
}

TEST_F(SnapshotCopiesTest, UnverifiedVolumeMayHaveSnapshots) {
  volume_.mutable_recovery();
  EXPECT_TRUE(absl::IsFailedPrecondition(CheckSnapshotsListed(volume_, fleet_.topology)));
}

TEST_F(SnapshotCopiesTest, KeptReplicaRevivesNoDeletedSnapshot) {
  AddSnapshot(1, {1});
  KeepFirstReplica();
  StoreCopy(1, DescribeCut(2));
  ReconcileCatalog();
  EXPECT_EQ(volume_.catalog().snapshots_size(), 1);
  DeleteUnknownSnapshots(volume_, listings_[1], kTestTime);
  EXPECT_THAT(volume_.layout().deleted_snapshot_ids(), ElementsAre(2));
}

TEST_F(SnapshotCopiesTest, DamagedCopyCountsOnlyIfEveryCopyHasTheSameDamage) {
  AddSnapshot(1, {1, 2});
  DamageSnapshot(1, 7);
  EXPECT_FALSE(IsReady());
  EXPECT_EQ(std::pair(BlocksStop(1), BlocksStop(2)), std::pair(false, true));
  DamageSnapshot(2, 8);
  EXPECT_EQ(std::pair(BlocksStop(1), BlocksStop(2)), std::pair(true, true));
  EXPECT_THAT(PlanStepKinds(), ElementsAre(RepairStep::Kind::kAttach));
  DamageSnapshot(2, 7);
  EXPECT_TRUE(IsReady());
  EXPECT_EQ(std::pair(BlocksStop(1), BlocksStop(2)), std::pair(false, false));
  EXPECT_THAT(PlanStepKinds(), testing::IsEmpty());
}

TEST_F(SnapshotCopiesTest, SharedDamageDoesNotBlockTheUpgradeOfAServer) {
  AddSnapshot(1, {1, 2});
  volume_.mutable_unreadable()->set_total_bytes(kSectorSize);
  DamageSnapshot(1, 7);
  EditDisk(fleet_, 0).mutable_damage_summaries(0)->set_head_digest(7);
  EditDisk(fleet_, 1).set_tracks_damage(false);
  EXPECT_FALSE(BlocksStop(2));
}

TEST_F(SnapshotCopiesTest, ReplicaThatOnlyItsOwnerFindsMissingLeavesTheLayout) {
  AddSnapshot(1, {1});
  FinishHeadMove();
  pb::AttachmentStatus& status = *volume_.mutable_status();
  status.set_state(pb::AttachmentStatus::HEALTHY);
  for (const ReplicaId replica_id : {1, 2, 3}) {
    pb::AttachmentStatus::Replica& replica = *status.add_replicas();
    replica.set_replica_id(replica_id);
    replica.set_is_missing(replica_id == 1);
    if (replica_id != 1) replica.set_state(pb::AttachmentStatus::Replica::IN_SYNC);
  }
  EXPECT_THAT(PlanStepKinds(), ElementsAre(RepairStep::Kind::kRemoveRetired));
}

TEST_F(SnapshotCopiesTest, ReadErrorKeepsAReplacedReplica) {
  AddSnapshot(1, {1, 2});
  KeepFirstReplica();
  StoreCopy(3, DescribeCut(1));
  ReconcileCatalog();
  for (const ReplicaId replica_id : {1, 2, 3}) DamageSnapshot(replica_id, 7);
  AddSnapshot(2, {2, 3});  // Its damage is no reason to keep a replica that lacks it.
  EditDisk(fleet_, 1).mutable_damage_summaries(0)->add_snapshot_ids(2);
  EditDisk(fleet_, 1).mutable_damage_summaries(0)->add_snapshot_digests(9);
  EXPECT_TRUE(IsDeletable());
  DamageSnapshot(1, 7, /*may_end=*/true);
  EXPECT_FALSE(IsDeletable());
}

TEST_F(SnapshotCopiesTest, UnreadableSectorHidesNoFurtherDamageOfTheHead) {
  const auto count_scrubs = [&] { return PlanScrubs(GetFleet(), {}, 0s, kTestTime + 3'600'000, {}).size(); };
  volume_.mutable_unreadable()->set_total_bytes(kSectorSize);
  for (const ReplicaId replica_id : {1, 2}) ResetDamage(replica_id).set_head_digest(7);
  EditDisk(fleet_, 0).add_damaged_replica_ids(1);
  EXPECT_FALSE(BlocksStop(2));
  EXPECT_EQ(count_scrubs(), 0);
  ResetDamage(1).set_head_digest(8);
  EXPECT_TRUE(BlocksStop(2));
  EXPECT_EQ(count_scrubs(), 1);
}

}  // namespace
}  // namespace sidewinder
