#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

class ResyncTest : public Scenario {
 protected:
  ResyncTest()
      : Scenario({.server_count = 3, .volume_size = 50 * kGiB, .disk_bytes_per_second = 10 * kMiB}) {}

  uint64_t GetCopiedBytes() { return GetStatus().mirror_counters().resync_copied_bytes(); }
};

// Its record would flag it as half resynced, although a salvage may need it as it is.
TEST_F(ResyncTest, DoesNotStartWithoutASource) {
  EjectServer1();
  server0_.Crash();
  world_.RunFor(1s);
  server1_.ClearFaults();
  world_.RunFor(10s);
  EXPECT_EQ(GetStatus().replicas(1).state(), pb::AttachmentStatus::Replica::STALE);
  server0_.Start();
  ExpectEqualReplicas();
}

TEST_F(ResyncTest, CopiesExactlyTheBlocksWrittenWhileOut) {
  Write({kGiB, kMiB});
  EjectServer1();
  Write({kGiB + kSectorSize, kSectorSize});
  Write({kGiB, 3 * kBlockSize});
  server1_.ClearFaults();
  WaitUntilSettled();
  EXPECT_EQ(GetCopiedBytes(), 4 * kBlockSize);
  ExpectEqualReplicas();
}

TEST_F(ResyncTest, DiscardWhileOutCostsOnlyTheAllocatedBlocks) {
  Write({kGiB, kMiB});
  EjectServer1();
  FinishRequest(StartRequest(GuestRequest::Kind::kWriteZeroes, {0, 50 * kGiB}));
  server1_.ClearFaults();
  EXPECT_LT(WaitUntilSettled(), 3s);
  ExpectEqualReplicas();
}

TEST_F(ResyncTest, RemainingBytesCountEachBlockOnce) {
  EjectServer1();
  FinishRequest(StartRequest(GuestRequest::Kind::kWriteZeroes, {0, kGiB}));  // To be compared.
  Write({0, 64 * kKiB});                                                     // To be copied.
  EXPECT_EQ(GetStatus().replicas(1).resync_remaining_bytes(), kGiB);
}

TEST_F(ResyncTest, RemainingBytesStayWithinTheVolume) {
  const uint64_t size_bytes = 50 * kGiB + kSectorSize;
  world_.controller().ResizeVolume(kVolumeId, size_bytes);
  world_.RunFor(1s);
  EjectServer1();
  FinishRequest(StartRequest(GuestRequest::Kind::kWriteZeroes, {0, size_bytes}));
  RestartHost();
  Write();
  FinishRequest(StartRequest(GuestRequest::Kind::kWriteZeroes, {0, size_bytes}));
  EXPECT_EQ(GetStatus().replicas(1).resync_remaining_bytes(), size_bytes);
}

TEST_F(ResyncTest, ConvergesWhileTheGuestWritesFasterThanTheLimit) {
  std::optional<Workload> workload(std::in_place, world_.scheduler(), guest_,
                                   WorkloadConfig{.mean_interval = 1ms, .hot_range_size = 4 * kMiB});
  EjectServer1();
  world_.RunFor(2s);
  server1_.ClearFaults();
  guest_.statistics() = {};
  EXPECT_GT(WaitUntilSettled(), 1s);
  EXPECT_LT(guest_.statistics().max_latency, 20ms);
  workload.reset();
  world_.RunFor(1s);
  ExpectEqualReplicas();
}

TEST_F(ResyncTest, KeepsItsProgressAcrossAHostRestart) {
  EjectServer1();
  Write({0, 8 * kMiB});
  server1_.ClearFaults();
  ASSERT_TRUE(world_.WaitUntil([&] { return GetCopiedBytes() >= 6 * kMiB; }));
  RestartHost();
  WaitUntilSettled();
  EXPECT_LE(GetCopiedBytes(), 2 * kMiB);
  ExpectEqualReplicas();
}

