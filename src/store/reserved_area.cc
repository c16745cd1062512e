#include "store/reserved_area.h"

#include "store/ranges.h"

namespace sidewinder {
namespace {

constexpr uint64_t kMaxSmallLogBlockCount = 4096;
constexpr uint64_t kMaxLargeLogBlockCount = 32768;
constexpr uint64_t kMaxSpareBlockCount = 8192;
constexpr uint64_t kHeaderVersionBlockCount = (kStoredMarkOffset - kHeaderVersionOffset) / kBlockSize;

}  // namespace

// The small log and the spare blocks each get one block per MiB of data.
ReservedArea::ReservedArea(const StoreLayout& layout)
    : layout_(layout),
      small_log_block_count_(std::min(layout.GetDataSize() / kMiB, kMaxSmallLogBlockCount)),
      spare_block_count_(std::min(layout.GetDataSize() / kMiB, kMaxSpareBlockCount)),
      first_table_block_(AlignUp(layout.GetDataSize(), kDataSizePerSectorPage) / kDataSizePerSectorPage),
      first_log_block_(first_table_block_ + layout.GetTablePageCount()),
      first_spare_block_(first_log_block_ + 2 * small_log_block_count_) {}

uint32_t ReservedArea::GetRequiredExtentCount() const {
  return AlignUp((first_spare_block_ + spare_block_count_) * kBlockSize, layout_.extent_size) /
         layout_.extent_size;
}

// The version table and the large log take blocks that format 3 left unused: the slots of the area's own
// extents, and the blocks after the last spare one.
void ReservedArea::SetExtents(std::vector<ExtentIndex> extents) {
  extents_ = std::move(extents);
  std::vector<ByteRange> ranges;
  for (const ExtentIndex extent : extents_)
    AppendRange(ranges, {extent * layout_.extent_size, layout_.extent_size});
  unused_blocks_.clear();
  for (const ByteRange range : ranges) {
    const ByteRange pages = AlignInward(range, kDataSizePerSectorPage);
    for (uint64_t offset = pages.offset; offset < pages.end(); offset += kDataSizePerSectorPage)
      unused_blocks_.push_back(offset / kDataSizePerSectorPage);
  }
  FindUnusedBlockPages();
  const uint64_t end_block = extents_.size() * layout_.extent_size / kBlockSize;
  for (uint64_t block = first_spare_block_ + spare_block_count_; block < end_block; ++block)
    unused_blocks_.push_back(block);
  const uint64_t required_count = AlignUp(first_table_block_, kVersionsPerBlock) / kVersionsPerBlock;
  version_block_count_ = std::min<uint64_t>(
      {required_count, unused_blocks_.size(), (unused_blocks_.size() + kHeaderVersionBlockCount) / 2});
  const uint64_t half_count = unused_blocks_.size() / 2;
  large_log_block_count_ =
      std::min(half_count - std::min(half_count, version_block_count_), kMaxLargeLogBlockCount);
}

void ReservedArea::FindUnusedBlockPages() {
  unused_block_pages_.clear();
  for (size_t index = 0; index < unused_blocks_.size(); ++index) {
    const uint64_t first_slot = unused_blocks_[index];
    const uint64_t last_index =
        index + std::min(kSectorPagesPerBlockPage, first_table_block_ - first_slot) - 1;
    if (first_slot % kSectorPagesPerBlockPage == 0 && last_index < unused_blocks_.size() &&
        unused_blocks_[last_index] - first_slot == last_index - index)
      unused_block_pages_.push_back(first_slot / kSectorPagesPerBlockPage);
  }
}

// The n-th block page that covers data takes the n-th slot whose sector page covers data.
std::optional<uint64_t> ReservedArea::FindBlockPageSlot(uint64_t page_index) const {
  const auto next_unused_page = std::ranges::lower_bound(unused_block_pages_, page_index);
  if (next_unused_page != unused_block_pages_.end() && *next_unused_page == page_index) return std::nullopt;
  const uint64_t rank = page_index - (next_unused_page - unused_block_pages_.begin());
  const auto precedes_slot = [&](const uint32_t& block) {
    return block - static_cast<uint64_t>(&block - unused_blocks_.data()) <= rank;
  };
  return rank + (std::ranges::partition_point(unused_blocks_, precedes_slot) - unused_blocks_.begin());
}

// The large log lies between the copies of the version table.
uint64_t ReservedArea::GetLogBlockOffset(uint64_t copy, uint64_t block) const {
  if (large_log_block_count_ <= small_log_block_count_) return GetSmallLogBlockOffset(copy, block);
  return GetBlockOffset(unused_blocks_[version_block_count_ + copy * large_log_block_count_ + block]);
}

// The copies are as far apart as possible, so that one bad range does not destroy both.
uint64_t ReservedArea::GetVersionBlockOffset(uint64_t copy, uint64_t block) const {
  if (copy == 0) return GetBlockOffset(unused_blocks_[block]);
  if (block < kHeaderVersionBlockCount) return kHeaderVersionOffset + block * kBlockSize;
  return GetBlockOffset(unused_blocks_[unused_blocks_.size() - version_block_count_ + block]);
}

std::vector<uint64_t> ReservedArea::ListTablePageOffsets(const std::vector<uint32_t>& pages) const {
  std::vector<uint64_t> offsets;
  for (const uint32_t page : pages) offsets.push_back(layout_.GetTablePageOffset(page));
  if (!IsAllocated()) return offsets;
  for (const uint32_t page : pages) offsets.push_back(GetBlockOffset(first_table_block_ + page));
  return offsets;
}

}  // namespace sidewinder
