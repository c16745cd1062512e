// What a block entry detects and locates, and where its page is stored.

#include "store/block_checksums.h"

#include <gtest/gtest.h>

#include <set>

#include "store/block_markers.h"
#include "store/ranges.h"
#include "tests/unit/store/store_harness.h"

namespace sidewinder {
namespace {

SectorChecksum DrawChecksum(SeededRandom& random) { return random.DrawInteger(1, INT32_MAX) << 1; }

BlockChecksums DrawBlockChecksums(SeededRandom& random, bool has_equal_sectors) {
  BlockChecksums checksums;
  checksums.fill(DrawChecksum(random));
  if (!has_equal_sectors) std::ranges::generate(checksums, [&] { return DrawChecksum(random); });
  return checksums;
}

TEST(BlockEntryTest, RecoversOneChangedSectorAndRejectsMore) {
  SeededRandom random(1);
  for (int round = 0; round < 400; ++round) {
    const BlockChecksums original = DrawBlockChecksums(random, /*has_equal_sectors=*/round % 2 == 0);
    const BlockChecksums other = DrawBlockChecksums(random, /*has_equal_sectors=*/round % 4 < 2);
    for (unsigned changed_sectors = 0; changed_sectors <= kAllSectors; ++changed_sectors) {
      BlockChecksums checksums = original;
      for (size_t index = 0; index < kSectorsPerBlock; ++index) {
        if ((changed_sectors >> index & 1) != 0) checksums[index] = other[index];
      }
      ASSERT_EQ(RecoverChecksums(CombineChecksums(original), checksums),
                std::popcount(changed_sectors) <= 1 ? std::optional(original) : std::nullopt);
    }
  }
}

TEST(BlockEntryTest, RejectsEveryOtherOrderOfTheSectors) {
  SeededRandom random(2);
  BlockChecksums checksums = DrawBlockChecksums(random, /*has_equal_sectors=*/false);
  std::ranges::sort(checksums);
  const BlockEntry entry = CombineChecksums(checksums);
  while (std::ranges::next_permutation(checksums).found)
    ASSERT_EQ(RecoverChecksums(entry, checksums), std::nullopt);
}

TEST(BlockEntryTest, LostChecksumOfABlockMatchesOnlyAllOfItsData) {
  SeededRandom random(3);
  BlockChecksums checksums = DrawBlockChecksums(random, /*has_equal_sectors=*/false);
  const SectorChecksum lost_checksum = CombineChecksums(checksums).weighted_sum;
  EXPECT_TRUE(MatchesLostChecksum(lost_checksum, checksums, 3));
  checksums[5] = DrawChecksum(random);
  EXPECT_FALSE(MatchesLostChecksum(lost_checksum, checksums, 3));
  EXPECT_TRUE(MatchesLostChecksum(checksums[3], checksums, 3));
}

TEST(BlockEntryTest, SectorPageStoresEntriesAndMarkers) {
  const BlockMarkerCodec codec(/*checksum_seed=*/1);
  SeededRandom random(4);
  const BlockChecksums checksums = DrawBlockChecksums(random, /*has_equal_sectors=*/false);
  for (const BlockEntry entry : {CombineChecksums(checksums), codec.GetMarkerEntry(BlockMarker::kZero),
                                 codec.GetMarkerEntry(BlockMarker::kInherit)})
    EXPECT_EQ(codec.NarrowChecksums(codec.WidenEntry(entry)), entry);
  EXPECT_EQ(codec.NarrowChecksums(checksums), CombineChecksums(checksums));
  BlockChecksums partly_marked = checksums;
  partly_marked[2] = codec.EncodeMarker(BlockMarker::kInherit)[2];
  EXPECT_FALSE(codec.NarrowChecksums(partly_marked).IsKnown());
}

// A disk of format 1 takes its reserved area from whichever extents are free.
ReservedArea DrawScatteredArea(const StoreLayout& layout, SeededRandom& random) {
  ReservedArea area(layout);
  std::set<ExtentIndex> extents;
  const uint64_t max_run_length = random.DrawElement({1, 5, 40, 5000});
  while (extents.size() < area.GetRequiredExtentCount()) {
    ExtentIndex extent = random.DrawBool(0.1) ? 0 : random.DrawIndex(layout.extent_count);
    for (uint64_t count = random.DrawInteger(1, max_run_length);
         count > 0 && extent < layout.extent_count && extents.size() < area.GetRequiredExtentCount(); --count)
      extents.insert(extent++);
  }
  area.SetExtents({extents.begin(), extents.end()});
  return area;
}

TEST(BlockPageSlotTest, SlotsAreDistinctAndNeverAfterTheirSectorPages) {
  SeededRandom random(5);
  for (int round = 0; round < 200; ++round) {
    const StoreLayout layout =
        ChooseLayout(random.DrawInteger(64, round % 50 == 0 ? 4'000'000 : 8000) * kMinExtentSize);
    const ReservedArea area = DrawScatteredArea(layout, random);
    std::set<uint64_t> offsets;
    for (const uint64_t copy : {0, 1}) {
      for (uint64_t block = 0; block < area.GetVersionBlockCount(); ++block)
        ASSERT_TRUE(offsets.insert(area.GetVersionBlockOffset(copy, block)).second);
      for (uint64_t block = 0; block < area.GetLogBlockCount(); ++block)
        ASSERT_TRUE(offsets.insert(area.GetLogBlockOffset(copy, block)).second);
    }
    std::optional<uint64_t> last_page_index;
    for (ExtentIndex extent = 0; extent < layout.extent_count; ++extent) {
      const uint64_t page_index = extent * layout.extent_size / kDataSizePerBlockPage;
      if (std::ranges::binary_search(area.extents(), extent) ||
          std::exchange(last_page_index, page_index) == page_index)
        continue;
      const std::optional<uint64_t> slot = area.FindBlockPageSlot(page_index);
      ASSERT_TRUE(slot && *slot <= extent * layout.extent_size / kDataSizePerSectorPage) << "round=" << round;
      ASSERT_TRUE(offsets.insert(area.GetSlotOffset(*slot)).second) << "round=" << round;
    }
  }
}

}  // namespace
}  // namespace sidewinder
