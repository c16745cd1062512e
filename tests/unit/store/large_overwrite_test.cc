// The device writes of large overwrites. Requests arrive in frames of 256 KiB, and an extent has 1 MiB.

#include <gtest/gtest.h>

#include "tests/unit/store/store_harness.h"

namespace sidewinder {
namespace {

class LargeOverwriteTest : public testing::Test, public StoreHarness {
 protected:
  static constexpr ReplicaId kReplicaId = 7;
  static constexpr uint64_t kExtentCount = 64;

  LargeOverwriteTest() : StoreHarness({.size = 4 * kTiB, .garbage_offset = kHeaderAreaSize}) {
    SW_CHECK(Format().ok() && Mount().ok() && CreateReplica(kReplicaId).ok());
    for (uint64_t index = 0; index < kExtentCount; ++index)
      SW_CHECK(Write(kReplicaId, index * kMiB, CreateFilledBuffer(kMiB, 1)).ok());
    scheduler.RunFor(20s);
    disk->options().observe_operation = [this](const SimulatedDiskOperation& operation) {
      if (operation.kind != SimulatedDiskOperation::Kind::kWrite) return;
      const DiskArea area = store->FindArea(operation.range.offset);
      ++write_counts_[area];
      byte_counts_[area] += operation.range.length;
    };
  }

  // Writes `length` bytes at the start of each extent, in a scattered order.
  void OverwriteExtents(uint64_t length) {
    for (uint64_t index = 0; index < kExtentCount; ++index) {
      uint64_t written_size = 0;
      for (uint64_t position = 0; position < length; position += kMinExtentSize) {
        store->Write(kReplicaId, index * 27 % kExtentCount * kMiB + position,
                     CreateFilledBuffer(kMinExtentSize, 2), {},
                     [&](const absl::Status& status) { written_size += status.ok() ? kMinExtentSize : 0; });
      }
      ASSERT_TRUE(scheduler.RunUntil([&] { return written_size == length; }));
    }
    scheduler.RunFor(60s);
  }

  std::map<DiskArea, uint64_t> write_counts_;
  std::map<DiskArea, uint64_t> byte_counts_;
};

TEST_F(LargeOverwriteTest, RandomRequestsOfAnExtentReachTheDiskOnce) {
  OverwriteExtents(kMiB);
  EXPECT_EQ(byte_counts_[DiskArea::kData], kExtentCount * kMiB);
  EXPECT_LT(byte_counts_[DiskArea::kJournal], 2 * kMiB);
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  for (uint64_t index = 0; index < kExtentCount; ++index)
    EXPECT_TRUE(IsFilledWith(kReplicaId, {index * kMiB, kMiB}, 2));
}

TEST_F(LargeOverwriteTest, ShorterRequestsStopStartingRelocations) {
  OverwriteExtents(kMiB / 2);
  EXPECT_EQ(byte_counts_[DiskArea::kData], (kExtentCount + 1) * kMiB / 2);  // Only the first is staged.
}

}  // namespace
}  // namespace sidewinder
