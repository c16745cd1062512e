#pragma once

#include <array>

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

}  // namespace sidewinder
