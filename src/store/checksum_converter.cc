#include "store/checksum_converter.h"

#include "base/coverage.h"
#include "spdlog/spdlog.h"
#include "store/ranges.h"

namespace sidewinder {
namespace {

constexpr size_t kMaxConvertedPagesPerStep = 256;
constexpr uint64_t kMaxScannedPagesPerStep = 4096;  // Most of them have no data.
// The sweep waits for a step, so that takes few rounds of reads even if the data is sparse.
constexpr size_t kMaxRunsPerStep = 16;
constexpr size_t kConversionConcurrency = 4;
// A step is followed by a pause of this multiple of its duration, so the conversion takes a tenth of the
// time.
constexpr int kConversionPauseFactor = 9;
constexpr Duration kMinConversionPause = 10ms;
constexpr Duration kMaxConversionPause = 30s;
constexpr Duration kConversionRetryInterval = 5s;

}  // namespace

void ChecksumConverter::ScheduleStep(Duration delay) {
  if (is_running_ || timer_.IsPending() || !context_.area.IsAllocated() ||
      pages_.converted_page_count() == context_.area.GetBlockPageCount())
    return;
  timer_.Start(delay, [this] {
    const std::optional<uint64_t> slot = context_.area.FindBlockPageSlot(pages_.converted_page_count());
    if (slot && !pages_.IsSlotReleased(*slot) && pages_.released_page_count() < pages_.converted_page_count())
      return;
    is_running_ = true;
    sweep_.RunExclusiveJob([this](Task on_finished) {
      on_step_finished_ = std::move(on_finished);
      start_time_ = loop_.GetTime();
      ChoosePages();
      LoadSectorPages();
    });
  });
}

void ChecksumConverter::ChoosePages() {
  const uint64_t first_page = pages_.converted_page_count();
  const uint64_t limit = std::min(first_page + kMaxScannedPagesPerStep, context_.area.GetBlockPageCount());
  size_t run_count = 0;
  for (end_page_ = first_page; end_page_ < limit && page_indexes_.size() < kMaxConvertedPagesPerStep &&
                               run_count < kMaxRunsPerStep;) {
    const std::optional<uint64_t> slot = context_.area.FindBlockPageSlot(end_page_);
    const bool lacks_slot = slot && !pages_.IsSlotReleased(*slot);
    if (lacks_slot && end_page_ > first_page) return;
    const uint64_t page_index = end_page_++;
    if (context_.HasValidData(
            {context_.data_offset + page_index * kDataSizePerBlockPage, kDataSizePerBlockPage})) {
      page_indexes_.push_back(page_index);
      pages_.PinPage(page_index);
      const uint64_t end_quarter =
          std::min(end_page_ * kSectorPagesPerBlockPage, context_.area.GetSectorPageCount());
      for (uint64_t quarter = page_index * kSectorPagesPerBlockPage; quarter < end_quarter; ++quarter) {
        if (pages_.IsQuarterLoaded(quarter)) continue;
        run_count += quarter_indexes_.empty() || quarter_indexes_.back() + 1 != quarter;
        quarter_indexes_.push_back(quarter);
      }
    }
    if (lacks_slot) return;
  }
}

void ChecksumConverter::LoadSectorPages() {
  std::vector<uint64_t> offsets;
  for (const uint64_t quarter : quarter_indexes_) offsets.push_back(context_.area.GetSlotOffset(quarter));
  const auto finish_load = [this, pending_count = std::make_shared<size_t>(offsets.size() + 1)] {
    if (--*pending_count > 0) return;
    ExcludeUnreadablePages();
    WriteBlockPages();
  };
  auto merge_page = [this, finish_load](size_t index, const Buffer& bytes) {
    const uint64_t quarter = quarter_indexes_[index];
    pages_.MergeStoredPage(pages_.FindStoredPage(quarter * kBlocksPerSectorPage).value(),
                           versions_.GetVersion(quarter), bytes, TrafficClass::kMetadata,
                           [this, quarter, finish_load](bool is_readable) {
                             if (!is_readable) unreadable_quarters_.insert(quarter);
                             finish_load();
                           });
  };
  ReadBlocks(context_.disk, offsets, kConversionConcurrency, merge_page, finish_load);
}

void ChecksumConverter::ExcludeUnreadablePages() {
  suspect_ranges_.clear();
  for (const uint64_t quarter : unreadable_quarters_) {
    for (uint64_t block = quarter * kBlocksPerSectorPage; block < (quarter + 1) * kBlocksPerSectorPage;
         ++block) {
      if (!context_.IsBlockVerified(block) || pages_.HasChecksums(block)) continue;
      AppendRange(suspect_ranges_, context_.GetBlockRange(block));
      end_page_ = std::min(end_page_, block / kBlocksPerBlockPage);
    }
  }
  has_failed_ = !suspect_ranges_.empty();
  if (has_failed_) CountRareBranch("store.conversion_paused");
}

void ChecksumConverter::LogFirstPage() {
  const uint64_t first_block = page_indexes_.front() * kBlocksPerBlockPage;
  const uint64_t end_block = first_block + kBlocksPerBlockPage;
  std::vector<BlockChange> changes;
  for (uint64_t block = first_block; block < end_block; ++block) {
    const BlockEntry entry = pages_.FindEntry(block);
    if (entry.IsKnown() && context_.IsBlockValid(block) && !changes_.FindEntry(block).IsKnown())
      changes.push_back({block, entry});
  }
  changes_.SetChangesBelowOverrides(changes, first_block, end_block);
}

void ChecksumConverter::WriteBlockPages() {
  const auto block_pages = std::make_shared<std::vector<StoredPage>>();
  std::vector<uint64_t> offsets;
  for (const uint64_t page_index : page_indexes_) {
    if (page_index >= end_page_) break;
    const uint64_t slot = context_.area.FindBlockPageSlot(page_index).value();
    if (!pages_.IsSlotReleased(slot)) {
      LogFirstPage();
      break;
    }
    block_pages->push_back({slot, page_index * kBlocksPerBlockPage});
    offsets.push_back(context_.area.GetSlotOffset(slot));
  }
  if (offsets.empty()) return FinishStep();
  const PageVersion version = versions_.AllocateVersion();
  const auto is_confirmed = std::make_shared<std::vector<bool>>(offsets.size());
  BlockUpdater updater;
  updater.needs_read = [](size_t) { return false; };
  updater.update_block = [this, block_pages, version](size_t index, std::span<uint8_t> bytes) {
    std::ranges::copy(pages_.FindEntries(page_indexes_[index]), reinterpret_cast<BlockEntry*>(bytes.data()));
    context_.codec.EncodePage((*block_pages)[index], version, {}, ViewPageChecksums(bytes));
    return true;
  };
  updater.await_flush = [this](Task task) {
    context_.cache.AwaitFlush(std::move(task));
    context_.cache.ExpediteFlush();
  };
  updater.confirm_block = [this, block_pages, is_confirmed, version](size_t index) {
    versions_.SetVersion((*block_pages)[index].slot, version);
    (*is_confirmed)[index] = true;
  };
  auto write_versions = [this, is_confirmed] {
    const size_t confirmed_count = std::ranges::find(*is_confirmed, false) - is_confirmed->begin();
    if (confirmed_count < is_confirmed->size()) {
      end_page_ = page_indexes_[confirmed_count];
      has_failed_ = true;
    }
    versions_.WriteDirtyBlocks(kConversionConcurrency, [this] { FinishStep(); });
  };
  UpdateBlocks(
      context_.disk, offsets, [] { return kConversionConcurrency; }, std::move(updater), write_versions);
}

// No mount can derive an override from a block page, so the log takes those that remain.
void ChecksumConverter::FinishStep() {
  for (const uint64_t page_index : std::exchange(page_indexes_, {})) {
    pages_.UnpinPage(page_index);
    if (std::ranges::binary_search(quarter_indexes_, page_index, {},
                                   [](uint64_t quarter) { return quarter / kSectorPagesPerBlockPage; }))
      pages_.EvictPage(page_index);
  }
  quarter_indexes_.clear();
  unreadable_quarters_.clear();
  const uint64_t first_block = pages_.converted_page_count() * kBlocksPerBlockPage;
  const uint64_t end_block = end_page_ * kBlocksPerBlockPage;
  pages_.SetConvertedPageCount(end_page_);
  pages_.CombineOverrides(first_block, end_block);
  for (const auto& [block, sector_override] : changes_.SelectOverrides(first_block, end_block))
    changes_.LogOverride(block);
  sweep_.ForgetSectorPages(first_block, end_block);
  CountRareBranch("store.checksum_pages_converted");
  if (end_page_ == context_.area.GetBlockPageCount())
    spdlog::info("converted a checksum table to format 5: page_count={}", end_page_);
  is_running_ = false;
  const Duration pause = std::clamp(kConversionPauseFactor * (loop_.GetTime() - start_time_),
                                    kMinConversionPause, kMaxConversionPause);
  ScheduleStep(has_failed_ ? std::max(pause, kConversionRetryInterval) : pause);
  std::exchange(on_step_finished_, nullptr)();
}

}  // namespace sidewinder
