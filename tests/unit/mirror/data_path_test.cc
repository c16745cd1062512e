#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

using testing::IsEmpty;

class DataPathTest : public Scenario {
 protected:
  // The wait lets the servers write their caches back, so that a read reaches the disk.
  DataPathTest() {
    Write();
    world_.RunFor(60s);
  }
};

TEST_F(DataPathTest, ReadsAreHedgedAroundAFrozenReplicaWithoutEjection) {
  for (SimulatedServer& server : world_.servers()) {
    server.SetFault(FreezeFault{});
    for (int count = 0; count < 200; ++count) EXPECT_LT(Read(), 50ms);
    server.ClearFaults();
    world_.RunFor(1s);
  }
  EXPECT_GT(GetStatus().mirror_counters().hedged_read_count(), 0);
  EXPECT_THAT(ListEjections(), IsEmpty());
}

class FullDiskTest : public Scenario {
 protected:
  FullDiskTest() : Scenario({.medium = {.size = 64 * kMiB, .garbage_offset = kMiB}}) {}
};

TEST_F(FullDiskTest, ReadSucceedsOverAWriteThatEveryReplicaRefused) {
  const ByteRange partly_allocated{16 * kMiB - kBlockSize, 2 * kBlockSize};
  Write({partly_allocated.offset, kBlockSize});
  for (SimulatedServer& server : world_.servers()) server.FillDisk(0);
  world_.RunFor(20s);
  const Request write = StartWrite(partly_allocated);
  Read(partly_allocated);
  EXPECT_TRUE(absl::IsResourceExhausted(write->status.value()));
}

TEST_F(FullDiskTest, WriteFailsIfItsOnlyHolderCannotStoreTheEjectionOfAFullReplica) {
  const ByteRange unallocated{16 * kMiB, kBlockSize};
  Write();
  server1_.FillDisk(0);
  world_.RunFor(20s);
  world_.SetBlocked(host0_, server1_, true);
  const Request write = StartWrite(unallocated);
  world_.RunFor(10ms);
  server0_.SetFault(FailFault{OperationFilter::kWrites});
  world_.SetBlocked(host0_, server1_, false);
  ASSERT_FALSE(KeepsWaiting(write, 2s));
  EXPECT_TRUE(absl::IsResourceExhausted(*write->status));
  Read();
  for (SimulatedServer& server : world_.servers()) server.ClearFaults();
  WaitUntilSettled();
  Read(unallocated);
  ExpectEqualReplicas();
}

TEST_F(FullDiskTest, WriteBesideADeadPeerCompletesOnceSpaceIsFreed) {
  Write();
  server0_.FillDisk(0);
  world_.RunFor(20s);
  server1_.Crash();
  const Request write = StartWrite({16 * kMiB, kBlockSize});
  ASSERT_TRUE(KeepsWaiting(write, 3s));
  server0_.ClearFaults();
  ASSERT_FALSE(KeepsWaiting(write, 10s));
  FinishRequest(write);
  server1_.Start();
  ExpectEqualReplicas();
}

// The waiting read makes each replica the survivor in turn.
TEST_F(FullDiskTest, WriteFailsIfNeitherReplicaCanStoreAnEjection) {
  const ByteRange unallocated{16 * kMiB, kBlockSize};
  Write();
  server1_.FillDisk(0);
  world_.RunFor(20s);
  world_.SetBlocked(host0_, server1_, true);
  const Request write = StartWrite(unallocated);
  world_.RunFor(10ms);
  const Request read = StartRead(unallocated);
  world_.RunFor(50ms);
  server0_.SetFault(FailFault{OperationFilter::kWrites});
  world_.SetBlocked(host0_, server1_, false);
  world_.RunFor(300ms);
  server1_.SetFault(FailFault{OperationFilter::kWrites});
  ASSERT_FALSE(KeepsWaiting(write, 2s));
  EXPECT_TRUE(absl::IsResourceExhausted(*write->status));
  for (SimulatedServer& server : world_.servers()) server.ClearFaults();
  FinishRequest(read);
  world_.RunFor(2s);
  Read(unallocated);
  ExpectEqualReplicas();
}

