#pragma once

#include "store/extent_map.h"
#include "store/layer_tree.h"

// Queries about the ranges that layers hold and inherit. They use valid units and zero bits, and no block
// markers, so they need no I/O. Each list is sorted and disjoint, and lies in `range`.
namespace sidewinder {

// The whole extents in which `layer` inherits nothing.
std::vector<ByteRange> ListZeroedRanges(const ExtentMap& extents, const Layer& layer, ByteRange range);
bool HasZeroBit(const ExtentMap& extents, const Layer& layer, uint64_t offset);

// Whether an ancestor may supply data to `layer` in `range`, which lies in one extent.
bool InheritsData(const ExtentMap& extents, const Layer& layer, ByteRange range);
// The parts in which `layer` may have data of its own or of an ancestor.
std::vector<ByteRange> ListAllocatedRanges(const ExtentMap& extents, const Layer& layer, ByteRange range);
// The parts in which the layers may differ. Null stands for an empty layer.
std::vector<ByteRange> ListChangedRanges(const ExtentMap& extents, const Layer* first, const Layer* second,
                                         ByteRange range);

// The extents that hold the layer's data and zero bits.
uint64_t CountLayerExtents(const ExtentMap& extents, const Layer& layer);

}  // namespace sidewinder
