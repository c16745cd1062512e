#include "policy/owner_suspension.h"

#include "tests/unit/mirror/scenario.h"
#include "tests/unit/policy/test_fleet.h"

namespace sidewinder {
namespace {

class OwnerSuspensionTest : public Scenario {
 protected:
  OwnerSuspensionTest()
      : Scenario({.server_count = 3,
                  .uses_grants = true,
                  .control = {.overcommit_ratio = 1e9, .rebuild_delay = 5s, .startup_delay = 0s}}) {
    Write();
  }

  const pb::VolumeRecord& GetRecord() { return world_.GetVolumeRecord(kVolumeId); }

  bool WaitForSuspension() {
    return world_.WaitUntil([&] { return !GetSuspendedHost(GetRecord()).empty(); }, 30s);
  }

  void WaitForRebuildOnServer2() {
    EXPECT_TRUE(world_.WaitUntil([&] {
      return GetRecord().clean() && HasReplicaOn(GetRecord(), "server2") &&
             GetRecord().layout().replicas_size() == 2;
    }));
  }

  void SetHost0Isolated(bool is_isolated) {
    world_.SetBlocked(host0_, world_.controller(), is_isolated);
    for (SimulatedServer& server : world_.servers()) {
      world_.SetBlocked(host0_, server, is_isolated);
      if (is_isolated) world_.network().ExpireConnections("host0", server.name());
    }
  }

  void ExpectHost0Serves() {
    EXPECT_LT(WaitUntilSettled(), 5s);
    EXPECT_EQ(GetRecord().owner_host(), "host0");
    const pb::Assignment assignment = GetStatus().assignment();
    EXPECT_EQ(assignment.min_client_sequence(), initial_assignment_.min_client_sequence());
    EXPECT_EQ(assignment.return_sequence(), initial_assignment_.return_sequence());
    Read();
    Write();
  }

  const pb::Assignment initial_assignment_ = GetStatus().assignment();
};

TEST_F(OwnerSuspensionTest, DegradedVolumeIsRebuiltWithoutItsHost) {
  server0_.Crash();
  Write();
  world_.RunFor(100ms);
  host0_.Crash();
  WaitForRebuildOnServer2();
  host0_.Start();
  ExpectHost0Serves();
  ExpectEqualReplicas();
}

TEST_F(OwnerSuspensionTest, ServerThatIsLostAfterTheSuspensionIsReplaced) {
  SetHost0Isolated(true);
  StartWrite();
  ASSERT_TRUE(WaitForSuspension());
  world_.RunFor(3s);
  server0_.Crash();
  WaitForRebuildOnServer2();
  SetHost0Isolated(false);
  ExpectHost0Serves();
}

TEST_F(OwnerSuspensionTest, ReturnInterruptsARepair) {
  host0_.Crash();
  ASSERT_TRUE(WaitForSuspension());
  world_.WaitUntil(
      [&] { return world_.GetCommittedRecord(kVolumeId).generation() > 0 && GetRecord().clean(); });
  server0_.Crash();
  world_.SetBlocked(host1_, world_.servers()[2], true);
  ASSERT_TRUE(world_.WaitUntil([&] { return GetRecord().is_repair() && HasRetiringReplica(GetRecord()); }));
  world_.RunFor(3s);
  host0_.Start();
  ExpectHost0Serves();
}

TEST_F(OwnerSuspensionTest, OwnerThatReachesOneInSyncServerIsNotFenced) {
  world_.SetBlocked(host0_, world_.controller(), true);
  world_.SetBlocked(host0_, server0_, true);
  world_.network().ExpireConnections("host0", "server0");
  EXPECT_FALSE(WaitForSuspension());
  EXPECT_LT(Write(), 2s);
}

TEST_F(OwnerSuspensionTest, PausedOwnerIsNotFenced) {
  host0_.SetPaused(true);
  EXPECT_FALSE(WaitForSuspension());
  host0_.SetPaused(false);
  Write();
}

TEST_F(OwnerSuspensionTest, WaitsForAServerThatMayHaveTheLatestWrites) {
  world_.SetBlocked(host0_, world_.controller(), true);
  EjectServer1();
  host0_.Crash();
  server0_.Crash();
  server1_.ClearFaults();
  EXPECT_FALSE(WaitForSuspension());
}

TEST_F(OwnerSuspensionTest, KeepsTheMarksThatCouldExposeARestartedServer) {
  host0_.Crash();
  server0_.LosePower();
  server0_.Start();
  EXPECT_FALSE(WaitForSuspension());
}

TEST_F(OwnerSuspensionTest, TakeoverEndsTheSuspension) {
  host0_.Crash();
  ASSERT_TRUE(WaitForSuspension());
  world_.admin().AttachVolume(kVolumeId, "host1", AttachKind::kGuest);
  world_.RunFor(2s);
  EXPECT_EQ(GetGuestHost(GetRecord()), "host0");
  world_.admin().AttachVolume(kVolumeId, "host1", AttachKind::kTakeover);
  WaitUntilSettled();
  world_.admin().DetachVolume(kVolumeId, /*is_forced=*/false);
  host0_.Start();
  world_.RunFor(10s);
  EXPECT_EQ(GetGuestHost(GetRecord()), "");
}

TEST_F(OwnerSuspensionTest, RestoreDoesNotResumeAnOwnerThatWasReplaced) {
  host0_.Crash();
  ASSERT_TRUE(WaitForSuspension());
  const EtcdContent snapshot = world_.controller().etcd();
  world_.admin().AttachVolume(kVolumeId, "host1", AttachKind::kTakeover);
  WaitUntilSettled();
  Write();
  world_.admin().DetachVolume(kVolumeId, /*is_forced=*/false);
  world_.RunFor(2s);
  world_.controller().RestoreEtcd(snapshot);
  host0_.Start();
  ASSERT_TRUE(world_.admin().FinishRestore());
  world_.RunFor(10s);
  EXPECT_EQ(GetGuestHost(GetRecord()), "");
}

TEST(SuspendedVolumeTest, DetachEndsTheSuspension) {
  pb::VolumeRecord volume = MakeTestVolume();
  AttachTestHost(volume, "host0");
  SuspendOwner(volume, kTestTime);
  AttachTestHost(volume, "host1", AttachKind::kRepair);
  EXPECT_THAT(ApplyDetachRequest(volume, "host1", 1, kTestTime), testing::IsEmpty());
  EXPECT_THAT(ApplyDetachRequest(volume, "", 2, kTestTime), testing::ElementsAre("host0"));
  EXPECT_TRUE(absl::IsAborted(ResumeOwner(volume, "host0", kTestTime)));
}

}  // namespace
}  // namespace sidewinder
