#include "store/block_markers.h"

#include <algorithm>

namespace sidewinder {

BlockMarkerCodec::BlockMarkerCodec(uint64_t checksum_seed) {
  for (size_t marker = 0; marker < encodings_.size(); ++marker) {
    for (size_t sector = 0; sector < kSectorsPerBlock; ++sector) {
      const std::array<uint8_t, 2> bytes{static_cast<uint8_t>(marker), static_cast<uint8_t>(sector)};
      const auto hash = static_cast<SectorChecksum>(ComputeChecksum(bytes, checksum_seed));
      // Bits 2 and 1 keep the value apart from kUnknownChecksum and from the other marker.
      encodings_[marker][sector] = (hash & ~SectorChecksum{7}) | 4 | marker << 1;
    }
  }
}

std::optional<BlockMarker> BlockMarkerCodec::DecodeMarker(std::span<const SectorChecksum> checksums) const {
  const std::optional<BlockMarker> marker = DecodeSectorMarker(0, checksums.front());
  return marker && std::ranges::equal(checksums, EncodeMarker(*marker), AreChecksumsEqual) ? marker
                                                                                           : std::nullopt;
}

std::optional<BlockMarker> BlockMarkerCodec::DecodeSectorMarker(size_t sector_index,
                                                                SectorChecksum checksum) const {
  for (const BlockMarker marker : {BlockMarker::kZero, BlockMarker::kInherit}) {
    if (AreChecksumsEqual(checksum, EncodeMarker(marker)[sector_index])) return marker;
  }
  return std::nullopt;
}

}  // namespace sidewinder
