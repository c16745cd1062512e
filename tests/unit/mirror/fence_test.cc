// A former owner stays fenced although a disk is too slow to store the fence, or loses it.
#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

class FenceTest : public Scenario {
 protected:
  void SetHost0Isolated(bool is_isolated, std::initializer_list<SimulatedNode*> nodes) {
    for (SimulatedNode* node : nodes) {
      world_.SetBlocked(host0_, *node, is_isolated);
      world_.SetBlocked(*node, host0_, is_isolated);
    }
  }

  void TakeOverIsolatedHost0() {
    SetHost0Isolated(true, {&server0_, &server1_, &world_.controller()});
    AttachToHost1(AttachKind::kTakeover);
  }

  void ExpectTakeoverToWaitForServer1() {
    const Request read = StartRead();
    EXPECT_TRUE(KeepsWaiting(read));
    EXPECT_THAT(GetStatus().wait_reason(), testing::HasSubstr("the only current copy: server1"));
    server1_.ClearFaults();
    FinishRequest(read);
  }
};

TEST_F(FenceTest, TakeoverBesideAFrozenDiskServesWithinTwoSeconds) {
  Write();
  server1_.SetFault(FreezeFault{});
  StartWrite({kMiB, kBlockSize});  // It lands on server1 after the takeover.
  world_.RunFor(10ms);
  TakeOverIsolatedHost0();
  EXPECT_LT(Write({kMiB, kBlockSize}), 2s);
  EXPECT_THAT(ListEjections(), testing::ElementsAre(testing::StartsWith("server1")));
  host0_.LosePower();
  server1_.ClearFaults();
  ExpectEqualReplicas();
}

TEST_F(FenceTest, TakeoverWaitsForAFrozenSurvivorWhoseFinalRecordIsNotStored) {
  Write();
  SetHost0Isolated(true, {&server0_, &world_.controller()});
  const Request write = StartWrite();
  world_.RunFor(kHealthyLatency - 20ms);
  server1_.SetFault(FreezeFault{});
  FinishRequest(write);
  TakeOverIsolatedHost0();
  ExpectTakeoverToWaitForServer1();
}

TEST_F(FenceTest, FrozenReplicaExposesARollbackOfItsPeer) {
  Write();
  const SparseImage snapshot = server0_.medium(0).TakeSnapshot();
  Write();
  host0_.LosePower();
  server1_.SetFault(FreezeFault{});
  world_.ReplaceDisk(server0_, 0, snapshot);
  server0_.Start();
  AttachToHost1(AttachKind::kTakeover);
  ExpectTakeoverToWaitForServer1();
}

TEST_F(FenceTest, OnlyARebootedServerNeedsAController) {
  EjectServer1();
  world_.controller().Crash();
  server0_.Crash();
  server0_.Start();
  EXPECT_LT(Write(), 2s);
  server0_.LosePower();
  server0_.Start();
  const Request write = StartWrite();
  EXPECT_TRUE(KeepsWaiting(write));
  EXPECT_THAT(GetStatus().wait_reason(), testing::HasSubstr("waits for a controller"));
  world_.controller().Start();
  EXPECT_FALSE(KeepsWaiting(write, 2s));
}

// The parameter is whether the machine of server1 reboots.
class LostFenceTest : public FenceTest, public testing::WithParamInterface<bool> {
 protected:
  // Restarts server1, which then reaches only host0.
  void ExpectHost0ToStayFenced() {
    if (GetParam()) server1_.LosePower();
    world_.SetBlocked(host1_, server1_, true);
    world_.SetBlocked(server1_, world_.controller(), true);
    server1_.Start();
    const Request write =
        guest_.SubmitRequest(*host0_.FindAttachment(kVolumeId), GuestRequest::Kind::kWrite, kBlock);
    SetHost0Isolated(false, {&server1_});
    world_.RunFor(30s);
    world_.SetBlocked(server1_, world_.controller(), false);
    world_.RunFor(5s);
    EXPECT_NE(write->status, absl::OkStatus());
    EXPECT_EQ(std::ranges::count(world_.mirror_events(), MirrorEvent::Kind::kFenced, &MirrorEvent::kind), 1);
  }
};

// Seed 800649800 with the recovery faults forced.
TEST_P(LostFenceTest, DiskIsRolledBackToBeforeTheTakeover) {
  Write();
  const SparseImage snapshot = server1_.medium(0).TakeSnapshot();
  TakeOverIsolatedHost0();
  Write();
  world_.ReplaceDisk(server1_, 0, snapshot);
  ExpectHost0ToStayFenced();
}

TEST_P(LostFenceTest, FrozenDiskNeverStoresTheFence) {
  Write();
  server1_.SetFault(FreezeFault{});
  TakeOverIsolatedHost0();
  Write();
  server1_.LoseDiskPower();
  ExpectHost0ToStayFenced();
}

INSTANTIATE_TEST_SUITE_P(, LostFenceTest, testing::Bool());

}  // namespace
}  // namespace sidewinder
