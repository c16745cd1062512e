#pragma once

#include <bitset>
#include <deque>
#include <vector>

#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "store/bad_block_disk.h"
#include "store/cached_runs.h"
#include "store/retrying_disk.h"

namespace sidewinder {

// Holds data that is durable in the journal until it has been written in place, oldest first, and flushed.
// A block has at most one disk operation in flight, so the disk cannot reorder its versions. The capacity
// bounds the unwritten blocks. The cache flushes the disk by itself to drop the written ones, since a
// checkpoint takes seconds on a slow disk.
//
// A partly written block whose other sectors are unreadable is not written back. It is retained: checkpoints
// store its sectors instead of waiting for it. Beyond `max_retained_count`, the device preserves the block.
//
// Ranges are disk ranges. Write-back concurrency grows with the backlog: it leaves a fast or busy disk to
// guest requests, and still keeps up with them on a disk with high latency.
class WriteBackCache {
 public:
  struct Client {
    absl::AnyInvocable<size_t() const> count_outstanding_writes = [] { return 0; };
    // From 0 to 1. Journal space too is only freed by write-back.
    absl::AnyInvocable<double() const> get_journal_fill_ratio = [] { return 0.0; };
  };

  WriteBackCache(RetryingDisk& disk, BadBlockDisk& device, uint64_t capacity_bytes,
                 size_t max_retained_count);

  void SetClient(Client client) { client_ = std::move(client); }
  bool IsFull() const { return unwritten_block_count_ >= capacity_block_count_; }

  // Neither call starts any I/O. For data, `range` lies in one block group, and `blocks` starts with the
  // blocks that it touches.
  void InsertData(ByteRange range, const Buffer& blocks);
  void InsertZeroes(ByteRange range);
  // Drops the data of a block-aligned range that need not reach the disk any more.
  void DiscardRange(ByteRange range);

  // Calls `visit` with the range and the data of each run of cached sectors in the blocks that `range`
  // touches.
  void ForEachCachedRange(ByteRange range, absl::FunctionRef<void(ByteRange, const uint8_t*)> visit) const;

  // A locked range is not written back. It must be idle: no block is cached or locked.
  bool IsRangeIdle(ByteRange range) const;
  bool IsBlockLocked(uint64_t offset) const;
  void LockRange(ByteRange range);
  void UnlockRange(ByteRange range);

  // Keeping up never takes more than a read and a write per outstanding write. So the client's limit on its
  // requests also limits the queue at the device.
  size_t GetMaxConcurrency() const;
  // Starts the writes and the flush that the backlog calls for.
  void StartWriteBack();
  // Makes the next StartWriteBack start whatever the backlog.
  void ExpediteWriteBack() { is_writing_back_ = true; }
  uint64_t GetUnwrittenSize() const { return unwritten_block_count_ * kBlockSize; }
  // Makes the next FlushDisk wait until everything inserted so far has been written or discarded.
  void StartDrain(size_t min_concurrency);
  size_t GetUndrainedBlockCount() const { return undrained_block_count_; }
  // Flushes the disk after the drain. Reports kCacheLost if any flush has failed since the last report. The
  // cache then drains again, and the caller must repeat its own volatile writes and this call. One at a time.
  void FlushDisk(FlushCallback callback);
  // Runs `task` after a flush that starts after the call, and may have lost the disk's cache. Drains nothing.
  void AwaitFlush(Task task);

  // A block stays retained until it leaves the cache.
  const absl::btree_set<uint64_t>& retained_offsets() const { return retained_offsets_; }
  // The retained blocks that still lack sectors.
  std::vector<ByteRange> ListUnreadableBlocks() const;
  void RetryUnreadableBlocks();

 private:
  // Each mask has one bit per block.
  struct Group {
    uint64_t GetUnwrittenMask() const { return dirty_mask | busy_mask; }
    uint64_t GetWrittenMask() const { return runs.cached_mask() & ~GetUnwrittenMask(); }
    uint64_t GetReadyMask() const { return dirty_mask & ~busy_mask & ~locked_mask & ~unreadable_mask; }
    uint64_t GetIncompleteMask() const { return dirty_mask & runs.partial_mask(); }
    uint64_t GetUndrainedMask() const { return undrained_dirty_mask | undrained_busy_mask; }

    uint64_t dirty_mask = 0;  // The data is newer than what was last sent to the disk.
    uint64_t busy_mask = 0;   // A disk operation is in flight.
    uint64_t locked_mask = 0;
    uint64_t unreadable_mask = 0;  // Retained, and waiting for RetryUnreadableBlocks.
    // The parts of `dirty_mask` and `busy_mask` that the drain waits for.
    uint64_t undrained_dirty_mask = 0;
    uint64_t undrained_busy_mask = 0;
    uint64_t flushing_mask = 0;  // Written before the flush in flight started.
    uint32_t queue_entry_count = 0;
    CachedRuns runs;
    // Sectors that were read from the disk to complete a block. Nothing has verified them, so reads bypass
    // them.
    std::bitset<kBlockGroupSize / kSectorSize> unverified_sectors;
  };
  // One pass over a group in ascending order, so that a hot group cannot stay at the front of the queue.
  struct QueueEntry {
    uint64_t group_offset = 0;
    uint64_t remaining_mask = ~uint64_t{0};
  };

  // Calls `update` with the group that holds `offset`, and then brings the counts and the queue up to date.
  // `update` must not call it again.
  template <typename Update>
  void UpdateGroup(uint64_t offset, Update update);
  void AddToCounts(const Group& group, int sign);
  // Queues the group first if the drain waits for a block of `mask`.
  void PrioritizeUndrained(Group& group, uint64_t offset, uint64_t mask);

  size_t GetConcurrency() const;
  void StartNextOperation();
  void WriteBlocks(Group& group, ByteRange range);
  void ReadMissingSectors(uint64_t offset);
  bool CanRetainBlock(uint64_t offset) const;
  void RetainBlock(uint64_t offset);
  void FinishOperation(ByteRange range);
  void ForgetRetainedBlocks(ByteRange range);

  void StartFlushIfDue();
  void EraseFlushedBlocks(const std::vector<uint64_t>& group_offsets);
  void RewriteBlocks();

  RetryingDisk& disk_;
  BadBlockDisk& device_;
  const size_t capacity_block_count_;
  const size_t max_retained_count_;
  Client client_;

  absl::flat_hash_map<uint64_t, Group> groups_;  // By offset.
  size_t unwritten_block_count_ = 0;
  size_t written_block_count_ = 0;
  size_t undrained_block_count_ = 0;
  absl::btree_set<uint64_t> retained_offsets_;
  uint64_t last_retried_offset_ = 0;

  std::deque<QueueEntry> queue_;  // Has an entry for each group with a ready block.
  size_t in_flight_count_ = 0;
  size_t min_concurrency_ = 0;
  bool is_writing_back_ = false;

  std::vector<uint64_t> written_group_offsets_;  // Of the blocks written since the last flush started.
  bool is_flushing_ = false;  // Flushes never overlap, since a success must not precede news of a failure.
  FlushCallback on_flushed_;  // Of a FlushDisk whose flush has not started.
  std::vector<Task> flush_waiters_;  // Likewise of AwaitFlush.
  FlushResult unreported_result_ = FlushResult::kDurable;
};

}  // namespace sidewinder
