#include "store/layer_ranges.h"

namespace sidewinder {
namespace {

void AddRangeList(const std::vector<ByteRange>& ranges, RangeSet& result) {
  for (const ByteRange range : ranges) result.Add(range);
}

RangeSet CollectInheritedRanges(const ExtentMap& extents, const Layer& layer, ByteRange range) {
  if (layer.parent == nullptr) return {};
  RangeSet ranges = CollectInheritedRanges(extents, *layer.parent, range);
  AddRangeList(extents.GetValidRanges(layer.parent->number, range), ranges);
  for (const ByteRange zeroed_range : ListZeroedRanges(extents, layer, range)) ranges.Remove(zeroed_range);
  return ranges;
}

}  // namespace

std::vector<ByteRange> ListZeroedRanges(const ExtentMap& extents, const Layer& layer, ByteRange range) {
  if (layer.parent == nullptr) return {};
  const uint64_t first_offset = GetZeroBitOffset(range.offset);
  const uint64_t end_offset = GetZeroBitOffset(AlignUp(range.end(), kUnitsPerExtent));
  std::vector<ByteRange> ranges =
      extents.GetValidRanges(GetZeroBitOwner(layer.number), {first_offset, end_offset - first_offset});
  for (ByteRange& part : ranges)
    part = range.Intersect({part.offset * kUnitsPerExtent, part.length * kUnitsPerExtent});
  return ranges;
}

bool HasZeroBit(const ExtentMap& extents, const Layer& layer, uint64_t offset) {
  return layer.parent != nullptr &&
         extents.HasValidUnit(GetZeroBitOwner(layer.number), {GetZeroBitOffset(offset), 1});
}

bool InheritsData(const ExtentMap& extents, const Layer& layer, ByteRange range) {
  if (layer.parent == nullptr || HasZeroBit(extents, layer, range.offset)) return false;
  return extents.HasValidUnit(layer.parent->number, range) || InheritsData(extents, *layer.parent, range);
}

std::vector<ByteRange> ListAllocatedRanges(const ExtentMap& extents, const Layer& layer, ByteRange range) {
  if (layer.parent == nullptr) return extents.GetValidRanges(layer.number, range);
  RangeSet ranges = CollectInheritedRanges(extents, layer, range);
  AddRangeList(extents.GetValidRanges(layer.number, range), ranges);
  return ranges.GetRuns();
}

// A child has a higher number than its parent, so the walk ends at the nearest common ancestor.
std::vector<ByteRange> ListChangedRanges(const ExtentMap& extents, const Layer* first, const Layer* second,
                                         ByteRange range) {
  RangeSet ranges;
  while (first != second) {
    if (first == nullptr || (second != nullptr && second->number > first->number)) std::swap(first, second);
    AddRangeList(extents.GetValidRanges(first->number, range), ranges);
    AddRangeList(ListZeroedRanges(extents, *first, range), ranges);
    first = first->parent;
  }
  return ranges.GetRuns();
}

uint64_t CountLayerExtents(const ExtentMap& extents, const Layer& layer) {
  return extents.GetExtentCount(layer.number) + extents.GetExtentCount(GetZeroBitOwner(layer.number));
}

}  // namespace sidewinder
