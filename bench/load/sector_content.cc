#include "bench/load/sector_content.h"

#include <fmt/format.h>
#include <xxhash.h>

namespace sidewinder {
namespace {

enum HeaderWord { kVolumeTagWord, kSectorIndexWord, kWriteIdWord, kChecksumWord, kHeaderWordCount };

}  // namespace

uint64_t ComputeVolumeTag(std::string_view volume_name) {
  return XXH3_64bits(volume_name.data(), volume_name.size());
}

void FillSector(uint64_t volume_tag, uint64_t sector_index, WriteId write_id, Sector& sector) {
  sector[kVolumeTagWord] = volume_tag;
  sector[kSectorIndexWord] = sector_index;
  sector[kWriteIdWord] = write_id;
  const uint64_t checksum = XXH3_64bits(sector.data(), kChecksumWord * sizeof(uint64_t));
  sector[kChecksumWord] = checksum;
  uint64_t payload_word = checksum;
  for (size_t index = kHeaderWordCount; index < sector.size(); ++index) {
    sector[index] = payload_word += checksum;
  }
}

SectorValue DecodeSector(uint64_t volume_tag, uint64_t sector_index, const Sector& sector) {
  static constexpr Sector kZeroSector{};
  const WriteId write_id = sector[kWriteIdWord];
  if (write_id == 0) return sector == kZeroSector ? kZeroValue : kCorruptValue;
  Sector expected;
  FillSector(volume_tag, sector_index, write_id, expected);
  return sector == expected ? write_id : kCorruptValue;
}

std::string DescribeSector(uint64_t volume_tag, uint64_t sector_index, const Sector& sector) {
  const SectorValue value = DecodeSector(volume_tag, sector_index, sector);
  if (value == kZeroValue) return "zeroes";
  if (value != kCorruptValue) return fmt::format("write {}", value);
  return fmt::format("corrupt data (header: {} volume, offset={}, write {})",
                     sector[kVolumeTagWord] == volume_tag ? "this" : "another",
                     sector[kSectorIndexWord] * kSectorSize, sector[kWriteIdWord]);
}

}  // namespace sidewinder
