#include "store/block_markers.h"

#include <algorithm>

namespace sidewinder {
namespace {

constexpr size_t kTagNumber = 2;

// Bits 2 and 1 keep the value apart from kUnknownChecksum and from the other marker.
SectorChecksum DeriveSecretWord(uint64_t checksum_seed, size_t number, size_t index) {
  const std::array<uint8_t, 2> bytes{static_cast<uint8_t>(number), static_cast<uint8_t>(index)};
  const auto hash = static_cast<SectorChecksum>(ComputeChecksum(bytes, checksum_seed));
  return (hash & ~SectorChecksum{7}) | 4 | number % 2 << 1;
}

}  // namespace

BlockMarkerCodec::BlockMarkerCodec(uint64_t checksum_seed) {
  for (size_t marker = 0; marker < encodings_.size(); ++marker) {
    for (size_t sector = 0; sector < kSectorsPerBlock; ++sector)
      encodings_[marker][sector] = DeriveSecretWord(checksum_seed, marker, sector);
    entries_[marker] = {DeriveSecretWord(checksum_seed, marker, kSectorsPerBlock),
                        DeriveSecretWord(checksum_seed, marker, kSectorsPerBlock + 1)};
  }
  for (size_t sector = kWordsPerBlockEntry; sector < kSectorsPerBlock; ++sector)
    tags_[sector] = DeriveSecretWord(checksum_seed, kTagNumber, sector);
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

std::optional<BlockMarker> BlockMarkerCodec::DecodeMarkerEntry(BlockEntry entry) const {
  for (const BlockMarker marker : {BlockMarker::kZero, BlockMarker::kInherit}) {
    if (entry.Matches(GetMarkerEntry(marker))) return marker;
  }
  return std::nullopt;
}

BlockChecksums BlockMarkerCodec::WidenEntry(BlockEntry entry) const {
  if (const std::optional<BlockMarker> marker = DecodeMarkerEntry(entry)) return EncodeMarker(*marker);
  BlockChecksums checksums = tags_;
  checksums[0] = entry.sum;
  checksums[1] = entry.weighted_sum;
  return checksums;
}

BlockEntry BlockMarkerCodec::NarrowChecksums(std::span<const SectorChecksum> checksums) const {
  if (HasEntryTags(checksums)) return {checksums[0], checksums[1]};
  if (const std::optional<BlockMarker> marker = DecodeMarker(checksums)) return GetMarkerEntry(*marker);
  for (size_t index = 0; index < kSectorsPerBlock; ++index) {
    if (checksums[index] == kUnknownChecksum || DecodeSectorMarker(index, checksums[index])) return {};
  }
  return CombineChecksums(checksums);
}

// Half of the tags suffice, so damage to the others loses nothing.
bool BlockMarkerCodec::HasEntryTags(std::span<const SectorChecksum> checksums) const {
  size_t tag_count = 0;
  for (size_t index = kWordsPerBlockEntry; index < kSectorsPerBlock; ++index)
    tag_count += checksums[index] == tags_[index];
  return 2 * tag_count >= kSectorsPerBlock - kWordsPerBlockEntry;
}

}  // namespace sidewinder
