#include "store/discard_planner.h"

#include "store/ranges.h"

namespace sidewinder {
namespace {

// One bit for each of the 64 extents that share an entry of zero bits.
struct ExtentGroupMasks {
  uint64_t in_ancestor = 0;
  uint64_t inherited = 0;  // Those of `in_ancestor` that no zero bit hides.
};
using ExtentGroups = absl::btree_map<uint64_t, ExtentGroupMasks>;  // By offset.

// An extent counts from its allocation, so the result covers the writes in flight too.
ExtentGroups FindAncestorExtents(const StoreState& state, const Layer& layer, ByteRange range) {
  if (layer.parent == nullptr) return {};
  const uint64_t extent_size = state.layout.extent_size;
  ExtentGroups groups = FindAncestorExtents(state, *layer.parent, range);
  state.extents.ForEachExtent(layer.parent->number, range, [&](ByteRange part, ExtentIndex) {
    ExtentGroupMasks& masks = groups[AlignDown(part.offset, kUnitsPerExtent * extent_size)];
    masks.in_ancestor |= GetRangeMask(part, extent_size);
    masks.inherited |= GetRangeMask(part, extent_size);
  });
  for (auto& [offset, masks] : groups) {
    if (const auto entry = state.extents.FindExtent(GetZeroBitOwner(layer.number), GetZeroBitOffset(offset)))
      masks.inherited &= ~state.extents.GetValidUnits(*entry);
  }
  return groups;
}

}  // namespace

std::pair<LayerNumber, uint64_t> DiscardPart::GetExtentKey(LayerNumber layer_number) const {
  if (type == RecordType::kSetZeroBits)
    return {GetZeroBitOwner(layer_number), GetZeroBitOffset(range.offset)};
  return {layer_number, range.offset};
}

// The layer's own extent is never cleared on the strength of a zero bit: a merge moves those without a
// record, so a crash may bring back the layer that had it, with its data.
std::vector<DiscardPart> SplitDiscard(const StoreState& state, const Layer& layer, ByteRange range) {
  const uint64_t extent_size = state.layout.extent_size;
  std::vector<DiscardPart> parts;
  uint64_t planned_end = range.offset;
  const auto add_part = [&](DiscardPart part) {
    if (planned_end < part.range.offset)
      parts.push_back({RecordType::kWriteZeroes, {planned_end, part.range.offset - planned_end}});
    if (part.range.length > 0) parts.push_back(part);
    planned_end = part.range.end();
  };
  for (const auto& [offset, masks] : FindAncestorExtents(state, layer, range)) {
    const ByteRange group_range = range.Intersect({offset, kUnitsPerExtent * extent_size});
    uint64_t own_mask = 0;
    state.extents.ForEachExtent(layer.number, group_range, [&](ByteRange part, ExtentIndex) {
      own_mask |= GetRangeMask(part, extent_size);
    });
    const uint64_t required_mask = masks.inherited | (masks.in_ancestor & own_mask);
    const auto add_if_required = [&](RecordType type, ByteRange part) {
      const uint64_t mask = part.length == 0 ? 0 : required_mask & GetRangeMask(part, extent_size);
      if (mask != 0) add_part({type, part, type == RecordType::kSetZeroBits ? mask : 0});
    };
    const ByteRange whole_extents = AlignInward(group_range, extent_size);
    add_if_required(RecordType::kWriteZeroMarkers,
                    {group_range.offset, whole_extents.offset - group_range.offset});
    add_if_required(RecordType::kSetZeroBits, whole_extents);
    add_if_required(RecordType::kWriteZeroMarkers,
                    {whole_extents.end(), group_range.end() - whole_extents.end()});
  }
  add_part({.range = {range.end(), 0}});
  return parts;
}

}  // namespace sidewinder
