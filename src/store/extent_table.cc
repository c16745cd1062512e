#include "store/extent_table.h"

#include <algorithm>

#include "fmt/core.h"
#include "store/checksum.h"

namespace sidewinder {
namespace {

constexpr size_t kSectorsPerPage = kBlockSize / kSectorSize;
constexpr size_t kMaxPagesPerWrite = 64;

struct TableSector {
  uint64_t checksum = 0;
  uint64_t reserved = 0;
  std::array<ExtentEntry, kTableEntriesPerSector> entries;
};
static_assert(sizeof(TableSector) == kSectorSize);

}  // namespace

void ExtentTable::SetEntry(ExtentIndex extent, const ExtentEntry& entry) {
  const size_t page = extent / kTableEntriesPerPage;
  while (pages_.size() <= page) {
    pages_.push_back(std::make_unique<Page>());
    is_dirty_.push_back(false);
    MarkDirty(pages_.size() - 1);
  }
  (*pages_[page])[extent % kTableEntriesPerPage] = entry;
  MarkDirty(page);
}

absl::Status ExtentTable::LoadPages(uint32_t first_page, const Buffer& bytes) {
  pages_.resize(std::max(pages_.size(), first_page + bytes.size() / kBlockSize));
  is_dirty_.resize(pages_.size());
  for (size_t sector = 0; sector < bytes.size() / kSectorSize; ++sector) {
    const std::span<const uint8_t> sector_bytes = bytes.span().subspan(sector * kSectorSize, kSectorSize);
    const uint64_t offset = layout_.GetTablePageOffset(first_page) + sector * kSectorSize;
    if (!HasValidChecksum(sector_bytes, checksum_seed_ + offset)) {
      return absl::DataLossError(fmt::format("the extent table is corrupt at offset={}", offset));
    }
    std::unique_ptr<Page>& page = pages_[first_page + sector / kSectorsPerPage];
    if (!page) page = std::make_unique<Page>();
    std::ranges::copy(LoadValue<TableSector>(sector_bytes, 0).entries,
                      page->begin() + sector % kSectorsPerPage * kTableEntriesPerSector);
  }
  return absl::OkStatus();
}

std::vector<TableWrite> ExtentTable::TakeDirtyPages() {
  std::vector<TableWrite> writes;
  for (size_t page = 0; dirty_page_count_ > 0; ++page) {
    if (!is_dirty_[page]) continue;
    is_dirty_[page] = false;
    --dirty_page_count_;
    const uint64_t offset = layout_.GetTablePageOffset(page);
    if (writes.empty() || writes.back().pages.size() == kMaxPagesPerWrite ||
        writes.back().offset + writes.back().pages.size() * kBlockSize != offset) {
      writes.push_back({offset, {}});
    }
    writes.back().pages.push_back(EncodePage(page));
  }
  return writes;
}

void ExtentTable::MarkDirty(size_t page) {
  if (!is_dirty_[page]) ++dirty_page_count_;
  is_dirty_[page] = true;
}

Buffer ExtentTable::EncodePage(size_t page) const {
  Buffer bytes = Buffer::Allocate(kBlockSize);
  for (size_t index = 0; index < kSectorsPerPage; ++index) {
    TableSector sector;
    std::copy_n(pages_[page]->begin() + index * kTableEntriesPerSector, kTableEntriesPerSector,
                sector.entries.begin());
    const std::span<uint8_t> sector_bytes = bytes.span().subspan(index * kSectorSize, kSectorSize);
    StoreValue(sector_bytes, 0, sector);
    StoreChecksum(sector_bytes, checksum_seed_ + layout_.GetTablePageOffset(page) + index * kSectorSize);
  }
  return bytes;
}

}  // namespace sidewinder
