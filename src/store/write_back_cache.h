#pragma once

#include <deque>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "store/retrying_disk.h"

namespace sidewinder {

struct CachedBlock {
  static constexpr uint8_t kAllSectors = 0xff;

  uint64_t offset = 0;
  Buffer data;
  uint8_t sector_mask = 0;  // The sectors of `data` that supersede the disk's.
};

// Holds data that is durable in the journal until it has been written in place, oldest first, and flushed.
// A block has at most one disk operation in flight, so the disk cannot reorder its versions. The capacity
// bounds the unwritten blocks. The journal bounds the written ones, because it is freed only after a flush.
//
// Ranges are disk ranges. Write-back concurrency grows with the backlog: it leaves a fast or busy disk to
// guest requests, and still keeps up with them on a disk with high latency.
class WriteBackCache {
 public:
  struct Client {
    Task on_space_available = [] {};  // Runs whenever IsFull() becomes false through write-back.
    absl::AnyInvocable<size_t() const> count_outstanding_writes = [] { return 0; };
    // From 0 to 1. Journal space too is only freed by write-back.
    absl::AnyInvocable<double() const> get_journal_fill_ratio = [] { return 0.0; };
  };

  WriteBackCache(RetryingDisk& disk, uint64_t capacity_bytes);

  void SetClient(Client client) { client_ = std::move(client); }
  bool IsFull() const { return CountUnwrittenBlocks() >= capacity_block_count_; }

  // `blocks` holds the blocks that `range` touches. Neither call starts any I/O.
  void InsertData(ByteRange range, const Buffer& blocks);
  void InsertZeroes(ByteRange range);
  // Drops the data of a block-aligned range that need not reach the disk any more.
  void DiscardRange(ByteRange range);

  // In order of offset.
  std::vector<CachedBlock> FindBlocks(ByteRange range) const;

  // A locked range is not written back. Locking requires IsRangeIdle: no block is cached or locked.
  bool IsRangeIdle(ByteRange range) const;
  void LockRange(ByteRange range);
  void UnlockRange(ByteRange range);

  // Keeping up never takes more than a read and a write per outstanding write. So the client's limit on its
  // requests also limits the queue at the device.
  size_t GetMaxConcurrency() const;
  // Starts the writes that the backlog calls for.
  void StartWriteBack();
  // Runs `on_drained`, possibly inside this call, once everything inserted so far has been written or
  // discarded. The writes are volatile. One drain at a time.
  void Drain(size_t min_concurrency, Task on_drained);
  // Flushes the disk, and drops the blocks that are durable as a result. If the disk may have lost its cache,
  // writes the blocks again instead, and the caller must flush again. Not during a drain or another flush.
  void FlushDisk(FlushCallback callback);

 private:
  struct Block {
    bool IsWritten() const { return !is_dirty && !is_busy; }

    uint64_t written_flush_count = 0;  // `flush_count_` when IsWritten() became true.
    Buffer data;
    uint8_t sector_mask = 0;
    bool is_dirty = false;  // `data` is newer than what was last sent to the disk.
    bool is_busy = false;   // A disk operation is in flight.
    // `drain_count_` at the oldest insertion that has not reached the disk, and when `is_dirty` was set.
    uint32_t oldest_drain_count = 0;
    uint32_t dirty_drain_count = 0;
  };
  // Bit masks over 64 consecutive blocks, so that a range operation need not look up each block.
  struct Group {
    uint64_t cached_mask = 0;
    uint64_t locked_mask = 0;
  };
  using BlockMap = absl::flat_hash_map<uint64_t, Block>;
  using GroupMap = absl::flat_hash_map<uint64_t, Group>;

  size_t CountUnwrittenBlocks() const { return blocks_.size() - written_block_count_; }
  void EraseFlushedBlocks();
  void RewriteBlocks(Task on_written);
  void InsertBlock(ByteRange range, Buffer data);
  void EraseBlock(BlockMap::iterator block);
  void EraseGroupIfEmpty(GroupMap::iterator group);
  void ForEachCachedOffset(ByteRange range, absl::FunctionRef<void(uint64_t)> visit) const;
  size_t GetConcurrency() const;
  void WriteBackBlock(uint64_t offset);
  void ReadMissingSectors(uint64_t offset);
  void HandleMissingSectors(Disk& disk, uint64_t offset, const absl::StatusOr<Buffer>& data,
                            StatusCallback done);
  void WriteRun(uint64_t offset, uint64_t candidate_mask);
  void FinishOperation(ByteRange range);

  RetryingDisk& disk_;
  const size_t capacity_block_count_;
  Client client_;

  BlockMap blocks_;                     // By offset.
  GroupMap groups_;                     // By offset / kGroupSize.
  std::deque<uint64_t> dirty_offsets_;  // May also name blocks that have since been written or discarded.
  size_t in_flight_count_ = 0;
  bool is_writing_back_ = false;
  size_t written_block_count_ = 0;
  uint64_t flush_count_ = 0;  // Raised when a flush or a rewrite starts.

  uint32_t drain_count_ = 0;
  size_t undrained_block_count_ = 0;
  size_t min_concurrency_ = 0;
  Task on_drained_;
};

}  // namespace sidewinder
