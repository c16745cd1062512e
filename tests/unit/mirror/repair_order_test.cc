#include "controller/operations/volume_operations.h"
#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

// Volume i has its replicas on servers i - 1 and i. Each disk copies about 2 MiB/s.
class RepairOrderTest : public Scenario {
 protected:
  static constexpr uint64_t kDataSize = 16 * kMiB;

  RepairOrderTest() : Scenario({.server_count = 6, .volume_count = 4, .disk_bytes_per_second = 10 * kMiB}) {}

  void FillVolume(VolumeId volume_id, uint64_t size = kDataSize) {
    for (uint64_t offset = 0; offset < size; offset += kMiB) {
      FinishRequest(world_.guest(volume_id).SubmitRequest(*world_.FindOwner(volume_id),
                                                          GuestRequest::Kind::kWrite, {offset, kMiB}));
    }
  }

  void MoveToServer5(VolumeId volume_id, const std::string& server) {
    pb::admin::MoveVolumeRequest request;
    request.set_name(fmt::format("vol{}", volume_id));
    request.set_from_server(server);
    request.set_to_server("server5");
    world_.controller().StartAdminCall(MoveVolume, request);
    ASSERT_TRUE(world_.WaitUntil([&] { return HasRetiringReplica(world_.GetVolumeRecord(volume_id)); }));
  }

  // Returns how long it took until the replica on server5 was in sync.
  Duration WaitForCopy(VolumeId volume_id) {
    const MonotonicTime start_time = world_.scheduler().GetTime();
    const ReplicaId replica_id = world_.GetVolumeRecord(volume_id).layout().replicas(2).replica_id();
    EXPECT_TRUE(
        world_.WaitUntil([&] { return IsInSync(world_.GetCommittedRecord(volume_id), replica_id); }, 5min));
    return world_.scheduler().GetTime() - start_time;
  }

  void StartMovesOfVolumes3And4() {
    for (const VolumeId volume_id : {1, 3, 4}) FillVolume(volume_id);
    for (const VolumeId volume_id : {3, 4}) MoveToServer5(volume_id, "server3");
    world_.RunFor(2s);
  }
};

TEST_F(RepairOrderTest, LastCopyPreemptsRunningMoves) {
  StartMovesOfVolumes3And4();
  server0_.Crash();
  Write();
  MoveToServer5(1, "server0");
  EXPECT_LT(WaitForCopy(1), 12s);
  EXPECT_TRUE(world_.WaitUntil([&] { return world_.IsSettled(3) && world_.IsSettled(4); }));
}

TEST_F(RepairOrderTest, WaitingMoveGoesFirstOnceItsVolumeLosesACopy) {
  StartMovesOfVolumes3And4();
  MoveToServer5(1, "server0");
  world_.RunFor(1s);
  server0_.Crash();
  EXPECT_LT(WaitForCopy(1), 12s);
}

TEST_F(RepairOrderTest, PreemptedMoveIsNotStuck) {
  FillVolume(1, 200 * kMiB);
  FillVolume(3);
  MoveToServer5(3, "server3");
  world_.RunFor(2s);
  server0_.Crash();
  MoveToServer5(1, "server0");
  const auto get_target = [&] { return world_.FindOwner(3)->product().GetStatus().replicas(2); };
  EXPECT_FALSE(world_.WaitUntil([&] { return get_target().is_resync_stuck(); }, 95s));
  EXPECT_EQ(get_target().state(), pb::AttachmentStatus::Replica::RESYNCING);
}

TEST_F(RepairOrderTest, MoveReadsFromTheReplicaThatStays) {
  FillVolume(1);
  MoveToServer5(1, "server0");
  WaitForCopy(1);
  EXPECT_EQ(server0_.GetReport().disks(0).resync_bytes_total(), 0u);
  EXPECT_GE(server1_.GetReport().disks(0).resync_bytes_total(), kDataSize);
  ExpectEqualReplicas();
}

TEST_F(RepairOrderTest, MoveFallsBackToTheRetiringReplica) {
  FillVolume(1);
  server1_.SetFault(FailFault{.operations = OperationFilter::kReads});
  MoveToServer5(1, "server0");
  EXPECT_LT(WaitForCopy(1), 15s);
}

class HostLinkTest : public Scenario, public testing::WithParamInterface<uint64_t> {
 protected:
  HostLinkTest()
      : Scenario({.server_count = 4, .host_count = 1, .volume_count = 3, .disk_bytes_per_second = kGiB}) {}
};

TEST_P(HostLinkTest, MovesTakeAtMostHalfOfTheLink) {
  constexpr uint64_t kLinkBandwidth = 30 * kMiB;
  constexpr uint64_t kDataSize = 32 * kMiB;
  const uint64_t volume_count = GetParam();
  for (VolumeId volume_id = 1; volume_id <= volume_count; ++volume_id) {
    for (uint64_t offset = 0; offset < kDataSize; offset += kMiB) {
      FinishRequest(world_.guest(volume_id).SubmitRequest(*world_.FindOwner(volume_id),
                                                          GuestRequest::Kind::kWrite, {offset, kMiB}));
    }
  }
  world_.RunFor(2s);
  world_.network().LimitNode("host0", kLinkBandwidth);
  for (VolumeId volume_id = 1; volume_id <= volume_count; ++volume_id)
    world_.controller().MoveReplica(volume_id,
                                    world_.GetVolumeRecord(volume_id).layout().replicas(0).replica_id());
  const auto count_copied_bytes = [&] {
    uint64_t byte_count = 0;
    for (VolumeId volume_id = 1; volume_id <= volume_count; ++volume_id)
      byte_count +=
          world_.FindOwner(volume_id)->product().GetStatus().mirror_counters().resync_copied_bytes();
    return byte_count;
  };
  ASSERT_TRUE(world_.WaitUntil([&] { return count_copied_bytes() > 0; }));
  world_.RunFor(2s);
  EXPECT_LE(count_copied_bytes() / 2, kLinkBandwidth / 2);
  EXPECT_GE(count_copied_bytes() / 2, kLinkBandwidth / 4);
}

INSTANTIATE_TEST_SUITE_P(VolumeCounts, HostLinkTest, testing::Values(1, 3));

}  // namespace
}  // namespace sidewinder
