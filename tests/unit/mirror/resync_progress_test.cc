#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

// server0 is the source and server1 the target, unless a test moves a replica.
class ResyncProgressTest : public Scenario {
 protected:
  // The progress is up to 1 MiB old at 2 MiB/s, and 1 MiB of copies is in flight.
  static constexpr uint64_t kMaxRepeatedBytes = 2 * kMiB;

  ResyncProgressTest()
      : Scenario({.server_count = 3,
                  .volume_size = 50 * kGiB,
                  .disk_bytes_per_second = 10 * kMiB,
                  .medium = {.size = 64 * kMiB}}) {}

  uint64_t GetCopiedBytes() { return GetStatus().mirror_counters().resync_copied_bytes(); }
  uint64_t GetComparedBytes() { return GetStatus().mirror_counters().compared_bytes(); }
  void WaitUntilCopied(uint64_t byte_count) {
    ASSERT_TRUE(world_.WaitUntil([&] { return GetCopiedBytes() >= byte_count; }));
  }

  // Ends when a resync of server1 has copied 8 of 16 MiB, all allocated on both replicas.
  void CopyHalf() {
    Write({0, 16 * kMiB});
    EjectServer1();
    Write({0, 16 * kMiB});
    server1_.ClearFaults();
    WaitUntilCopied(8 * kMiB);
  }

  // Discards what the host has sent to `server`, and ends the server's faults.
  void RestartHostAndReconnect(SimulatedServer& server) {
    host0_.Crash();
    world_.network().ResetConnections("host0", server.name());
    world_.RunFor(10ms);
    world_.SetBlocked(host0_, server, false);
    server.ClearFaults();
    host0_.Start();
  }

  // Restarts the host after an unacknowledged write to the finished part has not reached `server`.
  void RestartHostAfterWriteThatMisses(SimulatedServer& server) {
    world_.SetBlocked(host0_, server, true);
    StartWrite();
    world_.RunFor(10ms);
    RestartHostAndReconnect(server);
  }

  // Starts a write to the finished part that the target stores. For the source, which keeps answering reads
  // and control requests, it waits on the host behind 4096 writes that hold every credit.
  void StartWriteThatIsQueuedForTheSource() {
    server0_.SetFault(FreezeFault{OperationFilter::kWrites});
    for (uint64_t index = 0; index < 4096; ++index) StartWrite({kGiB + index * kSectorSize, kSectorSize});
    world_.RunFor(1s);
    StartWrite();
    world_.RunFor(50ms);
  }

  // Stored data alone could pass the check of linearizability if only the second replica had a write.
  void ExpectScrubbedEqualReplicas() {
    WaitUntilSettled();
    ReadBackVolume(world_, kVolumeId);
    ExpectEqualReplicas();
  }
};

TEST_F(ResyncProgressTest, RestartedHostDoesNotCompareTheFinishedPart) {
  CopyHalf();
  RestartHost();
  WaitUntilSettled();
  EXPECT_LE(GetComparedBytes(), 8 * kMiB + kMaxRepeatedBytes);
  ExpectScrubbedEqualReplicas();
}

TEST_F(ResyncProgressTest, NextOwnerDoesNotCompareTheFinishedPart) {
  CopyHalf();
  host0_.LosePower();
  AttachToHost1(AttachKind::kTakeover);
  WaitUntilSettled();
  EXPECT_LE(GetComparedBytes(), 8 * kMiB + kMaxRepeatedBytes);
  ExpectScrubbedEqualReplicas();
}

TEST_F(ResyncProgressTest, SuccessiveOwnersDoNotCompareTheFinishedPart) {
  CopyHalf();
  for (const Duration uptime : {100ms, 400ms, 700ms}) {
    RestartHost();
    world_.RunFor(uptime);
  }
  RestartHost();
  WaitUntilSettled();
  EXPECT_LE(GetComparedBytes(), 8 * kMiB + kMaxRepeatedBytes);
  ExpectScrubbedEqualReplicas();
}

TEST_F(ResyncProgressTest, RestartedHostDoesNotCompareTheFinishedPartOfAMove) {
  Write({0, 16 * kMiB});
  world_.RunFor(20s);
  world_.controller().MoveReplica(kVolumeId,
                                  world_.GetVolumeRecord(kVolumeId).layout().replicas(0).replica_id());
  WaitUntilCopied(8 * kMiB);
  RestartHost();
  WaitUntilSettled();
  EXPECT_LE(GetComparedBytes(), kMaxRepeatedBytes);
  ExpectScrubbedEqualReplicas();
}

TEST_F(ResyncProgressTest, RestartedHostContinuesAComparison) {
  CopyHalf();
  server1_.Crash();
  server1_.Start();
  RestartHost();
  world_.RunFor(1s);
  ASSERT_TRUE(world_.WaitUntil([&] { return GetComparedBytes() >= 7 * kMiB; }));
  RestartHost();
  WaitUntilSettled();
  // A confirmation waits for 2 MiB of hash requests, and the progress is up to two confirmations old.
  EXPECT_LE(GetComparedBytes(), 9 * kMiB + 4 * kMiB);
  ExpectScrubbedEqualReplicas();
}

TEST_F(ResyncProgressTest, CheckpointThatReachesOneServerKeepsTheProgress) {
  CopyHalf();
  world_.SetBlocked(host0_, server0_, true);
  world_.RunFor(1s);
  RestartHostAndReconnect(server0_);
  WaitUntilSettled();
  EXPECT_LE(GetComparedBytes(), 8 * kMiB + kMaxRepeatedBytes);
  ExpectScrubbedEqualReplicas();
}

