// Misdirected and reverted checksum pages that no stored version exposes.

#include <gtest/gtest.h>

#include "store/block_markers.h"
#include "store/checksum_page_codec.h"
#include "tests/support/fixture.h"
#include "tests/unit/store/checkpoint_harness.h"

namespace sidewinder {
namespace {

// Returns the number of sectors in `range` that are readable and hold zeroes.
size_t CountZeroSectors(StoreHarness& harness, ReplicaId replica_id, ByteRange range) {
  size_t zero_count = 0;
  ForEachPart(range, kSectorSize,
              [&](ByteRange sector) { zero_count += harness.IsFilledWith(replica_id, sector, 0); });
  return zero_count;
}

// Each block of the misdirected page has the words of a marker in its last `marked_sector_count` sectors.
void ExpectMisdirectedPageToZeroNothing(size_t marked_sector_count) {
  constexpr ReplicaId kFixtureReplicaId = 0xa1;
  constexpr ByteRange kWrittenRange{0, 256 * kKiB};
  StoreHarness harness({.size = kMinDiskSize});
  const std::string image = ReadFixture("store-v3.img.gz");
  harness.medium.WriteBytes(0, {reinterpret_cast<const uint8_t*>(image.data()), image.size()});
  const uint64_t checksum_seed =
      DecodeSuperblock(harness.medium.ReadBytes({0, kProbeOffset}), kMinDiskSize).value().checksum_seed;
  ASSERT_EQ(harness.Mount(), absl::OkStatus());
  ASSERT_EQ(CountZeroSectors(harness, kFixtureReplicaId, kWrittenRange), 0);

  PageChecksums page;
  for (size_t index = 0; index < page.size(); index += kSectorsPerBlock) {
    std::ranges::copy(BlockMarkerCodec(checksum_seed).EncodeMarker(BlockMarker::kInherit), &page[index]);
    std::fill_n(&page[index], kSectorsPerBlock - marked_sector_count, 0x1234);
  }
  ChecksumPageCodec(checksum_seed).EncodePage({.slot = 9, .is_sector_page = true}, /*version=*/1, {}, page);
  harness.medium.WriteBytes(harness.GetReservedArea().GetSlotOffset(0),
                            {reinterpret_cast<const uint8_t*>(page.data()), sizeof(page)});
  ASSERT_EQ(harness.LosePowerAndMount(), absl::OkStatus());
  EXPECT_EQ(CountZeroSectors(harness, kFixtureReplicaId, kWrittenRange), 0);
}

TEST(Format3PageTest, MisdirectedPageOfMarkersDoesNotZeroData) {
  ExpectMisdirectedPageToZeroNothing(kSectorsPerBlock);
}

TEST(Format3PageTest, MisdirectedPageOfPartlyMarkedBlocksDoesNotZeroData) {
  for (const size_t marked_sector_count : {1, 7}) ExpectMisdirectedPageToZeroNothing(marked_sector_count);
}

TEST(Format3PageTest, ChecksumThatEqualsAWordOfAMarkerStillVerifiesItsBlock) {
  const ChecksumPageCodec codec(/*checksum_seed=*/1);
  const StoredPage stored_page{.is_sector_page = true};
  PageChecksums page;
  page.fill(0x1234);
  page[3] = codec.marker_codec().EncodeMarker(BlockMarker::kZero)[3];
  const BlockEntry expected_entry = CombineChecksums(std::span(page).first(kSectorsPerBlock));
  EXPECT_FALSE(codec.DecodePage(stored_page, /*min_version=*/0, page).is_outdated);
  EXPECT_EQ(codec.LoadEntry(stored_page, page, /*block=*/0), expected_entry);
}

// The reserved area of a disk of this size has no room for the version table.
class UnversionedPageTest : public testing::Test, public CheckpointHarness {
 protected:
  static constexpr ByteRange kFirstSector{0, kSectorSize};

  UnversionedPageTest() : CheckpointHarness(35 * kMiB + 768 * kKiB) {
    SW_CHECK(GetReservedArea().GetVersionBlockCount() == 0);
  }

  // Fills the checksum log with first writes, and waits for the pass and for the checkpoints after it.
  void RunPass() {
    ForEachPart({unused_offset_ += 4 * kMiB, 4 * kMiB}, kMiB, [&](ByteRange part) {
      ASSERT_TRUE(Write(kReplicaId, part.offset, CreateFilledBuffer(part.length, 9)).ok());
    });
    scheduler.RunFor(12s);
  }

  // Reverts the first page to its present contents after `write` and another pass, and mounts the disk.
  void RevertPageAfter(const std::function<void()>& write) {
    const ByteRange page{GetReservedArea().GetSlotOffset(0), kBlockSize};
    const Buffer old_page = medium.ReadBytes(page);
    write();
    scheduler.RunFor(6s);  // Writes split blocks in place.
    RunPass();
    Crash(/*loses_power=*/true);
    EXPECT_FALSE(std::ranges::equal(medium.ReadBytes(page).span(), old_page.span()));
    medium.WriteBytes(page.offset, old_page.span());
    ASSERT_EQ(Mount(), absl::OkStatus());
  }

 private:
  uint64_t unused_offset_ = 0;
};

TEST_F(UnversionedPageTest, RevertedPageDoesNotZeroAFirstWrite) {
  FillRange(kFirstSector, 1);
  RunPass();  // While the block is split.
  RevertPageAfter([this] { FillRange(kFirstSector, 2); });
  EXPECT_EQ(FindDamage(kReplicaId, kFirstSector), std::vector{kFirstSector});
}

TEST_F(UnversionedPageTest, BlockAndPageThatRevertTogetherAreDamageAfterAMount) {
  FillRange({0, kBlockSize}, 1);
  RunPass();
  RevertPageAfter([this] { FillRange({0, kBlockSize}, 2); });
  medium.WriteBytes(data_offset_, CreateFilledBuffer(kBlockSize, 1).span());
  for (int mount_count = 0; mount_count < 2; ++mount_count) {
    EXPECT_EQ(FindDamage(kReplicaId, kFirstSector), std::vector{kFirstSector});
    ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  }
}

// A resync would keep the sector of a stale replica that matches that checksum.
TEST_F(UnversionedPageTest, DamageReportsNoOutdatedChecksum) {
  FillRange({0, kBlockSize}, 1);
  RunPass();
  RevertPageAfter([this] { FillRange({0, kBlockSize}, 2); });
  EXPECT_EQ(GetLostChecksums(Read(kReplicaId, kFirstSector).status()), std::vector{kUnknownChecksum});
  FillRange({kSectorSize, kSectorSize}, 3);
  scheduler.RunFor(6s);  // Stores poison in the other sectors.
  EXPECT_EQ(GetLostChecksums(Read(kReplicaId, kFirstSector).status()), std::vector{kUnknownChecksum});
}

}  // namespace
}  // namespace sidewinder
