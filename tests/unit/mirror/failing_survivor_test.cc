// The disk of the only in-sync replica, server0, fails every write.

#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

class FailingSurvivorTest : public Scenario {
 protected:
  static constexpr ByteRange kData{0, 256 * kKiB};
  static constexpr ByteRange kFailedRange{8 * kKiB, kSectorSize};

  explicit FailingSurvivorTest(int server_count = 2) : Scenario({.server_count = server_count}) {
    server1_.Crash();
    Write(kData);
    world_.RunFor(1s);
    server0_.SetFault(FailFault{OperationFilter::kWrites});
  }

  void FailWrite(ByteRange range) {
    const Request write = StartWrite(range);
    ASSERT_FALSE(KeepsWaiting(write, 200ms));
    EXPECT_FALSE(write->status->ok());
  }

  void WaitUntilServer0IsEjected() {
    EXPECT_TRUE(world_.WaitUntil([&] { return ListEjections().back().starts_with("server0"); }, 5min));
  }
};

TEST_F(FailingSurvivorTest, LaterWritesAreRefusedAndLeaveTheirRangesReadable) {
  FailWrite(kFailedRange);
  FailWrite({kFailedRange.end(), 64 * kKiB});
  EXPECT_LT(Read({kFailedRange.end(), 64 * kKiB}), 10ms);
  EXPECT_LT(Read({0, kFailedRange.offset}), 10ms);
}

TEST_F(FailingSurvivorTest, ReadOfAFailedWriteWaitsForTheDisk) {
  FailWrite(kFailedRange);
  const Request read = StartRead(kData);
  EXPECT_TRUE(KeepsWaiting(read));
  server0_.ClearFaults();
  EXPECT_FALSE(KeepsWaiting(read, 200ms));
  FinishRequest(read);
}

TEST_F(FailingSurvivorTest, StaleReplicaTakesOverAnIdleVolume) {
  server1_.Start();
  WaitUntilServer0IsEjected();
  Write(kData);
  server0_.ClearFaults();
  ExpectEqualReplicas();
}

TEST_F(FailingSurvivorTest, StaleReplicaTakesOverUnderLoad) {
  FailWrite(kFailedRange);
  const Request read = StartRead(kData);
  {
    const Workload workload(world_.scheduler(), guest_, {.mean_interval = 2ms});
    world_.RunFor(1s);
    server1_.Start();
    WaitUntilServer0IsEjected();
    FinishRequest(read);
    world_.RunFor(2s);
  }
  server0_.ClearFaults();
  ExpectEqualReplicas();
}

// The copy includes a write that the source then loses.
TEST_F(FailingSurvivorTest, CrashOfTheSourceInvalidatesCopiesOfFailedWrites) {
  FailWrite(kFailedRange);
  world_.SetBlocked(host0_, world_.controller(), true);
  server1_.Start();
  world_.RunFor(5s);
  EXPECT_GE(GetStatus().mirror_counters().resync_copied_bytes(), kData.length);
  server0_.LosePower();
  server0_.Start();
  Read(kData);
  world_.SetBlocked(host0_, world_.controller(), false);
  ExpectEqualReplicas();
}

// The copies of the failed writes are still queued on the target when their ranges are compared again.
TEST_F(FailingSurvivorTest, ComparisonDoesNotOvertakeCopiesOfLostWrites) {
  FailWrite({kData.end() - kBlockSize, 2 * kBlockSize});
  // A server delays background requests until it has run for 1 s.
  do {
    server1_.Crash();
    server1_.Start();
  } while (!world_.WaitUntil([&] { return GetStatus().replicas(1).is_connected(); }, 100ms));
  world_.RunFor(300ms);
  server0_.LosePower();
  server0_.Start();
  ExpectEqualReplicas();
}

TEST_F(FailingSurvivorTest, HeldWriteContinuesWhenTheDiskRecovers) {
  FailWrite(kFailedRange);
  world_.SetBlocked(host0_, world_.controller(), true);
  server1_.Start();
  world_.RunFor(3s);
  const Request write = StartWrite();
  EXPECT_TRUE(KeepsWaiting(write, 5s));
  server0_.ClearFaults();
  EXPECT_FALSE(KeepsWaiting(write, 200ms));
  FinishRequest(write);
  world_.SetBlocked(host0_, world_.controller(), false);
  ExpectEqualReplicas();
}

