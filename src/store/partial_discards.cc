#include "store/partial_discards.h"

#include "store/ranges.h"

namespace sidewinder {
namespace {

constexpr size_t kMaxPartialUnitCount = 16384;

}  // namespace

bool PartialDiscards::AddDiscard(LayerNumber layer_number, ByteRange range) {
  const ByteRange unit = AlignOutward(range, unit_size_);
  const Key key{layer_number, unit.offset};
  if (units_.size() >= kMaxPartialUnitCount && !units_.contains(key)) units_.clear();
  RangeSet& ranges = units_[key];
  ranges.Add(range);
  if (ranges.GetRuns().front() != unit) return false;
  units_.erase(key);
  return true;
}

void PartialDiscards::RemoveRange(LayerNumber layer_number, ByteRange range) {
  auto unit = units_.lower_bound({layer_number, AlignDown(range.offset, unit_size_)});
  while (unit != units_.end() && unit->first < Key(layer_number, range.end())) {
    unit->second.Remove(range);
    unit = unit->second.IsEmpty() ? units_.erase(unit) : std::next(unit);
  }
}

}  // namespace sidewinder
