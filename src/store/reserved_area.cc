#include "store/reserved_area.h"

namespace sidewinder {
namespace {

constexpr uint64_t kMaxLogBlockCount = 4096;
constexpr uint64_t kMaxSpareBlockCount = 8192;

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

std::vector<uint64_t> ReservedArea::ListTablePageOffsets(const std::vector<uint32_t>& pages) const {
  std::vector<uint64_t> offsets;
  for (const uint32_t page : pages) offsets.push_back(layout_.GetTablePageOffset(page));
  if (!IsAllocated()) return offsets;
  for (const uint32_t page : pages) offsets.push_back(GetBlockOffset(first_table_block_ + page));
  return offsets;
}

}  // namespace sidewinder
