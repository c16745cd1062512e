// Writes of parts of blocks: their order with checkpoints, and their behaviour under crashes and damage.

#include <gmock/gmock.h>

#include "store/ranges.h"
#include "tests/unit/store/checkpoint_harness.h"

namespace sidewinder {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;
using Kind = SimulatedDiskOperation::Kind;

class SplitBlockTest : public testing::Test, public CheckpointHarness {
 protected:
  static constexpr uint64_t kFilledSize = 2 * kMiB;

  // The replica's offsets equal those in the extents.
  SplitBlockTest() : CheckpointHarness(kMinDiskSize) {
    FillRange({0, kFilledSize}, 1);
    SW_CHECK(LosePowerAndMount().ok());
  }

  // Records each block that is written in place while the durable checkpoint does not list it.
  void ObserveWritesInPlace() {
    disk->options().observe_operation = [this](const SimulatedDiskOperation& operation) {
      if (operation.kind != Kind::kWrite || !operation.range.Overlaps({data_offset_, kFilledSize})) return;
      const std::map<uint64_t, BlockChecksums> listed_blocks = ReadListedBlocks();
      max_list_size_ = std::max(max_list_size_, listed_blocks.size());
      ForEachPart(operation.range, kBlockSize, [&](ByteRange block) {
        ++written_block_count_;
        if (!listed_blocks.contains(block.offset)) unlisted_offsets_.push_back(block.offset - data_offset_);
      });
    };
  }

  // Writes sector 1 of each block of `range`, all at once.
  void WriteOneSectorPerBlock(ByteRange range, uint8_t value) {
    std::vector<ByteRange> sectors;
    ForEachPart(range, kBlockSize, [&](ByteRange block) {
      sectors.push_back({block.offset + kSectorSize, kSectorSize});
    });
    FillRanges(sectors, value);
  }

