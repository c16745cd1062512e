#include "store/write_back_cache.h"

#include <algorithm>

#include "base/check.h"
#include "base/coverage.h"
#include "fmt/core.h"
#include "store/spare_exhaustion.h"

namespace sidewinder {
namespace {

// Write-back starts at this fraction of the capacity. The delay merges hot and adjacent blocks.
constexpr size_t kStartDivisor = 32;
// Written blocks of this fraction of the capacity start a flush.
constexpr size_t kFlushDivisor = 32;
constexpr size_t kBaseConcurrency = 4;
constexpr size_t kMaxIdleConcurrency = 64;
// Write-back runs at its maximum from here on. The rest of the capacity absorbs delays.
constexpr double kUrgentFillRatio = 0.25;
constexpr size_t kMaxRetriedBlockCount = 64;
constexpr uint64_t kZeroBufferSize = 32 * kKiB;

const Buffer& GetZeroBuffer() {
  static thread_local const Buffer zero_buffer = Buffer::AllocateZeroed(kZeroBufferSize);
  return zero_buffer;
}

uint64_t GetGroupOffset(uint64_t offset) { return AlignDown(offset, kBlockGroupSize); }
size_t GetSectorIndex(uint64_t offset) { return offset % kBlockGroupSize / kSectorSize; }
uint64_t GetBlockMask(ByteRange range) { return GetRangeMask(range, kBlockSize); }

void EraseBlocks(CachedRuns& runs, uint64_t group_offset, uint64_t mask) {
  ForEachBitRun(mask, kBlockSize, [&](ByteRange run) {
    runs.EraseRange({group_offset + run.offset, run.length});
  });
}

}  // namespace

WriteBackCache::WriteBackCache(RetryingDisk& disk, BadBlockDisk& device, uint64_t capacity_bytes,
                               size_t max_retained_count)
    : disk_(disk),
      device_(device),
      capacity_block_count_(capacity_bytes / kBlockSize),
      max_retained_count_(max_retained_count) {}

template <typename Update>
void WriteBackCache::UpdateGroup(uint64_t offset, Update update) {
  const auto position = groups_.try_emplace(GetGroupOffset(offset)).first;
  Group& group = position->second;
  AddToCounts(group, -1);
  update(group);
  group.unreadable_mask &= group.GetIncompleteMask();
  group.undrained_dirty_mask &= group.dirty_mask & ~group.unreadable_mask;
  group.undrained_busy_mask &= group.busy_mask;
  group.flushing_mask &= group.GetWrittenMask();
  AddToCounts(group, 1);
  if (group.queue_entry_count > 0) return;
  if (group.GetReadyMask() != 0) {
    ++group.queue_entry_count;
    queue_.push_back({position->first});
  } else if ((group.runs.cached_mask() | group.locked_mask) == 0) {
    groups_.erase(position);
  }
}

void WriteBackCache::AddToCounts(const Group& group, int sign) {
  unwritten_block_count_ += sign * std::popcount(group.GetUnwrittenMask());
  written_block_count_ += sign * std::popcount(group.GetWrittenMask());
  undrained_block_count_ += sign * std::popcount(group.GetUndrainedMask());
}

void WriteBackCache::PrioritizeUndrained(Group& group, uint64_t offset, uint64_t mask) {
  if ((group.undrained_dirty_mask & mask) == 0) return;
  ++group.queue_entry_count;
  queue_.push_front({GetGroupOffset(offset), mask});
}

void WriteBackCache::InsertData(ByteRange range, const Buffer& blocks) {
  UpdateGroup(range.offset, [&](Group& group) {
    group.runs.StoreSectors(range, blocks);
    group.dirty_mask |= GetBlockMask(range);
    if (group.unverified_sectors.none()) return;
    for (uint64_t offset = range.offset; offset < range.end(); offset += kSectorSize)
      group.unverified_sectors[GetSectorIndex(offset)] = false;
  });
}

void WriteBackCache::InsertZeroes(ByteRange range) {
  ForEachPart(range, kZeroBufferSize, [&](ByteRange part) { InsertData(part, GetZeroBuffer()); });
}

void WriteBackCache::DiscardRange(ByteRange range) {
  ForgetRetainedBlocks(range);
  ForEachPart(range, kBlockGroupSize, [&](ByteRange part) {
    if (!groups_.contains(GetGroupOffset(part.offset))) return;
    UpdateGroup(part.offset, [&](Group& group) {
      group.dirty_mask &= ~GetBlockMask(part);
      EraseBlocks(group.runs, GetGroupOffset(part.offset), GetBlockMask(part) & ~group.busy_mask);
    });
  });
}

void WriteBackCache::ForEachCachedRange(ByteRange range,
                                        absl::FunctionRef<void(ByteRange, const uint8_t*)> visit) const {
  ForEachPart(AlignOutward(range, kBlockSize), kBlockGroupSize, [&](ByteRange part) {
    const auto group = groups_.find(GetGroupOffset(part.offset));
    if (group == groups_.end()) return;
    group->second.runs.ForEachRun(part, [&](const CachedRun& run) {
      const auto& unverified_sectors = group->second.unverified_sectors;
      if (!run.IsPartial() && unverified_sectors.none()) return visit(run.range(), run.data.data());
      for (uint64_t position = 0; position < run.data.size(); position += kSectorSize) {
        const bool is_cached = (run.sector_mask >> (position % kBlockSize / kSectorSize) & 1) != 0;
        if (is_cached && !unverified_sectors[GetSectorIndex(run.offset + position)])
          visit({run.offset + position, kSectorSize}, run.data.data() + position);
      }
    });
  });
}

bool WriteBackCache::IsBlockLocked(uint64_t offset) const {
  const auto group = groups_.find(GetGroupOffset(offset));
  return group != groups_.end() && (group->second.locked_mask & GetBlockMask({offset, 1})) != 0;
}

bool WriteBackCache::IsRangeIdle(ByteRange range) const {
  uint64_t used_mask = 0;
  ForEachPart(range, kBlockGroupSize, [&](ByteRange part) {
    const auto group = groups_.find(GetGroupOffset(part.offset));
    if (group == groups_.end()) return;
    used_mask |= (group->second.runs.cached_mask() | group->second.locked_mask) & GetBlockMask(part);
  });
  return used_mask == 0;
}

void WriteBackCache::LockRange(ByteRange range) {
  ForEachPart(range, kBlockGroupSize, [&](ByteRange part) {
    UpdateGroup(part.offset, [&](Group& group) { group.locked_mask |= GetBlockMask(part); });
  });
}

void WriteBackCache::UnlockRange(ByteRange range) {
  ForEachPart(range, kBlockGroupSize, [&](ByteRange part) {
    UpdateGroup(part.offset, [&](Group& group) {
      if ((group.dirty_mask & GetBlockMask(part)) != 0) CountRareBranch("store.write_back_locked");
      group.locked_mask &= ~GetBlockMask(part);
      PrioritizeUndrained(group, part.offset, GetBlockMask(part));
    });
  });
  StartWriteBack();
}

size_t WriteBackCache::GetMaxConcurrency() const {
  return kMaxIdleConcurrency + 2 * client_.count_outstanding_writes();
}

size_t WriteBackCache::GetConcurrency() const {
  const double fill_ratio = std::max(static_cast<double>(unwritten_block_count_) / capacity_block_count_,
                                     client_.get_journal_fill_ratio());
  const double urgency = std::min(1.0, fill_ratio / kUrgentFillRatio);
  return std::max<size_t>(min_concurrency_, kBaseConcurrency + urgency * urgency * GetMaxConcurrency());
}

void WriteBackCache::StartWriteBack() {
  const size_t backlog = std::max(unwritten_block_count_, queue_.size());
  if (undrained_block_count_ > 0 || backlog >= capacity_block_count_ / kStartDivisor) is_writing_back_ = true;
  while (is_writing_back_ && !queue_.empty() && in_flight_count_ < GetConcurrency()) StartNextOperation();
  if (queue_.empty()) is_writing_back_ = false;
  StartFlushIfDue();
}

// Starts on the first ready blocks of the front entry, and removes the entry once it has no others.
void WriteBackCache::StartNextOperation() {
  QueueEntry& entry = queue_.front();
  UpdateGroup(entry.group_offset, [&](Group& group) {
    if (const uint64_t ready_mask = group.GetReadyMask() & entry.remaining_mask; ready_mask != 0) {
      const int first_block = std::countr_zero(ready_mask);
      const int whole_block_count = std::countr_one((ready_mask & ~group.runs.partial_mask()) >> first_block);
      const ByteRange range{entry.group_offset + first_block * kBlockSize,
                            std::max(whole_block_count, 1) * kBlockSize};
      ++in_flight_count_;
      group.busy_mask |= GetBlockMask(range);
      group.undrained_busy_mask |= group.undrained_dirty_mask & GetBlockMask(range);
      entry.remaining_mask = ready_mask & ~GetBlockMask(range);
      whole_block_count > 0 ? WriteBlocks(group, range) : ReadMissingSectors(range.offset);
      if (entry.remaining_mask != 0) return;
    }
    --group.queue_entry_count;
    queue_.pop_front();
  });
}

void WriteBackCache::WriteBlocks(Group& group, ByteRange range) {
  group.dirty_mask &= ~GetBlockMask(range);
  BufferList data;
  group.runs.ForEachRun(range, [&](CachedRun run) { data.push_back(std::move(run.data)); });
  disk_.Write(range.offset, std::move(data), Durability::kVolatile, TrafficClass::kMetadata,
              RunOnSuccess([this, range] { FinishOperation(range); }));
}

void WriteBackCache::ReadMissingSectors(uint64_t offset) {
  disk_.Read({offset, kBlockSize}, [this, offset](const Buffer& disk_block) {
    if (device_.poison().CountUnreadableSectors(disk_block.span()) == kBlockSize / kSectorSize &&
        (CanRetainBlock(offset) || !device_.PreserveBlock(offset)))
      return RetainBlock(offset);
    UpdateGroup(offset, [&](Group& group) {
      // A later write or discard may have covered the whole block.
      if ((group.GetIncompleteMask() & GetBlockMask({offset, kBlockSize})) == 0) return;
      const uint8_t sector_mask = group.runs.GetBlock(offset).sector_mask;
      for (size_t index = 0; index < kBlockSize / kSectorSize; ++index)
        group.unverified_sectors[GetSectorIndex(offset) + index] = (sector_mask >> index & 1) == 0;
      group.runs.CompleteBlock(offset, disk_block);
    });
    FinishOperation({offset, kBlockSize});
  });
}

bool WriteBackCache::CanRetainBlock(uint64_t offset) const {
  return retained_offsets_.size() < max_retained_count_ || retained_offsets_.contains(offset);
}

void WriteBackCache::RetainBlock(uint64_t offset) {
  const ByteRange block{offset, kBlockSize};
  if (!CanRetainBlock(offset)) {
    return disk_.ReportError(
        MarkSpareExhaustion(absl::InternalError(fmt::format(
            "over max_retained_count={} partly written blocks are unreadable, and no spare block is left",
            max_retained_count_))),
        [this, block] { FinishOperation(block); });
  }
  UpdateGroup(offset, [&](Group& group) {
    if ((group.GetIncompleteMask() & GetBlockMask(block)) == 0) return;
    CountRareBranch("store.block_retained");
    group.unreadable_mask |= GetBlockMask(block);
    retained_offsets_.insert(offset);
  });
  FinishOperation(block);
}

void WriteBackCache::ForgetRetainedBlocks(ByteRange range) {
  retained_offsets_.erase(retained_offsets_.lower_bound(range.offset),
                          retained_offsets_.lower_bound(range.end()));
}

std::vector<ByteRange> WriteBackCache::ListUnreadableBlocks() const {
  std::vector<ByteRange> blocks;
  for (const uint64_t offset : retained_offsets_) {
    const ByteRange block{offset, kBlockSize};
    if ((groups_.at(GetGroupOffset(offset)).GetIncompleteMask() & GetBlockMask(block)) != 0)
      blocks.push_back(block);
  }
  return blocks;
}

void WriteBackCache::RetryUnreadableBlocks() {
  if (retained_offsets_.empty()) return;
  for (size_t count = std::min(retained_offsets_.size(), kMaxRetriedBlockCount); count > 0; --count) {
    const auto next = retained_offsets_.upper_bound(last_retried_offset_);
    last_retried_offset_ = *(next == retained_offsets_.end() ? retained_offsets_.begin() : next);
    UpdateGroup(last_retried_offset_, [this](Group& group) {
      group.unreadable_mask &= ~GetBlockMask({last_retried_offset_, kBlockSize});
    });
  }
  is_writing_back_ = true;
  StartWriteBack();
}

void WriteBackCache::FinishOperation(ByteRange range) {
  --in_flight_count_;
  UpdateGroup(range.offset, [&](Group& group) {
    const bool is_listed = group.GetWrittenMask() != group.flushing_mask;
    if (!is_listed) written_group_offsets_.push_back(GetGroupOffset(range.offset));
    group.busy_mask &= ~GetBlockMask(range);
    PrioritizeUndrained(group, range.offset, GetBlockMask(range));
  });
  StartWriteBack();
}

void WriteBackCache::StartDrain(size_t min_concurrency) {
  for (auto& [group_offset, group] : groups_) {
    AddToCounts(group, -1);
    group.undrained_dirty_mask = group.dirty_mask & ~group.unreadable_mask;
    group.undrained_busy_mask = group.busy_mask;
    AddToCounts(group, 1);
  }
  min_concurrency_ = min_concurrency;
}

void WriteBackCache::FlushDisk(FlushCallback callback) {
  SW_CHECK(!on_flushed_);
  on_flushed_ = std::move(callback);
  StartWriteBack();
}

void WriteBackCache::AwaitFlush(Task task) {
  flush_waiters_.push_back(std::move(task));
  StartFlushIfDue();
}

void WriteBackCache::StartFlushIfDue() {
  if (is_flushing_) return;
  FlushCallback callback;
  if (on_flushed_ && undrained_block_count_ == 0) {
    callback = std::exchange(on_flushed_, nullptr);
    min_concurrency_ = 0;
  } else if (unreported_result_ == FlushResult::kCacheLost) {
    if (flush_waiters_.empty() || undrained_block_count_ > 0)
      return;  // More failures could prolong a drain for ever.
  } else if (flush_waiters_.empty() && written_block_count_ < capacity_block_count_ / kFlushDivisor) {
    return;
  }
  is_flushing_ = true;
  for (const uint64_t group_offset : written_group_offsets_) {
    const auto group = groups_.find(group_offset);
    if (group != groups_.end()) group->second.flushing_mask = group->second.GetWrittenMask();
  }
  disk_.Flush([this, group_offsets = std::exchange(written_group_offsets_, {}),
               waiters = std::exchange(flush_waiters_, {}),
               callback = std::move(callback)](FlushResult result) mutable {
    is_flushing_ = false;
    result == FlushResult::kDurable ? EraseFlushedBlocks(group_offsets) : RewriteBlocks();
    for (Task& waiter : waiters) waiter();
    if (callback) callback(std::exchange(unreported_result_, FlushResult::kDurable));
    StartWriteBack();
  });
}

void WriteBackCache::EraseFlushedBlocks(const std::vector<uint64_t>& group_offsets) {
  for (const uint64_t offset : group_offsets) {
    UpdateGroup(offset, [&](Group& group) {
      ForEachBitRun(group.flushing_mask, kBlockSize, [&](ByteRange run) {
        ForgetRetainedBlocks({offset + run.offset, run.length});
      });
      EraseBlocks(group.runs, offset, group.flushing_mask);
    });
  }
}

// Skips locked blocks, which were inserted after the lock and so have never been written.
void WriteBackCache::RewriteBlocks() {
  CountRareBranch("store.rewrite_after_failed_flush");
  unreported_result_ = FlushResult::kCacheLost;
  std::vector<uint64_t> group_offsets;
  for (const auto& [group_offset, group] : groups_) group_offsets.push_back(group_offset);
  std::ranges::sort(group_offsets);
  for (const uint64_t group_offset : group_offsets) {
    UpdateGroup(group_offset, [](Group& group) {
      const uint64_t mask = group.runs.cached_mask() & ~group.locked_mask;
      group.dirty_mask |= mask;
      group.undrained_dirty_mask |= mask;
    });
  }
}

}  // namespace sidewinder
