#include "protocol/export_volume.h"

#include <gtest/gtest.h>

namespace sidewinder {
namespace {

using ChangedRanges = std::vector<ByteRange>;

TEST(ExportVolumeTest, BitmapRoundsChangesUpToUnits) {
  const ByteRange page{kChangePageLength, 3 * kGiB + 512};
  const Buffer bits =
      EncodeChangeBits(page, {{0, 512}, {page.offset + 17 * kKiB, 28 * kKiB}, {page.end() - 512, kGiB}});
  EXPECT_EQ(DecodeChangeBits(page, page.offset, bits.span()),
            (ChangedRanges{{page.offset + 16 * kKiB, 32 * kKiB}, {page.end() - 512, 512}}));
  const ByteRange part{page.offset + 17 * kKiB, kKiB};
  EXPECT_EQ(DecodeChangeBits(part, page.offset, bits.span()), ChangedRanges{part});
}

TEST(ExportVolumeTest, UnwrittenBitmapListsEverything) {
  pb::ExportSource source;
  source.set_size_bytes(kTiB + 512);
  EXPECT_EQ(GetExportVolumeSize(source), source.size_bytes());
  source.set_base("base");
  EXPECT_EQ(GetExportVolumeSize(source), kTiB + 33 * kMiB + 4096);
  const ByteRange range{kGiB - 512, kGiB};
  const ByteRange location = LocateChangeBits(source, range);
  EXPECT_EQ(location, (ByteRange{kTiB + kMiB + 7 * kBlockSize, 9 * kBlockSize}));
  EXPECT_EQ(DecodeChangeBits(range, 896 * kMiB, std::vector<uint8_t>(location.length)), ChangedRanges{range});
}

}  // namespace
}  // namespace sidewinder
