#include "policy/guest_hosts.h"

#include "protocol/messages.h"
#include "tests/unit/policy/test_fleet.h"

namespace sidewinder {
namespace {

class GuestHostsTest : public testing::Test {
 protected:
  GuestHostsTest() {
    AttachTestHost(volume_, "host0");
    DetachOwner(/*is_unwritten=*/false);
  }

  void DetachOwner(bool is_unwritten) {
    BeginDetach(volume_, kTestTime);
    ASSERT_TRUE(
        StoreDetachReport(volume_, volume_.owner_host(), MakeMembership(volume_.generation(), 1, {1, 2}))
            .ok());
    if (is_unwritten) RecordUnwrittenGeneration(volume_);
    FinishTransition(volume_, volume_.assignment_sequence(), kTestTime);
  }

  // Makes `host` the owner, and returns whether it admits its former clients.
  bool ReturnToHost(const std::string& host) {
    EXPECT_TRUE(AssignHost(volume_, host, AttachKind::kTakeover, kTestTime).ok());
    const pb::Assignment assignment = *MakeAssignment(volume_, host);
    return assignment.min_client_sequence() < assignment.sequence();
  }

  pb::VolumeRecord volume_ = MakeTestVolume();
};

TEST_F(GuestHostsTest, UnwrittenAttachmentsAndRepairsDisplaceNoHost) {
  for (const char* host : {"host1", "host2"}) {
    AttachTestHost(volume_, host);
    DetachOwner(/*is_unwritten=*/true);
    AttachTestHost(volume_, "host3", AttachKind::kRepair);
    DetachOwner(/*is_unwritten=*/true);
  }
  AttachTestHost(volume_, "host0", AttachKind::kRepair);
  EXPECT_TRUE(ReturnToHost("host0"));
  EXPECT_EQ(MakeAssignment(volume_, "host0")->return_sequence(), volume_.assignment_sequence());
}

TEST_F(GuestHostsTest, OnlyAnAttachThatOpensTheSocketsRaisesTheReturnSequence) {
  EXPECT_TRUE(ReturnToHost("host0"));
  const uint64_t attach_sequence = volume_.assignment_sequence();
  EXPECT_EQ(MakeAssignment(volume_, "host0")->return_sequence(), attach_sequence);
  ReturnToHost("host0");
  EXPECT_EQ(MakeAssignment(volume_, "host0")->return_sequence(), attach_sequence);
  ASSERT_TRUE(AssignHost(volume_, "host1", AttachKind::kStandby, kTestTime).ok());
  ReturnToHost("host1");
  EXPECT_EQ(MakeAssignment(volume_, "host1")->return_sequence(), 0);
}

TEST_F(GuestHostsTest, HostWithoutAGenerationDisplacesNoHost) {
  ReturnToHost("host1");
  EXPECT_TRUE(ReturnToHost("host0"));
}

TEST_F(GuestHostsTest, UnwrittenAttachmentKeepsItsOwnClients) {
  AttachTestHost(volume_, "host1");
  DetachOwner(/*is_unwritten=*/true);
  EXPECT_TRUE(ReturnToHost("host1"));
}

TEST_F(GuestHostsTest, EveryHostSinceTheLastWriteKeepsItsClients) {
  for (const char* host : {"host1", "host2"}) {
    AttachTestHost(volume_, host);
    DetachOwner(/*is_unwritten=*/true);
  }
  EXPECT_TRUE(ReturnToHost("host1"));
  EXPECT_TRUE(ReturnToHost("host0"));
  AttachTestHost(volume_, "host0");
  DetachOwner(/*is_unwritten=*/false);
  EXPECT_FALSE(ReturnToHost("host2"));
}

TEST_F(GuestHostsTest, GenerationWithoutAReportCountsAsWritten) {
  AttachTestHost(volume_, "host1");
  AttachTestHost(volume_, "host1");
  DetachOwner(/*is_unwritten=*/true);
  EXPECT_FALSE(ReturnToHost("host0"));
}

TEST_F(GuestHostsTest, RepairThatBecomesAGuestCountsAsWritten) {
  AttachTestHost(volume_, "host1", AttachKind::kRepair);
  ReturnToHost("host1");
  EXPECT_FALSE(ReturnToHost("host0"));
}

TEST_F(GuestHostsTest, OwnerThatLeavesAMigrationReturnsUnlessItsStandbyWrites) {
  for (const bool is_unwritten : {true, false}) {
    AttachTestHost(volume_, "host0");
    ASSERT_TRUE(AssignHost(volume_, "host1", AttachKind::kStandby, kTestTime).ok());
    DetachOwner(/*is_unwritten=*/false);
    AttachTestHost(volume_, "host1");
    DetachOwner(is_unwritten);
    EXPECT_EQ(ReturnToHost("host0"), is_unwritten);
  }
}

TEST_F(GuestHostsTest, SourceOfAFinishedMigrationDoesNotReturn) {
  AttachTestHost(volume_, "host0");
  ASSERT_TRUE(AssignHost(volume_, "host1", AttachKind::kStandby, kTestTime).ok());
  ASSERT_TRUE(BeginHandover(volume_, "host1", kTestTime).ok());
  FinishTransition(volume_, volume_.assignment_sequence(), kTestTime);
  ASSERT_TRUE(GrantVolume(volume_, MakeAcquireRequest("host1", /*session_id=*/1), kTestTime).ok());
  ASSERT_TRUE(BeginHandover(volume_, "host0", kTestTime).ok());
  FinishTransition(volume_, volume_.assignment_sequence(), kTestTime);
  // host0 is the owner again, but has no grant after that of host1.
  BeginDetach(volume_, kTestTime);
  FinishTransition(volume_, volume_.assignment_sequence(), kTestTime);
  AttachTestHost(volume_, "host1");
  DetachOwner(/*is_unwritten=*/true);
  EXPECT_FALSE(ReturnToHost("host0"));
}

TEST_F(GuestHostsTest, GrantCarriesTheHostsThroughARestore) {
  const pb::VolumeRecord snapshot = volume_;
  AttachTestHost(volume_, "host1");
  DetachOwner(/*is_unwritten=*/false);
  const pb::StoredGrant grant = MakeStoredGrant(MakeAccessGrant(volume_));
  for (const std::string host : {"host0", "host1"}) {
    volume_ = snapshot;
    volume_.set_assignment_sequence(grant.assignment_sequence());
    AdoptGuestHosts(volume_, grant);
    EXPECT_EQ(ReturnToHost(host), host == "host1");
  }
}

TEST_F(GuestHostsTest, DeviceRequestLastsUntilItsHostIsDetached) {
  const auto attach = [&](const std::string& host, AttachKind kind, bool maps_device) {
    RecordDeviceRequest(volume_, host, maps_device);
    EXPECT_TRUE(AssignHost(volume_, host, kind, kTestTime).ok());
    return MakeAssignment(volume_, host)->maps_device();
  };
  EXPECT_TRUE(attach("host0", AttachKind::kGuest, true));
  EXPECT_FALSE(attach("host1", AttachKind::kStandby, false));
  EXPECT_TRUE(attach("host0", AttachKind::kTakeover, false));
  EXPECT_FALSE(attach("host1", AttachKind::kTakeover, false));
  EXPECT_FALSE(attach("host0", AttachKind::kTakeover, false));
}

}  // namespace
}  // namespace sidewinder
