#include "base/range_set.h"

namespace sidewinder {

RangeSet::RangeSet(std::span<const ByteRange> ranges) {
  for (const ByteRange range : ranges) Add(range);
}

void RangeSet::Add(ByteRange range) {
  if (range.length == 0) return;
  uint64_t offset = range.offset;
  uint64_t end = range.end();
  for (auto run = offsets_by_end_.lower_bound(offset); run != offsets_by_end_.end() && run->second <= end;
       run = offsets_by_end_.erase(run)) {
    offset = std::min(offset, run->second);
    end = std::max(end, run->first);
  }
  offsets_by_end_.emplace(end, offset);
}

uint64_t RangeSet::Remove(ByteRange range) {
  uint64_t byte_count = 0;
  for (const ByteRange part : GetRuns(range)) {
    const auto run = offsets_by_end_.extract(offsets_by_end_.upper_bound(part.offset));
    Add({run.mapped(), part.offset - run.mapped()});
    Add({part.end(), run.key() - part.end()});
    byte_count += part.length;
  }
  return byte_count;
}

void RangeSet::Remove(const RangeSet& other) {
  for (const ByteRange range : other.GetRuns()) Remove(range);
}

void RangeSet::Intersect(const RangeSet& other) {
  RangeSet difference = *this;
  difference.Remove(other);
  Remove(difference);
}

std::vector<ByteRange> RangeSet::GetRuns(ByteRange range) const {
  std::vector<ByteRange> runs;
  for (auto run = offsets_by_end_.upper_bound(range.offset);
       run != offsets_by_end_.end() && run->second < range.end(); ++run) {
    runs.push_back(range.Intersect({run->second, run->first - run->second}));
  }
  return runs;
}

}  // namespace sidewinder
