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

uint64_t ChecksumPageCodec::MakeStamp(const StoredPage& stored_page, size_t sector, StampKind kind,
                                      PageVersion version) const {
  std::array<uint8_t, sizeof(uint64_t)> bytes{};
  const uint64_t kind_number = static_cast<uint64_t>(kind) + (stored_page.is_sector_page ? 0 : 2);
  StoreValue<uint64_t>(bytes, 0, kind_number << 32 | version);
  const uint64_t sector_number = stored_page.slot * kSectorsPerBlock + sector;
  return ComputeChecksum(bytes, checksum_seed_ + sector_number) << 32 | version;
}

bool ChecksumPageCodec::HasBlockMarker(std::span<const SectorChecksum> checksums) const {
  for (size_t index = 0; index < checksums.size(); index += kSectorsPerBlock) {
    if (marker_codec_.DecodeMarker(checksums.subspan(index, kSectorsPerBlock))) return true;
  }
  return false;
}

// A word of a marker may be the checksum of old data, or come from a misdirected page. An entry verifies the
// former, and marks no sector.
void ChecksumPageCodec::CombinePartlyMarkedBlocks(std::span<SectorChecksum> checksums) const {
  for (; !checksums.empty(); checksums = checksums.subspan(kSectorsPerBlock)) {
    const std::span<SectorChecksum> words = checksums.first(kSectorsPerBlock);
    for (size_t index = 0; index < kSectorsPerBlock; ++index) {
      if (!marker_codec_.DecodeSectorMarker(index, words[index])) continue;
      if (HasUnknownChecksum(words)) {
        words[index] = kUnknownChecksum;
      } else {
        std::ranges::copy(marker_codec_.WidenEntry(CombineChecksums(words)), words.begin());
        break;
      }
    }
  }
}

void ChecksumPageCodec::EncodePage(const StoredPage& stored_page, PageVersion version,
                                   const PageInheritance& inheritance, PageChecksums& checksums) const {
  for (size_t sector = 0; sector < inheritance.sectors.size(); ++sector) {
    const auto entries = std::span(checksums).subspan(sector * kChecksumsPerSector, kChecksumsPerSector);
    const uint64_t stamp = MakeStamp(stored_page, sector, StampKind::kOwnVersion, version);
    StoreStamp(stamp, entries);
    StoreStamp(inheritance.sectors[sector]
                   ? MakeStamp(stored_page, sector, StampKind::kInheritedVersion, inheritance.min_version)
                   : stamp,
               entries.subspan(kStampBitCount));
  }
}

DecodedPage ChecksumPageCodec::DecodePage(const StoredPage& stored_page, PageVersion min_version,
                                          PageChecksums& checksums) const {
  DecodedPage page;
  for (size_t sector = 0; sector < page.inheritance.sectors.size(); ++sector) {
    const auto entries = std::span(checksums).subspan(sector * kChecksumsPerSector, kChecksumsPerSector);
    const uint64_t first_stamp = ExtractStamp(entries);
    const uint64_t second_stamp = ExtractStamp(entries.subspan(kStampBitCount));
    const auto is_current = [&](uint64_t stamp) {
      const auto version = static_cast<PageVersion>(stamp);
      return version >= min_version &&
             stamp == MakeStamp(stored_page, sector, StampKind::kOwnVersion, version);
    };
    const auto inherited_version = static_cast<PageVersion>(second_stamp);
    const bool has_stamp = is_current(first_stamp) || is_current(second_stamp);
    if (!has_stamp && (min_version > 0 || !stored_page.is_sector_page || HasBlockMarker(entries))) {
      page.is_outdated |= min_version > 0 || stored_page.is_sector_page;
      std::ranges::fill(entries, kUnknownChecksum);
      continue;
    }
    if (!has_stamp) CombinePartlyMarkedBlocks(entries);
    if (second_stamp != first_stamp &&
        second_stamp == MakeStamp(stored_page, sector, StampKind::kInheritedVersion, inherited_version)) {
      page.inheritance.sectors[sector] = true;
      page.inheritance.min_version = inherited_version;
    }
  }
  return page;
}

BlockEntry ChecksumPageCodec::LoadEntry(const StoredPage& stored_page, PageChecksums& words,
                                        uint64_t block) const {
  const std::span<const SectorChecksum> entry = stored_page.SelectWords(words, block);
  return stored_page.is_sector_page ? marker_codec_.NarrowChecksums(entry) : BlockEntry{entry[0], entry[1]};
}

void ChecksumPageCodec::StoreEntry(const StoredPage& stored_page, PageChecksums& words, uint64_t block,
                                   BlockEntry entry) const {
  const std::span<SectorChecksum> output = stored_page.SelectWords(words, block);
  if (stored_page.is_sector_page) {
    std::ranges::copy(marker_codec_.WidenEntry(entry), output.begin());
  } else {
    std::memcpy(output.data(), &entry, sizeof(entry));
  }
}

}  // namespace sidewinder
