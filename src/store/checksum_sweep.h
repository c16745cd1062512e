#pragma once

#include "absl/container/flat_hash_set.h"
#include "store/block_io.h"
#include "store/checksum_page_cache.h"

namespace sidewinder {

// Moves changes from memory and the log to the pages of the checksum table, beside checkpoints. Each step
// visits the groups that are due: it reads their changed pages, writes, flushes and reads them back, and
// stores their versions. A page that is unreadable or loses its write retains its changes. If those of the
// unreadable pages grow too large, further ones move to spare blocks; see PageInheritance.
class ChecksumSweep {
 public:
  ChecksumSweep(EventLoop& loop, const ChecksumContext& context, ChecksumLog& log, ChecksumChanges& changes,
                PageVersionTable& versions, ChecksumPageCache& pages, Task on_changed);

  void StartStepIfDue();
  // True if changes must wait for the sweep or for a checkpoint. The limits rise as a step progresses.
  bool IsFull() const;
  // `on_sealed` runs inside the call, unless the log needs visits first.
  void SealLog(Task on_sealed);
  size_t GetAwaitedPageCount() const { return on_sealed_ ? unwritten_page_count_ : 0; }
  // Runs `job` between two steps, and no step until it runs its argument. One at a time.
  void RunExclusiveJob(absl::AnyInvocable<void(Task)> job);
  void RenewVersion() { visited_groups_.clear(); }  // The next step allocates one.

  // The data whose entries the last visit of their page could not read, or could not store.
  std::vector<ByteRange> ListSuspectRanges() const;
  void RetryRetainedPages();
  void ForgetSectorPages(uint64_t first_block, uint64_t end_block);  // They have been converted.

 private:
  enum class PageResult : uint8_t { kSkipped, kUnreadable, kWritten, kConfirmed };
  struct PageUpdate {
    StoredPage page;
    std::span<const BlockChange> changes;
    bool is_gap = false;  // It only joins the transfers of its neighbours.
    PageResult result = PageResult::kSkipped;
    std::vector<std::pair<uint64_t, BlockChecksums>> stored_overrides;  // By block.
  };
  struct Visit {
    uint64_t group_index = 0;
    std::vector<BlockChange> changes;
    size_t end_update_index = 0;  // In `updates_`.
  };
  struct RetainedPage {
    std::vector<ByteRange> suspect_ranges;
    uint64_t log_size = 0;  // Of its changes, if it is unreadable.
  };

  double GetMemoryFillRatio() const;
  double GetProgress() const;  // Of the running step, from 0 to 1.
  // From 0 to 1. It rises only as far as the sweep needs to keep up, and is 1 before IsFull makes writes
  // wait.
  double GetUrgency() const;
  size_t GetConcurrency() const;
  void AwaitFlush(Task task);
  void ExpediteFlushIfUrgent();

  // The parts of a step, in order.
  bool StartDueVisits();
  void PlanUpdates(Visit& visit);
  void AddUpdate(const StoredPage& page, std::span<const BlockChange> changes, bool may_fill_gap);
  void StartUpdates();
  void CopyKnownEntries(const PageUpdate& update, PageChecksums& words);
  void StoreOverrides(PageUpdate& update, PageChecksums& words);
  PageResult UpdateStoredPage(PageUpdate& update, std::span<uint8_t> bytes);
  bool DivertUnreadablePage(const PageUpdate& update);  // False if the page is to retain its changes.
  void RecordResult(const PageUpdate& update, std::vector<BlockChange>& retained_changes);
  void FinishStep();
  void Resume();

  const ChecksumContext& context_;
  ChecksumLog& log_;
  ChecksumChanges& changes_;
  PageVersionTable& versions_;
  ChecksumPageCache& pages_;
  Task on_changed_;
  Timer flush_timer_;
  size_t flush_waiter_count_ = 0;
  bool is_busy_ = false;
  absl::AnyInvocable<void(Task)> waiting_job_;

  // Steps share a version until a group is visited again.
  PageVersion version_ = 0;
  absl::flat_hash_set<uint64_t> visited_groups_;

  // The running step.
  std::vector<Visit> visits_;
  std::vector<PageUpdate> updates_;
  uint64_t earliest_deadline_ = 0;
  size_t unwritten_page_count_ = 0;
  size_t confirmed_page_count_ = 0;
  // All unreadable pages that retain their changes, and the bytes that those take in the log.
  size_t unreadable_page_count_ = 0;
  uint64_t unreadable_log_size_ = 0;

  // While a seal waits, the sweep visits all groups in laps.
  Task on_sealed_;
  std::optional<uint64_t> lap_cursor_;  // The end of the log at the start of the lap.
  uint64_t lap_retained_size_ = 0;

  // Both are by the first block of a page.
  absl::btree_map<uint64_t, RetainedPage> retained_pages_;
  // The valid data whose entries are only in an original block that was unreadable.
  absl::btree_map<uint64_t, std::vector<ByteRange>> inherited_ranges_;
};

}  // namespace sidewinder
