#include "policy/cluster_health.h"
#include "policy/layout_changes.h"
#include "policy/replica_loss.h"
#include "tests/unit/policy/test_fleet.h"

namespace sidewinder {
namespace {

using testing::ElementsAre;

TEST(GrantsTest, GrantReturnsAndClearsCleanFlagOncePerSession) {
  pb::VolumeRecord volume = MakeTestVolume();
  const pb::Grant first = AttachTestHost(volume, "host0");
  EXPECT_TRUE(first.clean());
  EXPECT_EQ(first.generation(), kTestTime);
  EXPECT_EQ(GrantVolume(volume, MakeAcquireRequest("host0", 10), kTestTime + 5)->DebugString(),
            first.DebugString());

  const pb::Grant second =
      *GrantVolume(volume, MakeAcquireRequest("host0", 11, first.generation()), /*unix_milliseconds=*/1);
  EXPECT_FALSE(second.clean());
  EXPECT_EQ(second.generation(), first.generation() + 1);
  EXPECT_EQ(second.previous_generation(), first.generation());
}

TEST(GrantsTest, ExpectedGenerationOrdersSessions) {
  pb::VolumeRecord volume = MakeTestVolume();
  const uint64_t first_generation = AttachTestHost(volume, "host0").generation();
  const auto acquire_volume = [&](uint64_t session_id, uint64_t expected_generation) {
    return GrantVolume(volume, MakeAcquireRequest("host0", session_id, expected_generation), kTestTime)
        .value();
  };
  EXPECT_EQ(acquire_volume(9, 0).conflicting_generation(), first_generation);
  EXPECT_EQ(acquire_volume(9, first_generation).generation(), first_generation + 1);

  const std::string expected_record = volume.DebugString();
  EXPECT_EQ(acquire_volume(9, first_generation).generation(), first_generation + 1);
  for (const uint64_t expected_generation : {uint64_t{0}, first_generation}) {
    const pb::Grant delayed_reply = acquire_volume(11, expected_generation);
    EXPECT_EQ(delayed_reply.generation(), 0);
    EXPECT_EQ(delayed_reply.conflicting_generation(), first_generation + 1);
  }
  EXPECT_EQ(volume.DebugString(), expected_record);
}

TEST(GrantsTest, DetachOfAnUnknownGenerationIsRepeatedOnlyWithARecord) {
  pb::VolumeRecord volume = MakeTestVolume();
  const uint64_t generation = AttachTestHost(volume, "host0").generation() + 1;
  const std::string expected_record = volume.DebugString();
  EXPECT_TRUE(
      absl::IsPermissionDenied(StoreDetachReport(volume, "host0", MakeMembership(generation, 0, {}))));
  EXPECT_TRUE(absl::IsUnavailable(StoreDetachReport(volume, "host0", MakeMembership(generation, 1, {1}))));
  EXPECT_EQ(volume.DebugString(), expected_record);
}

TEST(GrantsTest, UnknownMemberAfterARestoreRevokesTheVerification) {
  for (const auto store_report : {StoreMembership, StoreDetachReport}) {
    pb::VolumeRecord volume = MakeTestVolume();
    const uint64_t generation = AttachTestHost(volume, "host0").generation();
    const pb::MembershipRecord record = MakeMembership(generation, 3, {99});
    volume.mutable_membership()->clear_generation();
    EXPECT_TRUE(absl::IsFailedPrecondition(store_report(volume, "host0", record)));

    volume.set_restore_id(5);
    volume.mutable_layout()->add_lost_replica_ids(98);
    EXPECT_TRUE(absl::IsPermissionDenied(store_report(volume, "host1", record)));
    // A stopped mirror would repeat a refused report for ever.
    const std::string expected_record = volume.DebugString();
    EXPECT_EQ(
        store_report(volume, "host0", MakeMembership(generation, 3, {98})).code(),
        store_report == StoreMembership ? absl::StatusCode::kFailedPrecondition : absl::StatusCode::kOk);
    EXPECT_EQ(volume.DebugString(), expected_record);
    EXPECT_EQ(volume.restore_id(), 5);

    pb::VolumeRecord reported_volume = volume;
    EXPECT_TRUE(StoreMembership(reported_volume, "host0", MakeMembership(generation, 2, {1})).ok());
    EXPECT_TRUE(absl::IsFailedPrecondition(store_report(reported_volume, "host0", record)));
    EXPECT_EQ(reported_volume.restore_id(), 5);

    EXPECT_EQ(store_report(volume, "host0", record).code(),
              store_report == StoreMembership ? absl::StatusCode::kUnavailable : absl::StatusCode::kOk);
    EXPECT_EQ(volume.restore_id(), 0);
    EXPECT_FALSE(volume.clean());
  }
}

TEST(GrantsTest, OtherHostCanNeitherAcquireNorReport) {
  pb::VolumeRecord volume = MakeTestVolume();
  const pb::MembershipRecord record = MakeMembership(AttachTestHost(volume, "host0").generation(), 1, {1});
  const std::string original = volume.DebugString();
  EXPECT_TRUE(
      absl::IsPermissionDenied(GrantVolume(volume, MakeAcquireRequest("host1", 20), kTestTime).status()));
  EXPECT_TRUE(absl::IsPermissionDenied(FetchMembership(volume, "host1", record.generation()).status()));
  EXPECT_TRUE(absl::IsPermissionDenied(StoreMembership(volume, "host1", record)));
  EXPECT_TRUE(absl::IsPermissionDenied(StoreDetachReport(volume, "host1", record)));
  EXPECT_EQ(volume.DebugString(), original);
}

TEST(GrantsTest, OlderGenerationIsDeniedAndUnknownOneIsRetried) {
  pb::VolumeRecord volume = MakeTestVolume();
  const uint64_t old_generation = AttachTestHost(volume, "host0").generation();
  AttachTestHost(volume, "host0");
  EXPECT_TRUE(
      absl::IsPermissionDenied(StoreDetachReport(volume, "host0", MakeMembership(old_generation, 9, {1}))));
  EXPECT_TRUE(absl::IsUnavailable(FetchMembership(volume, "host0", volume.generation() + 1).status()));
  EXPECT_FALSE(volume.clean());
}

TEST(GrantsTest, StoredVersionOnlyRises) {
  pb::VolumeRecord volume = MakeTestVolume();
  const uint64_t generation = AttachTestHost(volume, "host0").generation();
  EXPECT_TRUE(StoreMembership(volume, "host0", MakeMembership(generation, 2, {1, 2})).ok());
  EXPECT_TRUE(StoreMembership(volume, "host0", MakeMembership(generation, 2, {1, 2})).ok());
  EXPECT_TRUE(
      absl::IsFailedPrecondition(StoreMembership(volume, "host0", MakeMembership(generation, 1, {1}))));

  EXPECT_TRUE(StoreDetachReport(volume, "host0", MakeMembership(generation, 1, {1})).ok());
  EXPECT_TRUE(volume.clean());
  EXPECT_TRUE(absl::IsPermissionDenied(StoreMembership(volume, "host0", MakeMembership(generation, 3, {2}))));
  EXPECT_TRUE(absl::IsPermissionDenied(FetchMembership(volume, "host0", generation).status()));
  EXPECT_THAT(volume.membership().in_sync_replica_ids(), ElementsAre(1, 2));
}

TEST(GrantsTest, LostOrRemovedReplicaCannotRejoin) {
  pb::VolumeRecord volume = MakeTestVolume();
  AttachTestHost(volume, "host0");
  ASSERT_TRUE(ReportMembers(volume, {1}).ok());
  EXPECT_FALSE(AcceptReplicaLoss(volume, 1, kTestTime));
  EXPECT_TRUE(AcceptReplicaLoss(volume, 2, kTestTime));
  EXPECT_TRUE(absl::IsFailedPrecondition(ReportMembers(volume, {1, 2})));
  EXPECT_TRUE(absl::IsFailedPrecondition(ReportMembers(volume, {1, 7})));
}

TEST(OwnershipTest, HandoverNeverAssignsTwoOwners) {
  pb::VolumeRecord volume = MakeTestVolume();
  AttachTestHost(volume, "host0");
  const auto get_modes = [&] {
    return std::vector{MakeAssignment(volume, "host0")->mode(), MakeAssignment(volume, "host1")->mode()};
  };
  EXPECT_TRUE(absl::IsFailedPrecondition(AssignHost(volume, "host1", AttachKind::kGuest, kTestTime)));
  ASSERT_TRUE(AssignHost(volume, "host1", AttachKind::kStandby, kTestTime).ok());
  EXPECT_THAT(get_modes(), ElementsAre(pb::ATTACHMENT_MODE_GUEST, pb::ATTACHMENT_MODE_STANDBY));

  EXPECT_TRUE(absl::IsPermissionDenied(BeginHandover(volume, "host2", kTestTime)));
  ASSERT_TRUE(BeginHandover(volume, "host1", kTestTime).ok());
  EXPECT_THAT(get_modes(), ElementsAre(pb::ATTACHMENT_MODE_STANDBY, pb::ATTACHMENT_MODE_STANDBY));
  EXPECT_TRUE(absl::IsUnavailable(GrantVolume(volume, MakeAcquireRequest("host1", 20), kTestTime).status()));

  const uint64_t sequence = volume.assignment_sequence();
  FinishTransition(volume, sequence, kTestTime);
  EXPECT_THAT(get_modes(), ElementsAre(pb::ATTACHMENT_MODE_STANDBY, pb::ATTACHMENT_MODE_GUEST));

  // A second controller finishes the first handover late, after the next one has begun.
  ASSERT_TRUE(BeginHandover(volume, "host0", kTestTime).ok());
  FinishTransition(volume, sequence, kTestTime);
  EXPECT_EQ(volume.owner_host(), "host1");
}

TEST(OwnershipTest, OwnerGetsItsGrantAfterTheNextHandoverHasBegun) {
  pb::VolumeRecord volume = MakeTestVolume();
  AttachTestHost(volume, "host0");
  ASSERT_TRUE(AssignHost(volume, "host1", AttachKind::kStandby, kTestTime).ok());
  ASSERT_TRUE(BeginHandover(volume, "host1", kTestTime).ok());
  FinishTransition(volume, volume.assignment_sequence(), kTestTime);
  ASSERT_TRUE(BeginHandover(volume, "host0", kTestTime).ok());
  EXPECT_TRUE(GrantVolume(volume, MakeAcquireRequest("host1", 20), kTestTime).ok());
  EXPECT_TRUE(absl::IsUnavailable(GrantVolume(volume, MakeAcquireRequest("host0", 21), kTestTime).status()));
}

TEST(OwnershipTest, ReplicaStaysLostWhenAHostReportsItOpen) {
  pb::VolumeRecord volume = MakeTestVolume();
  pb::AttachmentStatus status;
  status.set_generation(AttachTestHost(volume, "host0").generation());
  ASSERT_TRUE(AcceptReplicaLoss(volume, 1, kTestTime));
  *status.mutable_assignment() = *MakeAssignment(volume, "host0");
  status.add_replicas()->set_replica_id(1);
  status.mutable_replicas(0)->set_is_connected(true);
  StoreStatus(volume, "host0", status);
  EXPECT_THAT(volume.layout().lost_replica_ids(), ElementsAre(1));
}

TEST(OwnershipTest, HeartbeatNeedsWorkOnlyIfItDiffers) {
  pb::VolumeRecord volume = MakeTestVolume();
  pb::AttachmentStatus status;
  status.set_generation(AttachTestHost(volume, "host0").generation());
  status.set_state(pb::AttachmentStatus::HEALTHY);
  *status.mutable_assignment() = *MakeAssignment(volume, "host0");
  EXPECT_EQ(CompareAttachment(volume, "host0", status), AttachmentAction::kStoreStatus);
  StoreStatus(volume, "host0", status);
  status.mutable_reads()->set_request_count(7);
  EXPECT_EQ(CompareAttachment(volume, "host0", status), AttachmentAction::kNone);
  EXPECT_EQ(CompareAttachment(volume, "host1", status), AttachmentAction::kRemove);
  EXPECT_EQ(CompareAttachment(MakeTestVolume(), "host0", status), AttachmentAction::kDeclareRestore);
  ASSERT_TRUE(GrowVolume(volume, 200 * kGiB, kTestTime).ok());
  EXPECT_EQ(CompareAttachment(volume, "host0", status), AttachmentAction::kSendAssignment);
}

TEST(OwnershipTest, OwnerThatWaitsForItsGrantCountsAsStalled) {
  for (const bool was_serving : {false, true}) {
    pb::VolumeRecord volume = MakeTestVolume();
    ASSERT_TRUE(AssignHost(volume, "host0", AttachKind::kGuest, kTestTime).ok());
    if (was_serving) {
      AttachTestHost(volume, "host0");
      volume.mutable_status()->set_state(pb::AttachmentStatus::HEALTHY);
    }
    pb::AttachmentStatus status;
    status.set_state(pb::AttachmentStatus::OPENING);
    *status.mutable_assignment() = *MakeAssignment(volume, "host0");
    EXPECT_EQ(CompareAttachment(volume, "host0", status), AttachmentAction::kStoreStatus);
    StoreStatus(volume, "host0", status);
    EXPECT_EQ(CompareAttachment(volume, "host0", status), AttachmentAction::kNone);
    EXPECT_EQ(SummarizeFleet(MakeTestFleet(2, 1, {volume}), {}, {}).stalled_volume_count(), 1);
  }
}

TEST(OwnershipTest, ResyncProgressIsStoredOncePerMebibyte) {
  pb::VolumeRecord volume = MakeTestVolume();
  pb::AttachmentStatus status;
  status.set_generation(AttachTestHost(volume, "host0").generation());
  status.set_state(pb::AttachmentStatus::DEGRADED);
  *status.mutable_assignment() = *MakeAssignment(volume, "host0");
  pb::AttachmentStatus::Replica& replica = *status.add_replicas();
  replica.set_resync_remaining_bytes(10 * kMiB);
  StoreStatus(volume, "host0", status);
  const auto compare_progress = [&](uint64_t remaining_bytes, uint64_t copied_bytes) {
    replica.set_resync_remaining_bytes(remaining_bytes);
    replica.set_resync_copied_bytes(copied_bytes);
    return CompareAttachment(volume, "host0", status);
  };
  EXPECT_EQ(compare_progress(11 * kMiB, 0), AttachmentAction::kStoreStatus);
  EXPECT_EQ(compare_progress(9 * kMiB, 0), AttachmentAction::kStoreStatus);
  EXPECT_EQ(compare_progress(10 * kMiB, kMiB), AttachmentAction::kStoreStatus);
  EXPECT_EQ(compare_progress(11 * kMiB - 1, 0), AttachmentAction::kNone);
  EXPECT_EQ(compare_progress(9 * kMiB + 1, kMiB - 1), AttachmentAction::kNone);
  replica.set_state(pb::AttachmentStatus::Replica::RESYNCING);
  EXPECT_EQ(CompareAttachment(volume, "host0", status), AttachmentAction::kStoreStatus);
}

TEST(GrantsTest, DelayedDetachRequestDoesNotDetachLaterOwner) {
  constexpr uint64_t kRequestId = 7;
  pb::VolumeRecord volume = MakeTestVolume();
  AttachTestHost(volume, "host0");
  EXPECT_THAT(ApplyDetachRequest(volume, "", kRequestId, kTestTime), ElementsAre("host0"));
  FinishTransition(volume, volume.assignment_sequence(), kTestTime);
  AttachTestHost(volume, "host1");
  EXPECT_THAT(ApplyDetachRequest(volume, "", kRequestId, kTestTime), ElementsAre());
  EXPECT_TRUE(MakeAssignment(volume, "host1").has_value());
}

}  // namespace
}  // namespace sidewinder
