#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <optional>

#include "base/types.h"
#include "store/checksum.h"

namespace sidewinder {

inline constexpr size_t kSectorsPerBlock = kBlockSize / kSectorSize;

// One bit per sector of a block.
using SectorMask = uint8_t;
inline constexpr SectorMask kAllSectors = 0xff;

// The sector checksums of one block.
using BlockChecksums = std::array<SectorChecksum, kSectorsPerBlock>;

// In a stored page, this bit of each checksum belongs to the version of the sector that holds it.
inline constexpr SectorChecksum kVersionBit = 1;

constexpr bool AreChecksumsEqual(SectorChecksum left, SectorChecksum right) {
  return ((left ^ right) & ~kVersionBit) == 0;
}

inline bool HasUnknownChecksum(std::span<const SectorChecksum> checksums) {
  return std::ranges::find(checksums, kUnknownChecksum) != checksums.end();
}

// Replaces each kUnknownChecksum in `checksums` with the element of `fallbacks`.
void FillUnknownChecksums(std::span<SectorChecksum> checksums, std::span<const SectorChecksum> fallbacks);

// The entry of one block in the checksum table: two parity words of its sector checksums, or a block marker.
// Neither word of a known entry is kUnknownChecksum or has kVersionBit.
struct BlockEntry {
  uint32_t sum = kUnknownChecksum;
  uint32_t weighted_sum = kUnknownChecksum;  // Also depends on the order of the sectors.

  bool IsKnown() const { return sum != kUnknownChecksum && weighted_sum != kUnknownChecksum; }
  // Tolerates one flipped bit, which other data gives with a probability of 2^-56.
  bool Matches(BlockEntry other) const {
    return std::popcount(sum ^ other.sum) + std::popcount(weighted_sum ^ other.weighted_sum) <= 1;
  }
  bool operator==(const BlockEntry&) const = default;
};
inline constexpr size_t kWordsPerBlockEntry = sizeof(BlockEntry) / sizeof(uint32_t);

// `checksums` are those of one block.
BlockEntry CombineChecksums(std::span<const SectorChecksum> checksums);
// Returns the sector checksums that `entry` was combined from, if at most one of `checksums` differs from
// them.
std::optional<BlockChecksums> RecoverChecksums(BlockEntry entry, const BlockChecksums& checksums);

// A damaged sector's lost checksum is its own, or the weighted sum of its block. Returns true if it proves
// that the sector with `index` in a block with `checksums` has the lost data.
inline bool MatchesLostChecksum(SectorChecksum lost_checksum, std::span<const SectorChecksum> checksums,
                                size_t index) {
  return AreChecksumsEqual(lost_checksum, checksums[index]) ||
         (checksums.size() == kSectorsPerBlock && lost_checksum == CombineChecksums(checksums).weighted_sum);
}

}  // namespace sidewinder
