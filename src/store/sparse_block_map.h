#pragma once

#include "absl/container/flat_hash_map.h"
#include "store/cached_runs.h"

namespace sidewinder {

// Maps the offsets of scattered blocks to values. A lookup takes one probe of a hash table, which the blocks
// of a block group share. Any change invalidates the pointers to values.
template <typename Value>
class SparseBlockMap {
 public:
  Value* FindValue(uint64_t offset) {
    const auto group = groups_.find(AlignDown(offset, kBlockGroupSize));
    if (group == groups_.end() || (group->second.mask & GetBlockMask(offset)) == 0) return nullptr;
    return &*group->second.GetLowerBound(GetBlockMask(offset));
  }
  const Value* FindValue(uint64_t offset) const {
    return const_cast<SparseBlockMap&>(*this).FindValue(offset);
  }

  // The second result is true if the value has just been created.
  std::pair<Value*, bool> FindOrCreateValue(uint64_t offset) {
    Group& group = groups_[AlignDown(offset, kBlockGroupSize)];
    const uint64_t mask = GetBlockMask(offset);
    const auto position = group.GetLowerBound(mask);
    if ((group.mask & mask) != 0) return {&*position, false};
    group.mask |= mask;
    return {&*group.values.emplace(position), true};
  }

  // `range` is block-aligned, here and below.
  void EraseRange(ByteRange range) {
    if (groups_.empty()) return;
    ForEachPart(range, kBlockGroupSize, [this](ByteRange part) {
      const auto position = groups_.find(AlignDown(part.offset, kBlockGroupSize));
      if (position == groups_.end()) return;
      Group& group = position->second;
      const uint64_t mask = GetRangeMask(part, kBlockSize);
      if ((group.mask & ~mask) == 0) return groups_.erase(position);
      const auto first = group.GetLowerBound(GetBlockMask(part.offset));
      group.values.erase(first, first + std::popcount(group.mask & mask));
      group.mask &= ~mask;
    });
  }

  // Calls `visit` with the offset and the value of each block in `range`, in ascending order.
  template <typename Visitor>
  void ForEachValue(ByteRange range, Visitor visit) {
    ForEachPart(range, kBlockGroupSize, [&](ByteRange part) {
      const auto group = groups_.find(AlignDown(part.offset, kBlockGroupSize));
      if (group == groups_.end()) return;
      auto value = group->second.GetLowerBound(GetBlockMask(part.offset));
      for (uint64_t mask = group->second.mask & GetRangeMask(part, kBlockSize); mask != 0; mask &= mask - 1)
        visit(group->first + std::countr_zero(mask) * kBlockSize, *value++);
    });
  }

  // Returns the sorted offsets of the block groups that have a value.
  std::vector<uint64_t> ListGroupOffsets() const {
    std::vector<uint64_t> offsets;
    offsets.reserve(groups_.size());
    for (const auto& [offset, group] : groups_) offsets.push_back(offset);
    std::ranges::sort(offsets);
    return offsets;
  }

 private:
  struct Group {
    // Returns the first value at or after the block whose bit `block_mask` has.
    auto GetLowerBound(uint64_t block_mask) {
      return values.begin() + std::popcount(mask & (block_mask - 1));
    }

    uint64_t mask = 0;                     // One bit per block. Never 0.
    absl::InlinedVector<Value, 2> values;  // In order of offset. Two hold both ends of a write.
  };

  static uint64_t GetBlockMask(uint64_t offset) { return GetRangeMask({offset, 1}, kBlockSize); }

  absl::flat_hash_map<uint64_t, Group> groups_;  // By offset.
};

}  // namespace sidewinder
