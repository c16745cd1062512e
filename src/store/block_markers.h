#pragma once

#include <optional>

#include "store/block_checksums.h"

namespace sidewinder {

// Stands in the checksum table for the contents of a block, whose stored data is then ignored.
enum class BlockMarker : uint8_t {
  kZero,
  kInherit,  // The contents of the parent layer, or zeroes without one.
};

// The encoding of markers. Each is eight secret values in place of sector checksums, or two others as a block
// entry, so neither damage nor the checksums of any data pass for one.
class BlockMarkerCodec {
 public:
  explicit BlockMarkerCodec(uint64_t checksum_seed);

  const BlockChecksums& EncodeMarker(BlockMarker marker) const {
    return encodings_[static_cast<size_t>(marker)];
  }
  // `checksums` are those of one block.
  std::optional<BlockMarker> DecodeMarker(std::span<const SectorChecksum> checksums) const;
  // For a block that was partly written while its marker was unreadable. One value can equal the checksum of
  // data, so this requires that the sector with `sector_index` in its block has failed `checksum`.
  std::optional<BlockMarker> DecodeSectorMarker(size_t sector_index, SectorChecksum checksum) const;

  BlockEntry GetMarkerEntry(BlockMarker marker) const { return entries_[static_cast<size_t>(marker)]; }
  std::optional<BlockMarker> DecodeMarkerEntry(BlockEntry entry) const;

  // The eight words that store the known `entry` in a sector page: a marker, or `entry` and six secret tags.
  BlockChecksums WidenEntry(BlockEntry entry) const;
  // Takes the result of WidenEntry, or sector checksums. The entry is unknown if one of them is unknown, or
  // if only a part of the block is marked.
  BlockEntry NarrowChecksums(std::span<const SectorChecksum> checksums) const;
  // True if `checksums` are a widened entry other than a marker.
  bool HasEntryTags(std::span<const SectorChecksum> checksums) const;

 private:
  // Both are by BlockMarker.
  std::array<BlockChecksums, 2> encodings_{};
  std::array<BlockEntry, 2> entries_{};
  BlockChecksums tags_{};
};

}  // namespace sidewinder
