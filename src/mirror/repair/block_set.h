#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/types.h"

struct roaring_bitmap_s;

namespace sidewinder {

// An exact set of 4 KiB blocks. A compressed bitmap: at most 32 KiB of memory per GiB of volume.
class BlockSet {
 public:
  BlockSet();
  explicit BlockSet(std::span<const ByteRange> ranges);

  // Adds every block that `range` touches.
  void Add(ByteRange range);
  void Add(const BlockSet& other);
  // Removes only the blocks that `range` covers in full.
  void Remove(ByteRange range);
  void Remove(const BlockSet& other);
  void Intersect(const BlockSet& other);
  void Clear();

  BlockSet Clone() const;
  bool IsEmpty() const;
  bool Overlaps(ByteRange range) const;
  uint64_t GetByteCount() const;
  uint64_t GetUnionByteCount(const BlockSet& other) const;

  // Returns the first run of blocks at or after `offset`, cut at a multiple of `max_length` and after the
  // block before `end_offset`. Its cost grows with the run's length.
  std::optional<ByteRange> FindRun(uint64_t offset, uint64_t max_length,
                                   uint64_t end_offset = UINT32_MAX * kBlockSize) const;
  // Returns the maximal runs, clipped to `range`.
  std::vector<ByteRange> GetRuns(ByteRange range) const;

 private:
  struct Deleter {
    void operator()(roaring_bitmap_s* bitmap) const;
  };

  uint64_t CountBlocks(uint64_t first_block, uint64_t end_block) const;

  std::unique_ptr<roaring_bitmap_s, Deleter> bitmap_;
};

}  // namespace sidewinder
