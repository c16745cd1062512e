#pragma once

#include "base/types.h"
#include "store/checksum.h"

namespace sidewinder {

// The contents of a sector whose data is lost. Poison passes through the journal, the cache and the disk like
// any data, and a read that finds it fails. It is a secret of one disk, so a guest cannot write it.
class Poison {
 public:
  explicit Poison(uint64_t checksum_seed) : word_(ComputeChecksum({}, checksum_seed)) {}

  void FillSectors(std::span<uint8_t> sectors) const {
    for (size_t offset = 0; offset < sectors.size(); offset += sizeof(word_))
      StoreValue(sectors, offset, word_);
  }
  bool IsPoisoned(std::span<const uint8_t> sector) const { return LoadValue<uint64_t>(sector, 0) == word_; }

  // The variant of poison that stands for a read error. The disk may still hold the data, so this variant is
  // stored only in the spare block of BadBlockDisk::PreserveBlock.
  void FillUnreadableSectors(std::span<uint8_t> sectors) const {
    FillSectors(sectors);
    for (size_t offset = 0; offset < sectors.size(); offset += kSectorSize)
      StoreValue(sectors, offset + sizeof(word_), ~word_);
  }
  bool IsUnreadable(std::span<const uint8_t> sector) const {
    return IsPoisoned(sector) && LoadValue<uint64_t>(sector, sizeof(word_)) == ~word_;
  }
  bool HasUnreadableSector(std::span<const uint8_t> sectors) const {
    return CountUnreadableSectors(sectors) > 0;
  }
  size_t CountUnreadableSectors(std::span<const uint8_t> sectors) const {
    size_t count = 0;
    for (size_t offset = 0; offset < sectors.size(); offset += kSectorSize) {
      count += IsUnreadable(sectors.subspan(offset));
    }
    return count;
  }

  // A poisoned sector can carry the checksum of the data that it replaces. The default is kUnknownChecksum.
  void StoreLostChecksum(std::span<uint8_t> sector, SectorChecksum checksum) const {
    StoreValue(sector, kLostChecksumOffset, word_ ^ checksum);
  }
  SectorChecksum LoadLostChecksum(std::span<const uint8_t> sector) const {
    return static_cast<SectorChecksum>(LoadValue<uint64_t>(sector, kLostChecksumOffset) ^ word_);
  }
  // True for the poison that replaces a sector that has failed its checksum.
  bool HasLostChecksum(std::span<const uint8_t> sector) const {
    return IsPoisoned(sector) && LoadLostChecksum(sector) != kUnknownChecksum;
  }

 private:
  static constexpr size_t kLostChecksumOffset = 2 * sizeof(uint64_t);

  uint64_t word_;
};

}  // namespace sidewinder
