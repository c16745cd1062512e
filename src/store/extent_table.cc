#include "store/extent_table.h"

#include <algorithm>

#include "fmt/core.h"
#include "store/checksum.h"
#include "store/version_sums.h"

namespace sidewinder {
namespace {

constexpr size_t kSectorsPerPage = kBlockSize / kSectorSize;

struct TableSector {
  uint64_t checksum = 0;
  uint64_t version = 0;
  std::array<ExtentEntry, kTableEntriesPerSector> entries;
};
static_assert(sizeof(TableSector) == kSectorSize);

}  // namespace

void ExtentTable::SetEntry(ExtentIndex extent, const ExtentEntry& entry) {
  const size_t page = extent / kTableEntriesPerPage;
  while (pages_.size() <= page) {
    pages_.push_back(std::make_unique<Page>());
    is_dirty_.push_back(false);
    SetPageDirty(pages_.size() - 1);
  }
  pages_[page]->entries[extent % kTableEntriesPerPage] = entry;
  SetPageDirty(page);
}

void ExtentTable::StartLoading(uint32_t page_count) {
  while (pages_.size() < page_count) pages_.push_back(std::make_unique<Page>());
  is_dirty_.resize(page_count);
  loaded_sectors_.resize(page_count * kSectorsPerPage);
}

void ExtentTable::LoadPage(uint32_t page, const Buffer& bytes) {
  for (size_t index = 0; index < kSectorsPerPage; ++index) {
    const std::span<const uint8_t> sector_bytes = bytes.span().subspan(index * kSectorSize, kSectorSize);
    if (!HasValidChecksum(sector_bytes,
                          checksum_seed_ + layout_.GetTablePageOffset(page) + index * kSectorSize))
      continue;
    const auto sector = LoadValue<TableSector>(sector_bytes, 0);
    LoadedSector& loaded = loaded_sectors_[page * kSectorsPerPage + index];
    if (sector.version < loaded.version) continue;
    loaded = {sector.version, sector.version == loaded.version ? loaded.copy_count + 1 : 1};
    std::ranges::copy(sector.entries, pages_[page]->entries.begin() + index * kTableEntriesPerSector);
  }
}

absl::Status ExtentTable::FinishLoading(int copy_count, std::span<const uint64_t> min_version_sums) {
  const std::vector<LoadedSector> all_sectors = std::move(loaded_sectors_);
  std::vector<uint64_t> oldest_versions;
  for (size_t page = 0; page < pages_.size(); ++page) {
    const auto sectors = std::span(all_sectors).subspan(page * kSectorsPerPage, kSectorsPerPage);
    const int intact_count = std::ranges::min(sectors, {}, &LoadedSector::copy_count).copy_count;
    if (intact_count == 0) {
      return absl::DataLossError(
          fmt::format("the extent table is corrupt at offset={}", layout_.GetTablePageOffset(page)));
    }
    const auto [oldest, latest] = std::ranges::minmax(sectors, {}, &LoadedSector::version);
    if (intact_count < copy_count || oldest.version != latest.version) SetPageDirty(page);
    pages_[page]->version = latest.version;
    oldest_versions.push_back(oldest.version);
  }
  if (!HasOutdatedBlock(oldest_versions, min_version_sums)) return absl::OkStatus();
  return absl::DataLossError("the extent table has lost a write: a page is older than the checkpoint");
}

std::vector<uint64_t> ExtentTable::GetVersionSums() const {
  std::vector<uint64_t> versions(pages_.size());
  std::ranges::transform(pages_, versions.begin(), &Page::version);
  return ComputeVersionSums(versions);
}

uint64_t ExtentTable::GetHighestVersion() const {
  uint64_t version = 0;
  for (const std::unique_ptr<Page>& page : pages_) version = std::max(version, page->version);
  return version;
}

std::vector<EncodedPage> ExtentTable::TakeDirtyPages(uint64_t version) {
  std::vector<EncodedPage> encoded_pages;
  for (uint32_t page = 0; dirty_page_count_ > 0; ++page) {
    if (!is_dirty_[page]) continue;
    is_dirty_[page] = false;
    --dirty_page_count_;
    pages_[page]->version = version;
    encoded_pages.push_back({page, EncodePage(page)});
  }
  return encoded_pages;
}

void ExtentTable::SetAllPagesDirty() {
  for (size_t page = 0; page < pages_.size(); ++page) SetPageDirty(page);
}

void ExtentTable::SetPageDirty(size_t page) {
  if (!is_dirty_[page]) ++dirty_page_count_;
  is_dirty_[page] = true;
}

Buffer ExtentTable::EncodePage(size_t page) const {
  Buffer bytes = Buffer::Allocate(kBlockSize);
  for (size_t index = 0; index < kSectorsPerPage; ++index) {
    TableSector sector{.version = pages_[page]->version};
    std::copy_n(pages_[page]->entries.begin() + index * kTableEntriesPerSector, kTableEntriesPerSector,
                sector.entries.begin());
    const std::span<uint8_t> sector_bytes = bytes.span().subspan(index * kSectorSize, kSectorSize);
    StoreValue(sector_bytes, 0, sector);
    StoreChecksum(sector_bytes, checksum_seed_ + layout_.GetTablePageOffset(page) + index * kSectorSize);
  }
  return bytes;
}

}  // namespace sidewinder
