// The store reports each sector that it poisons, until that is overwritten.

#include <gmock/gmock.h>

#include "tests/unit/store/layer_harness.h"

namespace sidewinder {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class DamageReportTest : public testing::Test, public LayerHarness {
 protected:
  static constexpr ReplicaId kReplicaId = 7;
  static constexpr SnapshotKey kSnapshot{kReplicaId, 1};
  static constexpr ByteRange kFirstBlock{0, kBlockSize};

  DamageReportTest() {
    SW_CHECK(CreateReplica(kReplicaId).ok());
    FillRange({0, 64 * kKiB}, 1);
    SW_CHECK(LosePowerAndMount().ok());
  }

  void FillRange(ByteRange range, uint8_t value) {
    ASSERT_EQ(Write(kReplicaId, range.offset, CreateFilledBuffer(range.length, value)), absl::OkStatus());
  }

  void ExpectReportUntilOverwrite(ByteRange sector) {
    for (int mount_count = 0; mount_count < 3; ++mount_count) {
      int report_count = 0;
      store->SetDamageHandler([&] { ++report_count; });
      scheduler.RunFor(11s);
      EXPECT_GT(report_count, 0);
      EXPECT_THAT(FindDamage(kReplicaId, kFirstBlock), ElementsAre(sector));
      EXPECT_THAT(store->GetSuspectRanges()[kReplicaId].GetRuns(), ElementsAre(kFirstBlock));
      ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
    }
    FillRange(sector, 1);
    EXPECT_THAT(store->GetSuspectRanges(), IsEmpty());
    ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
    EXPECT_THAT(store->GetSuspectRanges(), IsEmpty());
  }
};

TEST_F(DamageReportTest, ReportsAMismatchThatWriteBackFinds) {
  FlipBits(layout.GetExtentOffset(0) + kKiB);
  FillRange({0, kSectorSize}, 2);
  ExpectReportUntilOverwrite({kKiB, kSectorSize});
}

TEST_F(DamageReportTest, ReportsADamagedPayloadThatReplayFinds) {
  FillRange(kFirstBlock, 2);
  scheduler.RunFor(200ms);  // The stored mark covers the write.
  FlipBits(layout.GetSegmentOffset(0) + kBlockSize + kKiB);
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  ExpectReportUntilOverwrite({kKiB, kSectorSize});
}

TEST_F(DamageReportTest, ReportsDamageThatWriteBackInheritsFromTheParent) {
  ASSERT_TRUE(CreateSnapshot(kSnapshot).ok());
  FlipBits(layout.GetExtentOffset(0) + kKiB);
  FillRange({0, kSectorSize}, 2);
  ExpectReportUntilOverwrite({kKiB, kSectorSize});
}

TEST_F(DamageReportTest, ReportsDamageThatAMergeCopies) {
  ASSERT_TRUE(CreateSnapshot(kSnapshot).ok());
  FlipBits(layout.GetExtentOffset(0) + kKiB);
  FillRange({kBlockSize, kBlockSize}, 2);
  ASSERT_TRUE(DeleteSnapshot(kSnapshot).ok() && WaitForMerges());
  ExpectReportUntilOverwrite({kKiB, kSectorSize});
}

TEST_F(DamageReportTest, OmitsSectorsThatTheCallerStoresAsUnreadable) {
  ASSERT_TRUE(AwaitResult([&](auto done) { store->WriteUnreadable(kReplicaId, {0, kKiB}, {}, done); }).ok());
  FillRange({kKiB, kSectorSize}, 2);
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  EXPECT_THAT(store->GetSuspectRanges(), IsEmpty());
}

}  // namespace
}  // namespace sidewinder
