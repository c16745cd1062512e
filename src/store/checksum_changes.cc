#include "store/checksum_changes.h"

#include <algorithm>

namespace sidewinder {
namespace {

void CopyChangedChecksums(const BlockChecksums& changes, SectorChecksum* output) {
  for (size_t index = 0; index < kSectorsPerBlock; ++index)
    output[index] = changes[index] == kUnknownChecksum ? output[index] : changes[index];
}

}  // namespace

void ChecksumChanges::SetChecksums(uint64_t page_index, size_t first,
                                   std::span<const SectorChecksum> checksums) {
  Page& page = pages_[page_index];
  const size_t first_block = first / kSectorsPerBlock;
  const size_t first_position = page.GetPosition(first_block);
  block_capacity_ -= page.blocks.capacity();
  for (size_t block = first_block; block * kSectorsPerBlock < first + checksums.size(); ++block) {
    if (page.changed_blocks[block]) continue;
    page.changed_blocks[block] = true;
    page.blocks.insert(page.blocks.begin() + first_position + (block - first_block), BlockChecksums{});
  }
  block_capacity_ += page.blocks.capacity();
  std::memcpy(reinterpret_cast<SectorChecksum*>(&page.blocks[first_position]) + first % kSectorsPerBlock,
              checksums.data(), checksums.size_bytes());
}

void ChecksumChanges::ApplyChanges(uint64_t page_index, PageChecksums& page) const {
  const auto entry = pages_.find(page_index);
  if (entry == pages_.end()) return;
  size_t block = 0;
  for (const BlockChecksums& checksums : entry->second.blocks) {
    while (!entry->second.changed_blocks[block]) ++block;
    CopyChangedChecksums(checksums, &page[kSectorsPerBlock * block++]);
  }
}

void ChecksumChanges::ApplyBlockChanges(uint64_t page_index, size_t block_index,
                                        BlockChecksums& block) const {
  const auto entry = pages_.find(page_index);
  if (entry == pages_.end() || !entry->second.changed_blocks[block_index]) return;
  CopyChangedChecksums(entry->second.blocks[entry->second.GetPosition(block_index)], block.data());
}

std::vector<uint64_t> ChecksumChanges::ListPageIndexes() const {
  std::vector<uint64_t> page_indexes;
  page_indexes.reserve(pages_.size());
  for (const auto& [page_index, page] : pages_) page_indexes.push_back(page_index);
  std::ranges::sort(page_indexes);
  return page_indexes;
}

// The hash table is two thirds full on average.
uint64_t ChecksumChanges::GetMemorySize() const {
  return pages_.size() * sizeof(decltype(pages_)::value_type) * 3 / 2 +
         block_capacity_ * sizeof(BlockChecksums);
}

}  // namespace sidewinder
