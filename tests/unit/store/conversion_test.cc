// The conversion of sector pages in several steps, under crashes, writes and media faults.

#include <gmock/gmock.h>

#include "store/ranges.h"
#include "tests/unit/store/stored_metadata.h"

namespace sidewinder {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;
using Kind = SimulatedDiskOperation::Kind;

class ConversionTest : public testing::Test, public StoreHarness {
 protected:
  static constexpr ReplicaId kReplicaId = 7;
  static constexpr uint64_t kSize = 12 * kMiB;  // Needs three steps.

  // The replica's offsets equal those in the extents.
  ConversionTest() : StoreHarness({.size = 128 * kMiB, .garbage_offset = kHeaderAreaSize}) {
    SW_CHECK(Format().ok() && Mount().ok() && CreateReplica(kReplicaId).ok());
    ForEachPart({0, kSize}, kMinExtentSize,
                [&](ByteRange part) { FillRange(part, 1 + part.offset / kMinExtentSize); });
    SW_CHECK(LosePowerAndMount().ok());
    RevertToSectorPages(*this, kSize);
  }

  void FillRange(ByteRange range, uint8_t value) {
    std::fill_n(expected_bytes_.begin() + range.offset, range.length, value);
    ASSERT_EQ(Write(kReplicaId, range.offset, CreateFilledBuffer(range.length, value)), absl::OkStatus());
  }

  void ExpectContents() {
    EXPECT_FALSE(store->HasLostWrites(kReplicaId));
    ForEachPart({0, kSize}, kMiB, [&](ByteRange part) {
      const absl::StatusOr<Buffer> data = Read(kReplicaId, part);
      ASSERT_EQ(data.status(), absl::OkStatus());
      ASSERT_EQ(std::memcmp(data->data(), &expected_bytes_[part.offset], part.length), 0)
          << "offset=" << part.offset;
    });
  }

  void FinishConversion() {
    scheduler.RunFor(60s);
    ASSERT_TRUE(IsTableConverted(*this));
    ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  }

  // Formats 2 to 4 log only the sectors that a write has changed. Requires an empty log and an unmounted
  // disk.
  void LogFirstSectors(ByteRange range) {
    const Superblock superblock = ReadSuperblock(*this);
    pb::Checkpoint checkpoint = ReadCheckpoint(*this);
    const Buffer log_block = Buffer::AllocateZeroed(kBlockSize);
    size_t position = kChecksumSize;
    ForEachPart(range, kBlockSize, [&](ByteRange block) {
      StoreValue<uint64_t>(log_block.span(), position, block.offset / kSectorSize << 16 | 1);
      StoreValue(log_block.span(), position + sizeof(uint64_t),
                 ComputeSectorChecksum(std::span(expected_bytes_).subspan(block.offset, kSectorSize)));
      position += sizeof(uint64_t) + sizeof(SectorChecksum);
    });
    StoreChecksum(log_block.span(), ~superblock.checksum_seed);
    for (const uint64_t copy : {0, 1})
      medium.WriteBytes(area_.GetSmallLogBlockOffset(copy, 0), log_block.span());
    checkpoint.clear_checksum_log_generation();
    checkpoint.clear_checksum_log_first_index();
    checkpoint.set_checksum_log_block_count(1);
    medium.WriteBytes(GetCheckpointOffset(superblock.layout, checkpoint),
                      EncodeCheckpoint(superblock, checkpoint).span());
  }

  void FailReads(uint64_t slot) {
    disk->options().should_fail =
        [range = ByteRange{area_.GetSlotOffset(slot), kBlockSize}](const auto& operation) {
          return operation.kind == Kind::kRead && operation.range.Overlaps(range);
        };
  }

