#pragma once

#include <bitset>

#include "store/block_markers.h"
#include "store/layout.h"

namespace sidewinder {

// Rises with each write of a slot of the checksum table. It is 0 if only formats 2 and 3 have written it.
using PageVersion = uint32_t;

inline constexpr size_t kChecksumsPerSector = kSectorSize / sizeof(SectorChecksum);
inline constexpr uint64_t kBlocksPerSectorPage = kDataSizePerSectorPage / kBlockSize;
inline constexpr uint64_t kBlocksPerBlockPage = kDataSizePerBlockPage / kBlockSize;

// The words of one page of the checksum table.
using PageChecksums = std::array<SectorChecksum, kBlockSize / sizeof(SectorChecksum)>;

inline PageChecksums& ViewPageChecksums(std::span<uint8_t> page) {
  return *reinterpret_cast<PageChecksums*>(page.data());
}

// Where the table stores the entries of a run of blocks. Block indexes count from the first extent.
struct StoredPage {
  uint64_t slot = 0;
  uint64_t first_block = 0;
  bool is_sector_page = false;

  uint64_t GetBlockCount() const { return is_sector_page ? kBlocksPerSectorPage : kBlocksPerBlockPage; }
  uint64_t GetEndBlock() const { return first_block + GetBlockCount(); }
  size_t GetWordsPerBlock() const { return is_sector_page ? kSectorsPerBlock : kWordsPerBlockEntry; }
  std::span<SectorChecksum> SelectWords(PageChecksums& words, uint64_t block) const {
    return std::span(words).subspan((block - first_block) * GetWordsPerBlock(), GetWordsPerBlock());
  }
  bool operator==(const StoredPage&) const = default;
};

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

  void EncodePage(const StoredPage& stored_page, PageVersion version, const PageInheritance& inheritance,
                  PageChecksums& checksums) const;
  // Every checksum in a sector with a version below `min_version` becomes kUnknownChecksum. In a sector page,
  // version 0 accepts a sector without a stamp unless it has a block marker, which only a misdirected write
  // can put there.
  DecodedPage DecodePage(const StoredPage& stored_page, PageVersion min_version,
                         PageChecksums& checksums) const;

  // Both take the decoded `words` of `stored_page`.
  BlockEntry LoadEntry(const StoredPage& stored_page, PageChecksums& words, uint64_t block) const;
  void StoreEntry(const StoredPage& stored_page, PageChecksums& words, uint64_t block,
                  BlockEntry entry) const;

  const BlockMarkerCodec& marker_codec() const { return marker_codec_; }

 private:
  enum class StampKind : uint8_t { kOwnVersion, kInheritedVersion };

  uint64_t MakeStamp(const StoredPage& stored_page, size_t sector, StampKind kind, PageVersion version) const;
  bool HasBlockMarker(std::span<const SectorChecksum> checksums) const;
  void CombinePartlyMarkedBlocks(std::span<SectorChecksum> checksums) const;

  const uint64_t checksum_seed_;
  const BlockMarkerCodec marker_codec_;
};

}  // namespace sidewinder
