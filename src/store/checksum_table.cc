#include "store/checksum_table.h"

#include "base/coverage.h"
#include "fmt/core.h"
#include "store/ranges.h"
#include "store/spare_exhaustion.h"

namespace sidewinder {
namespace {

constexpr uint64_t kCacheSizePerTebibyte = 24 * kMiB;  // Of allocated extents.
constexpr uint64_t kMinCacheSize = 32 * kMiB;          // Less on a disk under 4 GiB.
// Each of these starts a pass.
constexpr size_t kMaxChangedPageCount = 32768;
constexpr double kMaxLogFillRatio = 0.25;
// A pass should end when the changes for the next one reach this fill ratio, and runs at full concurrency
// when they are this far ahead of that schedule.
constexpr double kPassDeadlineFillRatio = 0.75;
constexpr double kMaxPassLag = 0.3;
// Beyond either of these, an unreadable page moves to a spare block.
constexpr size_t kMaxRetainedPageCount = kMaxChangedPageCount / 4;
constexpr double kMaxRetainedFillRatio = kMaxLogFillRatio / 2;
// A checkpoint can wait for a pass of this size. A larger pass keeps the log from overflowing.
constexpr size_t kMaxAwaitedPageCount = 2048;

bool HasUnknownChecksum(std::span<const SectorChecksum> checksums) {
  return std::ranges::find(checksums, kUnknownChecksum) != checksums.end();
}

SectorChecksum ChooseKnownChecksum(SectorChecksum preferred, SectorChecksum fallback) {
  return preferred == kUnknownChecksum ? fallback : preferred;
}

// Calls `visit` with the first index and the elements of each run without kUnknownChecksum.
void ForEachKnownRun(std::span<const SectorChecksum> checksums,
                     absl::FunctionRef<void(size_t, std::span<const SectorChecksum>)> visit) {
  for (size_t first = 0; first < checksums.size();) {
    const std::span<const SectorChecksum> rest = checksums.subspan(first);
    const size_t count = std::ranges::find(rest, kUnknownChecksum) - rest.begin();
    if (count > 0) visit(first, rest.first(count));
    first += count + 1;
  }
}

PageChecksums& ViewChecksums(std::span<uint8_t> page) {
  return *reinterpret_cast<PageChecksums*>(page.data());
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
    page->min_version = versions_.GetVersion(page_index);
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

void ChecksumTable::LoadLog(const ChecksumLogPosition& position, absl::AnyInvocable<void(bool)> callback) {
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

DecodedPage ChecksumTable::DecodeStoredPage(uint64_t page_index, PageVersion min_version,
                                            std::span<uint8_t> bytes) const {
  if (!poison_.IsUnreadable(bytes)) return codec_.DecodePage(page_index, min_version, ViewChecksums(bytes));
  ViewChecksums(bytes) = {};
  return {.is_outdated = true};
}

void ChecksumTable::LoadPage(uint64_t page_index, bool is_reload, TrafficClass traffic_class,
                             StatusCallback callback) {
  auto merge_page = [this, &page = *pages_.at(page_index), is_reload, traffic_class,
                     callback = std::move(callback)](const absl::StatusOr<Buffer>& bytes) mutable {
    if (!bytes.ok()) return callback(bytes.status());
    if (is_reload && !page.bytes.empty()) RepairStoredPage(page, *bytes);
    if (page.is_merged) return callback(absl::OkStatus());
    const DecodedPage decoded_page = DecodeStoredPage(page.index, page.min_version, bytes->span());
    MergeStoredPage(page, *bytes);
    if (decoded_page.inheritance.sectors.any())
      return LoadInheritedChecksums(page, decoded_page, traffic_class, std::move(callback));
    page.is_merged = !decoded_page.is_outdated;
    callback(absl::OkStatus());
  };
  device_.Read({area_.GetChecksumPageOffset(page_index), kBlockSize}, traffic_class, std::move(merge_page));
}

void ChecksumTable::LoadInheritedChecksums(Page& page, DecodedPage decoded_page, TrafficClass traffic_class,
                                           StatusCallback callback) {
  auto merge_original = [this, &page, decoded_page,
                         callback = std::move(callback)](const absl::StatusOr<Buffer>& bytes) mutable {
    if (!bytes.ok()) return callback(absl::OkStatus());
    const PageInheritance& inheritance = decoded_page.inheritance;
    const bool is_outdated = DecodeStoredPage(page.index, inheritance.min_version, bytes->span()).is_outdated;
    for (size_t sector = 0; sector < inheritance.sectors.size(); ++sector) {
      if (!inheritance.sectors[sector])
        std::ranges::fill(bytes->span().subspan(sector * kSectorSize, kSectorSize), 0);
    }
    MergeStoredPage(page, *bytes);
    page.is_merged |= !decoded_page.is_outdated && !is_outdated;
    if (page.is_merged) inherited_ranges_.erase(page.index);
    callback(absl::OkStatus());
  };
  device_.ReadOriginalBlock(area_.GetChecksumPageOffset(page.index), traffic_class,
                            std::move(merge_original));
}

void ChecksumTable::MergeStoredPage(Page& page, const Buffer& bytes) {
  if (page.bytes.empty()) {
    page.bytes = bytes;
    return;
  }
  PageChecksums& checksums = page.GetChecksums();
  std::ranges::transform(checksums, ViewChecksums(bytes.span()), checksums.begin(), ChooseKnownChecksum);
}

// `bytes` may predate a pass, which only logs some checksums again.
void ChecksumTable::RepairStoredPage(const Page& page, const Buffer& bytes) {
  const Buffer stored_bytes = Buffer::CopyFrom(bytes.span());
  DecodeStoredPage(page.index, versions_.GetVersion(page.index), stored_bytes.span());
  PageChecksums& checksums = ViewChecksums(stored_bytes.span());
  ApplyAllChanges(page.index, checksums);
  const PageChecksums& cached = page.GetChecksums();
  for (size_t index = 0; index < cached.size(); ++index)
    checksums[index] = AreChecksumsEqual(checksums[index], cached[index]) ? kUnknownChecksum : cached[index];
  if (checksums == PageChecksums{}) return;
  SetKnownChecksums(GetSectorOffset(page.index, 0), checksums);
  on_changed_();
}

void ChecksumTable::VerifySectors(
    ByteRange range, std::span<uint8_t> data,
    absl::FunctionRef<void(std::span<uint8_t>, BlockMarker)> visit_marked,
    absl::FunctionRef<void(std::span<uint8_t>, SectorChecksum)> visit_mismatch) const {
  ForEachPagePart(range, [&](uint64_t page_index, size_t first, size_t count) {
    const std::span<const SectorChecksum> checksums = pages_.at(page_index)->GetChecksums();
    // Both take indexes in the page.
    const auto select_sectors = [&](size_t start, size_t end) {
      return data.subspan((start - first) * kSectorSize, (end - start) * kSectorSize);
    };
    const auto verify_unmarked = [&](size_t start, size_t end) {
      const auto visit_sector = [&](std::span<uint8_t> sector) {
        const size_t index = first + (sector.data() - data.data()) / kSectorSize;
        const auto marker = marker_codec_.DecodeSectorMarker(index % kSectorsPerBlock, checksums[index]);
        marker ? visit_marked(sector, *marker) : visit_mismatch(sector, checksums[index]);
      };
      ForEachMismatchedSector(select_sectors(start, end), checksums.subspan(start, end - start), visit_sector,
                              kVersionBit);
    };
    size_t unmarked_start = first;
    ForEachPart({first, count}, kSectorsPerBlock, [&](ByteRange indexes) {
      const auto marker = marker_codec_.DecodeMarker(
          checksums.subspan(AlignDown(indexes.offset, kSectorsPerBlock), kSectorsPerBlock));
      if (!marker) return;
      verify_unmarked(std::exchange(unmarked_start, indexes.end()), indexes.offset);
      visit_marked(select_sectors(indexes.offset, indexes.end()), *marker);
    });
    verify_unmarked(unmarked_start, first + count);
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
  if (page == pages_.end() || page->second->bytes.empty()) return ApplyAllChanges(page_index, checksums);
  std::ranges::transform(page->second->GetChecksums(), checksums, checksums.begin(), ChooseKnownChecksum);
}

void ChecksumTable::SetKnownChecksums(uint64_t offset, std::span<const SectorChecksum> checksums) {
  ForEachKnownRun(checksums, [&](size_t first, std::span<const SectorChecksum> run) {
    SetChecksums(offset + first * kSectorSize, run);
  });
}

void ChecksumTable::SetMarker(ByteRange blocks, BlockMarker marker) {
  const BlockChecksums& encoding = marker_codec_.EncodeMarker(marker);
  ForEachPart(blocks, kBlockSize, [&](ByteRange block) { UpdatePages(block.offset, encoding); });
  log_.AppendRepeatedRun((blocks.offset - layout_.GetExtentOffset(0)) / kSectorSize,
                         blocks.length / kBlockSize, encoding);
}

BlockChecksums ChecksumTable::GetKnownChecksums(uint64_t offset) const {
  BlockChecksums checksums{};
  ForEachPagePart({offset, kBlockSize}, [&](uint64_t page_index, size_t first, size_t count) {
    if (const auto page = pages_.find(page_index); page == pages_.end()) {
      for (const ChecksumChanges* changes : {&writing_changes_, &changes_})
        changes->ApplyBlockChanges(page_index, first / kSectorsPerBlock, checksums);
    } else if (!page->second->bytes.empty()) {
      std::copy_n(page->second->GetChecksums().begin() + first, count, checksums.begin());
    }
  });
  return checksums;
}

double ChecksumTable::GetPassProgress() const {
  const size_t page_count = writing_changes_.GetPageCount();
  return page_count == 0 ? 1 : 1 - (unwritten_page_count_ + unconfirmed_pages_.size()) / (2.0 * page_count);
}

double ChecksumTable::GetNextPassFillRatio() const {
  return std::max({log_.GetRecentFillRatio() / kMaxLogFillRatio,
                   static_cast<double>(changes_.GetPageCount()) / kMaxChangedPageCount,
                   changes_.GetMemorySize() / (GetCapacity() / 4.0)});
}

bool ChecksumTable::IsFull() const {
  const double progress = GetPassProgress();
  return changes_.GetMemorySize() >= GetCapacity() * (3 + progress) / 8 ||
         (writing_changes_.GetPageCount() > kMaxAwaitedPageCount &&
          log_.GetRecentFillRatio() >= kMaxLogFillRatio * (1 + progress / 3));
}

void ChecksumTable::StartPassIfDue() {
  if (GetNextPassFillRatio() >= 1) StartPass();
}

// The concurrency rises only as far as the pass needs to keep up with new changes, so its operations spread
// over the time until the next one. It is at its maximum before IsFull makes writes wait.
size_t ChecksumTable::GetPassConcurrency() const {
  const double lag = GetNextPassFillRatio() - kPassDeadlineFillRatio * GetPassProgress();
  const double urgency = on_sealed_ ? 1 : std::clamp(lag / kMaxPassLag, 0.0, 1.0);
  // A write costs up to three operations here, and two in write-back. The pass also starts late.
  return 1 + urgency * urgency * 2 * cache_.GetMaxConcurrency();
}

// A pass reads, writes and verifies each changed page, and writes both copies of its version.
uint64_t ChecksumTable::GetNextPassSize() const {
  const uint64_t page_count = changes_.GetPageCount();
  return (3 * page_count + 2 * std::min<uint64_t>(page_count, versions_.GetSummary().block_count)) *
         kBlockSize;
}

std::vector<ByteRange> ChecksumTable::ListSuspectRanges() const {
  std::vector<ByteRange> ranges = suspect_ranges_;
  for (const auto& [page_index, page_ranges] : inherited_ranges_)
    std::ranges::copy(page_ranges, std::back_inserter(ranges));
  return ranges;
}

void ChecksumTable::RetryRetainedPages() {
  const auto has_valid_data = [this](ByteRange range) {
    bool has_owner = false;
    ForEachPart(range, layout_.GetUnitSize(),
                [&](ByteRange part) { has_owner = has_owner || extents_.FindOwner(part.offset) != 0; });
    return has_owner;
  };
  absl::erase_if(inherited_ranges_,
                 [&](const auto& entry) { return std::ranges::none_of(entry.second, has_valid_data); });
  const auto has_changes = [this](const auto& entry) { return changes_.HasPage(entry.first); };
  if (!suspect_ranges_.empty() || std::ranges::any_of(inherited_ranges_, has_changes)) StartPass();
}

// A page may include changes that no checkpoint has logged. Those are in the journal, so replay repeats them.
void ChecksumTable::StartPass() {
  if (IsPassRunning()) return;
  CountRareBranch("store.checksum_pages_written");
  std::swap(writing_changes_, changes_);
  log_.StartTruncation();
  const auto page_indexes = std::make_shared<std::vector<uint64_t>>(writing_changes_.ListPageIndexes());
  const PageVersion version = versions_.AllocateVersion();
  unwritten_page_count_ = page_indexes->size();
  retained_size_ = 0;
  retained_page_count_ = 0;
  for (const uint64_t page_index : *page_indexes) unconfirmed_pages_[page_index] = false;
  std::vector<uint64_t> offsets;
  for (const uint64_t page_index : *page_indexes) offsets.push_back(area_.GetChecksumPageOffset(page_index));
  BlockUpdater updater;
  updater.needs_read = [this, page_indexes](size_t index) {
    PageChecksums checksums{};
    CopyKnownChecksums((*page_indexes)[index], checksums);
    return HasUnknownChecksum(checksums);
  };
  updater.update_block = [this, page_indexes, version](size_t index, std::span<uint8_t> bytes) {
    --unwritten_page_count_;
    const bool is_updated = UpdateStoredPage((*page_indexes)[index], version, bytes);
    unconfirmed_pages_[(*page_indexes)[index]] = !is_updated;
    return is_updated;
  };
  updater.await_flush = [this](Task task) { cache_.AwaitFlush(std::move(task)); };
  updater.confirm_block = [this, page_indexes, version](size_t index) {
    versions_.SetVersion((*page_indexes)[index], version);
    unconfirmed_pages_.erase((*page_indexes)[index]);
  };
  UpdateBlocks(
      disk_, offsets, [this] { return GetPassConcurrency(); }, std::move(updater),
      [this] { versions_.WriteDirtyBlocks(cache_.GetMaxConcurrency(), [this] { FinishPass(); }); });
}

// An unreadable page is overwritten only once no valid data depends on it.
bool ChecksumTable::UpdateStoredPage(uint64_t page_index, PageVersion version, std::span<uint8_t> bytes) {
  const bool is_unreadable = poison_.IsUnreadable(bytes);
  const PageVersion min_version = versions_.GetVersion(page_index);
  PageInheritance stored_inheritance = DecodeStoredPage(page_index, min_version, bytes).inheritance;
  if (is_unreadable) stored_inheritance = {stored_inheritance.sectors.set(), min_version};
  PageChecksums& checksums = ViewChecksums(bytes);
  CopyKnownChecksums(page_index, checksums);
  PageInheritance inheritance{.min_version = stored_inheritance.min_version};
  std::vector<ByteRange> inherited_ranges;
  for (size_t index = 0; stored_inheritance.sectors.any() && index < checksums.size(); ++index) {
    const uint64_t offset = GetSectorOffset(page_index, index);
    if (checksums[index] != kUnknownChecksum || !stored_inheritance.sectors[index / kChecksumsPerSector] ||
        extents_.FindOwner(offset) == 0)
      continue;
    inheritance.sectors[index / kChecksumsPerSector] = true;
    AppendRange(inherited_ranges, {offset, kSectorSize});
  }
  if (inherited_ranges.empty()) {
    inherited_ranges_.erase(page_index);
  } else {
    if (is_unreadable && !DivertUnreadablePage(page_index)) return false;
    inherited_ranges_[page_index] = std::move(inherited_ranges);
  }
  codec_.EncodePage(page_index, version, inheritance, checksums);
  return true;
}

bool ChecksumTable::DivertUnreadablePage(uint64_t page_index) {
  PageChecksums changes{};
  ApplyAllChanges(page_index, changes);
  uint64_t size = retained_size_;
  ForEachKnownRun(changes,
                  [&](size_t, std::span<const SectorChecksum> run) { size += ChecksumLog::GetRunSize(run); });
  const bool can_retain = retained_page_count_ < kMaxRetainedPageCount &&
                          size <= kMaxRetainedFillRatio * area_.log_block_count() * kBlockSize;
  if (!can_retain && device_.DivertBlock(area_.GetChecksumPageOffset(page_index))) {
    CountRareBranch("store.checksum_page_diverted");
    return true;
  }
  ++retained_page_count_;
  retained_size_ = size;
  return false;
}

void ChecksumTable::FinishPass() {
  log_.FinishTruncation();
  const double earlier_fill_ratio = log_.GetRecentFillRatio();
  const auto retained_pages = std::exchange(unconfirmed_pages_, {});
  suspect_ranges_.clear();
  for (const auto& [page_index, is_unreadable] : retained_pages) {
    PageChecksums checksums{};
    ApplyAllChanges(page_index, checksums);
    SetKnownChecksums(GetSectorOffset(page_index, 0), checksums);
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
  const absl::Status error = absl::InternalError(
      fmt::format("page_count={} checksum pages are unreadable or lose their writes", retained_pages.size()));
  disk_.ReportError(retained_page_count_ > 0 ? MarkSpareExhaustion(error) : error, resume);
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
