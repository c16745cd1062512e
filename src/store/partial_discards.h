#pragma once

#include "absl/container/btree_map.h"
#include "base/range_set.h"
#include "store/layout.h"

namespace sidewinder {

// The discarded parts of units that are still valid, so that small discards add up to a free unit. It is only
// in memory and bounded, since a forgotten part merely keeps its unit allocated.
class PartialDiscards {
 public:
  explicit PartialDiscards(uint64_t unit_size) : unit_size_(unit_size) {}

  // `range` lies in one unit, and no write of it may be in flight. Returns true, and forgets the unit, if all
  // of that is now discarded.
  bool AddDiscard(LayerNumber layer_number, ByteRange range);
  void RemoveRange(LayerNumber layer_number, ByteRange range);

 private:
  using Key = std::pair<LayerNumber, uint64_t>;  // With the offset of the unit.

  const uint64_t unit_size_;
  absl::btree_map<Key, RangeSet> units_;
};

}  // namespace sidewinder
