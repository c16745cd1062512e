#include "store/write_back_cache.h"

#include <algorithm>

#include "base/check.h"
#include "base/coverage.h"

namespace sidewinder {
namespace {

// Write-back starts at this fraction of the capacity. The delay merges hot and adjacent blocks.
constexpr size_t kStartDivisor = 32;
// Written blocks of this fraction of the capacity start a flush.
constexpr size_t kFlushDivisor = 32;
// Split blocks wait for checkpoints, so those up to this fraction of the capacity are no backlog.
constexpr size_t kSplitDivisor = 4;
// See RecordCheckpointStep: the fraction of the capacity for one step, and the most steps.
constexpr size_t kStepDivisor = 32;
constexpr size_t kMaxExtraStepCount = 16;
// A completion frees nothing either. It lends this fraction of its group's held blocks.
constexpr int kCompletionDivisor = 4;
constexpr size_t kBaseConcurrency = 4;
constexpr size_t kMaxIdleConcurrency = 64;
// Write-back runs at its maximum from here on. The rest of the capacity absorbs delays.
constexpr double kUrgentFillRatio = 0.25;
constexpr size_t kMaxRetriedBlockCount = 64;
// One read completes the partial blocks among this many adjacent dirty ones, such as both ends of a
// misaligned write.
constexpr int kMaxCompletionBlockCount = 9;

uint64_t GetGroupOffset(uint64_t offset) { return AlignDown(offset, kBlockGroupSize); }
size_t GetSectorIndex(uint64_t offset) { return offset % kBlockGroupSize / kSectorSize; }
uint64_t GetBlockMask(ByteRange range) { return GetRangeMask(range, kBlockSize); }

void EraseBlocks(CachedRuns& runs, uint64_t group_offset, uint64_t mask) {
  ForEachBitRun(mask, kBlockSize, [&](ByteRange run) {
    runs.EraseRange({group_offset + run.offset, run.length});
  });
}

}  // namespace

WriteBackCache::WriteBackCache(RetryingDisk& disk, uint64_t capacity_bytes, size_t max_retained_count)
    : disk_(disk),
      capacity_block_count_(capacity_bytes / kBlockSize),
      max_retained_count_(max_retained_count) {}

uint64_t WriteBackCache::Group::GetHeldMask() const {
  if (split_mask == 0) return 0;
  const uint64_t complete_mask = dirty_mask & ~runs.partial_mask();
  if (released_mask != 0) return complete_mask & split_mask & ~(released_mask & undrained_dirty_mask);
  // An undrained block may wait only for a split block that the same checkpoint releases.
  if ((split_mask & undrained_dirty_mask) != 0) return complete_mask;
  return (split_mask & ~unreadable_mask) == 0 ? 0 : complete_mask & ~undrained_dirty_mask;
}

template <typename Update>
void WriteBackCache::UpdateGroup(uint64_t offset, Update update) {
  const auto position = groups_.try_emplace(GetGroupOffset(offset)).first;
  Group& group = position->second;
  AddToCounts(group, -1);
  const uint64_t old_ready_mask = group.undrained_dirty_mask == 0 ? UINT64_MAX : group.GetReadyMask();
  update(group);
  group.split_mask &= group.dirty_mask;
  group.unreadable_mask &= group.GetIncompleteMask();
  group.undrained_dirty_mask &= group.dirty_mask & ~group.unreadable_mask;
  group.undrained_busy_mask &= group.busy_mask;
  group.flushing_mask &= group.GetWrittenMask();
  AddToCounts(group, 1);
  // A checkpoint would otherwise wait for the whole backlog, and admit no write meanwhile.
  if ((group.undrained_dirty_mask & ~old_ready_mask) != 0 &&
      (group.undrained_dirty_mask & ~old_ready_mask & group.GetReadyMask()) != 0)
    PrioritizeUndrained(group, offset, ~uint64_t{0});
  if (group.queue_entry_count > 0) return;
  if (group.GetReadyMask() != 0) {
    ++group.queue_entry_count;
    queue_.push_back({position->first});
  } else if (group.GetUsedMask() == 0) {
    groups_.erase(position);
  }
}

void WriteBackCache::AddToCounts(const Group& group, int sign) {
  const auto add = [sign](size_t& count, uint64_t mask) {
    if (mask != 0) count += sign * std::popcount(mask);
  };
  add(counts_.unwritten, group.GetUnwrittenMask());
  add(counts_.written, group.GetWrittenMask());
  const uint64_t held_mask = group.GetHeldMask();
  add(counts_.held, held_mask);
  add(counts_.split_or_held, group.split_mask | held_mask);
  if (group.GetUndrainedMask() == 0) return;
  add(counts_.undrained, group.GetUndrainedMask());
  add(counts_.drainable, (group.undrained_dirty_mask & ~held_mask) | group.undrained_busy_mask);
  add(counts_.unstarted, group.undrained_dirty_mask & ~held_mask);
  add(counts_.undrained_split, group.undrained_dirty_mask & group.split_mask);
  add(counts_.undrained_incomplete, group.undrained_dirty_mask & group.GetIncompleteMask());
}

void WriteBackCache::PrioritizeUndrained(Group& group, uint64_t offset, uint64_t mask) {
  if ((group.undrained_dirty_mask & mask) == 0) return;
  ++group.queue_entry_count;
  queue_.push_front({GetGroupOffset(offset), mask});
}

void WriteBackCache::InsertData(ByteRange range, const Buffer& blocks, uint64_t split_mask) {
  UpdateGroup(range.offset, [&](Group& group) {
    group.runs.StoreSectors(range, blocks);
    group.dirty_mask |= GetBlockMask(range);
    group.split_mask = (group.split_mask & ~GetBlockMask(range)) | split_mask;
    if (!group.unverified_sectors) return;
    for (uint64_t offset = range.offset; offset < range.end(); offset += kSectorSize)
      group.unverified_sectors->reset(GetSectorIndex(offset));
  });
}

void WriteBackCache::DiscardRange(ByteRange range) {
  ForgetRetainedBlocks(range);
  ForEachPart(range, kBlockGroupSize, [&](ByteRange part) {
    if (!groups_.contains(GetGroupOffset(part.offset))) return;
    UpdateGroup(part.offset, [&](Group& group) {
      group.dirty_mask &= ~GetBlockMask(part);
      group.runs.EraseRange(part);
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
      if (!run.IsPartial() && (!unverified_sectors || unverified_sectors->none()))
        return visit(run.range(), run.data.data());
      for (uint64_t position = 0; position < run.data.size(); position += kSectorSize) {
        const bool is_cached = (run.sector_mask >> (position % kBlockSize / kSectorSize) & 1) != 0;
        if (is_cached &&
            !(unverified_sectors && unverified_sectors->test(GetSectorIndex(run.offset + position))))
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
    used_mask |= group->second.GetUsedMask() & GetBlockMask(part);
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

// Writes that were admitted together can exceed the limit by more than several steps lend.
void WriteBackCache::RecordCheckpointStep() {
  const size_t excess_count =
      counts_.unwritten - std::min(counts_.unwritten, capacity_block_count_ + extra_block_count_);
  LendCapacity(capacity_block_count_ / kStepDivisor + excess_count / 2);
}

void WriteBackCache::LendCapacity(size_t block_count) {
  if (counts_.held == 0 || !IsFull()) return;
  extra_block_count_ =
      std::min(extra_block_count_ + block_count, kMaxExtraStepCount * capacity_block_count_ / kStepDivisor);
}

size_t WriteBackCache::GetMaxConcurrency() const {
  return kMaxIdleConcurrency + 2 * client_.count_outstanding_writes();
}

size_t WriteBackCache::GetConcurrency() const {
  const size_t backlog =
      counts_.unwritten - std::min(counts_.split_or_held, capacity_block_count_ / kSplitDivisor);
  const double fill_ratio =
      std::max(static_cast<double>(backlog) / capacity_block_count_, client_.get_journal_fill_ratio());
  const double urgency = std::min(1.0, fill_ratio / kUrgentFillRatio);
  return std::max<size_t>(min_concurrency_, kBaseConcurrency + urgency * urgency * GetMaxConcurrency());
}

void WriteBackCache::StartWriteBack() {
  if (std::exchange(is_starting_operations_, true)) return;  // A completion has finished inside the loop.
  const size_t backlog = std::max(counts_.unwritten - counts_.held, queue_.size());
  if (counts_.drainable > 0 || backlog >= capacity_block_count_ / kStartDivisor) is_writing_back_ = true;
  while (is_writing_back_ && !queue_.empty() && in_flight_count_ < GetConcurrency()) StartNextOperation();
  is_starting_operations_ = false;
  if (queue_.empty()) is_writing_back_ = false;
  StartFlushIfDue();
  if (on_drained_ && counts_.unstarted == 0) std::exchange(on_drained_, nullptr)();
}

// Starts on the first ready blocks of the front entry, and removes the entry once it has no others.
void WriteBackCache::StartNextOperation() {
  QueueEntry& entry = queue_.front();
  const uint64_t group_offset = entry.group_offset;
  uint64_t completion_mask = 0;
  UpdateGroup(group_offset, [&](Group& group) {
    if (const uint64_t ready_mask = group.GetReadyMask() & entry.remaining_mask; ready_mask != 0) {
      const int first_block = std::countr_zero(ready_mask);
      const int whole_block_count = std::countr_one((ready_mask & ~group.runs.partial_mask()) >> first_block);
      const ByteRange range{group_offset + first_block * kBlockSize, whole_block_count * kBlockSize};
      const int nearby_count =
          std::min(std::countr_one(group.dirty_mask >> first_block), kMaxCompletionBlockCount);
      const uint64_t nearby_mask = ((uint64_t{1} << nearby_count) - 1) << first_block;
      if (whole_block_count == 0) completion_mask = ready_mask & group.runs.partial_mask() & nearby_mask;
      const uint64_t mask = whole_block_count == 0 ? completion_mask : GetBlockMask(range);
      ++in_flight_count_;
      group.busy_mask |= mask;
      group.undrained_busy_mask |= group.undrained_dirty_mask & mask;
      entry.remaining_mask = ready_mask & ~mask;
      if (whole_block_count > 0) WriteBlocks(group, range);
      if (entry.remaining_mask != 0) return;
    }
    --group.queue_entry_count;
    queue_.pop_front();
  });
  if (completion_mask == 0) return;
  std::vector<uint64_t> offsets;
  for (uint64_t mask = completion_mask; mask != 0; mask &= mask - 1)
    offsets.push_back(group_offset + std::countr_zero(mask) * kBlockSize);
  completer_->CompleteBlocks(std::move(offsets), [=, this] {
    LendCapacity(1 + std::popcount(groups_.at(group_offset).GetHeldMask()) / kCompletionDivisor);
    FinishOperation(group_offset, completion_mask);
  });
}

void WriteBackCache::WriteBlocks(Group& group, ByteRange range) {
  const uint64_t group_offset = GetGroupOffset(range.offset);
  const uint64_t mask = GetBlockMask(range);
  group.dirty_mask &= ~mask;
  extra_block_count_ -= std::min<size_t>(extra_block_count_, (std::popcount(mask) + 3) / 4);
  ForEachBitRun(group.split_mask & mask, kBlockSize, [&](ByteRange run) {
    completer_->HandleSplitWrite({group_offset + run.offset, run.length});
  });
  BufferList data;
  group.runs.ForEachRun(range, [&](CachedRun run) { data.push_back(std::move(run.data)); });
  disk_.Write(range.offset, std::move(data), Durability::kVolatile, TrafficClass::kMetadata,
              RunOnSuccess([=, this] { FinishOperation(group_offset, mask); }));
}

void WriteBackCache::ForEachHeldBlock(uint64_t group_offset,
                                      absl::FunctionRef<void(uint64_t, bool)> visit) const {
  const Group& group = groups_.at(group_offset);
  for (uint64_t mask = group.GetHeldMask(); mask != 0; mask &= mask - 1) {
    const int index = std::countr_zero(mask);
    visit(group_offset + index * kBlockSize,
          ((group.undrained_dirty_mask & group.split_mask) >> index & 1) != 0);
  }
}

void WriteBackCache::ReleaseBlock(uint64_t offset) {
  UpdateGroup(offset, [&](Group& group) {
    const uint64_t mask = group.GetUnwrittenMask() & GetBlockMask({offset, kBlockSize});
    if (mask == 0) return;
    group.undrained_dirty_mask |= mask;
    group.undrained_busy_mask |= mask;
    if (group.released_mask == 0) {
      released_group_offsets_.push_back(GetGroupOffset(offset));
      PrioritizeUndrained(group, offset, ~uint64_t{0});
    }
    group.released_mask |= mask;
  });
}

void WriteBackCache::HoldReleasedBlocks() {
  for (const uint64_t offset : std::exchange(released_group_offsets_, {})) {
    if (groups_.contains(offset)) UpdateGroup(offset, [](Group& group) { group.released_mask = 0; });
  }
}

SectorMask WriteBackCache::GetMissingSectors(uint64_t offset) const {
  const Group& group = groups_.at(GetGroupOffset(offset));
  if ((group.GetIncompleteMask() & GetBlockMask({offset, kBlockSize})) == 0) return 0;
  return ~group.runs.GetSectorMask(offset);
}

void WriteBackCache::CompleteBlock(uint64_t offset, const Buffer& block, SectorMask unverified_sectors) {
  UpdateGroup(offset, [&](Group& group) {
    group.runs.CompleteBlock(offset, block);
    if (unverified_sectors == 0 && !group.unverified_sectors) return;
    if (!group.unverified_sectors) group.unverified_sectors = std::make_unique<SectorSet>();
    for (size_t index = 0; index < kSectorsPerBlock; ++index)
      group.unverified_sectors->set(GetSectorIndex(offset) + index, (unverified_sectors >> index & 1) != 0);
  });
}

bool WriteBackCache::RetainBlock(uint64_t offset) {
  if (retained_offsets_.size() >= max_retained_count_ && !retained_offsets_.contains(offset)) return false;
  CountRareBranch("store.block_retained");
  UpdateGroup(offset, [&](Group& group) { group.unreadable_mask |= GetBlockMask({offset, kBlockSize}); });
  retained_offsets_.insert(offset);
  return true;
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

void WriteBackCache::FinishOperation(uint64_t group_offset, uint64_t mask) {
  --in_flight_count_;
  UpdateGroup(group_offset, [&](Group& group) {
    const bool had_written_blocks = group.GetWrittenMask() != group.flushing_mask;
    group.busy_mask &= ~mask;
    if (!had_written_blocks && group.GetWrittenMask() != group.flushing_mask)
      written_group_offsets_.push_back(group_offset);
    PrioritizeUndrained(group, group_offset, mask & group.GetReadyMask());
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

void WriteBackCache::AwaitDrain(Task task) {
  SW_CHECK(!on_drained_);
  on_drained_ = std::move(task);
  StartWriteBack();
}

void WriteBackCache::FlushDisk(FlushCallback callback, bool awaits_drain) {
  SW_CHECK(!on_flushed_);
  on_flushed_ = std::move(callback);
  does_flush_await_drain_ = awaits_drain;
  StartWriteBack();
}

void WriteBackCache::ExpediteFlush() {
  if (flush_waiters_.empty()) return;
  is_flush_expedited_ = true;
  StartFlushIfDue();
}

void WriteBackCache::StartFlushIfDue() {
  if (is_flushing_) return;
  FlushCallback callback;
  if (on_flushed_ && (counts_.drainable == 0 || !does_flush_await_drain_)) {
    callback = std::exchange(on_flushed_, nullptr);
    has_flushed_drain_ = counts_.undrained == 0;
    if (has_flushed_drain_) min_concurrency_ = 0;
  } else if (unreported_result_ == FlushResult::kCacheLost) {
    if (!is_flush_expedited_ || counts_.drainable > 0)
      return;  // More failures could prolong a drain for ever.
  } else if (!is_flush_expedited_ && counts_.written < capacity_block_count_ / kFlushDivisor) {
    return;
  }
  is_flushing_ = true;
  is_flush_expedited_ = false;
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