  const ReservedArea area_ = GetReservedArea();
  const uint64_t data_offset_ = ChooseLayout(disk->GetSize()).GetExtentOffset(0);
  std::vector<uint8_t> expected_bytes_ = std::vector<uint8_t>(kSize);
};

TEST_F(ConversionTest, ReadsNoDataAndSurvivesACrashAtEveryWrite) {
  const SparseImage image = medium.TakeSnapshot();
  for (int attempt = 0, has_writes = true; has_writes && !HasFailure(); ++attempt) {
    SCOPED_TRACE(testing::Message() << "attempt=" << attempt);
    RestoreSnapshot(image);
    ASSERT_EQ(Mount(), absl::OkStatus());
    int write_count = 0;
    disk->options().observe_operation = [&](const SimulatedDiskOperation& operation) {
      write_count += operation.kind != Kind::kRead;
      EXPECT_FALSE(operation.range.Overlaps({data_offset_, kSize}));
    };
    has_writes = scheduler.RunUntil([&] { return write_count > attempt / 2; }, 60s);
    Crash(/*loses_power=*/attempt % 2 != 0);
    ASSERT_EQ(Mount(), absl::OkStatus());
    ExpectContents();
    FinishConversion();
    ExpectContents();
  }
}

TEST_F(ConversionTest, KeepsWritesAndDamageFromEveryStage) {
  ASSERT_EQ(Mount(), absl::OkStatus());
  std::vector<ByteRange> damaged_ranges;
  for (uint64_t stage = 0; !IsTableConverted(*this); ++stage) {
    ForEachPart({0, kSize}, kMiB, [&](ByteRange part) {
      FillRange({part.offset + stage * 16 * kKiB + kSectorSize, 2 * kBlockSize}, 100 + stage);
      FillRange({part.offset + 512 * kKiB, 508 * kKiB}, 200 + stage);  // Fills the log.
    });
    ExpectContents();
    const ByteRange sector{stage % 12 * kMiB + kMiB - kBlockSize, kSectorSize};
    FlipBits(data_offset_ + sector.offset);
    EXPECT_THAT(FindDamage(kReplicaId, AlignOutward(sector, kMiB)), ElementsAre(sector));
    FlipBits(data_offset_ + sector.offset);
    scheduler.RunFor(3s);
    ASSERT_LT(stage, 20);
  }
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  ExpectContents();
}

// Only the sector page has the other checksums of such a block, until an entry replaces them.
TEST_F(ConversionTest, CrashLeavesNoPartialOverrideInTheLog) {
  ASSERT_EQ(Mount(), absl::OkStatus());
  FinishConversion();
  FillRange({4 * kMiB, kSectorSize}, 99);  // Its replay loads the sector page before the first visit.
  RevertToSectorPages(*this, kSize);
  LogFirstSectors({4 * kMiB + 64 * kKiB, 256 * kKiB});
  const SparseImage image = medium.TakeSnapshot();
  for (int attempt = 0, has_writes = true; has_writes && !HasFailure(); ++attempt) {
    SCOPED_TRACE(testing::Message() << "attempt=" << attempt);
    RestoreSnapshot(image);
    ASSERT_EQ(Mount(), absl::OkStatus());
    int write_count = 0;
    disk->options().observe_operation = [&](const SimulatedDiskOperation& operation) {
      write_count += operation.kind != Kind::kRead;
    };
    has_writes = scheduler.RunUntil([&] { return write_count > attempt; }, 60s);
    Crash(/*loses_power=*/false);
    ASSERT_EQ(Mount(), absl::OkStatus());
    FinishConversion();
    SweepChecksumLog(*this);  // Checks that the log is then empty.
    ExpectContents();
  }
}

TEST_F(ConversionTest, EarlierDamageStaysDamage) {
  FlipBits(data_offset_ + 3 * kMiB + kSectorSize);
  FlipBits(area_.GetSlotOffset(5 * kMiB / kDataSizePerSectorPage), 2);
  ASSERT_EQ(Mount(), absl::OkStatus());
  FinishConversion();
  for (const ByteRange sector : {ByteRange{3 * kMiB + kSectorSize, kSectorSize}, {5 * kMiB, kSectorSize}})
    EXPECT_THAT(FindDamage(kReplicaId, AlignOutward(sector, kMiB)), ElementsAre(sector));
}

TEST_F(ConversionTest, UnreadableSectorPagePausesItAndLosesNothing) {
  for (const uint64_t slot : {1, 13}) {
    FailReads(slot);
    ASSERT_EQ(Mount(), absl::OkStatus());
    scheduler.RunFor(60s);
    EXPECT_EQ(ReadCheckpoint(*this).converted_page_count(), slot / kSectorPagesPerBlockPage);
    EXPECT_THAT(store->GetSuspectRanges()[kReplicaId].GetRuns(),
                ElementsAre(ByteRange{slot * kDataSizePerSectorPage, kDataSizePerSectorPage}));
    for (int count = 0; count < 400; ++count)
      FillRange({(8 + count % 4) * kMiB, kMiB}, count);  // The log wraps.
    Crash(/*loses_power=*/true);
  }
  ASSERT_EQ(Mount(), absl::OkStatus());
  FinishConversion();
  ExpectContents();
}

TEST_F(ConversionTest, ContinuesOnceTheDataOfAnUnreadablePageIsRewritten) {
  FailReads(13);
  ASSERT_EQ(Mount(), absl::OkStatus());
  scheduler.RunFor(60s);
  ASSERT_THAT(store->GetSuspectRanges(), ElementsAre(Key(kReplicaId)));
  ForEachPart({13 * kDataSizePerSectorPage, kDataSizePerSectorPage}, 32 * kKiB,
              [&](ByteRange part) { FillRange(part, 99); });
  scheduler.RunFor(20s);
  EXPECT_THAT(store->GetSuspectRanges(), IsEmpty());
  FinishConversion();
  ExpectContents();
}

TEST_F(ConversionTest, LostWriteOfABlockPageIsRepeated) {
  const ByteRange slot{area_.GetSlotOffset(2), kBlockSize};
  ASSERT_EQ(Mount(), absl::OkStatus());
  disk->options().observe_operation = [&, old_page = medium.ReadBytes(slot)](const auto&) {
    medium.WriteBytes(slot.offset, old_page.span());
  };
  scheduler.RunFor(60s);
  EXPECT_EQ(ReadCheckpoint(*this).converted_page_count(), 2);
  disk->options() = {};
  FinishConversion();
  ExpectContents();
}

TEST_F(ConversionTest, SlotThatRevertsToItsSectorPageIsDamage) {
  const ByteRange slot{area_.GetSlotOffset(2), kBlockSize};
  const Buffer old_page = medium.ReadBytes(slot);
  ASSERT_EQ(Mount(), absl::OkStatus());
  FinishConversion();
  medium.WriteBytes(slot.offset, old_page.span());
  EXPECT_THAT(FindDamage(kReplicaId, {4 * kMiB, kMiB}), ElementsAre(ByteRange{4 * kMiB, kMiB}));
}

TEST_F(ConversionTest, DelayedLoadSurvivesTheOverwriteOfItsSlot) {
  ASSERT_EQ(Mount(), absl::OkStatus());
  constexpr uint64_t kSlot = 5;
  bool is_first_load = true;
  disk->options().get_extra_latency = [&](const SimulatedDiskOperation& operation) {
    return operation.range.offset == area_.GetSlotOffset(kSlot) && std::exchange(is_first_load, false) ? 100s
                                                                                                       : 0s;
  };
  EXPECT_TRUE(IsFilledWith(kReplicaId, {kSlot * kDataSizePerSectorPage, kBlockSize}, 1 + 2 * kSlot));
  EXPECT_TRUE(IsTableConverted(*this));
}

// The log of such a disk has about 10 blocks. A mount must find room for the overrides of a full list of
// split blocks, and for the entries of the first page.
TEST(SmallDiskConversionTest, MountSucceedsAfterACrashAmongPartialWrites) {
  constexpr ReplicaId kReplicaId = 7;
  constexpr uint64_t kSize = 4 * kMiB;
  for (const uint64_t disk_size : {19 * kMiB, 22 * kMiB}) {
    StoreHarness harness({.size = disk_size, .garbage_offset = kHeaderAreaSize});
    ASSERT_TRUE(harness.Format().ok() && harness.Mount().ok() && harness.CreateReplica(kReplicaId).ok());
    ForEachPart({0, kSize}, kMinExtentSize, [&](ByteRange part) {
      ASSERT_EQ(harness.Write(kReplicaId, part.offset, CreateFilledBuffer(part.length, 1)), absl::OkStatus());
    });
    ASSERT_EQ(harness.LosePowerAndMount(), absl::OkStatus());
    for (int max_write_count = 1; max_write_count < 1500; max_write_count += 65) {
      SCOPED_TRACE(testing::Message() << "disk_size=" << disk_size << " max_write_count=" << max_write_count);
      RevertToSectorPages(harness, kSize);
      ASSERT_EQ(harness.Mount(), absl::OkStatus());
      int write_count = 0;
      harness.disk->options().observe_operation = [&](const SimulatedDiskOperation& operation) {
        write_count += operation.kind != Kind::kRead;
      };
      for (int count = 0; count < 1000; ++count) {
        const uint64_t offset = harness.scheduler.random().DrawIndex(kSize / kBlockSize) * kBlockSize;
        harness.store->Write(kReplicaId, offset, CreateFilledBuffer(kSectorSize, 1), {}, [](absl::Status) {});
      }
      std::ignore = harness.scheduler.RunUntil([&] { return write_count > max_write_count; }, 60s);
      ASSERT_EQ(harness.LosePowerAndMount(), absl::OkStatus());
      ForEachPart({0, kSize}, kMiB,
                  [&](ByteRange part) { ASSERT_TRUE(harness.IsFilledWith(kReplicaId, part, 1)); });
    }
  }
}

}  // namespace
}  // namespace sidewinder
