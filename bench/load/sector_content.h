#pragma once

#include <array>
#include <string>
#include <string_view>

#include "base/types.h"

namespace sidewinder {

// Numbers the writes to one volume, starting at 1.
using WriteId = uint64_t;

// What a sector holds: the WriteId of a data write, or one of the two constants below.
using SectorValue = uint64_t;
inline constexpr SectorValue kZeroValue = 0;
inline constexpr SectorValue kCorruptValue = UINT64_MAX;

// A written sector holds its volume tag, sector index and WriteId, then a payload derived from them.
using Sector = std::array<uint64_t, kSectorSize / sizeof(uint64_t)>;

uint64_t ComputeVolumeTag(std::string_view volume_name);
void FillSector(uint64_t volume_tag, uint64_t sector_index, WriteId write_id, Sector& sector);

// Returns kCorruptValue for a torn or altered sector, and for one written to another address.
SectorValue DecodeSector(uint64_t volume_tag, uint64_t sector_index, const Sector& sector);

std::string DescribeSector(uint64_t volume_tag, uint64_t sector_index, const Sector& sector);

}  // namespace sidewinder