TEST_F(ResyncProgressTest, ProgressIsRecordedAgainAfterBothServersRestart) {
  CopyHalf();
  for (SimulatedServer* server : {&server0_, &server1_}) {
    server->LosePower();
    server->Start();
  }
  WaitUntilCopied(12 * kMiB);
  RestartHost();
  WaitUntilSettled();
  EXPECT_LE(GetComparedBytes(), 4 * kMiB + kMaxRepeatedBytes);
  ExpectScrubbedEqualReplicas();
}

TEST_F(ResyncProgressTest, FinishedPartIsComparedWhereOnlyTheSourceHasAWrite) {
  CopyHalf();
  RestartHostAfterWriteThatMisses(server1_);
  ExpectScrubbedEqualReplicas();
}

TEST_F(ResyncProgressTest, FinishedPartIsComparedWhereOnlyTheTargetHasAWrite) {
  CopyHalf();
  RestartHostAfterWriteThatMisses(server0_);
  ExpectScrubbedEqualReplicas();
}

TEST_F(ResyncProgressTest, FinishedPartIsComparedWhereTheTargetMissesZeroesOfTheNextOwner) {
  CopyHalf();
  world_.SetBlocked(host0_, server1_, true);
  RestartHost();
  world_.RunFor(2s);
  FinishRequest(StartRequest(GuestRequest::Kind::kWriteZeroes, {0, 4 * kMiB}));
  world_.SetBlocked(host0_, server1_, false);
  ExpectScrubbedEqualReplicas();
}

TEST_F(ResyncProgressTest, ProgressEndsWithTheMountOfTheSource) {
  CopyHalf();
  world_.SetBlocked(host0_, server1_, true);
  Write();
  server0_.Crash();
  server0_.Start();
  RestartHostAndReconnect(server1_);
  ExpectScrubbedEqualReplicas();
}

TEST_F(ResyncProgressTest, ProgressEndsWithTheMountOfTheTarget) {
  CopyHalf();
  RestartHostAfterWriteThatMisses(server0_);
  server1_.Crash();
  server1_.Start();
  ExpectScrubbedEqualReplicas();
}

TEST_F(ResyncProgressTest, ProgressOmitsAWriteThatTheTargetHasNotReceived) {
  CopyHalf();
  world_.SetBlocked(host0_, server1_, true);
  Write();
  world_.RunFor(1200ms);
  RestartHostAfterWriteThatMisses(server1_);
  ExpectScrubbedEqualReplicas();
}

TEST_F(ResyncProgressTest, ProgressOmitsAWriteThatOvertakesACheckpoint) {
  CopyHalf();
  world_.SetBlocked(host0_, server0_, true);
  world_.RunFor(1s);
  world_.SetBlocked(host0_, server1_, true);
  StartWrite();
  world_.RunFor(10ms);
  // The stream connection delivers the write before the control connection delivers the checkpoint.
  world_.SetBlocked(host0_, server0_, false);
  world_.RunFor(100ms);
  RestartHostAndReconnect(server1_);
  ExpectScrubbedEqualReplicas();
}

TEST_F(ResyncProgressTest, ProgressOmitsCopiesThatAreQueuedOnTheTarget) {
  CopyHalf();
  server1_.SetFault(FreezeFault{});
  world_.RunFor(2s);
  RestartHostAndReconnect(server1_);
  ExpectScrubbedEqualReplicas();
}

TEST_F(ResyncProgressTest, ProgressOmitsAWriteThatIsQueuedForTheSource) {
  CopyHalf();
  StartWriteThatIsQueuedForTheSource();
  world_.RunFor(2s);
  RestartHostAndReconnect(server0_);
  ExpectScrubbedEqualReplicas();
}

TEST_F(ResyncProgressTest, ProgressOmitsAWriteThatFailsOnTheSourceAfterACheckpoint) {
  CopyHalf();
  server0_.SetFault(SlowFault{1s, 1s});
  server0_.SetFault(FailFault{OperationFilter::kWrites});
  // The source refuses writes once this update has failed, so the next one never takes effect there.
  pb::ReplicaRequest label;
  label.set_volume_id(kVolumeId);
  label.set_replica_id(world_.GetVolumeRecord(kVolumeId).layout().replicas(0).replica_id());
  label.set_disk_id(server0_.GetReport().disks(0).disk_id());
  bool has_failed = false;
  server0_.SetReplicaLabel(label, [&](const absl::Status& status) { has_failed = !status.ok(); });
  ASSERT_TRUE(world_.WaitUntil([&] { return has_failed; }));
  const Request write = StartWrite();
  ASSERT_FALSE(KeepsWaiting(write, 4s));
  world_.RunFor(400ms);  // The next checkpoint.
  ASSERT_FALSE(write->status.value_or(absl::OkStatus()).ok());
  RestartHostAndReconnect(server0_);
  ExpectScrubbedEqualReplicas();
}

// After its mount, the target's server cannot tell that write from an acknowledged one.
TEST_F(ResyncProgressTest, ProgressOmitsAPendingWriteThatTheTargetStoredBeforeItsRestart) {
  CopyHalf();
  StartWriteThatIsQueuedForTheSource();
  server1_.LosePower();
  server1_.Start();
  world_.RunFor(6s);
  RestartHostAndReconnect(server0_);
  ExpectScrubbedEqualReplicas();
}

}  // namespace
}  // namespace sidewinder
