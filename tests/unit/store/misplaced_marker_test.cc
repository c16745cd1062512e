// A block marker is valid without any data, so only its page's stamp can show that it is misplaced or outdated.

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

TEST(MisplacedMarkerTest, MisdirectedPageDoesNotZeroDataWhosePageHasNoVersion) {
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
  for (size_t index = 0; index < page.size(); index += kSectorsPerBlock)
    std::ranges::copy(BlockMarkerCodec(checksum_seed).EncodeMarker(BlockMarker::kInherit), &page[index]);
  ChecksumPageCodec(checksum_seed).EncodePage(/*page_index=*/9, /*version=*/1, {}, page);
  harness.medium.WriteBytes(harness.GetReservedArea().GetChecksumPageOffset(0),
                            {reinterpret_cast<const uint8_t*>(page.data()), sizeof(page)});
  ASSERT_EQ(harness.LosePowerAndMount(), absl::OkStatus());
  EXPECT_EQ(CountZeroSectors(harness, kFixtureReplicaId, kWrittenRange), 0);
}

class UnversionedMarkerTest : public testing::Test, public CheckpointHarness {
 protected:
  UnversionedMarkerTest() : CheckpointHarness(35 * kMiB + 768 * kKiB) {}
};

TEST_F(UnversionedMarkerTest, RevertedPageDoesNotZeroDataOnADiskWithoutAVersionTable) {
  ASSERT_EQ(GetReservedArea().GetVersionBlockCount(), 0);
  const ByteRange page{GetReservedArea().GetChecksumPageOffset(0), kBlockSize};
  std::vector<Buffer> old_pages;
  disk->options().observe_operation = [&](const SimulatedDiskOperation& operation) {
    if (operation.range.Overlaps(page)) old_pages.push_back(medium.ReadBytes(page));
  };
  // The first pass runs while the block is split, and the second after its write in place.
  FillRange({0, kSectorSize}, 1);
  for (const uint64_t offset : {4 * kMiB, 8 * kMiB}) {
    ForEachPart({offset, 4 * kMiB}, kMiB, [&](ByteRange part) {
      ASSERT_TRUE(Write(kReplicaId, part.offset, CreateFilledBuffer(part.length, 2)).ok());
    });
    scheduler.RunFor(12s);
  }
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  ASSERT_GT(old_pages.size(), 2);
  const SparseImage image = medium.TakeSnapshot();
  for (const Buffer& old_page : old_pages) {
    RestoreSnapshot(image);
    medium.WriteBytes(page.offset, old_page.span());
    ASSERT_EQ(Mount(), absl::OkStatus());
    EXPECT_EQ(CountZeroSectors(*this, kReplicaId, {0, kSectorSize}), 0);
  }
}

}  // namespace
}  // namespace sidewinder
