#include "store/checksum_page_codec.h"

#include <algorithm>

namespace sidewinder {
namespace {

// A sector has room for two stamps. Unless it inherits checksums, they are equal, and either one suffices.
constexpr size_t kStampBitCount = 64;

void StoreStamp(uint64_t stamp, std::span<SectorChecksum> checksums) {
  for (size_t bit = 0; bit < kStampBitCount; ++bit)
    checksums[bit] = (checksums[bit] & ~kVersionBit) | (stamp >> bit & kVersionBit);
}

uint64_t ExtractStamp(std::span<SectorChecksum> checksums) {
  uint64_t stamp = 0;
  for (size_t bit = 0; bit < kStampBitCount; ++bit) {
    stamp |= uint64_t{checksums[bit] & kVersionBit} << bit;
    checksums[bit] &= ~kVersionBit;
  }
  return stamp;
}

}  // namespace

uint64_t ChecksumPageCodec::MakeStamp(uint64_t sector_number, StampKind kind, PageVersion version) const {
  std::array<uint8_t, sizeof(uint64_t)> bytes{};
  StoreValue<uint64_t>(bytes, 0, static_cast<uint64_t>(kind) << 32 | version);
  return ComputeChecksum(bytes, checksum_seed_ + sector_number) << 32 | version;
}

bool ChecksumPageCodec::HasBlockMarker(std::span<const SectorChecksum> checksums) const {
  for (size_t index = 0; index < checksums.size(); index += kSectorsPerBlock) {
    if (marker_codec_.DecodeMarker(checksums.subspan(index, kSectorsPerBlock))) return true;
  }
  return false;
}

void ChecksumPageCodec::EncodePage(uint64_t page_index, PageVersion version,
                                   const PageInheritance& inheritance, PageChecksums& checksums) const {
  for (size_t sector = 0; sector < inheritance.sectors.size(); ++sector) {
    const uint64_t sector_number = page_index * inheritance.sectors.size() + sector;
    const auto entries = std::span(checksums).subspan(sector * kChecksumsPerSector, kChecksumsPerSector);
    const uint64_t stamp = MakeStamp(sector_number, StampKind::kOwnVersion, version);
    StoreStamp(stamp, entries);
    StoreStamp(inheritance.sectors[sector]
                   ? MakeStamp(sector_number, StampKind::kInheritedVersion, inheritance.min_version)
                   : stamp,
               entries.subspan(kStampBitCount));
  }
}

DecodedPage ChecksumPageCodec::DecodePage(uint64_t page_index, PageVersion min_version,
                                          PageChecksums& checksums) const {
  DecodedPage page;
  for (size_t sector = 0; sector < page.inheritance.sectors.size(); ++sector) {
    const uint64_t sector_number = page_index * page.inheritance.sectors.size() + sector;
    const auto entries = std::span(checksums).subspan(sector * kChecksumsPerSector, kChecksumsPerSector);
    const uint64_t first_stamp = ExtractStamp(entries);
    const uint64_t second_stamp = ExtractStamp(entries.subspan(kStampBitCount));
    const auto is_current = [&](uint64_t stamp) {
      const auto version = static_cast<PageVersion>(stamp);
      return version >= min_version && stamp == MakeStamp(sector_number, StampKind::kOwnVersion, version);
    };
    const auto inherited_version = static_cast<PageVersion>(second_stamp);
    if (!is_current(first_stamp) && !is_current(second_stamp) &&
        (min_version > 0 || HasBlockMarker(entries))) {
      page.is_outdated = true;
      std::ranges::fill(entries, kUnknownChecksum);
    } else if (second_stamp != first_stamp &&
               second_stamp == MakeStamp(sector_number, StampKind::kInheritedVersion, inherited_version)) {
      page.inheritance.sectors[sector] = true;
      page.inheritance.min_version = inherited_version;
    }
  }
  return page;
}

}  // namespace sidewinder