// server1 never returns, and server2 is empty.
class ReadOnlySurvivorTest : public FailingSurvivorTest {
 protected:
  ReadOnlySurvivorTest() : FailingSurvivorTest(3) { FailWrite(kFailedRange); }

  void ExpectServer2ToTakeOver() {
    const Request read = StartRead(kData);
    EXPECT_FALSE(KeepsWaiting(read, 20s));
    FinishRequest(read);
    WaitUntilServer0IsEjected();
    Write();
  }

  void ExpectRedundancyWithoutServer0() {
    ExpectServer2ToTakeOver();
    server1_.Start();
    ASSERT_TRUE(
        world_.WaitUntil([&] { return !HasReplicaOn(world_.GetVolumeRecord(kVolumeId), "server0"); }));
    ExpectEqualReplicas();
  }
};

TEST_F(ReadOnlySurvivorTest, GetsANewReplica) { ExpectRedundancyWithoutServer0(); }

TEST_F(ReadOnlySurvivorTest, IsOpenedAgainAfterAPartition) {
  world_.SetBlocked(host0_, server0_, true);
  StartRead();
  world_.RunFor(10s);
  world_.SetBlocked(host0_, server0_, false);
  ExpectRedundancyWithoutServer0();
}

TEST_F(ReadOnlySurvivorTest, IsOpenedByARestartedHost) {
  RestartHost();
  const Request write = StartWrite({kMiB, kBlockSize});
  ExpectRedundancyWithoutServer0();
  EXPECT_EQ(write->status, absl::OkStatus());
}

TEST_F(ReadOnlySurvivorTest, IsOpenedByATakeover) {
  host0_.LosePower();
  AttachToHost1(AttachKind::kTakeover);
  ExpectRedundancyWithoutServer0();
}

TEST_F(ReadOnlySurvivorTest, DetachedVolumeIsRebuilt) {
  world_.controller().UpdateVolume(kVolumeId, BeginDetach);
  WaitUntilServer0IsEjected();
  ASSERT_TRUE(world_.WaitUntil([&] { return world_.GetVolumeRecord(kVolumeId).owner_host().empty(); }));
  AttachToHost1(AttachKind::kGuest);
  ExpectRedundancyWithoutServer0();
}

TEST_F(ReadOnlySurvivorTest, RestartedHostServesOnceTheDiskRecovers) {
  world_.controller().Crash();
  RestartHost();
  server1_.Start();
  const Request read = StartRead();
  EXPECT_TRUE(KeepsWaiting(read, 20s));
  EXPECT_THAT(GetStatus().wait_reason(), testing::HasSubstr("read-only"));
  server0_.ClearFaults();
  EXPECT_FALSE(KeepsWaiting(read, 300ms));
  FinishRequest(read);
}

// No label of server0 or server1 names the replica on server2.
TEST_F(ReadOnlySurvivorTest, RestoreOfEtcdWaitsForTheNewReplica) {
  const EtcdContent snapshot = world_.controller().etcd();
  ExpectServer2ToTakeOver();
  world_.controller().Crash();
  host0_.LosePower();
  for (SimulatedServer& server : world_.servers()) server.Crash();
  server0_.Start();
  server1_.Start();
  world_.controller().RestoreEtcd(snapshot);
  const auto is_verified = [&] { return world_.controller().AreVolumesVerified(); };
  EXPECT_FALSE(world_.WaitUntil(is_verified, 30s));
  world_.servers()[2].Start();
  ASSERT_TRUE(world_.admin().FinishRestore());
  AttachToHost1(AttachKind::kTakeover);
  Read(kData);
}

// Both in-sync disks fail every write, so no replica can store a fence or a record.
class ReadOnlyPairTest : public Scenario, public testing::WithParamInterface<int> {
 protected:
  ReadOnlyPairTest() {
    Write();
    world_.RunFor(15s);
    for (SimulatedServer* server : {&server0_, &server1_})
      server->SetFault(FailFault{OperationFilter::kWrites});
  }

  void ExpectRead() {
    const Request read = StartRead();
    ASSERT_FALSE(KeepsWaiting(read, 6s));
    FinishRequest(read);
    EXPECT_THAT(ListEjections(), testing::IsEmpty());
  }

