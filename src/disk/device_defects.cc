#include "disk/device_defects.h"

namespace sidewinder {
namespace {

bool OverlapsAny(const std::vector<ByteRange>& ranges, ByteRange range) {
  return std::ranges::any_of(ranges, [range](ByteRange other) { return other.Overlaps(range); });
}

}  // namespace

void DeviceDefects::AddBadRange(ByteRange range, OperationFilter operations) {
  if (operations != OperationFilter::kWrites) unreadable_ranges_.push_back(range);
  if (operations != OperationFilter::kReads) unwritable_ranges_.push_back(range);
}

void DeviceDefects::RemoveDevice(MonotonicTime return_time) {
  return_time_ = return_time;
  ++handle_;
}

void DeviceDefects::Clear() {
  unreadable_ranges_.clear();
  unwritable_ranges_.clear();
  return_time_ = MonotonicTime::min();
}

bool DeviceDefects::IsReadable(ByteRange range) const { return !OverlapsAny(unreadable_ranges_, range); }

bool DeviceDefects::IsWritable(ByteRange range) const { return !OverlapsAny(unwritable_ranges_, range); }

void DeviceDefects::RecordWrite(ByteRange range) {
  if (IsReadable(range)) return;
  std::vector<ByteRange> remaining_ranges;
  for (const ByteRange bad_range : unreadable_ranges_) {
    for (const ByteRange side : {ByteRange{0, range.offset}, {range.end(), UINT64_MAX - range.end()}}) {
      if (bad_range.Overlaps(side)) remaining_ranges.push_back(bad_range.Intersect(side));
    }
  }
  unreadable_ranges_ = std::move(remaining_ranges);
}

}  // namespace sidewinder
