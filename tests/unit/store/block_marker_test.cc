// Blocks whose checksums are a marker, on a disk whose units have several blocks and hold garbage at first.

#include <gmock/gmock.h>

#include "store/block_markers.h"
#include "tests/unit/store/checkpoint_harness.h"

namespace sidewinder {
namespace {

using testing::ElementsAre;
using Kind = SimulatedDiskOperation::Kind;

class BlockMarkerTest : public testing::Test, public CheckpointHarness {
 protected:
  BlockMarkerTest() : CheckpointHarness(4 * kTiB) { SW_CHECK(layout_.GetUnitSize() == 16 * kKiB); }

  void WriteChecksumPages() { SweepChecksumLog(*this); }

  std::optional<BlockMarker> ReadStoredMarker(uint64_t block_index) {
    const Buffer page = medium.ReadBytes({area_.GetSlotOffset(0), kBlockSize});
    const ChecksumPageCodec codec(ReadSuperblock().checksum_seed);
    codec.DecodePage({}, /*min_version=*/1, ViewPageChecksums(page.span()));
    return codec.marker_codec().DecodeMarkerEntry(
        codec.LoadEntry({}, ViewPageChecksums(page.span()), block_index));
  }

  const ReservedArea area_ = GetReservedArea();
};

TEST(BlockMarkerCodecTest, OnlyAllEightValuesOfThisDiskAreAMarker) {
  const BlockMarkerCodec codec(/*checksum_seed=*/1);
  for (const BlockMarker marker : {BlockMarker::kZero, BlockMarker::kInherit}) {
    EXPECT_EQ(codec.DecodeMarker(codec.EncodeMarker(marker)), marker);
    EXPECT_EQ(BlockMarkerCodec(/*checksum_seed=*/2).DecodeMarker(codec.EncodeMarker(marker)), std::nullopt);
    for (size_t index = 0; index < kSectorsPerBlock; ++index) {
      BlockChecksums checksums = codec.EncodeMarker(marker);
      checksums[index] ^= kVersionBit;
      EXPECT_EQ(codec.DecodeMarker(checksums), marker);
      checksums[index] ^= 8;
      EXPECT_EQ(codec.DecodeMarker(checksums), std::nullopt);
      checksums.fill(codec.EncodeMarker(marker)[index]);  // As for eight equal sectors of data.
      EXPECT_EQ(codec.DecodeMarker(checksums), std::nullopt);
    }
  }
}

TEST_F(BlockMarkerTest, FirstWritesAndDiscardsTransferOnlyTheBlocksWithData) {
  std::vector<ByteRange> ranges;
  disk->options().observe_operation = [&](const SimulatedDiskOperation& operation) {
    if (operation.range.Overlaps({data_offset_, kReplicaSize}))
      ranges.push_back({operation.range.offset - data_offset_, operation.range.length});
  };
  FillRanges({{kBlockSize, 2 * kBlockSize}, {32 * kKiB + kSectorSize, kSectorSize}}, 1);
  FillRange({kBlockSize, kBlockSize}, 0);
  scheduler.RunFor(6s);
  EXPECT_THAT(ranges, testing::UnorderedElementsAre(ByteRange{2 * kBlockSize, kBlockSize},
                                                    ByteRange{32 * kKiB, kBlockSize}));
  ExpectContents();
  WriteChecksumPages();
  EXPECT_EQ(ReadStoredMarker(0), BlockMarker::kInherit);
  EXPECT_EQ(ReadStoredMarker(1), BlockMarker::kZero);
  EXPECT_EQ(ReadStoredMarker(2), std::nullopt);
  EXPECT_EQ(ReadStoredMarker(8), std::nullopt);
  ExpectContents();
}

TEST_F(BlockMarkerTest, WritesToMarkedBlocksSurviveACrashAtEveryOperation) {
  FillRanges({{0, kBlockSize}, {16 * kKiB, 16 * kKiB}}, 1);
  FillRange({20 * kKiB, kBlockSize}, 0);
  WriteChecksumPages();
  CrashAtEveryOperation([this] {
    FillRanges({{kBlockSize + kSectorSize, kBlockSize}, {21 * kKiB, kSectorSize}, {65 * kKiB, kSectorSize}},
               2);
    FillRange({24 * kKiB + kSectorSize, 2 * kBlockSize - kSectorSize}, 0);
  });
}

TEST_F(BlockMarkerTest, DelayedReadOfAMarkedBlockSurvivesAWriteToAnotherSector) {
  FillRange({0, kBlockSize}, 1);
  WriteChecksumPages();
  // The data arrives at once, and the checksums after the block has been written in place.
  bool is_first_load = true;
  disk->options().get_extra_latency = [&](const SimulatedDiskOperation& operation) {
    return operation.range.offset == area_.GetSlotOffset(0) && std::exchange(is_first_load, false) ? 20s : 0s;
  };
  const auto data = AwaitResult<absl::StatusOr<Buffer>>([&](auto done) {
    store->Read(kReplicaId, {kBlockSize, kSectorSize}, TrafficClass::kGuest, done);
    FillRange({kBlockSize + kSectorSize, kSectorSize}, 2);
  });
  ASSERT_EQ(data.status(), absl::OkStatus());
  EXPECT_EQ(std::ranges::count(data->span(), 0), kSectorSize);
}

TEST_F(BlockMarkerTest, DiscardDuringTheWriteBackOfABlockHidesItsData) {
  FillRange({0, 16 * kKiB}, 1);
  bool is_writing = false;
  disk->options().get_extra_latency = [&](const SimulatedDiskOperation& operation) {
    if (operation.kind != Kind::kWrite || operation.range.offset != data_offset_) return 0s;
    is_writing = true;
    return 1s;
  };
  ASSERT_TRUE(scheduler.RunUntil([&] { return is_writing; }));
  FillRange({0, 2 * kBlockSize}, 0);
  FillRange({kSectorSize, kSectorSize}, 2);
  ExpectContents();
  scheduler.RunFor(20s);
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  ExpectContents();
}

TEST_F(BlockMarkerTest, MarkedBlockNeedsNoReadableData) {
  FillRange({0, kBlockSize}, 1);
  WriteChecksumPages();
  disk->options().should_fail = [this](const SimulatedDiskOperation& operation) {
    return operation.kind == Kind::kRead && operation.range.Overlaps({data_offset_ + kBlockSize, kBlockSize});
  };
  FillRange({kBlockSize, kSectorSize}, 2);
  ExpectContents();
  scheduler.RunFor(6s);
  EXPECT_TRUE(store->GetSuspectRanges().empty());
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  ExpectContents();
}

TEST_F(BlockMarkerTest, DamagedOrRevertedMarkerNeverShowsThePreviousData) {
  FillRange({0, 16 * kKiB}, 1);
  WriteChecksumPages();
  const ByteRange page{area_.GetSlotOffset(0), kBlockSize};
  const Buffer old_page = medium.ReadBytes(page);
  FillRange({0, kMiB}, 0);
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  FillRange({0, kBlockSize}, 2);
  WriteChecksumPages();
  ASSERT_EQ(ReadStoredMarker(1), BlockMarker::kInherit);
  medium.WriteBytes(data_offset_ + kBlockSize,
                    CreateFilledBuffer(kBlockSize, 1).span());  // As without a trim.
  FlipBits(page.offset + sizeof(BlockEntry), 8);
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  EXPECT_TRUE(IsFilledWith(kReplicaId, {kBlockSize, 12 * kKiB}, 0));
  FlipBits(page.offset + sizeof(BlockEntry), 16);
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  EXPECT_THAT(FindDamage(kReplicaId, {0, kMiB}), ElementsAre(ByteRange{kBlockSize, kBlockSize}));
  EXPECT_TRUE(IsFilledWith(kReplicaId, {2 * kBlockSize, 8 * kKiB}, 0));
  medium.WriteBytes(page.offset, old_page.span());
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  EXPECT_THAT(FindDamage(kReplicaId, {kBlockSize, kBlockSize}),
              ElementsAre(ByteRange{kBlockSize, kBlockSize}));
}

TEST_F(BlockMarkerTest, PartialWritesUnderUnreadableMarkersLoseNothingBeyondTheRetentionLimit) {
  constexpr uint64_t kSize = 8 * kMiB;
  ASSERT_GT(kSize / kBlockSize * 3 / 4, layout_.GetMaxRetainedBlockCount());
  const auto write = [this](ByteRange range) {
    ASSERT_TRUE(Write(kReplicaId, range.offset, CreateFilledBuffer(range.length, 1)).ok());
  };
  ForEachPart({0, kSize}, layout_.GetUnitSize(), [&](ByteRange unit) { write({unit.offset, kBlockSize}); });
  WriteChecksumPages();
  disk->options().should_fail = [this](const SimulatedDiskOperation& operation) {
    return operation.kind == Kind::kRead && operation.range.Overlaps({area_.GetSlotOffset(0), 64 * kKiB});
  };
  ForEachPart({0, kSize}, kBlockSize, [&](ByteRange block) {
    write({block.offset, kBlockSize - kSectorSize});
  });
  scheduler.RunFor(20s);
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  ForEachPart({0, kSize}, kBlockSize, [&](ByteRange block) {
    const uint8_t last_value = block.offset % layout_.GetUnitSize() == 0 ? 1 : 0;
    ASSERT_TRUE(IsFilledWith(kReplicaId, {block.end() - kSectorSize, kSectorSize}, last_value))
        << block.offset;
  });
}

}  // namespace
}  // namespace sidewinder
