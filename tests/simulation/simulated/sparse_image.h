#pragma once

#include <vector>

#include "absl/container/btree_map.h"
#include "base/buffer.h"
#include "base/time.h"
#include "base/types.h"

namespace sidewinder {

// The contents of parts of an address space. Copies share the bytes.
class SparseImage {
 public:
  struct Extent {
    ByteRange range;
    Buffer data;  // Empty for zeroes.
    MonotonicTime completion_time;

    // Requires that `other` overlaps `range`.
    Extent Intersect(ByteRange other) const;
  };

  void StoreExtent(Extent extent);
  // Returns what it removed.
  std::vector<Extent> RemoveRange(ByteRange range);
  // Leaves the bytes of `output` unchanged where the image has no extent.
  void CopyRange(ByteRange range, uint8_t* output) const;

 private:
  absl::btree_map<uint64_t, Extent> extents_by_end_;
};

}  // namespace sidewinder
