#pragma once

#include <array>
#include <memory>
#include <vector>

#include "base/buffer.h"
#include "store/layout.h"

namespace sidewinder {

struct ExtentEntry {
  LayerNumber layer_number = 0;     // 0 if the extent is free. See also GetZeroBitOwner.
  uint32_t logical_index : 25 = 0;  // The offset in the replica, divided by the extent size.
  uint32_t is_protected : 1 = 0;    // Each sector of each valid unit has its checksum.
  uint32_t reserved_flags : 6 = 0;
  uint64_t valid_units = 0;  // A stored entry with no valid unit is free too.
};
static_assert(sizeof(ExtentEntry) == 16);

struct EncodedPage {
  uint32_t index = 0;
  Buffer bytes;
};

// The owner of each physical extent, in memory and as stored. Each stored sector has its own checksum and
// version, and is overwritten in place: replay gives the same result on any mix of old and new sectors.
class ExtentTable {
 public:
  ExtentTable(const StoreLayout& layout, uint64_t checksum_seed)
      : layout_(layout), checksum_seed_(checksum_seed) {}

  uint32_t GetPageCount() const { return pages_.size(); }

  // Requires that the extent's page exists.
  const ExtentEntry& GetEntry(ExtentIndex extent) const {
    return pages_[extent / kTableEntriesPerPage]->entries[extent % kTableEntriesPerPage];
  }
  // Adds pages as needed.
  void SetEntry(ExtentIndex extent, const ExtentEntry& entry);

  // For mounting. LoadPage takes each stored copy of each page, in any order, and keeps the latest version of
  // each sector. A page whose `copy_count` copies are not all intact and equal becomes dirty.
  void StartLoading(uint32_t page_count);
  void LoadPage(uint32_t page, const Buffer& bytes);
  absl::Status FinishLoading(int copy_count, std::span<const uint64_t> min_version_sums);

  // Encodes the pages that changed since the last call. `version` exceeds that of every stored page.
  std::vector<EncodedPage> TakeDirtyPages(uint64_t version);
  void SetAllPagesDirty();
  std::vector<uint64_t> GetVersionSums() const;  // See ComputeVersionSums.
  uint64_t GetHighestVersion() const;
  uint64_t GetDirtySize() const { return dirty_page_count_ * kBlockSize; }

 private:
  struct Page {
    std::array<ExtentEntry, kTableEntriesPerPage> entries;
    uint64_t version = 0;
  };
  struct LoadedSector {
    uint64_t version = 0;
    int copy_count = 0;  // With that version.
  };

  void SetPageDirty(size_t page);
  Buffer EncodePage(size_t page) const;

  const StoreLayout layout_;
  const uint64_t checksum_seed_;
  std::vector<std::unique_ptr<Page>> pages_;
  std::vector<bool> is_dirty_;
  size_t dirty_page_count_ = 0;
  std::vector<LoadedSector> loaded_sectors_;
};

}  // namespace sidewinder
