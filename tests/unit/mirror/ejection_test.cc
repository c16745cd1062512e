#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

constexpr Duration kStallTimeout = MirrorConfig{}.stall_timeout;

using EjectionTest = Scenario;

TEST_F(EjectionTest, FrozenReplicaIsEjectedAtTheStallTimeoutWithoutControlPlane) {
  world_.controller().Crash();
  server1_.SetFault(FreezeFault{});
  EXPECT_NEAR(ToMilliseconds(Write()), ToMilliseconds(kStallTimeout), 2);
  EXPECT_THAT(ListEjections(), ElementsAre(StartsWith("server1: no disk progress")));
  EXPECT_LT(Write(), 5ms);
}

TEST_F(EjectionTest, FreezeOfWritesAloneEjects) {
  server1_.SetFault(FreezeFault{OperationFilter::kWrites});
  const Workload reads(world_.scheduler(), guest_, {.mean_interval = 1ms, .write_fraction = 0});
  EXPECT_LT(Write(), kStallTimeout + 5ms);
}

TEST_F(EjectionTest, WriteErrorEjectsAtOnce) {
  server0_.SetFault(FailFault{});
  EXPECT_LT(Write(), 10ms);
  EXPECT_THAT(ListEjections(), ElementsAre(StartsWith("server0: a write failed")));
}

TEST_F(EjectionTest, DiskThatCompletesFewOperationsIsEjectedAtTheDeadline) {
  server1_.SetFault(LimitFault{.operations_per_second = 10});
  const Workload workload(world_.scheduler(), guest_, {.mean_interval = 2ms, .max_outstanding_count = 1000});
  world_.RunFor(10s);
  EXPECT_THAT(ListEjections(), testing::Contains(StartsWith("server1: the disk makes progress")));
  EXPECT_LT(guest_.statistics().max_latency, 2s);
}

TEST_F(EjectionTest, ReconnectsDoNotRestartTheClock) {
  server1_.SetFault(FreezeFault{});
  const Request write = StartWrite();
  for (int attempt = 0; attempt < 30 && KeepsWaiting(write, 100ms); ++attempt)
    world_.network().ResetConnections("host0", "server1");
  EXPECT_LT(FinishRequest(write), kStallTimeout + 5ms);
}

TEST_F(EjectionTest, PreparedEjectionIsWithdrawnWhenTheDiskResumes) {
  server1_.SetFault(FreezeFault{});
  const Request write = StartWrite();
  world_.RunFor(kStallTimeout - 20ms);
  server1_.ClearFaults();
  FinishRequest(write);
  EXPECT_EQ(GetStatus().mirror_counters().prepared_ejection_count(), 1);
  world_.RunFor(100ms);
  AttachToHost1(AttachKind::kTakeover);
  WaitUntilSettled();
  EXPECT_EQ(GetStatus().ejection_count(), 0);
}

TEST_F(EjectionTest, EjectionPreparedBeforeAHostRestartCountsOnce) {
  server1_.SetFault(FreezeFault{});
  StartWrite();
  world_.RunFor(kStallTimeout - 20ms);
  ASSERT_EQ(GetStatus().mirror_counters().prepared_ejection_count(), 1);
  RestartHost();
  world_.RunFor(5s);
  server1_.ClearFaults();
  WaitUntilSettled();
  EXPECT_EQ(GetStatus().ejection_count(), 1);
}

TEST_F(EjectionTest, ServerThatIsSilentForUnderASecondStays) {
  server1_.SetPaused(true);
  const Request write = StartWrite();
  world_.RunFor(900ms);
  server1_.SetPaused(false);
  FinishRequest(write);
  EXPECT_THAT(ListEjections(), IsEmpty());
}

TEST_F(EjectionTest, DelayOfTheHostInSendingDoesNotCountAsSilence) {
  constexpr Duration kSendDelay = 60ms;
  host0_.loop().SetPeakSendDelay(kSendDelay);
  server1_.SetPaused(true);
  const Request write = StartWrite();
  world_.RunFor(kSendDelay + kHealthyLatency - 10ms);
  server1_.SetPaused(false);
  FinishRequest(write);
  EXPECT_THAT(ListEjections(), IsEmpty());
}

// The disk pauses for less than stall_timeout from when the write arrives, which is 60 ms after its
// submission.
TEST_F(EjectionTest, DelayOfTheHostInSendingDoesNotCountAsAStall) {
  constexpr Duration kSendDelay = 60ms;
  world_.RunFor(20s);
  host0_.loop().SetPeakSendDelay(kSendDelay);
  world_.SetBlocked(host0_, server1_, true);
  const Request write = StartWrite();
  world_.RunFor(kSendDelay);
  server1_.SetFault(FreezeFault{});
  world_.SetBlocked(host0_, server1_, false);
  world_.RunFor(world_.config().mirror.stall_timeout - 30ms);
  server1_.ClearFaults();
  FinishRequest(write);
  EXPECT_THAT(ListEjections(), IsEmpty());
}

TEST_F(EjectionTest, EarlierPauseOfTheHostHardlyDelaysAnEjection) {
  host0_.loop().SetPeakSendDelay(5s);
  server1_.SetPaused(true);
  EXPECT_LT(Write(), kHealthyLatency + 100ms);
}

TEST_F(EjectionTest, OpenRecordAndWriteAfterARestartShareOneDeadline) {
  for (int restart_index = 0; restart_index < 200; ++restart_index) {
    server1_.SetFault(SlowFault{600ms, 5s, {}});
    RestartHost();
    ASSERT_LT(Write(), 2s) << "restart_index=" << restart_index;
    server1_.ClearFaults();
    WaitUntilSettled();
  }
}