TEST_F(ResyncTest, RequestsAHeartbeatAtItsEndButNotAtItsStart) {
  EjectServer1();
  Write({0, 4 * kMiB});
  world_.RunFor(1s);
  const SimulatedAttachment& attachment = *world_.FindOwner(kVolumeId);
  const int initial_count = attachment.status_change_count();
  server1_.ClearFaults();
  ASSERT_TRUE(world_.WaitUntil([&] { return GetCopiedBytes() >= 2 * kMiB; }));
  EXPECT_EQ(attachment.status_change_count(), initial_count);
  WaitUntilSettled();
  world_.RunFor(10ms);
  EXPECT_EQ(attachment.status_change_count(), initial_count + 1);
}

TEST_F(ResyncTest, RejoinWaitsForEtcd) {
  EjectServer1();
  world_.controller().Crash();
  server1_.ClearFaults();
  world_.RunFor(10s);
  EXPECT_EQ(GetStatus().state(), pb::AttachmentStatus::RESYNCING);
  EXPECT_LT(Write(), 5ms);
  world_.controller().Start();
  ExpectEqualReplicas();
}

TEST_F(ResyncTest, RepeatedEjectionsDelayTheRejoinExponentially) {
  for (const double expected_seconds : {0, 2, 4, 8}) {
    EjectServer1();
    server1_.ClearFaults();
    EXPECT_NEAR(ToSeconds(WaitUntilSettled()), expected_seconds, 0.9);
  }
}

TEST_F(ResyncTest, MoveNeverDropsBelowTwoReplicas) {
  const ReplicaId old_replica_id = world_.GetVolumeRecord(kVolumeId).layout().replicas(0).replica_id();
  Write({0, 4 * kMiB});
  std::optional<Workload> workload(std::in_place, world_.scheduler(), guest_);
  world_.controller().MoveReplica(kVolumeId, old_replica_id);
  EXPECT_TRUE(world_.scheduler().RunUntil([&] {
    EXPECT_GE(world_.GetCommittedRecord(kVolumeId).in_sync_replica_ids_size(), 2);
    return FindReplica(world_.GetVolumeRecord(kVolumeId), old_replica_id) == nullptr;
  }));
  EXPECT_EQ(GetStatus().ejection_count(), 0);
  workload.reset();
  world_.RunFor(1s);
  ExpectEqualReplicas();
}

TEST_F(ResyncTest, DeadReplicaOfAnIdleVolumeDoesNotHoldUpItsReplacement) {
  server0_.Crash();
  world_.RunFor(5s);
  world_.controller().MoveReplica(kVolumeId,
                                  world_.GetVolumeRecord(kVolumeId).layout().replicas(0).replica_id());
  EXPECT_LT(WaitUntilSettled(), 3s);
}

TEST_F(ResyncTest, RolledBackDiskServesNothingAndIsRepaired) {
  Write();
  const SparseImage snapshot = server1_.medium(0).TakeSnapshot();
  Write();
  world_.RunFor(20s);  // Clears the intent bitmaps.
  server0_.Crash();
  world_.ReplaceDisk(server1_, 0, snapshot);
  server1_.Start();
  const Request read = StartRead();
  EXPECT_TRUE(KeepsWaiting(read));
  server0_.Start();
  FinishRequest(read);
  world_.RunFor(1s);
  ExpectEqualReplicas();
}

TEST_F(ResyncTest, EmptyDiskIsRebuilt) {
  Write({kGiB, kMiB});
  world_.ReplaceDisk(server1_, 0, {});
  server1_.Start();
  Write();
  ExpectEqualReplicas();
}

TEST_F(ResyncTest, RebuildCopiesTheBlocksOfEveryAllocationWindow) {
  Write({4 * kGiB - kBlockSize, 2 * kBlockSize});
  Write({50 * kGiB - kBlockSize, kBlockSize});
  world_.ReplaceDisk(server1_, 0, {});
  server1_.Start();
  Write();
  WaitUntilSettled();
  EXPECT_EQ(GetCopiedBytes(), 4 * kBlockSize);
  ExpectEqualReplicas();
}

}  // namespace
}  // namespace sidewinder
