#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

using testing::HasSubstr;

class RecoveryTest : public Scenario {
 protected:
  // Restarts the host after an unacknowledged write has reached server0 only.
  void DivergeReplicas() {
    Write();
    world_.SetBlocked(host0_, server1_, true);
    StartWrite();
    world_.RunFor(10ms);
    host0_.Crash();
    world_.network().ResetConnections("host0", "server1");
    world_.SetBlocked(host0_, server1_, false);
    host0_.Start();
  }

  void ExpectReadToWaitForServer0() {
    const Request read = StartRead();
    EXPECT_TRUE(KeepsWaiting(read));
    EXPECT_THAT(GetStatus().wait_reason(), HasSubstr("server0"));
    server0_.Start();
    FinishRequest(read);
  }

  // Leaves only the stale replica reachable, while etcd still lists both.
  void LoseSurvivorOfUnreportedEjection() {
    world_.SetBlocked(host0_, world_.controller(), true);
    EjectServer1();
    server0_.Crash();
    server1_.ClearFaults();
  }
};

TEST_F(RecoveryTest, RestartNeedsOnlyOneReplica) {
  Write();
  world_.controller().LosePower();
  server1_.SetFault(FreezeFault{});
  RestartHost();
  EXPECT_LT(Read(), 1s);
}

TEST_F(RecoveryTest, RestartKeepsASlowReplica) {
  server1_.SetFault(kConstantDelay);
  RestartHost();
  Write();
  EXPECT_THAT(ListEjections(), testing::IsEmpty());
}

TEST_F(RecoveryTest, RestartKeepsAReplicaWithASlowHandshake) {
  world_.SetBlocked(host0_, server1_, true);
  RestartHost();
  const Request read = StartRead();
  world_.RunFor(900ms);
  world_.SetBlocked(host0_, server1_, false);
  FinishRequest(read);
  EXPECT_THAT(ListEjections(), testing::IsEmpty());
}

TEST_F(RecoveryTest, StaleReplicaServesNothingAfterARestart) {
  LoseSurvivorOfUnreportedEjection();
  RestartHost();
  ExpectReadToWaitForServer0();
}

TEST_F(RecoveryTest, StaleReplicaServesNothingAfterATakeover) {
  LoseSurvivorOfUnreportedEjection();
  host0_.LosePower();
  AttachToHost1(AttachKind::kTakeover);
  ExpectReadToWaitForServer0();
}

TEST_F(RecoveryTest, AttachAfterACleanDetachNeedsOnlyOneReplica) {
  Write();
  world_.controller().UpdateVolume(kVolumeId, BeginDetach);
  ASSERT_TRUE(world_.WaitUntil([&] { return world_.GetVolumeRecord(kVolumeId).owner_host().empty(); }));
  server0_.Crash();
  AttachToHost1(AttachKind::kGuest);
  EXPECT_LT(Read(), 1s);
}

TEST_F(RecoveryTest, TakeoverFencesARunningHost) {
  host0_.SetPaused(true);
  AttachToHost1(AttachKind::kTakeover);
  Write();
  const Request read =
      guest_.SubmitRequest(*host0_.FindAttachment(kVolumeId), GuestRequest::Kind::kRead, kBlock);
  host0_.SetPaused(false);
  ASSERT_FALSE(KeepsWaiting(read, 1s));
  EXPECT_FALSE(read->status->ok());
}

TEST_F(RecoveryTest, PeerExposesARollbackWhoseMarksWereLostWithTheHost) {
  Write();
  world_.RunFor(20s);
  const SparseImage snapshot = server0_.medium(0).TakeSnapshot();
  Write();
  host0_.LosePower();
  world_.ReplaceDisk(server0_, 0, snapshot);
  server0_.Start();
  AttachToHost1(AttachKind::kTakeover);
  Read();
  ExpectEqualReplicas();
}

TEST_F(RecoveryTest, ReadMakesDivergedReplicasAgree) {
  DivergeReplicas();
  Read();
  CheckStoredReplicas(world_, {kVolumeId});
}

TEST_F(RecoveryTest, DivergedReplicasAreReconciledInTheBackground) {
  DivergeReplicas();
  ExpectEqualReplicas();
  EXPECT_THAT(ListEjections(), testing::IsEmpty());
}

}  // namespace
}  // namespace sidewinder
