#pragma once

#include "absl/container/inlined_vector.h"
#include "base/buffer.h"
#include "store/block_checksums.h"
#include "store/ranges.h"

namespace sidewinder {

// The cache keeps its state in bit masks over aligned groups of 64 blocks.
inline constexpr uint64_t kBlockGroupSize = 64 * kBlockSize;

// The data of consecutive blocks of a disk.
struct CachedRun {
  ByteRange range() const { return {offset, data.size()}; }
  bool IsPartial() const { return sector_mask != kAllSectors; }
  // Requires a block-aligned range that overlaps the run.
  CachedRun Intersect(ByteRange other) const;

  uint64_t offset = 0;
  Buffer data;
  SectorMask sector_mask = kAllSectors;  // The sectors that supersede the disk's. A partial run is one block.
};

// The cached data of one block group. A write is one run, whatever its size. Ranges are disk ranges inside
// the group, and are block-aligned except in StoreSectors.
class CachedRuns {
 public:
  uint64_t cached_mask() const { return cached_mask_; }
  uint64_t partial_mask() const { return partial_mask_; }

  // `blocks` starts with the blocks that `range` touches.
  void StoreSectors(ByteRange range, const Buffer& blocks);
  // Replaces the partial block at `offset` with `disk_block`, after copying its sectors into that buffer.
  void CompleteBlock(uint64_t offset, const Buffer& disk_block);
  void EraseRange(ByteRange range);

  // Both require that the block is cached.
  SectorMask GetSectorMask(uint64_t offset) const { return FindRun(offset)->sector_mask; }
  CachedRun GetBlock(uint64_t offset) const { return FindRun(offset)->Intersect({offset, kBlockSize}); }
  // Calls `visit` with the part of each run that lies in `range`, in order of offset.
  template <typename Visitor>
  void ForEachRun(ByteRange range, Visitor visit) const {
    for (auto run = FindRun(range.offset); run != runs_.end() && run->offset < range.end(); ++run) {
      visit(run->Intersect(range));
    }
  }

 private:
  using RunList = absl::InlinedVector<CachedRun, 1>;

  // Returns the first run that ends after `offset`.
  RunList::const_iterator FindRun(uint64_t offset) const;
  // Makes `offset` a boundary between runs, and returns the index of the first run after it.
  size_t SplitRun(uint64_t offset);
  void StoreRun(CachedRun run);

  uint64_t cached_mask_ = 0;
  uint64_t partial_mask_ = 0;
  RunList runs_;  // Sorted and disjoint.
};

}  // namespace sidewinder
