#include "mirror/repair/block_set.h"

#include <roaring/roaring.h>

#include <algorithm>

namespace sidewinder {
namespace {

static_assert(kMaxVolumeSize / kBlockSize <= UINT32_MAX);

uint64_t RoundDownToBlock(uint64_t offset) { return offset / kBlockSize; }
uint64_t RoundUpToBlock(uint64_t offset) { return AlignUp(offset, kBlockSize) / kBlockSize; }

}  // namespace

void BlockSet::Deleter::operator()(roaring_bitmap_s* bitmap) const { roaring_bitmap_free(bitmap); }

BlockSet::BlockSet() : bitmap_(roaring_bitmap_create()) {}

BlockSet::BlockSet(std::span<const ByteRange> ranges) : BlockSet() {
  for (const ByteRange& range : ranges) Add(range);
}

void BlockSet::Add(ByteRange range) {
  roaring_bitmap_add_range(bitmap_.get(), RoundDownToBlock(range.offset), RoundUpToBlock(range.end()));
}

void BlockSet::Add(const BlockSet& other) { roaring_bitmap_or_inplace(bitmap_.get(), other.bitmap_.get()); }

void BlockSet::Remove(ByteRange range) {
  const uint64_t first_block = RoundUpToBlock(range.offset);
  const uint64_t end_block = RoundDownToBlock(range.end());
  if (first_block < end_block && !IsEmpty())
    roaring_bitmap_remove_range(bitmap_.get(), first_block, end_block);
}

void BlockSet::Remove(const BlockSet& other) {
  roaring_bitmap_andnot_inplace(bitmap_.get(), other.bitmap_.get());
}

void BlockSet::Intersect(const BlockSet& other) {
  roaring_bitmap_and_inplace(bitmap_.get(), other.bitmap_.get());
}

void BlockSet::Clear() { roaring_bitmap_clear(bitmap_.get()); }

BlockSet BlockSet::Clone() const {
  BlockSet copy;
  copy.Add(*this);
  return copy;
}

bool BlockSet::IsEmpty() const { return roaring_bitmap_is_empty(bitmap_.get()); }

uint64_t BlockSet::CountBlocks(uint64_t first_block, uint64_t end_block) const {
  return roaring_bitmap_range_cardinality(bitmap_.get(), first_block, end_block);
}

bool BlockSet::Overlaps(ByteRange range) const {
  const uint64_t first_block = RoundDownToBlock(range.offset);
  const uint64_t end_block = RoundUpToBlock(range.end());
  if (IsEmpty()) return false;
  // CountBlocks scans up to 8 KiB.
  return end_block == first_block + 1 ? roaring_bitmap_contains(bitmap_.get(), first_block)
                                      : CountBlocks(first_block, end_block) > 0;
}

uint64_t BlockSet::GetByteCount() const { return roaring_bitmap_get_cardinality(bitmap_.get()) * kBlockSize; }

uint64_t BlockSet::GetUnionByteCount(const BlockSet& other) const {
  return roaring_bitmap_or_cardinality(bitmap_.get(), other.bitmap_.get()) * kBlockSize;
}

std::optional<ByteRange> BlockSet::FindRun(uint64_t offset, uint64_t max_length, uint64_t end_offset) const {
  roaring_uint32_iterator_t iterator;
  roaring_init_iterator(bitmap_.get(), &iterator);
  if (!roaring_move_uint32_iterator_equalorlarger(&iterator, RoundDownToBlock(offset))) return std::nullopt;
  const uint64_t first_block = iterator.current_value;
  const uint64_t end_block =
      std::min(AlignUp(first_block + 1, max_length / kBlockSize), RoundUpToBlock(end_offset));
  if (first_block >= end_block) return std::nullopt;
  const uint64_t max_count = end_block - first_block;
  const auto is_run = [&](uint64_t count) {
    return count <= max_count && CountBlocks(first_block, first_block + count) == count;
  };
  // CountBlocks scans up to 8 KiB, so the iterator finds the end of a short run far sooner.
  constexpr uint64_t kMaxIteratedCount = 64;
  uint64_t block_count = 1;
  for (; block_count < kMaxIteratedCount; ++block_count) {
    if (block_count == max_count || !roaring_advance_uint32_iterator(&iterator) ||
        iterator.current_value != first_block + block_count) {
      return ByteRange{first_block * kBlockSize, block_count * kBlockSize};
    }
  }
  // Exponential search, then binary search.
  while (is_run(2 * block_count)) block_count *= 2;
  for (uint64_t step = block_count / 2; step > 0; step /= 2) {
    if (is_run(block_count + step)) block_count += step;
  }
  return ByteRange{first_block * kBlockSize, block_count * kBlockSize};
}

std::vector<ByteRange> BlockSet::GetRuns(ByteRange range) const {
  std::vector<ByteRange> runs;
  for (auto run = FindRun(range.offset, kMaxVolumeSize, range.end()); run && run->Overlaps(range);
       run = FindRun(run->end(), kMaxVolumeSize, range.end())) {
    runs.push_back(run->Intersect(range));
  }
  return runs;
}

}  // namespace sidewinder