  size_t written_block_count_ = 0;
  size_t max_list_size_ = 0;
  std::vector<uint64_t> unlisted_offsets_;
};

TEST_F(SplitBlockTest, CheckpointListsTheChecksumsOfABlockBeforeItIsWrittenInPlace) {
  ObserveWritesInPlace();
  FillRange({kBlockSize + kSectorSize, kSectorSize}, 2);
  scheduler.RunFor(4s);
  EXPECT_EQ(written_block_count_, 0);
  scheduler.RunFor(2s);
  EXPECT_EQ(written_block_count_, 1);
  EXPECT_THAT(unlisted_offsets_, IsEmpty());
  const uint64_t offset = data_offset_ + kBlockSize;
  ASSERT_THAT(ReadListedBlocks(), ElementsAre(Key(offset)));
  EXPECT_TRUE(std::ranges::equal(ReadListedBlocks().at(offset),
                                 ComputeSectorChecksums(medium.ReadBytes({offset, kBlockSize}).span()),
                                 AreChecksumsEqual));
  ASSERT_TRUE(SetMetadata(kReplicaId, "changed").ok());
  scheduler.RunFor(6s);
  EXPECT_THAT(ReadListedBlocks(), IsEmpty());
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  ExpectContents();
}

TEST_F(SplitBlockTest, MisalignedWriteTakesOneReadAndOneWriteInPlace) {
  std::vector<Kind> kinds;
  disk->options().observe_operation = [&](const SimulatedDiskOperation& operation) {
    if (operation.range.Overlaps({data_offset_, kFilledSize})) kinds.push_back(operation.kind);
  };
  FillRange({kSectorSize, 16 * kKiB}, 2);
  scheduler.RunFor(6s);
  EXPECT_THAT(kinds, ElementsAre(Kind::kRead, Kind::kWrite));
}

TEST_F(SplitBlockTest, WritesThatCoverABlockTogetherNeedNoReadAndNoList) {
  disk->options().observe_operation = [&](const SimulatedDiskOperation& operation) {
    EXPECT_FALSE(operation.kind == Kind::kRead && operation.range.Overlaps({data_offset_, kReplicaSize}));
  };
  ForEachPart({0, kBlockSize}, kSectorSize, [&](ByteRange sector) { FillRange(sector, 2); });
  scheduler.RunFor(6s);
  EXPECT_THAT(ReadListedBlocks(), IsEmpty());
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  ExpectContents();
}

TEST_F(SplitBlockTest, MoreBlocksThanOneListHoldsSurviveACrashAtEveryOperation) {
  CrashAtEveryOperation([this] {
    ObserveWritesInPlace();
    WriteOneSectorPerBlock({0, 3 * layout_.GetMaxListedBlockCount() / 2 * kBlockSize}, 2);
  });
  EXPECT_THAT(unlisted_offsets_, IsEmpty());
  EXPECT_EQ(max_list_size_, layout_.GetMaxListedBlockCount());
}

// Replay repeats the direct write's entry, although the disk has the later sectors and no list has the block.
TEST_F(SplitBlockTest, DirectWriteAndMorePartialWritesThanOneListHoldsSurviveACrashAtEveryOperation) {
  CrashAtEveryOperation([this] {
    FillRange({kFilledSize, kMiB}, 2);
    std::vector<ByteRange> ranges;
    ForEachPart({kFilledSize, kMiB}, kBlockSize, [&](ByteRange block) {
      ranges.push_back({block.offset, kKiB});
    });
    FillRanges(ranges, 3);
  });
}

TEST_F(SplitBlockTest, DelayedReadSurvivesTheWriteInPlaceOfOtherSectors) {
  SweepChecksumLog(*this);
  bool is_first_load = true;
  disk->options().get_extra_latency = [&](const SimulatedDiskOperation& operation) {
    return operation.range.offset == GetReservedArea().GetSlotOffset(0) && std::exchange(is_first_load, false)
               ? 20s
               : 0s;
  };
  const auto data = AwaitResult<absl::StatusOr<Buffer>>([&](auto done) {
    store->Read(kReplicaId, {0, kSectorSize}, TrafficClass::kGuest, done);
    FillRange({kKiB, kKiB}, 2);
  });
  ASSERT_EQ(data.status(), absl::OkStatus());
  EXPECT_EQ(std::ranges::count(data->span(), 1), kSectorSize);
}

TEST_F(SplitBlockTest, UnlistedBlockThatIsCoveredAfterTheSealKeepsItsEarlierSector) {
  const uint64_t unlisted_offset = layout_.GetMaxListedBlockCount() * kBlockSize;
  WriteOneSectorPerBlock({0, unlisted_offset + kBlockSize}, 2);
  bool is_sealed = false;
  disk->options().get_extra_latency = [&](const SimulatedDiskOperation& operation) {
    // A pass must not make up for the log.
    if (is_sealed && operation.range.Overlaps({GetReservedArea().GetSlotOffset(0), 2 * kBlockSize}))
      return 10s;
    return operation.kind == Kind::kFlush && !std::exchange(is_sealed, true) ? 1s : 0s;
  };
  ASSERT_TRUE(scheduler.RunUntil([&] { return is_sealed; }));
  FillRanges({{unlisted_offset, kSectorSize}, {unlisted_offset + 2 * kSectorSize, 6 * kSectorSize}}, 3);
  scheduler.RunFor(2s);
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  ExpectContents();
}

TEST_F(SplitBlockTest, MisalignedWritesAndDiscardsSurviveACrashAtEveryOperation) {
  CrashAtEveryOperation([this] {
    FillRanges(
        {{kSectorSize, kBlockSize}, {kMinExtentSize - 1024, 20 * kKiB}, {kFilledSize + 1024, 9 * kKiB}}, 2);
    FillRange({64 * kKiB, kBlockSize}, 3);
    FillRange({65 * kKiB, kSectorSize}, 4);
    FillRange({kMiB + kSectorSize, 3 * kBlockSize}, 0);
    FillRange({kMiB + kBlockSize + kSectorSize, kSectorSize}, 5);
  });
}

TEST_F(SplitBlockTest, BlockThatIsSplitAfterItsUnflushedWriteIsListedBeforeItsRewrite) {
  FillRange({0, kBlockSize}, 2);
  bool has_failed = false;
  disk->options().should_fail = [&](const SimulatedDiskOperation& operation) {
    return operation.kind == Kind::kFlush && !std::exchange(has_failed, true);
  };
  ASSERT_TRUE(scheduler.RunUntil([&] { return has_failed; }));
  ObserveWritesInPlace();
  FillRange({kSectorSize, kSectorSize}, 3);
  medium.WriteBytes(data_offset_, CreateFilledBuffer(kBlockSize, 1).span());  // The flush has lost it.
  scheduler.RunFor(1s);
  EXPECT_EQ(written_block_count_, 1);
  EXPECT_THAT(unlisted_offsets_, IsEmpty());
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  ExpectContents();
}

TEST_F(SplitBlockTest, HotBlocksThatFillTheListDoNotStopCheckpoints) {
  const ByteRange hot_range{0, 2 * layout_.GetMaxListedBlockCount() * kBlockSize};
  ObserveWritesInPlace();
  for (uint64_t value = 2; value < 2 + 3 * layout_.GetJournalSize() / hot_range.length; ++value)
    WriteOneSectorPerBlock(hot_range, value);
  EXPECT_THAT(unlisted_offsets_, IsEmpty());
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  ExpectContents();
}

TEST_F(SplitBlockTest, CompletionPoisonsCorruptAndOutdatedSectors) {
  FillRange({kBlockSize, kBlockSize}, 2);
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  medium.WriteBytes(data_offset_ + kBlockSize, CreateFilledBuffer(kBlockSize, 1).span());  // A lost write.
  FlipBits(data_offset_ + 3 * kSectorSize);
  WriteOneSectorPerBlock({0, 2 * kBlockSize}, 3);
  scheduler.RunFor(6s);
  for (int mount_count = 0; mount_count < 3; ++mount_count) {
    EXPECT_THAT(FindDamage(kReplicaId, {0, kMiB}),
                ElementsAre(ByteRange{1536, 512}, ByteRange{4096, 512}, ByteRange{5120, 3072}));
    EXPECT_TRUE(IsFilledWith(kReplicaId, {kBlockSize + kSectorSize, kSectorSize}, 3));
    const std::vector<uint32_t> lost_checksums = GetLostChecksums(Read(kReplicaId, {0, kBlockSize}).status());
    ASSERT_EQ(lost_checksums.size(), 1);
    EXPECT_TRUE(AreChecksumsEqual(lost_checksums[0],
                                  ComputeSectorChecksum(CreateFilledBuffer(kSectorSize, 1).span())));
    ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  }
}

TEST_F(SplitBlockTest, LostWriteOfAListedBlockIsDamage) {
  FillRange({kSectorSize, kSectorSize}, 2);
  scheduler.RunFor(6s);
  medium.WriteBytes(data_offset_, CreateFilledBuffer(kBlockSize, 1).span());
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  EXPECT_THAT(FindDamage(kReplicaId, {0, kMiB}), ElementsAre(ByteRange{kSectorSize, kSectorSize}));
}

TEST_F(SplitBlockTest, UnreadableChecksumsRetainBlocksAndLoseNothingBeyondTheLimit) {
  const ByteRange page{GetReservedArea().GetSlotOffset(0), kBlockSize};
  const auto remount_with_fault = [&] {
    Crash(/*loses_power=*/true);
    disk->options().should_fail = [=](const SimulatedDiskOperation& operation) {
      return operation.kind == Kind::kRead && operation.range.Overlaps(page);
    };
    ASSERT_EQ(Mount(), absl::OkStatus());
  };
  SweepChecksumLog(*this);
  remount_with_fault();
  ObserveWritesInPlace();
  const uint64_t retained_size = layout_.GetMaxRetainedBlockCount() * kBlockSize;
  WriteOneSectorPerBlock({0, retained_size}, 2);
  scheduler.RunFor(6s);
  EXPECT_EQ(written_block_count_, 0);
  EXPECT_THAT(store->GetSuspectRanges(), ElementsAre(Key(kReplicaId)));
  WriteOneSectorPerBlock({retained_size, 64 * kKiB}, 2);
  FillRange({retained_size + 64 * kKiB, 2 * kSectorSize}, 2);  // The block's entry cannot locate two sectors.
  remount_with_fault();
  EXPECT_FALSE(Read(kReplicaId, {retained_size, kSectorSize}).ok());
  EXPECT_TRUE(IsFilledWith(kReplicaId, {retained_size + kSectorSize, kSectorSize}, 2));
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  ExpectContents();
}

TEST_F(SplitBlockTest, MountRefusesAnInvalidList) {
  const SparseImage image = medium.TakeSnapshot();
  for (const auto& [gap, checksum_count] :
       {std::pair<uint64_t, int>{0, 7}, {layout_.GetDataSize() / kBlockSize, 8}, {UINT64_MAX, 8}}) {
    RestoreSnapshot(image);
    pb::Checkpoint checkpoint = ReadCheckpoint();
    checkpoint.add_split_block_gaps(gap);
    checkpoint.mutable_split_block_checksums()->Resize(checksum_count, 2);
    medium.WriteBytes(GetCheckpointOffset(layout_, checkpoint),
                      EncodeCheckpoint(ReadSuperblock(), checkpoint).span());
    EXPECT_TRUE(absl::IsDataLoss(Mount())) << "gap=" << gap;
  }
}

}  // namespace
}  // namespace sidewinder
