#pragma once

#include <utility>

#include "absl/container/btree_map.h"
#include "absl/container/inlined_vector.h"
#include "base/types.h"

namespace sidewinder {

// Finds numbered ranges by overlap. A query visits the ranges that start less than kMaxDataLength before it,
// and the rare ones that are longer than that.
class RangeIndex {
 public:
  using SequenceList = absl::InlinedVector<uint64_t, 4>;

  void AddRange(ByteRange range, uint64_t sequence) { ranges_.emplace(MakeKey(range, sequence), range); }
  void RemoveRange(ByteRange range, uint64_t sequence) { ranges_.erase(MakeKey(range, sequence)); }

  // Returns the sequences of the ranges that overlap `range`, in ascending order.
  SequenceList FindOverlaps(ByteRange range) const;

 private:
  using Key = std::pair<uint64_t, uint64_t>;  // Offset and sequence.

  static Key MakeKey(ByteRange range, uint64_t sequence);

  absl::btree_map<Key, ByteRange> ranges_;
};

}  // namespace sidewinder
