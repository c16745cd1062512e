#include "store/partial_discards.h"

#include "store/ranges.h"

namespace sidewinder {
namespace {

constexpr size_t kMaxPartialUnitCount = 16384;

}  // namespace

bool PartialDiscards::AddDiscard(ReplicaNumber replica_number, ByteRange range) {
  const ByteRange unit = AlignOutward(range, unit_size_);
  const Key key{replica_number, unit.offset};
  if (units_.size() >= kMaxPartialUnitCount && !units_.contains(key)) units_.clear();
  RangeSet& ranges = units_[key];
  ranges.Add(range);
  if (ranges.GetRuns().front() != unit) return false;
  units_.erase(key);
  return true;
}

void PartialDiscards::RemoveRange(ReplicaNumber replica_number, ByteRange range) {
  auto unit = units_.lower_bound({replica_number, AlignDown(range.offset, unit_size_)});
  while (unit != units_.end() && unit->first < Key(replica_number, range.end())) {
    unit->second.Remove(range);
    unit = unit->second.IsEmpty() ? units_.erase(unit) : std::next(unit);
  }
}

}  // namespace sidewinder