  // Requires that the attach has no stored record.
  void ExpectWriteAfterOneDiskRecovers() {
    const Request write = StartWrite();
    ASSERT_TRUE(KeepsWaiting(write, 5s));
    world_.servers()[GetParam()].ClearFaults();
    ASSERT_FALSE(KeepsWaiting(write, 2s));
    FinishRequest(write);
    world_.servers()[1 - GetParam()].ClearFaults();
    ExpectEqualReplicas();
  }
};

TEST_P(ReadOnlyPairTest, ServesReadsAfterAReconnect) {
  for (SimulatedServer* server : {&server0_, &server1_}) world_.SetBlocked(host0_, *server, true);
  StartRead();
  world_.RunFor(10s);
  // The peer stays unreachable.
  world_.SetBlocked(host0_, world_.servers()[GetParam()], false);
  ExpectRead();
  world_.SetBlocked(host0_, world_.servers()[1 - GetParam()], false);
  world_.servers()[1 - GetParam()].ClearFaults();
  EXPECT_LT(Write(), 2s);
  world_.servers()[GetParam()].ClearFaults();
  ExpectEqualReplicas();
}

TEST_P(ReadOnlyPairTest, ServesReadsAfterAHostRestart) {
  RestartHost();
  ExpectRead();
  ExpectWriteAfterOneDiskRecovers();
}

TEST_P(ReadOnlyPairTest, ServesReadsAfterATakeover) {
  host0_.LosePower();
  AttachToHost1(AttachKind::kTakeover);
  ExpectRead();
  ExpectWriteAfterOneDiskRecovers();
}

INSTANTIATE_TEST_SUITE_P(EachServer, ReadOnlyPairTest, testing::Values(0, 1));

class FailedDiscardTest : public Scenario {
 protected:
  FailedDiscardTest() : Scenario({.disk_bytes_per_second = 50 * kMiB}) {}
};

// A hash could overtake the discard on the target, and find its blocks equal.
TEST_F(FailedDiscardTest, RefusedDiscardDoesNotStayOnTheTarget) {
  Write();
  EjectServer1();
  Write({kMiB, 16 * kMiB});
  server1_.ClearFaults();
  ASSERT_TRUE(world_.WaitUntil([&] { return GetStatus().mirror_counters().resync_copied_bytes() > kMiB; }));
  server0_.SetFault(FailFault{OperationFilter::kWrites});
  server0_.SetFault(SlowFault{5ms, 5ms});
  StartWrite({kGiB, kBlockSize});
  world_.RunFor(10ms);
  server1_.SetFault(FreezeFault{OperationFilter::kWrites});
  const Request discard = StartRequest(GuestRequest::Kind::kWriteZeroes, {0, 512 * kKiB});
  ASSERT_FALSE(KeepsWaiting(discard, 1s));
  server0_.ClearFaults();
  world_.RunFor(300ms);
  server1_.ClearFaults();
  ExpectEqualReplicas();
}

class FailingEjectionTest : public Scenario, public testing::WithParamInterface<int> {};

TEST_F(FailingEjectionTest, ReadDoesNotWaitForASurvivorThatFailsTheRecord) {
  Write();
  server0_.SetFault(FailFault{OperationFilter::kWrites});
  server0_.SetFault(SlowFault{20ms, 20ms});
  StartWrite();
  world_.RunFor(10ms);
  server1_.SetFault(FailFault{OperationFilter::kWrites});
  world_.RunFor(100ms);
  server0_.ClearFaults();
  world_.RunFor(200ms);
  EXPECT_LT(Read(), 2s);
}

// Each replica fails a write that the other has stored, and then fails the record that ejects the other.
TEST_P(FailingEjectionTest, ReplicaThatRecoversFirstSurvives) {
  server0_.SetFault(FailFault{OperationFilter::kWrites});
  server0_.SetFault(SlowFault{20ms, 20ms});
  StartWrite();
  world_.RunFor(10ms);
  server1_.SetFault(FailFault{OperationFilter::kWrites});
  world_.RunFor(100ms);
  server0_.ClearFaults();
  world_.RunFor(100ms);
  StartWrite({kMiB, kBlockSize});
  world_.RunFor(200ms);
  server0_.SetFault(FailFault{OperationFilter::kWrites});
  world_.RunFor(3s);
  world_.servers()[GetParam()].ClearFaults();
  world_.RunFor(200ms);
  EXPECT_LT(Write({2 * kMiB, kBlockSize}), 2s);
}

INSTANTIATE_TEST_SUITE_P(EachServer, FailingEjectionTest, testing::Values(0, 1));

}  // namespace
}  // namespace sidewinder
