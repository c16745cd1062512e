#pragma once

#include <array>
#include <bitset>

#include "absl/container/flat_hash_map.h"
#include "store/block_checksums.h"
#include "store/layout.h"

namespace sidewinder {

// One page of the checksum table. In memory, kUnknownChecksum means "as stored".
using PageChecksums = std::array<SectorChecksum, kDataSizePerChecksumPage / kSectorSize>;

// Changes to pages of the checksum table. A scattered write takes about 100 bytes, and not a whole page.
class ChecksumChanges {
 public:
  // `first` is the index in the page of the first element of `checksums`.
  void SetChecksums(uint64_t page_index, size_t first, std::span<const SectorChecksum> checksums);
  // Overwrites the elements of `page` that have changed.
  void ApplyChanges(uint64_t page_index, PageChecksums& page) const;
  // Likewise for the block with `block_index` in the page.
  void ApplyBlockChanges(uint64_t page_index, size_t block_index, BlockChecksums& block) const;

  bool HasPage(uint64_t page_index) const { return pages_.contains(page_index); }
  std::vector<uint64_t> ListPageIndexes() const;  // Sorted.
  size_t GetPageCount() const { return pages_.size(); }
  uint64_t GetMemorySize() const;

 private:
  struct Page {
    // The index in `blocks` at which the block with `block_index` belongs.
    size_t GetPosition(size_t block_index) const {
      return (changed_blocks << (changed_blocks.size() - block_index)).count();
    }

    std::bitset<kDataSizePerChecksumPage / kBlockSize> changed_blocks;
    absl::InlinedVector<BlockChecksums, 1> blocks;  // One per set bit, in order.
  };

  absl::flat_hash_map<uint64_t, Page> pages_;
  uint64_t block_capacity_ = 0;  // Of all pages, beyond their inlined blocks.
};

}  // namespace sidewinder
