// The store's open bugs. README.md lists them.

#include <gtest/gtest.h>

#include "tests/unit/store/checkpoint_harness.h"

namespace sidewinder {
namespace {

class OpenBugTest : public testing::Test, public CheckpointHarness {
 protected:
  OpenBugTest() : CheckpointHarness(kGiB) {}
};

TEST_F(OpenBugTest, DISABLED_TwoWrongSectorsDamageNoOtherSector) {
  FillRange({0, kBlockSize}, 1);
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  for (const uint64_t sector : {0, 1}) FlipBits(data_offset_ + sector * kSectorSize);
  const bool are_other_sectors_readable = IsFilledWith(kReplicaId, {kKiB, kBlockSize - kKiB}, 1);
  EXPECT_TRUE(are_other_sectors_readable);
}

TEST_F(OpenBugTest, DISABLED_LossOfALogBlockFlagsOnlyTheReplicasThatItDescribes) {
  constexpr ReplicaId kOtherId = 8;
  ASSERT_TRUE(CreateReplica(kOtherId).ok() && Write(kOtherId, 0, CreateFilledBuffer(kBlockSize, 1)).ok());
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  FillRange({0, kBlockSize}, 2);
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  for (const uint64_t copy : {0, 1}) FlipBits(GetReservedArea().GetLogBlockOffset(copy, 1));
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  ASSERT_TRUE(store->HasLostWrites(kReplicaId));
  const bool is_other_replica_flagged = store->HasLostWrites(kOtherId);
  EXPECT_FALSE(is_other_replica_flagged);
}

// The copy has the second write and lacks the first. The disk then acknowledges the first one only.
TEST_F(OpenBugTest, DISABLED_CopyThatLacksAWriteBelowItsHoleBitmapDoesNotCoverItsMark) {
  FillRange({0, kBlockSize}, 1);
  int batch_count = 0;
  disk->options().get_extra_latency = [&](const SimulatedDiskOperation& operation) -> Duration {
    if (operation.traffic_class != TrafficClass::kGuest || ++batch_count > 2) return 0s;
    return batch_count == 1 ? 2s : 100s;
  };
  disk->options().should_apply_early = [&](const auto&) { return batch_count == 2; };
  bool is_acknowledged = false;
  store->Write(kReplicaId, 0, CreateFilledBuffer(kBlockSize, 2), {},
               [&](const absl::Status& status) { is_acknowledged = status.ok(); });
  scheduler.RunFor(10ms);
  store->Write(kReplicaId, kBlockSize, CreateFilledBuffer(kBlockSize, 2), {}, [](const absl::Status&) {});
  scheduler.RunFor(10ms);
  for (size_t count = 0; count < HoleBitmap().size(); ++count) FillRange({2 * kBlockSize, kBlockSize}, 3);
  const SparseImage copy = medium.TakeSnapshot();
  ASSERT_TRUE(!is_acknowledged && scheduler.RunUntil([&] { return is_acknowledged; }));
  const WriteMark mark = store->GetWriteMark();

  RestoreSnapshot(copy);
  ASSERT_EQ(Mount(), absl::OkStatus());
  ASSERT_TRUE(IsFilledWith(kReplicaId, {0, kBlockSize}, 1));
  const bool is_mark_covered = IsMarkCovered(mark, store->GetMountHistory());
  EXPECT_FALSE(is_mark_covered);
}

}  // namespace
}  // namespace sidewinder
