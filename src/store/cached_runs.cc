#include "store/cached_runs.h"

namespace sidewinder {
namespace {

void CopySectors(const CachedRun& source, const Buffer& destination) {
  ForEachBitRun(source.sector_mask, kSectorSize, [&](ByteRange sectors) {
    std::copy_n(source.data.data() + sectors.offset, sectors.length, destination.data() + sectors.offset);
  });
}

CachedRun MergeSectors(const CachedRun& older, const CachedRun& newer) {
  CachedRun merged{older.offset, Buffer::CopyFrom(older.data.span()), older.sector_mask};
  merged.sector_mask |= newer.sector_mask;
  CopySectors(newer, merged.data);
  return merged;
}

}  // namespace

CachedRun CachedRun::Intersect(ByteRange other) const {
  const ByteRange overlap = range().Intersect(other);
  return {overlap.offset, data.Slice(overlap.offset - offset, overlap.length), sector_mask};
}

void CachedRuns::StoreSectors(ByteRange range, const Buffer& blocks) {
  const CachedRun source{AlignDown(range.offset, kBlockSize), blocks};
  const ByteRange whole_blocks = AlignInward(range, kBlockSize);
  if (whole_blocks.length > 0) StoreRun(source.Intersect(whole_blocks));
  ForEachRemainder(range, whole_blocks, [&](ByteRange sectors) {
    CachedRun block = source.Intersect(AlignOutward(sectors, kBlockSize));
    block.sector_mask = GetRangeMask({sectors.offset - block.offset, sectors.length}, kSectorSize);
    const bool is_cached = (cached_mask_ & GetRangeMask(sectors, kBlockSize)) != 0;
    StoreRun(is_cached ? MergeSectors(GetBlock(block.offset), block) : block);
  });
}

void CachedRuns::CompleteBlock(uint64_t offset, const Buffer& disk_block) {
  CachedRun& run = runs_[FindRun(offset) - runs_.begin()];
  CopySectors(run, disk_block);
  run = {offset, disk_block};
  partial_mask_ &= ~GetRangeMask(run.range(), kBlockSize);
}

void CachedRuns::EraseRange(ByteRange range) {
  const uint64_t mask = GetRangeMask(range, kBlockSize);
  if ((cached_mask_ & mask) == 0) return;
  cached_mask_ &= ~mask;
  partial_mask_ &= ~mask;
  const size_t first_index = SplitRun(range.offset);
  const size_t end_index = SplitRun(range.end());
  runs_.erase(runs_.begin() + first_index, runs_.begin() + end_index);
}

CachedRuns::RunList::const_iterator CachedRuns::FindRun(uint64_t offset) const {
  return std::ranges::upper_bound(runs_, offset, {}, [](const CachedRun& run) { return run.range().end(); });
}

size_t CachedRuns::SplitRun(uint64_t offset) {
  const size_t index = FindRun(offset) - runs_.begin();
  if (index == runs_.size() || runs_[index].offset >= offset) return index;
  CachedRun tail = runs_[index].Intersect({offset, kBlockGroupSize});
  runs_[index] = runs_[index].Intersect({0, offset});
  runs_.insert(runs_.begin() + index + 1, std::move(tail));
  return index + 1;
}

void CachedRuns::StoreRun(CachedRun run) {
  EraseRange(run.range());
  const uint64_t mask = GetRangeMask(run.range(), kBlockSize);
  cached_mask_ |= mask;
  if (run.IsPartial()) partial_mask_ |= mask;
  const auto position = FindRun(run.offset);
  runs_.insert(position, std::move(run));
}

}  // namespace sidewinder
