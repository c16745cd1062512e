#pragma once

#include <optional>

#include "store/block_checksums.h"

namespace sidewinder {

// Stands in the checksum table for the contents of a block, whose stored data is then ignored.
enum class BlockMarker : uint8_t {
  kZero,
  kInherit,  // The contents of the parent layer, or zeroes without one.
};

// The encoding of markers. Each is eight different secret values, so neither damage nor the checksums of any
// data pass for one.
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

 private:
  std::array<BlockChecksums, 2> encodings_{};  // By BlockMarker.
};

}  // namespace sidewinder
