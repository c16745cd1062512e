#pragma once

#include "store/bad_block_disk.h"
#include "store/checksum_page_codec.h"
#include "store/extent_map.h"
#include "store/write_back_cache.h"

namespace sidewinder {

// What the parts of ChecksumTable use of the store. They name a block by its index from the first extent.
struct ChecksumContext {
  uint64_t GetBlockIndex(uint64_t offset) const { return (offset - data_offset) / kBlockSize; }
  ByteRange GetBlockRange(uint64_t block) const { return {data_offset + block * kBlockSize, kBlockSize}; }
  uint64_t GetBlockCount() const { return layout.GetDataSize() / kBlockSize; }
  bool IsBlockValid(uint64_t block) const { return extents.FindOwner(GetBlockRange(block).offset) != 0; }
  bool HasValidData(ByteRange range) const {
    for (uint64_t offset = range.offset; offset < range.end();
         offset = AlignUp(offset + 1, layout.GetUnitSize())) {
      if (extents.FindOwner(offset) != 0) return true;
    }
    return false;
  }
  // True if a read of the block depends on its checksums, or will once its extent is protected.
  bool IsBlockVerified(uint64_t block) const {
    return IsBlockValid(block) && extents.IsOffsetChecksummed(GetBlockRange(block).offset);
  }
  // True if the disk may return a mix of two versions of the block, which no block entry can verify: its
  // write-back is unfinished, or it has moved and may depend on its original.
  bool MayBlockBeMixed(uint64_t block) const {
    const ByteRange range = GetBlockRange(block);
    return !cache.IsRangeIdle(range) || device.remap_table().GetDeviceOffset(range.offset) != range.offset;
  }
  // In bytes, for the cached pages and the changes together.
  uint64_t GetMemoryCapacity() const {
    constexpr uint64_t kSizePerAllocatedTebibyte = 24 * kMiB;
    constexpr uint64_t kMinSize = 32 * kMiB;  // Less on a disk under 4 GiB.
    const uint64_t allocated_size = extents.allocator().GetAllocatedCount() * layout.extent_size;
    return std::max(std::min(kMinSize, layout.GetJournalSize() / 16),
                    allocated_size / (kTiB / kSizePerAllocatedTebibyte));
  }

  RetryingDisk& disk;
  BadBlockDisk& device;  // Below `disk`.
  WriteBackCache& cache;
  const StoreLayout layout;
  const ReservedArea& area;
  const ExtentMap& extents;
  const ChecksumPageCodec codec;
  const uint64_t data_offset = layout.GetExtentOffset(0);
};

}  // namespace sidewinder
