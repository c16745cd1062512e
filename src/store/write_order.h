#pragma once

#include "absl/container/btree_map.h"
#include "base/types.h"
#include "store/ranges.h"

namespace sidewinder {

// Tracks the latest unfinished write of each byte. A new write depends only on these, since they depend on
// the earlier ones, so a hot block costs constant time per write.
template <typename Write>
class WriteOrder {
 public:
  // Calls `visit_predecessor` with each write that must finish before `write`, possibly more than once.
  template <typename Visitor>
  void AddWrite(ByteRange range, Write* write, Visitor visit_predecessor) {
    auto interval = intervals_.upper_bound(range.offset);
    while (interval != intervals_.end() && interval->second.offset < range.end()) {
      const auto [end, previous] = *interval;
      visit_predecessor(*previous.write);
      if (end > range.end()) {
        interval->second.offset = range.end();
      } else {
        interval = intervals_.erase(interval);
      }
      if (previous.offset < range.offset)
        interval = ++intervals_.emplace_hint(interval, range.offset, previous);
    }
    intervals_.emplace_hint(interval, range.end(), Interval{range.offset, write});
  }

  // Requires that the write's predecessors were removed.
  void RemoveWrite(ByteRange range, const Write* write) {
    auto interval = intervals_.upper_bound(range.offset);
    while (interval != intervals_.end() && interval->second.offset < range.end()) {
      interval = interval->second.write == write ? intervals_.erase(interval) : std::next(interval);
    }
  }

  // Calls `visit` with each part of `range` that has an unfinished write, and with the latest such write.
  template <typename Visitor>
  void ForEachOverlap(ByteRange range, Visitor visit) const {
    for (auto interval = intervals_.upper_bound(range.offset);
         interval != intervals_.end() && interval->second.offset < range.end(); ++interval) {
      const auto& [offset, write] = interval->second;
      visit(range.Intersect({offset, interval->first - offset}), *write);
    }
  }

  bool HasOverlap(ByteRange range) const {
    const auto interval = intervals_.upper_bound(range.offset);
    return interval != intervals_.end() && interval->second.offset < range.end();
  }

  bool IsEmpty() const { return intervals_.empty(); }

 private:
  struct Interval {
    uint64_t offset;
    Write* write;
  };

  absl::btree_map<uint64_t, Interval> intervals_;  // Disjoint, by end offset.
};

}  // namespace sidewinder
