#pragma once

#include <bitset>
#include <deque>
#include <vector>

#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "store/cached_runs.h"
#include "store/retrying_disk.h"

namespace sidewinder {

// Holds data that is durable in the journal until it has been written in place, oldest first, and flushed.
// A block has at most one disk operation in flight, so the disk cannot reorder its versions. The capacity
// bounds the unwritten blocks. The cache flushes the disk by itself to drop the written ones, since a
// checkpoint takes seconds on a slow disk.
//
// A partly written block is completed first. If that is impossible, it is retained: checkpoints store its
// sectors instead of waiting for it. A complete split block is held until a checkpoint releases it. So are
// the whole blocks of its group, which lets a misaligned write reach the disk in one operation.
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

  class BlockCompleter {
   public:
    // Passes the blocks at `offsets`, which are sorted and lie in one block group, to CompleteBlock or
    // RetainBlock. The cache asks again for any other. `on_finished` may run inside the call.
    virtual void CompleteBlocks(std::vector<uint64_t> offsets, Task on_finished) = 0;
    // The write of the split blocks in `range` has started, which ends their split.
    virtual void HandleSplitWrite(ByteRange range) = 0;

   protected:
    ~BlockCompleter() = default;
  };

  struct BlockCounts {
    size_t unwritten = 0;
    size_t written = 0;
    size_t split_or_held = 0;
    size_t held = 0;
    size_t undrained = 0;
    // Subsets of the undrained blocks.
    size_t drainable = 0;  // They progress without a release.
    size_t unstarted = 0;  // Those of them whose write has not started.
    size_t undrained_split = 0;
    size_t undrained_incomplete = 0;
  };

  WriteBackCache(RetryingDisk& disk, uint64_t capacity_bytes, size_t max_retained_count);

  // Required before the first insertion.
  void SetCompleter(BlockCompleter& completer) { completer_ = &completer; }
  void SetClient(Client client) { client_ = std::move(client); }
  bool IsFull() const { return counts_.unwritten >= capacity_block_count_ + extra_block_count_; }
  // Only a checkpoint frees held blocks, so each of its other steps lends a full cache some capacity. Their
  // writes take it back.
  void RecordCheckpointStep();
  const BlockCounts& GetBlockCounts() const { return counts_; }

  // Starts no I/O. `range` lies in one block group, and `blocks` starts with the blocks that it touches. Of
  // those, exactly the ones in `split_mask` are split afterwards.
  void InsertData(ByteRange range, const Buffer& blocks, uint64_t split_mask);
  // Drops the data of a block-aligned range that need not reach the disk any more.
  void DiscardRange(ByteRange range);

  // Calls `visit` with the range and the data of each run of cached sectors in the blocks that `range`
  // touches.
  void ForEachCachedRange(ByteRange range, absl::FunctionRef<void(ByteRange, const uint8_t*)> visit) const;

  // A locked range is not written back. It must be idle: no block is cached, busy or locked.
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
  uint64_t GetUnwrittenSize() const { return counts_.unwritten * kBlockSize; }
  // Makes everything inserted so far undrained, until it has been written, retained or discarded.
  void StartDrain(size_t min_concurrency);
  // Runs `task`, possibly inside the call, once each undrained block is held or being written. One at a time.
  void AwaitDrain(Task task);
  // Flushes the disk once each undrained block is held. Reports kCacheLost if any flush has failed since the
  // last report. The cache then drains again, and the caller must repeat its own volatile writes and this
  // call. One at a time. Without `awaits_drain`, it waits for no block.
  void FlushDisk(FlushCallback callback, bool awaits_drain = true);
  // True if no block was undrained when the flush of the last FlushDisk started.
  bool HasFlushedDrain() const { return has_flushed_drain_; }
  // Runs `task` after a flush that starts after the call, and may have lost the disk's cache. Drains nothing.
  // It waits for the next flush of write-back or of a checkpoint, unless ExpediteFlush is called.
  void AwaitFlush(Task task) { flush_waiters_.push_back(std::move(task)); }
  void ExpediteFlush();

  // Calls `visit` with the offset of each held block of a cached group, and with whether that block is both
  // split and undrained.
  void ForEachHeldBlock(uint64_t group_offset, absl::FunctionRef<void(uint64_t, bool)> visit) const;
  // Adds the block at `offset` to the drain. Until HoldReleasedBlocks, it is not held while it is undrained.
  void ReleaseBlock(uint64_t offset);
  void HoldReleasedBlocks();

