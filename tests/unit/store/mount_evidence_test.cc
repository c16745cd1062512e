// Mounts that find an outdated checkpoint, or that cannot read a marker or the remap table.

#include <gtest/gtest.h>

#include "store/ranges.h"
#include "store/spare_exhaustion.h"
#include "tests/unit/store/layer_harness.h"

namespace sidewinder {
namespace {

using Kind = SimulatedDiskOperation::Kind;

class MountEvidenceTest : public testing::Test, public LayerHarness {
 protected:
  static constexpr ReplicaId kReplicaId = 7;

  MountEvidenceTest() { SW_CHECK(CreateReplica(kReplicaId).ok() && LosePowerAndMount().ok()); }

  void FillRange(ByteRange range, uint8_t value) {
    ASSERT_EQ(Write(kReplicaId, range.offset, CreateFilledBuffer(range.length, value)), absl::OkStatus());
  }
  void FailRange(Kind kind, ByteRange range) {
    disk->options().should_fail = [=](const SimulatedDiskOperation& operation) {
      return operation.kind == kind && operation.range.Overlaps(range);
    };
  }

  // Runs `write`, and then restores both checkpoint slots and leaves the disk unmounted.
  void LoseCheckpoints(const std::function<void()>& write) {
    const ByteRange slots{layout.GetCheckpointOffset(0), 2 * layout.GetCheckpointSlotSize()};
    const Buffer old_slots = medium.ReadBytes(slots);
    write();
    Crash(/*loses_power=*/false);
    medium.WriteBytes(slots.offset, old_slots.span());
  }
};

TEST_F(MountEvidenceTest, OutdatedCheckpointIsFlaggedOnceAndAlsoIfItsMountCrashes) {
  FillRange({0, kBlockSize}, 1);
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  LoseCheckpoints([this] {
    FillRange({layout.GetUnitSize(), kBlockSize}, 2);
    scheduler.RunFor(6s);
  });
  ASSERT_TRUE(AwaitResult([this](auto done) { disk->Flush(done); }).ok());
  const SparseImage image = medium.TakeSnapshot();
  for (int write_count = 0, has_crashed = true; has_crashed; ++write_count) {
    RestoreSnapshot(image);
    disk->options().should_fail = [remaining_count = write_count](const auto& operation) mutable {
      return operation.kind == Kind::kWrite && --remaining_count < 0;
    };
    has_crashed = !Mount().ok();
    ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
    EXPECT_TRUE(store->HasLostWrites(kReplicaId)) << "write_count=" << write_count;
    ASSERT_TRUE(SetMetadata(kReplicaId, "checked").ok());
    for (int mount_count = 0; mount_count < 2; ++mount_count)
      ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
    EXPECT_FALSE(store->HasLostWrites(kReplicaId)) << "write_count=" << write_count;
  }
}

// The merge changes no table entry before the removal. Replay would complete the block without its parent.
TEST_F(MountEvidenceTest, LostCheckpointOfAMergeIsFlagged) {
  constexpr SnapshotKey kSnapshot{kReplicaId, 1};
  const ByteRange unit{0, layout.GetUnitSize()};
  FillRange(unit, 1);
  ASSERT_TRUE(CreateSnapshot(kSnapshot).ok());
  FillRange({kBlockSize, 512 * kKiB}, 1);
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  ASSERT_TRUE(DeleteSnapshot(kSnapshot).ok());
  int slot_write_count = 0;
  disk->options().get_extra_latency = [&](const SimulatedDiskOperation& operation) {
    const bool is_slot =
        operation.range.Overlaps({layout.GetCheckpointOffset(0), 2 * layout.GetCheckpointSlotSize()});
    slot_write_count += is_slot;
    return is_slot ? 100ms : 0ms;
  };
  ASSERT_TRUE(scheduler.RunUntil([&] { return slot_write_count == 1; }));
  FillRange({0, kSectorSize}, 1);
  // Write-back completes that block from the parent, so the merge skips it.
  ForEachPart({kBlockSize, 256 * kKiB}, kBlockSize, [this](ByteRange block) { FillRange(block, 1); });
  ASSERT_TRUE(scheduler.RunUntil([&] { return slot_write_count == 2; }));
  scheduler.RunFor(150ms);
  LoseCheckpoints([&] {
    ASSERT_TRUE(scheduler.RunUntil([&] { return slot_write_count == 3; }));
    FillRange({kBlockSize, kBlockSize}, 1);  // Opens the segment that the removal will use.
    ASSERT_TRUE(WaitForMerges());
  });
  ASSERT_EQ(Mount(), absl::OkStatus());
  EXPECT_TRUE(store->HasLostWrites(kReplicaId)) << "is_intact=" << IsFilledWith(kReplicaId, unit, 1);
}

TEST_F(MountEvidenceTest, SegmentWithAnUnreadableMarkerAndAnUnwrittenFirstBatchIsReplayed) {
  const uint64_t journal_offset = layout.GetSegmentOffset(0);
  mount_options.accepts_unreadable_journal = false;
  disk->options().get_extra_latency = [=](const SimulatedDiskOperation& operation) {
    return operation.range.offset == journal_offset ? 100s : 0s;
  };
  store->Write(kReplicaId, kMiB, CreateFilledBuffer(kBlockSize, 2), {}, [](const absl::Status&) {});
  scheduler.RunFor(10ms);
  FillRange({0, kBlockSize}, 1);
  Crash(/*loses_power=*/true);
  medium.WriteBytes(journal_offset, Buffer::AllocateZeroed(2 * kBlockSize).span());
  FailRange(Kind::kRead, {layout.GetMarkerOffset(0), 2 * kBlockSize});
  ASSERT_EQ(Mount(), absl::OkStatus());
  EXPECT_FALSE(store->MayLackLastWrites(kReplicaId));
  EXPECT_TRUE(IsFilledWith(kReplicaId, {0, kBlockSize}, 1));
}

TEST_F(MountEvidenceTest, RemapTableThatAMountCouldNotReadDoesNotReturn) {
  FailRange(Kind::kWrite, {layout.GetExtentOffset(0), 1});
  FillRange({0, 64 * kKiB}, 1);
  ASSERT_EQ(store->GetUsage().remapped_block_count, 1);
  Crash(/*loses_power=*/true);
  FailRange(Kind::kRead, {kRemapTableOffset, 2 * kRemapSlotSize});
  mount_options.accepts_unreadable_journal = false;
  ASSERT_TRUE(absl::IsAborted(Mount()));
  mount_options.accepts_unreadable_journal = true;
  ASSERT_EQ(Mount(), absl::OkStatus());
  FillRange({0, kBlockSize}, 2);
  scheduler.RunFor(6s);
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  EXPECT_TRUE(IsFilledWith(kReplicaId, {0, kBlockSize}, 2));
}

TEST_F(MountEvidenceTest, OneBadSlotOfTheRemapTableDoesNotPreventAMount) {
  for (const uint64_t offset : {kRemapTableOffset, kRemapTableOffset + kRemapSlotSize}) {
    Crash(/*loses_power=*/true);
    disk->options().should_fail = [=](const auto& operation) {
      return operation.range.Overlaps({offset, 1});
    };
    EXPECT_EQ(Mount(), absl::OkStatus()) << "offset=" << offset;
  }
}

TEST_F(MountEvidenceTest, DiskWithTwoBadSlotsOfTheRemapTableMountsReadOnly) {
  FillRange({0, kBlockSize}, 1);
  Crash(/*loses_power=*/true);
  disk->options().should_fail = [](const auto& operation) {
    return operation.range.Overlaps({kRemapTableOffset, 2 * kRemapSlotSize});
  };
  mount_options.space_error = Mount();
  ASSERT_TRUE(IsSpareExhaustion(mount_options.space_error)) << mount_options.space_error;
  mount_options.is_read_only = true;
  ASSERT_EQ(Mount(), absl::OkStatus());
  EXPECT_TRUE(IsFilledWith(kReplicaId, {0, kBlockSize}, 1));
}

}  // namespace
}  // namespace sidewinder
