#include "mirror/repair/sector_set.h"

namespace sidewinder {
namespace {

// Calls `visit` with each sector of `range` whose block extends beyond `range`.
template <typename Visitor>
void ForEachEdgeSector(ByteRange range, Visitor visit) {
  for (uint64_t offset = range.offset;; offset += kSectorSize) {
    if (offset % kBlockSize == 0) offset = std::max(offset, AlignDown(range.end(), kBlockSize));
    if (offset >= range.end()) return;
    visit(ByteRange{offset, kSectorSize});
  }
}

}  // namespace

void SectorSet::Add(ByteRange range) {
  const uint64_t start = AlignUp(range.offset, kBlockSize);
  const uint64_t end = AlignDown(range.end(), kBlockSize);
  if (start < end) whole_blocks_.Add({start, end - start});
  ForEachEdgeSector(range,
                    [this](ByteRange sector) { partial_blocks_[GetSectorIndex(sector.offset)].Add(sector); });
}

void SectorSet::Add(const SectorSet& other) {
  whole_blocks_.Add(other.whole_blocks_);
  for (size_t index = 0; index < partial_blocks_.size(); ++index)
    partial_blocks_[index].Add(other.partial_blocks_[index]);
}

BlockSet SectorSet::GetBlocks() const {
  BlockSet blocks = whole_blocks_.Clone();
  for (const BlockSet& partial_blocks : partial_blocks_) blocks.Add(partial_blocks);
  return blocks;
}

void SectorSet::Remove(ByteRange range) {
  whole_blocks_.Remove(range);
  for (BlockSet& blocks : partial_blocks_) blocks.Remove(range);
  ForEachEdgeSector(range, [this](ByteRange sector) {
    const ByteRange block{AlignDown(sector.offset, kBlockSize), kBlockSize};
    if (whole_blocks_.Overlaps(block)) {
      whole_blocks_.Remove(block);
      for (BlockSet& blocks : partial_blocks_) blocks.Add(block);
    }
    partial_blocks_[GetSectorIndex(sector.offset)].Remove(block);
  });
}

void SectorSet::Remove(const BlockSet& blocks) {
  whole_blocks_.Remove(blocks);
  for (BlockSet& partial_blocks : partial_blocks_) partial_blocks.Remove(blocks);
}

void SectorSet::Intersect(const BlockSet& blocks) {
  whole_blocks_.Intersect(blocks);
  for (BlockSet& partial_blocks : partial_blocks_) partial_blocks.Intersect(blocks);
}

std::vector<ByteRange> SectorSet::GetRuns(ByteRange range) const {
  std::vector<ByteRange> runs;
  for (uint64_t offset = range.offset; offset < range.end(); offset += kSectorSize) {
    if (!Contains(offset)) continue;
    if (runs.empty() || runs.back().end() != offset) runs.push_back({offset, 0});
    runs.back().length += kSectorSize;
  }
  return runs;
}

bool SectorSet::Contains(uint64_t offset) const {
  const ByteRange sector{offset, kSectorSize};
  return whole_blocks_.Overlaps(sector) || partial_blocks_[GetSectorIndex(offset)].Overlaps(sector);
}

}  // namespace sidewinder
