#include "tests/simulation/simulated/sparse_image.h"

#include <algorithm>

namespace sidewinder {

SparseImage::Extent SparseImage::Extent::Intersect(ByteRange other) const {
  const uint64_t offset = std::max(range.offset, other.offset);
  const uint64_t length = std::min(range.end(), other.end()) - offset;
  return {
      {offset, length}, data.empty() ? Buffer() : data.Slice(offset - range.offset, length), completion_time};
}

void SparseImage::StoreExtent(Extent extent) {
  const ByteRange range = extent.range;
  const auto entry = extents_by_end_.find(range.end());
  if (entry != extents_by_end_.end() && entry->second.range == range) {
    entry->second = std::move(extent);
    return;
  }
  RemoveRange(range);
  extents_by_end_.emplace(range.end(), std::move(extent));
}

std::vector<SparseImage::Extent> SparseImage::RemoveRange(ByteRange range) {
  std::vector<Extent> removed;
  auto entry = extents_by_end_.upper_bound(range.offset);
  while (entry != extents_by_end_.end() && entry->second.range.Overlaps(range)) {
    removed.push_back(std::move(entry->second));
    entry = extents_by_end_.erase(entry);
  }
  for (Extent& extent : removed) {
    const uint64_t end = extent.range.end();
    if (extent.range.offset < range.offset)
      extents_by_end_[range.offset] = extent.Intersect({0, range.offset});
    if (end > range.end()) extents_by_end_[end] = extent.Intersect({range.end(), end - range.end()});
    extent = extent.Intersect(range);
  }
  return removed;
}

void SparseImage::CopyRange(ByteRange range, uint8_t* output) const {
  for (auto entry = extents_by_end_.upper_bound(range.offset);
       entry != extents_by_end_.end() && entry->second.range.Overlaps(range); ++entry) {
    const Extent part = entry->second.Intersect(range);
    uint8_t* part_output = output + (part.range.offset - range.offset);
    if (part.data.empty()) {
      std::fill_n(part_output, part.range.length, uint8_t{0});
    } else {
      std::copy_n(part.data.data(), part.range.length, part_output);
    }
  }
}

}  // namespace sidewinder
