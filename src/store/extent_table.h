#pragma once

#include <array>
#include <memory>
#include <vector>

#include "base/buffer.h"
#include "store/layout.h"

namespace sidewinder {

struct ExtentEntry {
  ReplicaNumber replica_number = 0;  // 0 if the extent is free.
  uint32_t logical_index = 0;        // The offset in the replica, divided by the extent size.
  uint64_t valid_units = 0;          // A stored entry with no valid unit is free too.
};
static_assert(sizeof(ExtentEntry) == 16);

struct TableWrite {
  uint64_t offset = 0;
  BufferList pages;
};

// The owner of each physical extent, in memory and as stored. Each stored sector has its own checksum and is
// overwritten in place: replay gives the same result on any mix of old and new sectors.
class ExtentTable {
 public:
  ExtentTable(const StoreLayout& layout, uint64_t checksum_seed)
      : layout_(layout), checksum_seed_(checksum_seed) {}

  uint32_t GetPageCount() const { return pages_.size(); }

  // Requires that the extent's page exists.
  const ExtentEntry& GetEntry(ExtentIndex extent) const {
    return (*pages_[extent / kTableEntriesPerPage])[extent % kTableEntriesPerPage];
  }
  // Adds pages as needed.
  void SetEntry(ExtentIndex extent, const ExtentEntry& entry);

  // `bytes` holds whole pages. Ranges may be loaded in any order.
  absl::Status LoadPages(uint32_t first_page, const Buffer& bytes);
  // Encodes the pages that changed since the last call.
  std::vector<TableWrite> TakeDirtyPages();
  uint64_t GetDirtySize() const { return dirty_page_count_ * kBlockSize; }

 private:
  using Page = std::array<ExtentEntry, kTableEntriesPerPage>;

  void MarkDirty(size_t page);
  Buffer EncodePage(size_t page) const;

  const StoreLayout layout_;
  const uint64_t checksum_seed_;
  std::vector<std::unique_ptr<Page>> pages_;
  std::vector<bool> is_dirty_;
  size_t dirty_page_count_ = 0;
};

}  // namespace sidewinder