TEST_F(FullDiskTest, RefusedWriteDoesNotReplaceTheCopyOfADirtyBlock) {
  const ByteRange dirty_block{16 * kMiB - kBlockSize, kBlockSize};
  Write(dirty_block);
  server1_.SetFault(FreezeFault{});
  for (int count = 0; count < 2; ++count) Write(dirty_block);  // The thawed disk completes the first.
  world_.SetBlocked(host0_, server1_, true);
  server1_.ClearFaults();
  for (SimulatedServer& server : world_.servers()) server.FillDisk(0);
  world_.RunFor(20s);
  server0_.SetFault(FailFault{OperationFilter::kReads});
  world_.SetBlocked(host0_, server1_, false);
  ASSERT_TRUE(world_.WaitUntil([&] { return GetStatus().state() == pb::AttachmentStatus::RESYNCING; }));
  world_.RunFor(20ms);

  const Request write = StartWrite({dirty_block.offset, 2 * kBlockSize});
  // A new layout wakes the mirror, so the target joins before the refusals arrive.
  world_.controller().UpdateVolume(kVolumeId, RaiseLayoutRevision);
  ASSERT_TRUE(host0_.ApplyAssignment(*MakeAssignment(world_.GetVolumeRecord(kVolumeId), host0_.name())).ok());
  ASSERT_FALSE(KeepsWaiting(write));
  ASSERT_TRUE(absl::IsResourceExhausted(write->status.value()));
  for (SimulatedServer& server : world_.servers()) server.ClearFaults();
  ExpectEqualReplicas();
}

TEST_F(FullDiskTest, RefusedWriteDoesNotStayOnAResyncTargetThatCopiedIt) {
  constexpr ByteRange kAllocated{0, kMiB};
  constexpr uint64_t kWriteSize = 32 * kKiB;
  Write(kAllocated);
  server0_.FillDisk(0);
  world_.RunFor(20s);
  server1_.Crash();
  Write(kAllocated);

  // The full journal delays the refusal, while the disk still serves the reads of a resync.
  server0_.SetFault(FreezeFault{OperationFilter::kWrites});
  for (uint64_t index = 0; index < 500; ++index)
    StartWrite({index * kWriteSize % kAllocated.length, kWriteSize});
  const Request write = StartWrite({16 * kMiB, kBlockSize});
  server1_.Start();
  ASSERT_TRUE(world_.WaitUntil(
      [&] { return GetStatus().mirror_counters().resync_copied_bytes() == kAllocated.length + kBlockSize; }));
  ASSERT_FALSE(write->status.has_value());

  server0_.PauseDisks(1ms);  // Replaces the freeze, and leaves the disk full.
  ASSERT_FALSE(KeepsWaiting(write));
  EXPECT_TRUE(absl::IsResourceExhausted(*write->status));
  ExpectEqualReplicas();
}

TEST_F(DataPathTest, HedgingAddsFewReadsWhenBothReplicasAreSlow) {
  Write({0, 4 * kMiB});
  world_.RunFor(60s);
  SeededRandom& random = world_.scheduler().random();
  for (const SlowFault& fault : {kReferenceBurst, kConstantDelay}) {
    const uint64_t initial_count = GetStatus().mirror_counters().hedged_read_count();
    for (SimulatedServer& server : world_.servers()) server.SetFault(fault);
    for (int count = 0; count < 3000; ++count) {
      // Half of the reads are of holes, which take no disk time.
      StartRead({AlignDown(random.DrawIndex(8 * kMiB), kBlockSize), kBlockSize});
      world_.RunFor(50ms);
    }
    EXPECT_LT(GetStatus().mirror_counters().hedged_read_count() - initial_count, 300);
  }
}