class UnevenNetworkTest : public Scenario {
 protected:
  UnevenNetworkTest() : Scenario({.network = {.max_latency = 20ms}}) {}
};

TEST_F(UnevenNetworkTest, LastReplicaIsReopenedSoonAfterASilentReboot) {
  EjectServer1();
  // Some delays end after the stream connection has delivered the open, and before the control connection is
  // accepted.
  for (Duration delay = 0ms; delay < 80ms; delay += 100us) {
    server0_.SetFault(FreezeFault{});
    RestartHost();
    world_.RunFor(delay);
    server0_.LosePower();
    server0_.Start();
    ASSERT_LT(Write(), 2s);
  }
}

TEST_F(EjectionTest, ReadDoesNotWaitForAWriteThatOnlyAStalledReplicaStored) {
  server0_.SetFault(FreezeFault{});
  server0_.SetFault(FailFault{});
  StartWrite();
  world_.RunFor(20ms);
  server1_.SetFault(FreezeFault{});
  server0_.PauseDisks(1ms);  // Replaces the freeze, so the write now fails.
  world_.RunFor(20ms);
  server0_.ClearFaults();
  world_.RunFor(100ms);
  EXPECT_LT(Read(), 2s);
}

TEST_F(EjectionTest, RequestsWaitWhileBothReplicasAreFrozen) {
  server0_.SetFault(FreezeFault{});
  server1_.SetFault(FreezeFault{});
  const Request write = StartWrite();
  EXPECT_TRUE(KeepsWaiting(write, 200s));
  EXPECT_EQ(GetStatus().state(), pb::AttachmentStatus::STALLED);
  server0_.ClearFaults();
  world_.RunFor(700ms);
  server1_.ClearFaults();
  FinishRequest(write);
  EXPECT_THAT(ListEjections(), IsEmpty());
}

TEST_F(EjectionTest, LastReplicaIsNeverEjected) {
  EjectServer1();
  server0_.SetFault(FreezeFault{});
  const Request write = StartWrite();
  server1_.ClearFaults();
  EXPECT_TRUE(KeepsWaiting(write, 200s));
  server0_.ClearFaults();
  FinishRequest(write);
  ExpectEqualReplicas();
  EXPECT_THAT(ListEjections(), ElementsAre(StartsWith("server1")));
}

TEST_F(EjectionTest, SlowDisksAreNotEjected) {
  const Workload workload(world_.scheduler(), guest_);
  for (const SlowFault& fault : {kReferenceBurst, kConstantDelay}) {
    server1_.SetFault(fault);
    world_.RunFor(60s);
  }
  EXPECT_GT(guest_.statistics().max_latency, kStallTimeout);
  EXPECT_THAT(ListEjections(), IsEmpty());
}

TEST_F(EjectionTest, PauseOfTheHostIsNoEvidence) {
  server1_.SetFault(FreezeFault{});
  const Request write = StartWrite();
  world_.RunFor(100ms);
  host0_.SetPaused(true);
  world_.RunFor(10s);
  host0_.SetPaused(false);
  world_.RunFor(100ms);
  server1_.ClearFaults();
  FinishRequest(write);
  EXPECT_THAT(ListEjections(), IsEmpty());
}

TEST_F(EjectionTest, HostThatRunsAQuarterOfTheTimeEjectsASilentServerInTime) {
  server1_.SetPaused(true);
  const Request write = StartWrite();
  while (KeepsWaiting(write, 100ms)) {
    host0_.SetPaused(true);
    world_.RunFor(300ms);
    host0_.SetPaused(false);
  }
  EXPECT_LT(FinishRequest(write), 2s);
}

TEST_F(EjectionTest, HungWriteIsNotExcusedByTheWritesThatOvertakeIt) {
  const Workload workload(world_.scheduler(), guest_,
                          {.mean_interval = 1ms, .max_outstanding_count = 4000, .cold_fraction = 1});
  world_.RunFor(500ms);
  server1_.SetFault(HangFault{0.01});
  world_.RunFor(4s);
  EXPECT_THAT(ListEjections(), testing::Contains(testing::HasSubstr("outside any queue")));
  EXPECT_LT(guest_.statistics().max_latency, 2s);
}

// An open bug. Two pauses count as a lack of CPU time, and the deadline grows by eight times that lag.
TEST_F(EjectionTest, DISABLED_HungWriteAfterTwoPausesIsEjectedInTime) {
  const Workload workload(world_.scheduler(), guest_,
                          {.mean_interval = 1ms, .max_outstanding_count = 4000, .cold_fraction = 1});
  for (int count = 0; count < 2; ++count) {
    world_.RunFor(400ms);
    server1_.SetPaused(true);
    world_.RunFor(kHealthyPause);
    server1_.SetPaused(false);
  }
  server1_.SetFault(HangFault{0.01});
  world_.RunFor(6s);
  EXPECT_LT(guest_.statistics().max_latency, 2s);
}

TEST_F(EjectionTest, IdleVolumeEjectsOnlyAfterTheUnavailableTimeout) {
  server1_.Crash();
  world_.RunFor(MirrorConfig{}.unavailable_timeout - 1s);
  EXPECT_THAT(ListEjections(), IsEmpty());
  world_.RunFor(2s);
  EXPECT_THAT(ListEjections(), ElementsAre(StartsWith("server1")));
}

}  // namespace
}  // namespace sidewinder
