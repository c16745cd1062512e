#pragma once

#include "base/types.h"

namespace sidewinder {

using ExtentIndex = uint32_t;    // A physical extent of the data area.
using ReplicaNumber = uint32_t;  // A short name of a replica on one disk. Non-zero and never reused.
using LayerNumber = uint32_t;    // Likewise of a layer, and from the same counter. See LayerTree.
inline constexpr LayerNumber kMaxLayerNumber = 0x7fff'ffff;

// The superblock and its copy, the start of the version table's second copy, the stored mark, the probe area,
// the remap table and spare blocks. A disk has no store if all of it is zero.
inline constexpr uint64_t kHeaderAreaSize = kMiB;
inline constexpr uint64_t kSuperblockCopyOffset = 32 * kKiB;
inline constexpr uint64_t kHeaderVersionOffset = 36 * kKiB;
inline constexpr uint64_t kStoredMarkOffset = 60 * kKiB;
inline constexpr uint64_t kProbeOffset = 64 * kKiB;
inline constexpr uint64_t kProbeAreaSize = 256 * kKiB;
inline constexpr uint64_t kRemapTableOffset = kProbeOffset + kProbeAreaSize;
inline constexpr uint64_t kRemapSlotSize = 128 * kKiB;
inline constexpr uint64_t kHeaderSpareOffset = kRemapTableOffset + 2 * kRemapSlotSize;
static_assert(kRemapTableOffset == 320 * kKiB, "existing disks have their remap table at this offset");
inline constexpr uint64_t kMinDiskSize = 16 * kMiB;

// Writes are split into journal records at multiples of this size, so no record crosses an extent boundary.
inline constexpr uint64_t kMinExtentSize = 256 * kKiB;
// An extent consists of units, each with one bit that says whether it is valid. Other units read as zeroes.
inline constexpr uint64_t kUnitsPerExtent = 64;

inline constexpr uint32_t kTableEntriesPerSector = 31;
inline constexpr uint32_t kTableEntriesPerPage = kTableEntriesPerSector * (kBlockSize / kSectorSize);

// The checksum table consists of block pages. Formats 2 to 4 have sector pages, until they are converted.
inline constexpr uint64_t kDataSizePerSectorPage = kBlockSize / sizeof(uint32_t) * kSectorSize;
inline constexpr uint64_t kDataSizePerBlockPage = kBlockSize / sizeof(uint64_t) * kBlockSize;
inline constexpr uint64_t kSectorPagesPerBlockPage = kDataSizePerBlockPage / kDataSizePerSectorPage;
// The version table has one entry per slot of the checksum table.
inline constexpr uint64_t kVersionsPerSector = 126;
inline constexpr uint64_t kVersionsPerBlock = kVersionsPerSector * (kBlockSize / kSectorSize);

// The average space for one replica in a checkpoint slot.
inline constexpr uint64_t kCheckpointBytesPerReplica = 4 * kKiB;

// The position of each area on a disk. Every offset and size is a multiple of kBlockSize.
struct StoreLayout {
  uint64_t extent_size = 0;
  uint32_t extent_count = 0;
  uint64_t segment_size = 0;
  uint32_t segment_count = 0;
  uint32_t max_replica_count = 0;

  uint64_t GetUnitSize() const { return extent_size / kUnitsPerExtent; }
  uint64_t GetDataSize() const { return extent_size * extent_count; }
  uint64_t GetJournalSize() const { return segment_size * segment_count; }
  uint64_t GetCheckpointSlotSize() const {
    return 32 * kKiB + kCheckpointBytesPerReplica * max_replica_count;
  }
  // See WriteBackCache. They take about a quarter of a checkpoint slot.
  uint64_t GetMaxRetainedBlockCount() const { return max_replica_count / 4; }
  // The most split blocks that one checkpoint lists; see SplitBlocks. A list that cannot take the whole cache
  // makes checkpoints repeat their rounds. But a mount logs it, which a small disk has less room for.
  uint64_t GetMaxListedBlockCount() const {
    return uint64_t{max_replica_count < 256 ? 8U : 16U} * max_replica_count;
  }
  uint64_t GetTablePageCount() const {
    return AlignUp(extent_count, kTableEntriesPerPage) / kTableEntriesPerPage;
  }

  uint64_t GetCheckpointOffset(uint64_t slot) const {
    return kHeaderAreaSize + slot * GetCheckpointSlotSize();
  }
  uint64_t GetMarkerOffset(uint64_t segment) const { return GetCheckpointOffset(2) + segment * kBlockSize; }
  uint64_t GetSegmentOffset(uint64_t segment) const {
    return GetMarkerOffset(segment_count) + segment * segment_size;
  }
  uint64_t GetTablePageOffset(uint64_t page) const {
    return GetSegmentOffset(segment_count) + page * kBlockSize;
  }
  uint64_t GetExtentOffset(uint64_t extent) const {
    return AlignUp(GetTablePageOffset(GetTablePageCount()), kMiB) + extent * extent_size;
  }
  uint64_t GetExtentIndex(uint64_t disk_offset) const {
    return (disk_offset - GetExtentOffset(0)) / extent_size;
  }
  ByteRange GetExtentRange(ExtentIndex extent) const { return {GetExtentOffset(extent), extent_size}; }
  // Where `extent` stores the byte at `replica_offset`.
  uint64_t GetDiskOffset(ExtentIndex extent, uint64_t replica_offset) const {
    return GetExtentOffset(extent) + replica_offset % extent_size;
  }
};

absl::Status ValidateDiskSize(uint64_t disk_size);

// Requires a valid `disk_size`.
StoreLayout ChooseLayout(uint64_t disk_size);

// Checks a layout that was read from a disk.
absl::Status ValidateLayout(const StoreLayout& layout, uint64_t disk_size);

}  // namespace sidewinder
