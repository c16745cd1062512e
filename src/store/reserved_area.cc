#include "store/reserved_area.h"

#include "store/ranges.h"

namespace sidewinder {
namespace {

constexpr uint64_t kMaxLogBlockCount = 4096;
constexpr uint64_t kMaxSpareBlockCount = 8192;
constexpr uint64_t kHeaderVersionBlockCount = (kStoredMarkOffset - kHeaderVersionOffset) / kBlockSize;

}  // namespace

// The log and the spare blocks each get one block per MiB of data.
ReservedArea::ReservedArea(const StoreLayout& layout)
    : layout_(layout),
      log_block_count_(std::min(layout.GetDataSize() / kMiB, kMaxLogBlockCount)),
      spare_block_count_(std::min(layout.GetDataSize() / kMiB, kMaxSpareBlockCount)),
      first_table_block_(AlignUp(layout.GetDataSize(), kDataSizePerChecksumPage) / kDataSizePerChecksumPage),
      first_log_block_(first_table_block_ + layout.GetTablePageCount()),
      first_spare_block_(first_log_block_ + 2 * log_block_count_) {}

uint32_t ReservedArea::GetRequiredExtentCount() const {
  return AlignUp((first_spare_block_ + spare_block_count_) * kBlockSize, layout_.extent_size) /
         layout_.extent_size;
}

// The version table takes blocks that format 3 left unused: the checksum pages of the area's own extents, and
// the blocks after the last spare one.
void ReservedArea::SetExtents(std::vector<ExtentIndex> extents) {
  extents_ = std::move(extents);
  std::vector<ByteRange> ranges;
  for (const ExtentIndex extent : extents_)
    AppendRange(ranges, {extent * layout_.extent_size, layout_.extent_size});
  unused_blocks_.clear();
  for (const ByteRange range : ranges) {
    const ByteRange pages = AlignInward(range, kDataSizePerChecksumPage);
    for (uint64_t offset = pages.offset; offset < pages.end(); offset += kDataSizePerChecksumPage)
      unused_blocks_.push_back(offset / kDataSizePerChecksumPage);
  }
  const uint64_t end_block = extents_.size() * layout_.extent_size / kBlockSize;
  for (uint64_t block = first_spare_block_ + spare_block_count_; block < end_block; ++block)
    unused_blocks_.push_back(block);
  const uint64_t required_count = AlignUp(first_table_block_, kVersionsPerBlock) / kVersionsPerBlock;
  version_block_count_ = std::min<uint64_t>(
      {required_count, unused_blocks_.size(), (unused_blocks_.size() + kHeaderVersionBlockCount) / 2});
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
