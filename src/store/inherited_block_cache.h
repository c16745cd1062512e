#pragma once

#include "absl/container/flat_hash_map.h"
#include "store/cached_runs.h"

namespace sidewinder {

// Remembers which blocks have an `inherit` marker, at one bit per block. A read then passes a layer without
// loading its checksum page and the data that the marker hides. It may forget any block, and is only in
// memory. Ranges are disk ranges of whole blocks. See journal/snapshot-layers.md.
class InheritedBlockCache {
 public:
  void AddBlocks(ByteRange range);
  // Required with each change of a block's contents.
  void RemoveBlocks(ByteRange range);
  bool HasBlock(uint64_t offset) const;

 private:
  using BlockMasks = absl::flat_hash_map<uint64_t, uint64_t>;  // By the offset of a block group.

  // A full generation replaces the older one.
  BlockMasks newer_masks_;
  BlockMasks older_masks_;
};

}  // namespace sidewinder
