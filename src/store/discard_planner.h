#pragma once

#include "store/store_state.h"

namespace sidewinder {

// The part of a discard that one journal record carries out. Each is correct without the others.
struct DiscardPart {
  RecordType type{};  // kWriteZeroes, kWriteZeroMarkers or kSetZeroBits.
  ByteRange range;
  uint64_t zero_bits = 0;

  // Whether the record names an extent, and the owner and the offset of that extent in ExtentMap.
  bool NeedsExtent() const { return type != RecordType::kWriteZeroes; }
  std::pair<LayerNumber, uint64_t> GetExtentKey(LayerNumber layer_number) const;
};

// Splits the discard of `range` in `layer`, in ascending order. Clearing valid bits would expose the data of
// an ancestor, so wherever one has the extent, a whole extent gets a zero bit and a part gets zero markers.
std::vector<DiscardPart> SplitDiscard(const StoreState& state, const Layer& layer, ByteRange range);

}  // namespace sidewinder
