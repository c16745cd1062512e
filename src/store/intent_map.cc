#include "store/intent_map.h"

#include <utility>

#include "base/coverage.h"
#include "store/ranges.h"

namespace sidewinder {

IntentMap::IntentMap(uint64_t min_region_size, size_t max_region_count)
    : min_region_size_(min_region_size), max_region_count_(max_region_count), region_size_(min_region_size) {}

ByteRange IntentMap::AddRange(ByteRange range, uint64_t sequence) {
  while (range.length / region_size_ > max_region_count_) MergeRegions();
  for (uint64_t index = range.offset / region_size_; index * region_size_ < range.end(); ++index) {
    Region& region = regions_[index];
    region.max_sequence = std::max(region.max_sequence, sequence);
  }
  while (regions_.size() > max_region_count_) MergeRegions();
  return AlignOutward(range, region_size_);
}

void IntentMap::MarkDurable(ByteRange range) {
  for (auto region = regions_.lower_bound(AlignUp(range.offset, region_size_) / region_size_);
       region != regions_.end() && (region->first + 1) * region_size_ <= range.end(); ++region) {
    region->second.is_durable = true;
  }
}

size_t IntentMap::ClearRegions(uint64_t sequence, absl::FunctionRef<bool(ByteRange)> is_busy) {
  const size_t removed_count = absl::erase_if(regions_, [&](const auto& region) {
    return region.second.max_sequence <= sequence && !is_busy({region.first * region_size_, region_size_});
  });
  while (region_size_ > min_region_size_ && regions_.size() <= max_region_count_ / 8) SplitRegions();
  return removed_count;
}

bool IntentMap::IsDurable(ByteRange range) const {
  for (uint64_t index = range.offset / region_size_; index * region_size_ < range.end(); ++index) {
    const auto region = regions_.find(index);
    if (region == regions_.end() || !region->second.is_durable) return false;
  }
  return true;
}

std::vector<ByteRange> IntentMap::GetRanges(size_t max_range_count) const {
  for (uint64_t alignment = region_size_;; alignment *= 2) {
    std::vector<ByteRange> ranges;
    for (const auto& [index, region] : regions_) {
      AppendRange(ranges, {AlignDown(index * region_size_, alignment), alignment});
    }
    if (ranges.size() <= max_range_count) return ranges;
  }
}

void IntentMap::MergeRegions() {
  CountRareBranch("store.intent_regions_merged");
  bool is_previous_durable = false;
  for (const auto& [index, half] : std::exchange(regions_, {})) {
    if (regions_.empty() || regions_.rbegin()->first != index / 2) {
      regions_.emplace_hint(regions_.end(), index / 2, Region{half.max_sequence, false});
    } else {
      Region& region = regions_.rbegin()->second;
      region.max_sequence = std::max(region.max_sequence, half.max_sequence);
      region.is_durable = is_previous_durable && half.is_durable;
    }
    is_previous_durable = half.is_durable;
  }
  region_size_ *= 2;
}

void IntentMap::SplitRegions() {
  for (const auto& [index, region] : std::exchange(regions_, {})) {
    regions_.emplace_hint(regions_.end(), 2 * index, region);
    regions_.emplace_hint(regions_.end(), 2 * index + 1, region);
  }
  region_size_ /= 2;
}

}  // namespace sidewinder
