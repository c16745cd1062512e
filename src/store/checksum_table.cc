#include "store/checksum_table.h"

#include "base/coverage.h"
#include "fmt/core.h"
#include "store/ranges.h"

namespace sidewinder {
namespace {

constexpr uint64_t kCacheSizePerTebibyte = 24 * kMiB;  // Of allocated extents.
constexpr uint64_t kMinCacheSize = 32 * kMiB;          // Less on a disk under 4 GiB.
// Each of these starts a pass.
constexpr size_t kMaxChangedPageCount = 32768;
constexpr double kMaxLogFillRatio = 0.25;
// A checkpoint can wait for a pass of this size. A larger pass keeps the log from overflowing.
constexpr size_t kMaxAwaitedPageCount = 2048;

bool HasUnknownChecksum(std::span<const SectorChecksum> checksums) {
  return std::ranges::find(checksums, kUnknownChecksum) != checksums.end();
}

}  // namespace

uint64_t ChecksumTable::GetCapacity() const {
  const uint64_t allocated_size = extents_.allocator().GetAllocatedCount() * layout_.extent_size;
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

void ChecksumTable::PinRange(ByteRange range, bool reloads_pages,
                             absl::FunctionRef<void(uint64_t)> load_page) {
  ForEachPagePart(range, [&](uint64_t page_index, size_t first, size_t count) {
    const Page& page = *PinPage(page_index);
    if (reloads_pages ||
        (!page.is_merged &&
         (page.bytes.empty() || HasUnknownChecksum(std::span(page.GetChecksums()).subspan(first, count)))))
      load_page(page_index);
  });
}

void ChecksumTable::MergeStoredPage(uint64_t page_index, const Buffer& bytes) {
  Page& page = *pages_.at(page_index);
  if (page.is_merged) return RepairStoredPage(page, bytes);
  if (poison_.IsUnreadable(bytes.span())) return;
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

// `bytes` may predate a pass, which only logs some checksums again.
void ChecksumTable::RepairStoredPage(const Page& page, const Buffer& bytes) {
  auto checksums = LoadValue<PageChecksums>(bytes.span(), 0);
  ApplyAllChanges(page.index, checksums);
  const PageChecksums& cached = page.GetChecksums();
  for (size_t index = 0; index < cached.size(); ++index)
    checksums[index] = checksums[index] == cached[index] ? kUnknownChecksum : cached[index];
  if (checksums == PageChecksums{}) return;
  SetKnownChecksums(page.index, checksums);
  on_changed_();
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

uint64_t ChecksumTable::GetSectorOffset(uint64_t page_index, size_t index) const {
  return layout_.GetExtentOffset(0) + page_index * kDataSizePerChecksumPage + index * kSectorSize;
}

void ChecksumTable::ApplyAllChanges(uint64_t page_index, PageChecksums& checksums) const {
  writing_changes_.ApplyChanges(page_index, checksums);
  changes_.ApplyChanges(page_index, checksums);
}

void ChecksumTable::CopyKnownChecksums(uint64_t page_index, PageChecksums& checksums) const {
  const auto page = pages_.find(page_index);
  if (page == pages_.end() || !page->second->is_merged) return ApplyAllChanges(page_index, checksums);
  checksums = page->second->GetChecksums();
}

void ChecksumTable::SetKnownChecksums(uint64_t page_index, const PageChecksums& checksums) {
  for (size_t first = 0; first < checksums.size();) {
    const std::span<const SectorChecksum> rest = std::span(checksums).subspan(first);
    const size_t count = std::ranges::find(rest, kUnknownChecksum) - rest.begin();
    if (count > 0) SetChecksums(GetSectorOffset(page_index, first), rest.first(count));
    first += count + 1;
  }
}

bool ChecksumTable::IsFull() const {
  const size_t page_count = writing_changes_.GetPageCount();
  const double progress =
      page_count == 0 ? 1 : 1 - (unwritten_page_count_ + unconfirmed_pages_.size()) / (2.0 * page_count);
  return changes_.GetMemorySize() >= GetCapacity() * (3 + progress) / 8 ||
         (page_count > kMaxAwaitedPageCount &&
          log_.GetRecentFillRatio() >= kMaxLogFillRatio * (1 + progress / 3));
}

void ChecksumTable::StartPassIfDue() {
  if (log_.GetRecentFillRatio() >= kMaxLogFillRatio || changes_.GetPageCount() >= kMaxChangedPageCount ||
      changes_.GetMemorySize() >= GetCapacity() / 4)
    StartPass();
}

void ChecksumTable::RetryRetainedPages() {
  if (!suspect_ranges_.empty()) StartPass();
}

// A page may include changes that no checkpoint has logged. Those are in the journal, so replay repeats them.
void ChecksumTable::StartPass() {
  if (IsPassRunning()) return;
  CountRareBranch("store.checksum_pages_written");
  std::swap(writing_changes_, changes_);
  log_.StartTruncation();
  const auto page_indexes = std::make_shared<std::vector<uint64_t>>(writing_changes_.ListPageIndexes());
  unwritten_page_count_ = page_indexes->size();
  for (const uint64_t page_index : *page_indexes) unconfirmed_pages_[page_index] = false;
  std::vector<uint64_t> offsets;
  for (const uint64_t page_index : *page_indexes) offsets.push_back(area_.GetChecksumPageOffset(page_index));
  BlockUpdater updater;
  updater.needs_read = [this, page_indexes](size_t index) {
    PageChecksums checksums{};
    CopyKnownChecksums((*page_indexes)[index], checksums);
    return HasUnknownChecksum(checksums);
  };
  updater.update_block = [this, page_indexes](size_t index, std::span<uint8_t> bytes) {
    --unwritten_page_count_;
    const bool is_updated = UpdateStoredPage((*page_indexes)[index], bytes);
    unconfirmed_pages_[(*page_indexes)[index]] = !is_updated;
    return is_updated;
  };
  updater.await_flush = [this](Task task) { cache_.AwaitFlush(std::move(task)); };
  updater.confirm_block = [this, page_indexes](size_t index) {
    unconfirmed_pages_.erase((*page_indexes)[index]);
  };
  UpdateBlocks(
      disk_, offsets, [this] { return cache_.GetMaxConcurrency(); }, std::move(updater),
      [this] { FinishPass(); });
}

// An unreadable page is overwritten only once no valid data depends on it.
bool ChecksumTable::UpdateStoredPage(uint64_t page_index, std::span<uint8_t> bytes) const {
  const bool is_unreadable = poison_.IsUnreadable(bytes);
  auto& checksums = *reinterpret_cast<PageChecksums*>(bytes.data());
  if (is_unreadable) checksums = {};
  CopyKnownChecksums(page_index, checksums);
  for (size_t index = 0; is_unreadable && index < checksums.size(); ++index) {
    if (checksums[index] == kUnknownChecksum && extents_.FindOwner(GetSectorOffset(page_index, index)) != 0)
      return false;
  }
  return true;
}

void ChecksumTable::FinishPass() {
  log_.FinishTruncation();
  const double earlier_fill_ratio = log_.GetRecentFillRatio();
  const auto retained_pages = std::exchange(unconfirmed_pages_, {});
  suspect_ranges_.clear();
  for (const auto& [page_index, is_unreadable] : retained_pages) {
    PageChecksums checksums{};
    ApplyAllChanges(page_index, checksums);
    SetKnownChecksums(page_index, checksums);
    for (size_t index = 0; index < checksums.size(); ++index) {
      if ((checksums[index] == kUnknownChecksum) == is_unreadable)
        AppendRange(suspect_ranges_, {GetSectorOffset(page_index, index), kSectorSize});
    }
  }
  writing_changes_ = {};
  auto resume = [this] {
    is_pass_delayed_ = false;
    SealLogIfAwaited();
    on_changed_();
  };
  // Whether the retained changes alone call for another pass.
  is_pass_delayed_ = log_.GetRecentFillRatio() - earlier_fill_ratio >= kMaxLogFillRatio ||
                     retained_pages.size() >= kMaxChangedPageCount / 2 ||
                     (earlier_fill_ratio == 0 && !log_.CanSeal());
  if (!is_pass_delayed_) return resume();
  disk_.ReportError(
      absl::InternalError(fmt::format("page_count={} checksum pages are unreadable or lose their writes",
                                      retained_pages.size())),
      resume);
}

void ChecksumTable::SealLog(Task on_sealed) {
  on_sealed_ = std::move(on_sealed);
  SealLogIfAwaited();
}

void ChecksumTable::SealLogIfAwaited() {
  if (!on_sealed_) return;
  if (!log_.CanSeal()) return StartPass();
  log_.SealBlocks();
  std::exchange(on_sealed_, nullptr)();
}

}  // namespace sidewinder
