#pragma once

#include <algorithm>
#include <array>

#include "mirror/repair/block_set.h"

namespace sidewinder {

// An exact set of sectors. Ranges of whole blocks cost what they do in a BlockSet.
class SectorSet {
 public:
  void Add(ByteRange range);
  void Add(const BlockSet& blocks) { whole_blocks_.Add(blocks); }
  void Add(const SectorSet& other);
  void Remove(ByteRange range);
  void Remove(const BlockSet& blocks);
  void Intersect(const BlockSet& blocks);

  // Returns the blocks that have a sector in the set.
  BlockSet GetBlocks() const;
  // Every other block of GetBlocks() was added in parts.
  const BlockSet& whole_blocks() const { return whole_blocks_; }
  bool IsEmpty() const {
    return whole_blocks_.IsEmpty() && std::ranges::all_of(partial_blocks_, &BlockSet::IsEmpty);
  }
  bool Contains(uint64_t offset) const;
  // Returns the maximal runs, clipped to `range`. Takes time for each sector of `range`.
  std::vector<ByteRange> GetRuns(ByteRange range) const;

 private:
  static size_t GetSectorIndex(uint64_t offset) { return offset % kBlockSize / kSectorSize; }

  BlockSet whole_blocks_;
  // Entry i holds the blocks whose sector i is in the set.
  std::array<BlockSet, kBlockSize / kSectorSize> partial_blocks_;
};

}  // namespace sidewinder
