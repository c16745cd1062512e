#include "store/write_back_cache.h"

#include <algorithm>

#include "base/check.h"
#include "base/coverage.h"
#include "store/ranges.h"

namespace sidewinder {
namespace {

constexpr uint64_t kGroupSize = 64 * kBlockSize;
// Write-back starts at this fraction of the capacity. The delay merges hot and adjacent blocks.
constexpr size_t kStartDivisor = 32;
constexpr size_t kBaseConcurrency = 4;
constexpr size_t kMaxIdleConcurrency = 64;
// Write-back runs at its maximum from here on. The rest of the capacity absorbs delays.
constexpr double kUrgentFillRatio = 0.25;

const Buffer& GetZeroBlock() {
  static thread_local const Buffer zero_block = Buffer::AllocateZeroed(kBlockSize);
  return zero_block;
}

Buffer MergeSectors(const Buffer& older, const Buffer& newer, uint8_t newer_mask) {
  Buffer merged = Buffer::CopyFrom(older.span());
  ForEachBitRun(newer_mask, kSectorSize, [&](ByteRange run) {
    std::copy_n(newer.data() + run.offset, run.length, merged.data() + run.offset);
  });
  return merged;
}

// Writes one run of sectors at a time, and stops at the first error.
void WriteCachedSectors(Disk& disk, CachedBlock block, StatusCallback callback) {
  ByteRange last_run;
  ForEachBitRun(block.sector_mask, kSectorSize, [&](ByteRange run) { last_run = run; });
  block.sector_mask &= ~GetRangeMask(last_run, kSectorSize);
  disk.Write(block.offset + last_run.offset, {block.data.Slice(last_run.offset, last_run.length)},
             Durability::kVolatile, TrafficClass::kMetadata,
             [&disk, block, callback = std::move(callback)](absl::Status status) mutable {
               if (!status.ok() || block.sector_mask == 0) return callback(std::move(status));
               WriteCachedSectors(disk, std::move(block), std::move(callback));
             });
}

uint64_t GetBlockBit(uint64_t offset) { return GetRangeMask({offset, kBlockSize}, kBlockSize); }

}  // namespace

WriteBackCache::WriteBackCache(RetryingDisk& disk, uint64_t capacity_bytes)
    : disk_(disk), capacity_block_count_(capacity_bytes / kBlockSize) {}

void WriteBackCache::InsertData(ByteRange range, const Buffer& blocks) {
  uint64_t buffer_offset = 0;
  ForEachPart(range, kBlockSize, [&](ByteRange part) {
    InsertBlock(part, blocks.Slice(buffer_offset, kBlockSize));
    buffer_offset += kBlockSize;
  });
}

void WriteBackCache::InsertZeroes(ByteRange range) {
  ForEachPart(range, kBlockSize, [&](ByteRange part) { InsertBlock(part, GetZeroBlock()); });
}

void WriteBackCache::InsertBlock(ByteRange range, Buffer data) {
  const uint64_t offset = AlignDown(range.offset, kBlockSize);
  const uint8_t sector_mask = GetRangeMask({range.offset - offset, range.length}, kSectorSize);
  const auto [position, is_new] = blocks_.try_emplace(offset);
  Block& block = position->second;
  if (is_new) {
    groups_[offset / kGroupSize].cached_mask |= GetBlockBit(offset);
    block.oldest_drain_count = drain_count_;
  } else if (block.IsWritten()) {
    --written_block_count_;
    block.oldest_drain_count = drain_count_;
  }
  const bool replaces_block = is_new || sector_mask == CachedBlock::kAllSectors;
  block.data = replaces_block ? std::move(data) : MergeSectors(block.data, data, sector_mask);
  block.sector_mask |= sector_mask;
  if (std::exchange(block.is_dirty, true)) return;
  block.dirty_drain_count = drain_count_;
  if (!block.is_busy) dirty_offsets_.push_back(offset);
}

void WriteBackCache::DiscardRange(ByteRange range) {
  ForEachCachedOffset(range, [&](uint64_t offset) {
    const auto block = blocks_.find(offset);
    if (!block->second.is_busy) return EraseBlock(block);
    block->second.is_dirty = false;
  });
}

void WriteBackCache::EraseBlock(BlockMap::iterator block) {
  if (block->second.IsWritten()) {
    --written_block_count_;
  } else if (block->second.oldest_drain_count != drain_count_) {
    --undrained_block_count_;
  }
  const auto group = groups_.find(block->first / kGroupSize);
  group->second.cached_mask &= ~GetBlockBit(block->first);
  EraseGroupIfEmpty(group);
  blocks_.erase(block);
}

void WriteBackCache::EraseGroupIfEmpty(GroupMap::iterator group) {
  if ((group->second.cached_mask | group->second.locked_mask) == 0) groups_.erase(group);
}

void WriteBackCache::ForEachCachedOffset(ByteRange range, absl::FunctionRef<void(uint64_t)> visit) const {
  ForEachPart(range, kGroupSize, [&](ByteRange part) {
    const auto group = groups_.find(part.offset / kGroupSize);
    if (group == groups_.end()) return;
    for (uint64_t mask = group->second.cached_mask & GetRangeMask(part, kBlockSize); mask != 0;
         mask &= mask - 1) {
      visit(AlignDown(part.offset, kGroupSize) + std::countr_zero(mask) * kBlockSize);
    }
  });
}

std::vector<CachedBlock> WriteBackCache::FindBlocks(ByteRange range) const {
  std::vector<CachedBlock> found_blocks;
  ForEachCachedOffset(range, [&](uint64_t offset) {
    const Block& block = blocks_.at(offset);
    found_blocks.push_back({offset, block.data, block.sector_mask});
  });
  return found_blocks;
}

bool WriteBackCache::IsRangeIdle(ByteRange range) const {
  uint64_t used_mask = 0;
  ForEachPart(range, kGroupSize, [&](ByteRange part) {
    const auto group = groups_.find(part.offset / kGroupSize);
    if (group == groups_.end()) return;
    used_mask |= (group->second.cached_mask | group->second.locked_mask) & GetRangeMask(part, kBlockSize);
  });
  return used_mask == 0;
}

void WriteBackCache::LockRange(ByteRange range) {
  ForEachPart(range, kGroupSize, [&](ByteRange part) {
    groups_[part.offset / kGroupSize].locked_mask |= GetRangeMask(part, kBlockSize);
  });
}

void WriteBackCache::UnlockRange(ByteRange range) {
  ForEachPart(range, kGroupSize, [&](ByteRange part) {
    const auto group = groups_.find(part.offset / kGroupSize);
    group->second.locked_mask &= ~GetRangeMask(part, kBlockSize);
    EraseGroupIfEmpty(group);
  });
  ForEachCachedOffset(range, [&](uint64_t offset) { dirty_offsets_.push_front(offset); });
  StartWriteBack();
}

size_t WriteBackCache::GetMaxConcurrency() const {
  return kMaxIdleConcurrency + 2 * client_.count_outstanding_writes();
}

size_t WriteBackCache::GetConcurrency() const {
  const double fill_ratio = std::max(static_cast<double>(CountUnwrittenBlocks()) / capacity_block_count_,
                                     client_.get_journal_fill_ratio());
  const double urgency = std::min(1.0, fill_ratio / kUrgentFillRatio);
  return std::max<size_t>(min_concurrency_, kBaseConcurrency + urgency * urgency * GetMaxConcurrency());
}

void WriteBackCache::StartWriteBack() {
  const size_t backlog = std::max(CountUnwrittenBlocks(), dirty_offsets_.size());
  if (undrained_block_count_ > 0 || backlog >= capacity_block_count_ / kStartDivisor) is_writing_back_ = true;
  while (is_writing_back_ && !dirty_offsets_.empty() && in_flight_count_ < GetConcurrency()) {
    const uint64_t offset = dirty_offsets_.front();
    dirty_offsets_.pop_front();
    WriteBackBlock(offset);
  }
  if (dirty_offsets_.empty()) is_writing_back_ = false;
  if (on_drained_ && undrained_block_count_ == 0) {
    min_concurrency_ = 0;
    std::exchange(on_drained_, nullptr)();
  }
}

void WriteBackCache::Drain(size_t min_concurrency, Task on_drained) {
  SW_CHECK(!on_drained_);
  ++drain_count_;
  undrained_block_count_ = CountUnwrittenBlocks();
  min_concurrency_ = min_concurrency;
  on_drained_ = std::move(on_drained);
  StartWriteBack();
}

void WriteBackCache::FlushDisk(FlushCallback callback) {
  ++flush_count_;
  disk_.Flush([this, callback = std::move(callback)](FlushResult result) mutable {
    if (result == FlushResult::kCacheLost) return RewriteBlocks(std::bind_front(std::move(callback), result));
    EraseFlushedBlocks();
    callback(result);
  });
}

void WriteBackCache::EraseFlushedBlocks() {
  for (auto next = blocks_.begin(); next != blocks_.end();) {
    const auto block = next++;
    if (block->second.IsWritten() && block->second.written_flush_count < flush_count_) EraseBlock(block);
  }
}

// Skips locked blocks, which were inserted after the lock and so have never been written.
void WriteBackCache::RewriteBlocks(Task on_written) {
  SW_CHECK(!on_drained_);
  CountRareBranch("store.rewrite_after_failed_flush");
  ++flush_count_;
  dirty_offsets_.clear();
  for (auto& [offset, block] : blocks_) {
    if ((groups_.at(offset / kGroupSize).locked_mask & GetBlockBit(offset)) != 0) continue;
    block.is_dirty = true;
    block.oldest_drain_count = block.dirty_drain_count = drain_count_ - 1;
    dirty_offsets_.push_back(offset);
  }
  std::ranges::sort(dirty_offsets_);
  written_block_count_ = 0;
  undrained_block_count_ = dirty_offsets_.size();
  on_drained_ = std::move(on_written);
  StartWriteBack();
}

// A busy or locked block is queued again when that state ends.
void WriteBackCache::WriteBackBlock(uint64_t offset) {
  const auto block = blocks_.find(offset);
  if (block == blocks_.end() || block->second.is_busy || !block->second.is_dirty) return;
  const Group& group = groups_.at(offset / kGroupSize);
  if ((group.locked_mask & GetBlockBit(offset)) != 0) return CountRareBranch("store.write_back_locked");
  ++in_flight_count_;
  if (block->second.sector_mask == CachedBlock::kAllSectors) {
    return WriteRun(offset, group.cached_mask & ~group.locked_mask);
  }
  block->second.is_busy = true;
  ReadMissingSectors(offset);
}

void WriteBackCache::ReadMissingSectors(uint64_t offset) {
  auto read_block = [this, offset](Disk& disk, StatusCallback done) {
    disk.Read({offset, kBlockSize}, TrafficClass::kMetadata,
              [this, offset, &disk, done = std::move(done)](absl::StatusOr<Buffer> data) mutable {
                HandleMissingSectors(disk, offset, data, std::move(done));
              });
  };
  disk_.Run(read_block, RunOnSuccess([this, offset] { FinishOperation({offset, kBlockSize}); }));
}

void WriteBackCache::HandleMissingSectors(Disk& disk, uint64_t offset, const absl::StatusOr<Buffer>& data,
                                          StatusCallback done) {
  Block& block = blocks_.at(offset);
  // A later write or discard of the whole block ends the retries, so it repairs an unreadable sector.
  if (!block.is_dirty || block.sector_mask == CachedBlock::kAllSectors) return done(absl::OkStatus());
  if (data.ok()) {
    block.data = MergeSectors(*data, block.data, std::exchange(block.sector_mask, CachedBlock::kAllSectors));
    return done(absl::OkStatus());
  }
  if (disk.GetSectorSize() != kSectorSize) return done(data.status());
  // No checkpoint or mount can finish while the block is dirty, so the cached sectors are written alone.
  const CachedBlock written{offset, block.data, block.sector_mask};
  WriteCachedSectors(
      disk, written,
      [this, written, flush_count = flush_count_, done = std::move(done)](absl::Status status) mutable {
        Block& current = blocks_.at(written.offset);
        const bool is_unchanged =
            current.data.data() == written.data.data() && current.sector_mask == written.sector_mask;
        if (status.ok() && is_unchanged && flush_count == flush_count_) current.is_dirty = false;
        done(std::move(status));
      });
}

// Writes the block at `offset` together with its neighbours in `candidate_mask` that are ready too.
void WriteBackCache::WriteRun(uint64_t offset, uint64_t candidate_mask) {
  const uint64_t group_index = offset / kGroupSize;
  auto find_ready_block = [&](uint64_t block_offset) -> Block* {
    if (block_offset / kGroupSize != group_index || (candidate_mask & GetBlockBit(block_offset)) == 0) {
      return nullptr;
    }
    Block& block = blocks_.at(block_offset);
    return block.is_dirty && !block.is_busy && block.sector_mask == CachedBlock::kAllSectors ? &block
                                                                                             : nullptr;
  };
  ByteRange range{offset, 0};
  while (find_ready_block(range.offset - kBlockSize) != nullptr) range.offset -= kBlockSize;
  BufferList data;
  while (Block* block = find_ready_block(range.end())) {
    block->is_busy = true;
    block->is_dirty = false;
    data.push_back(block->data);
    range.length += kBlockSize;
  }
  disk_.Write(range.offset, std::move(data), Durability::kVolatile, TrafficClass::kMetadata,
              RunOnSuccess([this, range] { FinishOperation(range); }));
}

void WriteBackCache::FinishOperation(ByteRange range) {
  --in_flight_count_;
  const bool was_full = IsFull();
  for (uint64_t offset = range.offset; offset < range.end(); offset += kBlockSize) {
    Block& block = blocks_.at(offset);
    block.is_busy = false;
    if (!block.is_dirty) {
      if (block.oldest_drain_count != drain_count_) --undrained_block_count_;
      block.written_flush_count = flush_count_;
      ++written_block_count_;
      continue;
    }
    const bool delays_drain = block.dirty_drain_count != drain_count_;
    if (block.oldest_drain_count != drain_count_ && !delays_drain) --undrained_block_count_;
    block.oldest_drain_count = block.dirty_drain_count;
    dirty_offsets_.insert(delays_drain ? dirty_offsets_.begin() : dirty_offsets_.end(), offset);
  }
  if (was_full && !IsFull()) client_.on_space_available();
  StartWriteBack();
}

}  // namespace sidewinder
