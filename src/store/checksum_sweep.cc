#include "store/checksum_sweep.h"

#include "base/coverage.h"
#include "fmt/core.h"
#include "store/ranges.h"
#include "store/spare_exhaustion.h"

namespace sidewinder {
namespace {

constexpr size_t kMaxPagesPerStep = 16384;
constexpr uint64_t kMaxGapPageCount = 4;
// Fractions of the memory capacity that the changes take. Groups are visited early above the first, until the
// second is reached. The concurrency is at its maximum at the third, and writes wait from the fourth on.
constexpr double kEarlyVisitMemoryRatio = 0.55;
constexpr double kTargetMemoryRatio = 0.5;
constexpr double kUrgentMemoryRatio = 0.7;
constexpr double kFullMemoryRatio = 0.75;
constexpr double kFlushUrgency = 0.25;
constexpr Duration kMaxFlushDelay = 6s;  // Longer than the delay of a checkpoint.
constexpr double kFullLogRatio = 0.7;
constexpr double kMaxUnsealedLogRatio = 0.75;
// A checkpoint can wait for a sweep of this size. A larger one must keep the log from overflowing.
constexpr size_t kMaxAwaitedPageCount = 2048;
// Beyond either of these, an unreadable page moves to a spare block.
constexpr size_t kMaxRetainedPageCount = 8192;
constexpr double kMaxRetainedLogRatio = 0.125;

uint64_t GetLogSize(std::span<const BlockChange> changes) {
  uint64_t size = changes.size() * sizeof(BlockEntry);
  for (size_t index = 0; index < changes.size(); ++index) {
    if (index == 0 || changes[index - 1].block + 1 != changes[index].block)
      size += ChecksumLog::GetRunSize(0);
  }
  return size;
}

template <typename Value>
void EraseKeys(absl::btree_map<uint64_t, Value>& map, uint64_t first_key, uint64_t end_key) {
  map.erase(map.lower_bound(first_key), map.lower_bound(end_key));
}

}  // namespace

ChecksumSweep::ChecksumSweep(EventLoop& loop, const ChecksumContext& context, ChecksumLog& log,
                             ChecksumChanges& changes, PageVersionTable& versions, ChecksumPageCache& pages,
                             Task on_changed)
    : context_(context),
      log_(log),
      changes_(changes),
      versions_(versions),
      pages_(pages),
      on_changed_(std::move(on_changed)),
      flush_timer_(loop) {
  pages.SetInheritanceHandler([this](const StoredPage& page) { inherited_ranges_.erase(page.first_block); });
}

// Visits may not free overrides, so those do not count.
double ChecksumSweep::GetMemoryFillRatio() const {
  return static_cast<double>(changes_.GetEntryMemorySize()) / context_.GetMemoryCapacity();
}

double ChecksumSweep::GetProgress() const {
  if (updates_.empty()) return 1;
  return (updates_.size() - unwritten_page_count_ + confirmed_page_count_) / (2.0 * updates_.size());
}

bool ChecksumSweep::IsFull() const {
  const double progress = GetProgress();
  if (is_busy_ && GetMemoryFillRatio() >= kFullMemoryRatio + progress / 8) return true;
  return changes_.changed_page_count() + updates_.size() > kMaxAwaitedPageCount &&
         ((is_busy_ && log_.GetFillRatio() >= kFullLogRatio + progress / 25) ||
          (!on_sealed_ && log_.GetUnsealedFillRatio() >= kMaxUnsealedLogRatio));
}

double ChecksumSweep::GetUrgency() const {
  const double slack = kFullLogRatio * context_.area.GetLogBlockCount() - changes_.GetPeriod();
  const double lag = static_cast<double>(changes_.GetClock()) - earliest_deadline_;
  const double memory_urgency =
      (GetMemoryFillRatio() - kEarlyVisitMemoryRatio) / (kUrgentMemoryRatio - kEarlyVisitMemoryRatio);
  return on_sealed_ ? 1 : std::clamp(std::max(2 * lag / std::max(slack, 1.0), memory_urgency), 0.0, 1.0);
}

// A write costs up to three operations here, and two in write-back.
size_t ChecksumSweep::GetConcurrency() const {
  const double urgency = GetUrgency();
  return 1 + urgency * urgency * 2 * context_.cache.GetMaxConcurrency();
}

// Flushes do not overlap, so one of its own could delay a checkpoint. On a disk without other writes, the
// timer stands in for the next checkpoint.
void ChecksumSweep::AwaitFlush(Task task) {
  context_.cache.AwaitFlush([this, task = std::move(task)]() mutable {
    if (--flush_waiter_count_ == 0) flush_timer_.Cancel();
    task();
  });
  ++flush_waiter_count_;
  flush_timer_.Start(kMaxFlushDelay, [this] { context_.cache.ExpediteFlush(); });
  ExpediteFlushIfUrgent();
}

void ChecksumSweep::ExpediteFlushIfUrgent() {
  if (flush_waiter_count_ > 0 && GetUrgency() >= kFlushUrgency) context_.cache.ExpediteFlush();
}

void ChecksumSweep::RunExclusiveJob(absl::AnyInvocable<void(Task)> job) {
  waiting_job_ = std::move(job);
  if (is_busy_ || on_sealed_) return;
  is_busy_ = true;
  std::exchange(waiting_job_, nullptr)([this] {
    RenewVersion();
    Resume();
  });
}

void ChecksumSweep::StartStepIfDue() {
  if (is_busy_) return ExpediteFlushIfUrgent();
  if (!StartDueVisits()) return;
  CountRareBranch("store.checksum_pages_written");
  is_busy_ = true;
  std::ranges::sort(visits_, {}, &Visit::group_index);
  const auto was_visited = [this](const Visit& visit) { return visited_groups_.contains(visit.group_index); };
  if (std::ranges::any_of(visits_, was_visited)) RenewVersion();
  if (visited_groups_.empty()) version_ = versions_.AllocateVersion();
  unreadable_page_count_ = unreadable_log_size_ = 0;
  for (const auto& [first_block, page] : retained_pages_) {
    if (page.log_size == 0 ||
        std::ranges::binary_search(visits_, first_block / kBlocksPerSweepGroup, {}, &Visit::group_index))
      continue;
    ++unreadable_page_count_;
    unreadable_log_size_ += page.log_size;
  }
  for (Visit& visit : visits_) {
    visited_groups_.insert(visit.group_index);
    PlanUpdates(visit);
  }
  StartUpdates();
}

bool ChecksumSweep::StartDueVisits() {
  if (changes_.queue().empty()) return false;
  const double memory_ratio = GetMemoryFillRatio();
  double excess_size = memory_ratio < kEarlyVisitMemoryRatio
                           ? 0
                           : (memory_ratio - kTargetMemoryRatio) * context_.GetMemoryCapacity();
  const uint64_t clock = changes_.GetClock();
  earliest_deadline_ = changes_.queue().begin()->first;
  for (size_t page_count = 0; !changes_.queue().empty() && page_count < kMaxPagesPerStep;) {
    const auto [deadline, group_index] = *changes_.queue().begin();
    if (deadline > clock && !on_sealed_ && excess_size <= 0) break;
    excess_size -= changes_.GetGroupMemorySize(group_index);
    pages_.CombineOverrides(group_index * kBlocksPerSweepGroup, (group_index + 1) * kBlocksPerSweepGroup);
    page_count += changes_.changed_page_count() + 1;
    visits_.push_back({group_index, changes_.StartVisit(group_index)});
    page_count -= changes_.changed_page_count();
  }
  return !visits_.empty();
}

// A sector page can also take the overrides of its blocks.
void ChecksumSweep::PlanUpdates(Visit& visit) {
  const uint64_t end_block = (visit.group_index + 1) * kBlocksPerSweepGroup;
  const uint64_t first_unconverted_block = pages_.converted_page_count() * kBlocksPerBlockPage;
  const size_t first_update_index = updates_.size();
  std::span<const BlockChange> changes = visit.changes;
  for (uint64_t block = end_block - kBlocksPerSweepGroup; block < end_block;) {
    const auto overrides =
        changes_.SelectOverrides(std::clamp(first_unconverted_block, block, end_block), end_block);
    block = std::min(changes.empty() ? end_block : changes.front().block,
                     overrides.empty() ? end_block : overrides.begin()->first);
    if (block == end_block) break;
    const std::optional<StoredPage> page = pages_.FindStoredPage(block);
    block = page ? page->GetEndBlock() : block + 1;
    const size_t count = std::ranges::lower_bound(changes, block, {}, &BlockChange::block) - changes.begin();
    if (page) AddUpdate(*page, changes.first(count), /*may_fill_gap=*/updates_.size() > first_update_index);
    changes = changes.subspan(count);
  }
  visit.end_update_index = updates_.size();
}

void ChecksumSweep::AddUpdate(const StoredPage& page, std::span<const BlockChange> changes,
                              bool may_fill_gap) {
  if (may_fill_gap && !page.is_sector_page) {
    StoredPage gap = updates_.back().page;
    const uint64_t distance = page.slot - gap.slot;
    const bool fills_gap = distance <= kMaxGapPageCount + 1 &&
                           page.first_block - gap.first_block == distance * kBlocksPerBlockPage;
    while (fills_gap && gap.slot + 1 < page.slot) {
      gap = {gap.slot + 1, gap.GetEndBlock()};
      if (pages_.FindStoredPage(gap.first_block) == gap) updates_.push_back({.page = gap, .is_gap = true});
    }
  }
  updates_.push_back({page, changes});
}

// A page may get changes that no checkpoint has logged. Those are in the journal, so replay repeats them.
void ChecksumSweep::StartUpdates() {
  std::vector<uint64_t> offsets;
  for (const PageUpdate& update : updates_) offsets.push_back(context_.area.GetSlotOffset(update.page.slot));
  unwritten_page_count_ = updates_.size();
  confirmed_page_count_ = 0;
  BlockUpdater updater;
  updater.needs_read = [this](size_t index) {
    PageChecksums words{};
    CopyKnownEntries(updates_[index], words);
    return HasUnknownChecksum(words);
  };
  updater.update_block = [this](size_t index, std::span<uint8_t> bytes) {
    --unwritten_page_count_;
    updates_[index].result = UpdateStoredPage(updates_[index], bytes);
    return updates_[index].result == PageResult::kWritten;
  };
  updater.await_flush = [this](Task task) { AwaitFlush(std::move(task)); };
  updater.confirm_block = [this](size_t index) {
    versions_.SetVersion(updates_[index].page.slot, version_);
    updates_[index].result = PageResult::kConfirmed;
    ++confirmed_page_count_;
  };
  auto write_versions = [this] {
    versions_.WriteDirtyBlocks(context_.cache.GetMaxConcurrency(), [this] { FinishStep(); });
  };
  // The flush keeps a step without pages from finishing inside its caller.
  if (offsets.empty()) return AwaitFlush(write_versions);
  UpdateBlocks(
      context_.disk, offsets, [this] { return GetConcurrency(); }, std::move(updater), write_versions);
}

void ChecksumSweep::CopyKnownEntries(const PageUpdate& update, PageChecksums& words) {
  const StoredPage& page = update.page;
  const std::span<const BlockEntry> entries = pages_.FindEntries(page.first_block / kBlocksPerBlockPage);
  for (uint64_t block = page.first_block; !entries.empty() && block < page.GetEndBlock(); ++block) {
    const BlockEntry entry = entries[block % kBlocksPerBlockPage];
    if (entry.IsKnown() && entry != context_.codec.LoadEntry(page, words, block) &&
        (!page.is_sector_page || changes_.FindOverride(block) == nullptr))
      context_.codec.StoreEntry(page, words, block, entry);
  }
  for (const BlockChange& change : update.changes)
    context_.codec.StoreEntry(page, words, change.block, change.entry);
}

void ChecksumSweep::StoreOverrides(PageUpdate& update, PageChecksums& words) {
  const StoredPage& page = update.page;
  for (auto& [block, sector_override] : changes_.SelectOverrides(page.first_block, page.GetEndBlock())) {
    const std::span<SectorChecksum> stored_checksums = page.SelectWords(words, block);
    pages_.AdoptSectorChecksums(block, stored_checksums);
    if (HasUnknownChecksum(sector_override.checksums) || changes_.FindEntry(block).IsKnown()) continue;
    std::ranges::copy(sector_override.checksums, stored_checksums.begin());
    update.stored_overrides.emplace_back(block, sector_override.checksums);
  }
}

// An unreadable page is overwritten only once no valid data depends on it.
ChecksumSweep::PageResult ChecksumSweep::UpdateStoredPage(PageUpdate& update, std::span<uint8_t> bytes) {
  const StoredPage& page = update.page;
  if (!page.is_sector_page && !pages_.IsSlotReleased(page.slot)) return PageResult::kSkipped;
  const bool is_unreadable = context_.device.poison().IsUnreadable(bytes);
  const PageVersion min_version = versions_.GetVersion(page.slot);
  auto [is_outdated, stored_inheritance] = pages_.DecodeStoredPage(page, min_version, bytes);
  if (is_unreadable) stored_inheritance = {stored_inheritance.sectors.set(), min_version};
  if (update.is_gap && (is_outdated || stored_inheritance.sectors.any())) return PageResult::kSkipped;
  PageChecksums& words = ViewPageChecksums(bytes);
  CopyKnownEntries(update, words);
  if (page.is_sector_page) StoreOverrides(update, words);
  PageInheritance inheritance{.min_version = stored_inheritance.min_version};
  std::vector<ByteRange> inherited_ranges;
  for (uint64_t block = page.first_block; stored_inheritance.sectors.any() && block < page.GetEndBlock();
       ++block) {
    const size_t sector = (block - page.first_block) * page.GetWordsPerBlock() / kChecksumsPerSector;
    if (!HasUnknownChecksum(page.SelectWords(words, block)) || !stored_inheritance.sectors[sector] ||
        !context_.IsBlockValid(block))
      continue;
    inheritance.sectors[sector] = true;
    AppendRange(inherited_ranges, context_.GetBlockRange(block));
  }
  if (inherited_ranges.empty()) {
    inherited_ranges_.erase(page.first_block);
  } else {
    if (is_unreadable && !DivertUnreadablePage(update)) return PageResult::kUnreadable;
    inherited_ranges_[page.first_block] = std::move(inherited_ranges);
  }
  context_.codec.EncodePage(page, version_, inheritance, words);
  return PageResult::kWritten;
}

bool ChecksumSweep::DivertUnreadablePage(const PageUpdate& update) {
  const uint64_t size = unreadable_log_size_ + GetLogSize(update.changes);
  const bool can_retain = unreadable_page_count_ < kMaxRetainedPageCount &&
                          size <= kMaxRetainedLogRatio * context_.area.GetLogBlockCount() * kBlockSize;
  if (!can_retain && context_.device.DivertBlock(context_.area.GetSlotOffset(update.page.slot))) {
    CountRareBranch("store.checksum_page_diverted");
    return true;
  }
  ++unreadable_page_count_;
  unreadable_log_size_ = size;
  return false;
}

void ChecksumSweep::RecordResult(const PageUpdate& update, std::vector<BlockChange>& retained_changes) {
  if (update.result == PageResult::kConfirmed) {
    for (const auto& [block, checksums] : update.stored_overrides) {
      SectorOverride* sector_override = changes_.FindOverride(block);
      if (sector_override != nullptr && sector_override->checksums == checksums &&
          !changes_.FindEntry(block).IsKnown())
        sector_override->is_logged = false;
    }
    return;
  }
  std::ranges::copy(update.changes, std::back_inserter(retained_changes));
  if (update.is_gap || update.result == PageResult::kSkipped) return;
  const bool is_unreadable = update.result == PageResult::kUnreadable;
  RetainedPage& retained_page = retained_pages_[update.page.first_block];
  retained_page.log_size = is_unreadable ? GetLogSize(update.changes) : 0;
  for (uint64_t block = update.page.first_block; block < update.page.GetEndBlock(); ++block) {
    if (changes_.FindEntry(block).IsKnown() != is_unreadable)
      AppendRange(retained_page.suspect_ranges, context_.GetBlockRange(block));
  }
}

void ChecksumSweep::FinishStep() {
  size_t update_index = 0;
  for (const Visit& visit : visits_) {
    EraseKeys(retained_pages_, visit.group_index * kBlocksPerSweepGroup,
              (visit.group_index + 1) * kBlocksPerSweepGroup);
    std::vector<BlockChange> retained_changes;
    while (update_index < visit.end_update_index) RecordResult(updates_[update_index++], retained_changes);
    pages_.ApplyChanges(visit.changes);
    lap_retained_size_ += changes_.FinishVisit(visit.group_index, retained_changes);
  }
  visits_.clear();
  updates_ = {};
  if (!lap_cursor_ || changes_.GetFirstCursor() < *lap_cursor_) return Resume();
  lap_cursor_.reset();
  // Whether the retained changes alone would need another lap.
  if (log_.CanSeal() || lap_retained_size_ + kBlockSize < log_.GetFreeSize()) return Resume();
  const absl::Status error = absl::InternalError(fmt::format(
      "page_count={} checksum pages are unreadable or lose their writes", retained_pages_.size()));
  context_.disk.ReportError(unreadable_page_count_ > 0 ? MarkSpareExhaustion(error) : error,
                            [this] { Resume(); });
}

void ChecksumSweep::Resume() {
  is_busy_ = false;
  if (on_sealed_) SealLog(std::exchange(on_sealed_, nullptr));
  if (waiting_job_) RunExclusiveJob(std::exchange(waiting_job_, nullptr));
  on_changed_();
}

void ChecksumSweep::SealLog(Task on_sealed) {
  if (log_.CanSeal()) {
    lap_cursor_.reset();
    log_.SealBlocks();
    return on_sealed();
  }
  on_sealed_ = std::move(on_sealed);
  if (!lap_cursor_) {
    log_.CloseBlock();
    lap_cursor_ = log_.GetEndCursor();
    lap_retained_size_ = 0;
  }
  StartStepIfDue();
}

std::vector<ByteRange> ChecksumSweep::ListSuspectRanges() const {
  std::vector<ByteRange> ranges;
  for (const auto& [first_block, page] : retained_pages_)
    std::ranges::copy(page.suspect_ranges, std::back_inserter(ranges));
  for (const auto& [first_block, page_ranges] : inherited_ranges_)
    std::ranges::copy(page_ranges, std::back_inserter(ranges));
  return ranges;
}

void ChecksumSweep::RetryRetainedPages() {
  absl::erase_if(inherited_ranges_, [this](const auto& entry) {
    return std::ranges::none_of(entry.second,
                                [this](ByteRange range) { return context_.HasValidData(range); });
  });
  absl::erase_if(retained_pages_, [this](const auto& entry) {
    return !changes_.HasGroup(entry.first / kBlocksPerSweepGroup);
  });
  for (const auto& [first_block, page] : retained_pages_)
    changes_.ExpediteGroup(first_block / kBlocksPerSweepGroup);
  for (const auto& [first_block, ranges] : inherited_ranges_)
    changes_.ExpediteGroup(first_block / kBlocksPerSweepGroup);
  StartStepIfDue();
}

void ChecksumSweep::ForgetSectorPages(uint64_t first_block, uint64_t end_block) {
  EraseKeys(retained_pages_, first_block, end_block);
  EraseKeys(inherited_ranges_, first_block, end_block);
}

}  // namespace sidewinder
