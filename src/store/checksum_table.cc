#include "store/checksum_table.h"

#include "base/coverage.h"
#include "store/block_io.h"
#include "store/ranges.h"

namespace sidewinder {
namespace {

constexpr uint64_t kCacheSizePerTebibyte = 24 * kMiB;  // Of allocated extents.
constexpr uint64_t kMinCacheSize = 32 * kMiB;          // Less on a disk under 4 GiB.

bool HasUnknownChecksum(std::span<const SectorChecksum> checksums) {
  return std::ranges::find(checksums, kUnknownChecksum) != checksums.end();
}

}  // namespace

size_t ChecksumTable::GetCapacity() const {
  const uint64_t allocated_size = allocator_.GetAllocatedCount() * layout_.extent_size;
  const uint64_t min_size = std::min(kMinCacheSize, layout_.GetJournalSize() / 16);
  return std::max(min_size, allocated_size / (kTiB / kCacheSizePerTebibyte)) / kBlockSize;
}

template <typename Visitor>
void ChecksumTable::ForEachPagePart(ByteRange range, Visitor visit) const {
  range.offset -= layout_.GetExtentOffset(0);
  ForEachPart(range, kDataSizePerChecksumPage, [&](ByteRange part) {
    visit(part.offset / kDataSizePerChecksumPage, part.offset % kDataSizePerChecksumPage / kSectorSize,
          part.length / kSectorSize);
  });
}

ChecksumTable::PageIterator ChecksumTable::PinPage(uint64_t page_index) {
  const auto [entry, is_new] = pages_.try_emplace(page_index);
  PageIterator& page = entry->second;
  if (is_new) {
    page = pinned_pages_.emplace(pinned_pages_.end());
    page->index = page_index;
  } else if (page->pin_count == 0) {
    pinned_pages_.splice(pinned_pages_.end(), unpinned_pages_, page);
  }
  ++page->pin_count;
  return page;
}

void ChecksumTable::UnpinPage(PageIterator page) {
  if (--page->pin_count > 0) return;
  unpinned_pages_.splice(unpinned_pages_.end(), pinned_pages_, page);
  for (const size_t capacity = GetCapacity(); pages_.size() > capacity && !unpinned_pages_.empty();) {
    pages_.erase(unpinned_pages_.front().index);
    unpinned_pages_.pop_front();
  }
}

void ChecksumTable::LoadLog(ChecksumLogPosition position, absl::AnyInvocable<void(bool)> callback) {
  auto apply_run = [this](uint64_t first_sector, std::span<const SectorChecksum> checksums) {
    if (first_sector + checksums.size() > layout_.GetDataSize() / kSectorSize) return;
    UpdatePages(layout_.GetExtentOffset(0) + first_sector * kSectorSize, checksums);
  };
  log_.LoadRuns(position, apply_run, std::move(callback));
}

void ChecksumTable::SetChecksums(uint64_t offset, std::span<const SectorChecksum> checksums) {
  UpdatePages(offset, checksums);
  log_.AppendRun((offset - layout_.GetExtentOffset(0)) / kSectorSize, checksums);
}

void ChecksumTable::UpdatePages(uint64_t offset, std::span<const SectorChecksum> checksums) {
  ForEachPagePart({offset, checksums.size() * kSectorSize},
                  [&](uint64_t page_index, size_t first, size_t count) {
                    const PageIterator page = PinPage(page_index);
                    std::copy_n(checksums.begin(), count, page->checksums->begin() + first);
                    checksums = checksums.subspan(count);
                    page->is_dirty ? UnpinPage(page) : dirty_pages_.push_back(page);
                    page->is_dirty = true;
                  });
}

void ChecksumTable::PinRange(ByteRange range, absl::FunctionRef<void(uint64_t)> load_page) {
  ForEachPagePart(range, [&](uint64_t page_index, size_t first, size_t count) {
    const Page& page = *PinPage(page_index);
    if (!page.is_merged && HasUnknownChecksum(std::span(*page.checksums).subspan(first, count)))
      load_page(page_index);
  });
}

void ChecksumTable::MergeStoredPage(uint64_t page_index, const Buffer& bytes) {
  Page& page = *pages_.at(page_index);
  if (page.is_merged) return;
  page.is_merged = true;
  const auto stored = LoadValue<PageChecksums>(bytes.span(), 0);
  PageChecksums& checksums = *page.checksums;
  for (size_t index = 0; index < stored.size(); ++index)
    checksums[index] = checksums[index] == kUnknownChecksum ? stored[index] : checksums[index];
}

void ChecksumTable::ForEachMismatch(ByteRange range, std::span<uint8_t> data,
                                    absl::FunctionRef<void(std::span<uint8_t>)> visit) const {
  ForEachPagePart(range, [&](uint64_t page_index, size_t first, size_t count) {
    ForEachMismatchedSector(data, std::span(*pages_.at(page_index)->checksums).subspan(first, count), visit);
    data = data.subspan(count * kSectorSize);
  });
}

void ChecksumTable::UnpinRange(ByteRange range) {
  ForEachPagePart(range, [&](uint64_t page_index, size_t, size_t) { UnpinPage(pages_.at(page_index)); });
}

bool ChecksumTable::NeedsPageWrites() const {
  return log_.NeedsReset() || dirty_pages_.size() >= GetCapacity() * 3 / 4;
}

ChecksumLogPosition ChecksumTable::StartCheckpoint() {
  SW_CHECK(writing_pages_.empty());
  if (NeedsPageWrites()) {
    CountRareBranch("store.checksum_pages_written");
    writing_pages_.swap(dirty_pages_);
    for (const PageIterator page : writing_pages_) page->is_dirty = false;
    std::ranges::sort(writing_pages_, {}, &Page::index);
    log_.ResetLog();
  }
  log_.SealBlocks();
  return log_.position();
}

void ChecksumTable::WriteChanges(size_t max_concurrency, Task on_written) {
  if (writing_pages_.empty()) return log_.WriteSealedBlocks(max_concurrency, std::move(on_written));
  ReadPages(max_concurrency, [this, max_concurrency, on_written = std::move(on_written)]() mutable {
    WritePages(max_concurrency, std::move(on_written));
  });
}

void ChecksumTable::ReadPages(size_t max_concurrency, Task on_read) {
  std::vector<PageIterator> pages;
  std::ranges::copy_if(writing_pages_, std::back_inserter(pages), [](PageIterator page) {
    return !page->is_merged && HasUnknownChecksum(*page->checksums);
  });
  auto merge_page = [this, pages](size_t index, const Buffer& bytes) {
    MergeStoredPage(pages[index]->index, bytes);
  };
  ReadBlocks(disk_, ListPageOffsets(pages), max_concurrency, std::move(merge_page), std::move(on_read));
}

// A page may include changes made after StartCheckpoint. Those are in the journal, so replay repeats them.
void ChecksumTable::WritePages(size_t max_concurrency, Task on_written) {
  auto encode_page = [this](size_t index) {
    Buffer bytes = Buffer::Allocate(kBlockSize);
    StoreValue(bytes.span(), 0, *writing_pages_[index]->checksums);
    return bytes;
  };
  WriteBlocks(disk_, ListPageOffsets(writing_pages_), max_concurrency, encode_page, std::move(on_written));
}

std::vector<uint64_t> ChecksumTable::ListPageOffsets(const std::vector<PageIterator>& pages) const {
  std::vector<uint64_t> offsets;
  for (const PageIterator page : pages) offsets.push_back(area_.GetChecksumPageOffset(page->index));
  return offsets;
}

void ChecksumTable::FinishCheckpoint() {
  for (const PageIterator page : std::exchange(writing_pages_, {})) UnpinPage(page);
}

}  // namespace sidewinder