  // Returns the sectors that the block at `offset` needs before it can be written.
  SectorMask GetMissingSectors(uint64_t offset) const;
  // Takes those sectors from `block`, and keeps and changes that buffer. Reads bypass the ones in
  // `unverified_sectors`.
  void CompleteBlock(uint64_t offset, const Buffer& block, SectorMask unverified_sectors);
  // Returns false if `max_retained_count` other blocks are retained.
  bool RetainBlock(uint64_t offset);
  // A block stays retained until it leaves the cache.
  const absl::btree_set<uint64_t>& retained_offsets() const { return retained_offsets_; }
  // The retained blocks that still lack sectors.
  std::vector<ByteRange> ListUnreadableBlocks() const;
  void RetryUnreadableBlocks();

 private:
  using SectorSet = std::bitset<kBlockGroupSize / kSectorSize>;
  // Each mask has one bit per block.
  struct Group {
    uint64_t GetUsedMask() const { return runs.cached_mask() | busy_mask | locked_mask; }
    uint64_t GetUnwrittenMask() const { return dirty_mask | busy_mask; }
    uint64_t GetWrittenMask() const { return runs.cached_mask() & ~GetUnwrittenMask(); }
    uint64_t GetHeldMask() const;
    uint64_t GetReadyMask() const {
      return dirty_mask & ~(busy_mask | locked_mask | unreadable_mask | GetHeldMask());
    }
    uint64_t GetIncompleteMask() const { return dirty_mask & runs.partial_mask(); }
    uint64_t GetUndrainedMask() const { return undrained_dirty_mask | undrained_busy_mask; }

    uint64_t dirty_mask = 0;  // The data is newer than what was last sent to the disk.
    uint64_t busy_mask = 0;   // A disk operation is in flight.
    uint64_t locked_mask = 0;
    uint64_t split_mask = 0;  // A part of `dirty_mask`.
    uint64_t released_mask = 0;
    uint64_t unreadable_mask = 0;  // Retained, and waiting for RetryUnreadableBlocks.
    // The parts of `dirty_mask` and `busy_mask` that the drain waits for.
    uint64_t undrained_dirty_mask = 0;
    uint64_t undrained_busy_mask = 0;
    uint64_t flushing_mask = 0;  // Written before the flush in flight started.
    uint32_t queue_entry_count = 0;
    CachedRuns runs;
    std::unique_ptr<SectorSet> unverified_sectors;  // See CompleteBlock. Rare.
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

  void LendCapacity(size_t block_count);
  size_t GetConcurrency() const;
  void StartNextOperation();
  void WriteBlocks(Group& group, ByteRange range);
  void FinishOperation(uint64_t group_offset, uint64_t mask);
  void ForgetRetainedBlocks(ByteRange range);

  void StartFlushIfDue();
  void EraseFlushedBlocks(const std::vector<uint64_t>& group_offsets);
  void RewriteBlocks();

  RetryingDisk& disk_;
  const size_t capacity_block_count_;
  const size_t max_retained_count_;
  Client client_;
  BlockCompleter* completer_ = nullptr;

  absl::flat_hash_map<uint64_t, Group> groups_;  // By offset.
  BlockCounts counts_;
  size_t extra_block_count_ = 0;  // See RecordCheckpointStep.
  std::vector<uint64_t> released_group_offsets_;
  absl::btree_set<uint64_t> retained_offsets_;
  uint64_t last_retried_offset_ = 0;

  std::deque<QueueEntry> queue_;  // Has an entry for each group with a ready block.
  size_t in_flight_count_ = 0;
  size_t min_concurrency_ = 0;
  bool is_writing_back_ = false;
  bool is_starting_operations_ = false;
  Task on_drained_;

  std::vector<uint64_t> written_group_offsets_;  // Of the blocks written since the last flush started.
  bool is_flushing_ = false;  // Flushes never overlap, since a success must not precede news of a failure.
  FlushCallback on_flushed_;  // Of a FlushDisk whose flush has not started.
  std::vector<Task> flush_waiters_;  // Likewise of AwaitFlush.
  bool does_flush_await_drain_ = true;
  bool is_flush_expedited_ = false;
  bool has_flushed_drain_ = false;
  FlushResult unreported_result_ = FlushResult::kDurable;
};

}  // namespace sidewinder
