#pragma once

#include <optional>
#include <vector>

#include "store/layout.h"

namespace sidewinder {

// The extents that hold the checksums of data, the second copy of the extent table and spare blocks. They are
// taken from the free extents, wherever those are, so a full disk of format 1 has no such area yet.
//
// The Get...Offset methods return disk offsets. Consecutive indexes need not be adjacent on the disk.
class ReservedArea {
 public:
  explicit ReservedArea(const StoreLayout& layout);

  uint32_t GetRequiredExtentCount() const;
  bool IsAllocated() const { return !extents_.empty(); }
  const std::vector<ExtentIndex>& extents() const { return extents_; }
  // Requires GetRequiredExtentCount() extents in ascending order.
  void SetExtents(std::vector<ExtentIndex> extents);

  uint64_t spare_block_count() const { return spare_block_count_; }

  // The checksum table is an array of slots. The slot of a sector page equals its index.
  uint64_t GetSlotOffset(uint64_t slot) const { return GetBlockOffset(slot); }
  uint64_t GetSectorPageCount() const { return first_table_block_; }
  uint64_t GetBlockPageCount() const {
    return AlignUp(first_table_block_, kSectorPagesPerBlockPage) / kSectorPagesPerBlockPage;
  }
  // Returns nothing for a page that covers only the area's own extents. The slot is never above those of the
  // sector pages with the same data.
  std::optional<uint64_t> FindBlockPageSlot(uint64_t page_index) const;

  // The log is a ring. It is larger than that of formats 2 to 4, the small log, if the area has room.
  uint64_t GetLogBlockCount() const { return std::max(large_log_block_count_, small_log_block_count_); }
  uint64_t GetLogBlockOffset(uint64_t copy, uint64_t block) const;
  uint64_t small_log_block_count() const { return small_log_block_count_; }
  uint64_t GetSmallLogBlockOffset(uint64_t copy, uint64_t block) const {
    return GetBlockOffset(first_log_block_ + copy * small_log_block_count_ + block);
  }

  // Of each copy of the version table. A tiny or fragmented area may not have room for the whole table.
  uint64_t GetVersionBlockCount() const { return version_block_count_; }
  // Whether the table has room for the version of the page that covers the data at the disk offset `offset`.
  // Any other page may be outdated, so its entries prove nothing unless stored data matches them.
  bool HasPageVersion(uint64_t offset) const {
    return (offset - layout_.GetExtentOffset(0)) / kDataSizePerSectorPage <
           version_block_count_ * kVersionsPerBlock;
  }
  uint64_t GetVersionBlockOffset(uint64_t copy, uint64_t block) const;
  uint64_t GetSpareBlockOffset(uint64_t block) const { return GetBlockOffset(first_spare_block_ + block); }
  // The offsets of the first copy of the extent table's `pages`, and then, if the area is allocated, of the
  // second.
  std::vector<uint64_t> ListTablePageOffsets(const std::vector<uint32_t>& pages) const;

 private:
  // Requires that `unused_blocks_` has only slots.
  void FindUnusedBlockPages();
  uint64_t GetBlockOffset(uint64_t block) const {
    return layout_.GetDiskOffset(extents_[block * kBlockSize / layout_.extent_size], block * kBlockSize);
  }

  const StoreLayout layout_;
  const uint64_t small_log_block_count_;  // Of each of the two copies.
  const uint64_t spare_block_count_;
  const uint64_t first_table_block_;
  const uint64_t first_log_block_;
  const uint64_t first_spare_block_;
  std::vector<ExtentIndex> extents_;
  std::vector<uint32_t> unused_blocks_;  // In ascending order. The version table and the large log take them.
  std::vector<uint32_t> unused_block_pages_;  // Likewise sorted. They have no slot.
  uint64_t large_log_block_count_ = 0;
  uint64_t version_block_count_ = 0;
};

}  // namespace sidewinder
