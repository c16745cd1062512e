#include "store/checksum_table.h"

#include "base/coverage.h"
#include "store/ranges.h"

namespace sidewinder {
namespace {

constexpr uint64_t kCacheSizePerTebibyte = 24 * kMiB;  // Of allocated extents.
constexpr uint64_t kMinCacheSize = 32 * kMiB;          // Less on a disk under 4 GiB.
// Bounds the duration of the checkpoint that writes them.
constexpr size_t kMaxChangedPageCount = 32768;

bool HasUnknownChecksum(std::span<const SectorChecksum> checksums) {
  return std::ranges::find(checksums, kUnknownChecksum) != checksums.end();
}

}  // namespace

uint64_t ChecksumTable::GetCapacity() const {
  const uint64_t allocated_size = allocator_.GetAllocatedCount() * layout_.extent_size;
  const uint64_t min_size = std::min(kMinCacheSize, layout_.GetJournalSize() / 16);
  return std::max(min_size, allocated_size / (kTiB / kCacheSizePerTebibyte));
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
    for (const ChecksumChanges* changes : {&writing_changes_, &changes_}) {
      if (changes->HasPage(page_index)) changes->ApplyChanges(page_index, page->GetChecksums());
    }
  } else if (page->pin_count == 0) {
    pinned_pages_.splice(pinned_pages_.end(), unpinned_pages_, page);
  }
  ++page->pin_count;
  return page;
}

void ChecksumTable::UnpinPage(PageIterator page) {
  if (--page->pin_count > 0) return;
  unpinned_pages_.splice(unpinned_pages_.end(), pinned_pages_, page);
  EvictPages();
}

void ChecksumTable::EvictPages() {
  const uint64_t capacity = GetCapacity();
  const uint64_t change_size = changes_.GetMemorySize() + writing_changes_.GetMemorySize();
  while (pages_.size() * kBlockSize + std::min(change_size, capacity * 7 / 8) > capacity &&
         !unpinned_pages_.empty()) {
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
                    changes_.SetChecksums(page_index, first, checksums.first(count));
                    if (const auto page = pages_.find(page_index); page != pages_.end())
                      std::copy_n(checksums.begin(), count, page->second->GetChecksums().begin() + first);
                    checksums = checksums.subspan(count);
                  });
  EvictPages();
}

void ChecksumTable::PinRange(ByteRange range, absl::FunctionRef<void(uint64_t)> load_page) {
  ForEachPagePart(range, [&](uint64_t page_index, size_t first, size_t count) {
    const Page& page = *PinPage(page_index);
    if (!page.is_merged &&
        (page.bytes.empty() || HasUnknownChecksum(std::span(page.GetChecksums()).subspan(first, count))))
      load_page(page_index);
  });
}

void ChecksumTable::MergeStoredPage(uint64_t page_index, const Buffer& bytes) {
  Page& page = *pages_.at(page_index);
  if (page.is_merged) return;
  page.is_merged = true;
  if (page.bytes.empty()) {
    page.bytes = bytes;
    return;
  }
  const auto stored = LoadValue<PageChecksums>(bytes.span(), 0);
  PageChecksums& checksums = page.GetChecksums();
  for (size_t index = 0; index < stored.size(); ++index)
    checksums[index] = checksums[index] == kUnknownChecksum ? stored[index] : checksums[index];
}

void ChecksumTable::ForEachMismatch(ByteRange range, std::span<uint8_t> data,
                                    absl::FunctionRef<void(std::span<uint8_t>)> visit) const {
  ForEachPagePart(range, [&](uint64_t page_index, size_t first, size_t count) {
    ForEachMismatchedSector(data, std::span(pages_.at(page_index)->GetChecksums()).subspan(first, count),
                            visit);
    data = data.subspan(count * kSectorSize);
  });
}

void ChecksumTable::UnpinRange(ByteRange range) {
  ForEachPagePart(range, [&](uint64_t page_index, size_t, size_t) { UnpinPage(pages_.at(page_index)); });
}

bool ChecksumTable::NeedsPageWrites() const {
  return log_.NeedsReset() || changes_.GetPageCount() >= kMaxChangedPageCount ||
         changes_.GetMemorySize() >= GetCapacity() / 4;
}

bool ChecksumTable::IsFull(double checkpoint_progress) const {
  return changes_.GetMemorySize() >= GetCapacity() * (3 + checkpoint_progress) / 8;
}

ChecksumLogPosition ChecksumTable::StartCheckpoint() {
  SW_CHECK(writing_changes_.GetPageCount() == 0);
  if (NeedsPageWrites()) {
    CountRareBranch("store.checksum_pages_written");
    std::swap(writing_changes_, changes_);
    unwritten_page_count_ = writing_changes_.GetPageCount();
    log_.ResetLog();
  }
  log_.SealBlocks();
  return log_.position();
}

// A page may include changes made after StartCheckpoint. Those are in the journal, so replay repeats them.
void ChecksumTable::WriteChanges(ConcurrencyLimit get_max_concurrency, Task on_written) {
  if (writing_changes_.GetPageCount() == 0)
    return log_.WriteSealedBlocks(get_max_concurrency(), std::move(on_written));
  const auto page_indexes = std::make_shared<std::vector<uint64_t>>(writing_changes_.ListPageIndexes());
  unwritten_page_count_ = page_indexes->size();
  std::vector<uint64_t> offsets;
  for (const uint64_t page_index : *page_indexes) offsets.push_back(area_.GetChecksumPageOffset(page_index));
  auto needs_read = [this, page_indexes](size_t index) {
    PageChecksums checksums{};
    CopyKnownChecksums((*page_indexes)[index], checksums);
    return HasUnknownChecksum(checksums);
  };
  auto update_page = [this, page_indexes](size_t index, std::span<uint8_t> bytes) {
    CopyKnownChecksums((*page_indexes)[index], *reinterpret_cast<PageChecksums*>(bytes.data()));
    --unwritten_page_count_;
  };
  UpdateBlocks(disk_, offsets, std::move(get_max_concurrency), needs_read, update_page,
               std::move(on_written));
}

void ChecksumTable::CopyKnownChecksums(uint64_t page_index, PageChecksums& checksums) const {
  if (const auto page = pages_.find(page_index); page != pages_.end() && page->second->is_merged) {
    checksums = page->second->GetChecksums();
    return;
  }
  writing_changes_.ApplyChanges(page_index, checksums);
  changes_.ApplyChanges(page_index, checksums);
}

void ChecksumTable::FinishCheckpoint() { writing_changes_ = {}; }

}  // namespace sidewinder
