#include "bench/load/sector_content.h"

#include <gtest/gtest.h>

namespace sidewinder {
namespace {

TEST(SectorContentTest, DetectsWrongAddressAndEveryBitFlip) {
  Sector written;
  FillSector(/*volume_tag=*/7, /*sector_index=*/8, /*write_id=*/1, written);
  EXPECT_EQ(DecodeSector(7, 8, written), 1);
  EXPECT_EQ(DecodeSector(7, 8, Sector{}), kZeroValue);
  EXPECT_EQ(DecodeSector(6, 8, written), kCorruptValue);
  EXPECT_EQ(DecodeSector(7, 9, written), kCorruptValue);
  for (size_t bit_index = 0; bit_index < kSectorSize * 8; ++bit_index) {
    for (Sector sector : {written, Sector{}}) {
      sector[bit_index / 64] ^= uint64_t{1} << bit_index % 64;
      ASSERT_EQ(DecodeSector(7, 8, sector), kCorruptValue) << bit_index;
    }
  }
}

}  // namespace
}  // namespace sidewinder
