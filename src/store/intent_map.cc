#include "store/intent_map.h"

#include <array>
#include <bit>
#include <utility>

#include "base/coverage.h"
#include "store/ranges.h"

namespace sidewinder {
namespace {

constexpr uint64_t kMaxShortRangeLength = kMiB;

// Fills each aligned group of `group_size` bits that has a set bit. `group_size` is a power of two up to 64.
uint64_t FillBitGroups(uint64_t bits, int group_size) {
  constexpr std::array<uint64_t, 6> kLowerHalves{0x5555555555555555, 0x3333333333333333, 0x0f0f0f0f0f0f0f0f,
                                                 0x00ff00ff00ff00ff, 0x0000ffff0000ffff, 0x00000000ffffffff};
  for (int level = 0, shift = 1; shift < group_size; ++level, shift *= 2)
    bits |= (bits & kLowerHalves[level]) << shift | (bits >> shift & kLowerHalves[level]);
  return bits;
}

}  // namespace

IntentMap::IntentMap(uint64_t min_unit_size, size_t max_region_count)
    : min_unit_size_(min_unit_size), max_region_count_(max_region_count), unit_size_(min_unit_size) {}

void IntentMap::SetMinUnitSize(uint64_t min_unit_size) {
  if (min_unit_size == min_unit_size_) return;
  if (min_unit_size < min_unit_size_) MarkWidened();
  min_unit_size_ = min_unit_size;
  unit_size_ < min_unit_size ? ChangeUnitSize(min_unit_size) : ShrinkUnits();
}

ByteRange IntentMap::AddRange(ByteRange range, uint64_t sequence) {
  if (range.length > kMaxShortRangeLength && min_unit_size_ < kIntentUnitSize &&
      long_ranges_.size() < max_region_count_) {
    long_ranges_.push_back({range, sequence});
  } else {
    AddToBitmap(range, sequence);
  }
  return AlignOutward(range, unit_size_);
}

void IntentMap::AddToBitmap(ByteRange range, uint64_t sequence) {
  // Each region costs time, so a large discard takes no more of them than it would in units of a block.
  while (unit_size_ < kBlockSize && range.length / GetRegionSize() > max_region_count_ / 8)
    ChangeUnitSize(2 * unit_size_);
  while (range.length / GetRegionSize() > max_region_count_) ChangeUnitSize(2 * unit_size_);
  SetBits(range, sequence);
  while (regions_.size() > max_region_count_) ChangeUnitSize(2 * unit_size_);
  is_widened_ |= unit_size_ > min_unit_size_;
}

size_t IntentMap::ClearLongRanges(uint64_t sequence, absl::FunctionRef<bool(ByteRange)> is_busy) {
  size_t removed_count = 0;
  for (const LongRange& entry : std::exchange(long_ranges_, {})) {
    if (entry.sequence > sequence) {
      long_ranges_.push_back(entry);
      continue;
    }
    ++removed_count;
    if (!is_busy(entry.range)) continue;
    std::vector<ByteRange> busy_ranges;
    ForEachPart(entry.range, kMaxShortRangeLength, [&](ByteRange part) {
      if (is_busy(part)) AppendRange(busy_ranges, part);
    });
    for (const ByteRange range : busy_ranges) AddRange(range, entry.sequence);
  }
  return removed_count;
}

size_t IntentMap::ClearRegions(uint64_t sequence, absl::FunctionRef<bool(ByteRange)> is_busy) {
  size_t removed_count = ClearLongRanges(sequence, is_busy);
  removed_count += absl::erase_if(regions_, [&](const auto& region) {
    return region.second.max_sequence <= sequence && !is_busy({region.first, GetRegionSize()});
  });
  ShrinkUnits();
  is_widened_ &= !regions_.empty() || !long_ranges_.empty();
  return removed_count;
}

void IntentMap::ShrinkUnits() {
  while (unit_size_ > min_unit_size_ && regions_.size() <= max_region_count_ / 8)
    ChangeUnitSize(unit_size_ / 2);
}

std::vector<ByteRange> IntentMap::GetRanges(size_t max_range_count) const {
  std::vector<ByteRange> ranges = GetBitmapRanges(max_range_count);
  if (long_ranges_.empty()) return ranges;
  for (const LongRange& entry : long_ranges_) ranges.push_back(entry.range);
  std::ranges::sort(ranges, {}, &ByteRange::offset);
  for (uint64_t alignment = min_unit_size_; alignment == min_unit_size_ || ranges.size() > max_range_count;
       alignment *= 2) {
    for (const ByteRange range : std::exchange(ranges, {}))
      AppendRange(ranges, AlignOutward(range, alignment));
  }
  return ranges;
}

size_t IntentMap::CountBitmapRanges(int group_size) const {
  size_t range_count = 0;
  uint64_t continued_offset = UINT64_MAX;  // The end of the previous region, if its last unit is set.
  for (const auto& [offset, region] : regions_) {
    const uint64_t units = FillBitGroups(region.written_units, group_size);
    range_count += std::popcount(units & ~(units << 1 | (offset == continued_offset ? 1 : 0)));
    if (units >> 63 != 0) continued_offset = offset + GetRegionSize();
  }
  return range_count;
}

std::vector<ByteRange> IntentMap::GetBitmapRanges(size_t max_range_count) const {
  int group_size = 1;
  while (group_size < 64 && CountBitmapRanges(group_size) > max_range_count) group_size *= 2;
  std::vector<ByteRange> ranges;
  for (auto region = regions_.begin(); region != regions_.end() && ranges.size() <= max_range_count;
       ++region) {
    ForEachBitRun(FillBitGroups(region->second.written_units, group_size), unit_size_, [&](ByteRange run) {
      AppendRange(ranges, {region->first + run.offset, run.length});
    });
  }
  for (uint64_t alignment = GetRegionSize(); ranges.size() > max_range_count; alignment *= 2) {
    ranges.clear();
    for (const auto& [offset, region] : regions_)
      AppendRange(ranges, {AlignDown(offset, alignment), alignment});
  }
  return ranges;
}

// A discard can cover every region, and a search for each would block the event loop.
void IntentMap::SetBits(ByteRange range, uint64_t sequence) {
  auto entry = regions_.lower_bound(AlignDown(range.offset, GetRegionSize()));
  ForEachPart(range, GetRegionSize(), [&](ByteRange part) {
    const uint64_t offset = AlignDown(part.offset, GetRegionSize());
    if (entry == regions_.end() || entry->first != offset)
      entry = regions_.emplace_hint(entry, offset, Region());
    Region& region = entry->second;
    region.max_sequence = std::max(region.max_sequence, sequence);
    region.written_units |= part.length == GetRegionSize() ? UINT64_MAX : GetRangeMask(part, unit_size_);
    ++entry;
  });
}

void IntentMap::ChangeUnitSize(uint64_t unit_size) {
  CountRareBranch("store.intent_unit_changed");
  const uint64_t old_unit_size = std::exchange(unit_size_, unit_size);
  for (const auto& region : std::exchange(regions_, {})) {
    ForEachBitRun(region.second.written_units, old_unit_size, [&](ByteRange run) {
      SetBits({region.first + run.offset, run.length}, region.second.max_sequence);
    });
  }
}

}  // namespace sidewinder