TEST_F(DataPathTest, NearlyIdleVolumeLearnsFromOneWriteThatReplicasAreSlow) {
  for (SimulatedServer& server : world_.servers()) server.SetFault(SlowFault{40ms, 40ms});
  Write({kMiB, kBlockSize});
  for (int count = 0; count < 10; ++count) {
    world_.RunFor(20s);
    EXPECT_GE(Read(), 40ms);
  }
  EXPECT_EQ(GetStatus().mirror_counters().hedged_read_count(), 0);
}

TEST_F(DataPathTest, NearlyIdleVolumeReadsFromTheReplicaWithTheFasterWrites) {
  for (SimulatedServer& server : world_.servers()) {
    server.SetFault(kConstantDelay);
    Write({kMiB, kBlockSize});
    EXPECT_LT(Read(), 10ms);
    server.ClearFaults();
    world_.RunFor(20s);
  }
  EXPECT_EQ(GetStatus().mirror_counters().hedged_read_count(), 0);
}

TEST_F(DataPathTest, NearlyIdleVolumeHedgesAroundAFrozenReplica) {
  for (SimulatedServer& server : world_.servers()) {
    // A slower write on the other replica routes the read to `server`.
    SimulatedServer& other_server = &server == &server0_ ? server1_ : server0_;
    other_server.SetFault(SlowFault{2ms, 2ms});
    Write({kMiB, kBlockSize});
    other_server.ClearFaults();
    world_.RunFor(20s);
    server.SetFault(FreezeFault{});
    EXPECT_LT(Read(), 50ms);
    server.ClearFaults();
    world_.RunFor(20s);
  }
  EXPECT_EQ(GetStatus().mirror_counters().hedged_read_count(), 2);
}

TEST_F(DataPathTest, FailedReadIsServedByTheOtherReplicaAndRepaired) {
  for (SimulatedServer& server : world_.servers()) {
    server.SetFault(FailFault{OperationFilter::kReads});
    Read();
    server.ClearFaults();
  }
  EXPECT_GT(GetStatus().mirror_counters().repaired_read_count(), 0);
  EXPECT_THAT(ListEjections(), IsEmpty());
}

TEST_F(DataPathTest, WriteThatFailsOnBothReplicasEjectsNeither) {
  for (SimulatedServer& server : world_.servers()) server.SetFault(FailFault{});
  const Request write = StartWrite();
  ASSERT_FALSE(KeepsWaiting(write, 100ms));
  EXPECT_FALSE(write->status->ok());
  for (SimulatedServer& server : world_.servers()) server.ClearFaults();
  ExpectEqualReplicas();
  EXPECT_THAT(ListEjections(), IsEmpty());
}

TEST_F(DataPathTest, ReadOfOlderDataDoesNotWaitForAnOverlappingWrite) {
  for (SimulatedServer& server : world_.servers()) server.SetFault(FreezeFault{OperationFilter::kWrites});
  const Request write = StartWrite();
  EXPECT_FALSE(KeepsWaiting(StartRead(), 10ms));
  EXPECT_FALSE(write->status.has_value());
}

TEST_F(DataPathTest, ReadDoesNotReturnAnUnacknowledgedWrite) {
  server1_.SetFault(FreezeFault{});
  const Request write = StartWrite();
  world_.RunFor(10ms);
  EXPECT_TRUE(KeepsWaiting(StartRead(), 200ms));
  EXPECT_LT(Read({kMiB, kBlockSize}), 50ms);
  FinishRequest(write);
}

TEST_F(DataPathTest, OverlappingWritesArePipelinedInOneOrder) {
  server0_.SetFault(kConstantDelay);
  server1_.SetFault(SlowFault{20ms, 200ms, 300ms});
  Request last_write;
  for (uint64_t index = 0; index < 20; ++index) {
    last_write = StartWrite({index * kSectorSize, 16 * kKiB});
    world_.RunFor(1ms);
  }
  EXPECT_LT(FinishRequest(last_write), 2 * kConstantDelay.median);
  ExpectEqualReplicas();
}

}  // namespace
}  // namespace sidewinder
