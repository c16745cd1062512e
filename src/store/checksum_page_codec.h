#pragma once

#include "store/block_markers.h"
#include "store/checksum_changes.h"

namespace sidewinder {

// The number of the pass that wrote a page of the checksum table, or 0 if no pass of format 4 has.
using PageVersion = uint32_t;

inline constexpr size_t kChecksumsPerSector = kSectorSize / sizeof(SectorChecksum);

// A page that moved to a spare block while it was unreadable still depends on its original block.
struct PageInheritance {
  // The sectors of the page whose unknown checksums are in the original block.
  std::bitset<kBlockSize / kSectorSize> sectors;
  PageVersion min_version = 0;  // Of the original block.
};

struct DecodedPage {
  bool is_outdated = false;
  PageInheritance inheritance;
};

// Converts pages of the checksum table in place. Each sector carries its own version, so a torn page decodes.
class ChecksumPageCodec {
 public:
  explicit ChecksumPageCodec(uint64_t checksum_seed)
      : checksum_seed_(checksum_seed), marker_codec_(checksum_seed) {}

  void EncodePage(uint64_t page_index, PageVersion version, const PageInheritance& inheritance,
                  PageChecksums& checksums) const;
  // Every checksum in a sector with a version below `min_version` becomes kUnknownChecksum. Version 0 accepts
  // a sector without a stamp unless it has a block marker, which only a misdirected write can put there.
  DecodedPage DecodePage(uint64_t page_index, PageVersion min_version, PageChecksums& checksums) const;

 private:
  enum class StampKind : uint8_t { kOwnVersion, kInheritedVersion };

  uint64_t MakeStamp(uint64_t sector_number, StampKind kind, PageVersion version) const;
  bool HasBlockMarker(std::span<const SectorChecksum> checksums) const;

  const uint64_t checksum_seed_;
  const BlockMarkerCodec marker_codec_;
};

}  // namespace sidewinder
