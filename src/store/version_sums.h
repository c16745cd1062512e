#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

// How a checkpoint reveals a write that both copies of a table have lost. Each block of the table has a
// version that only rises, and the checkpoint stores lower bounds. It needs one per block, since in a sum a
// block that was written after the checkpoint hides one that is too old. Only the blocks of a huge table
// share bounds, and so do all in formats 2 and 3.
namespace sidewinder {

inline constexpr size_t kMaxVersionSumCount = 32768;

// Adds adjacent `block_versions`, so that at most `max_sum_count` values remain.
inline std::vector<uint64_t> ComputeVersionSums(std::span<const uint64_t> block_versions,
                                                size_t max_sum_count = kMaxVersionSumCount) {
  std::vector<uint64_t> sums(std::min(block_versions.size(), max_sum_count));
  for (size_t block = 0; !sums.empty() && block < block_versions.size(); ++block)
    sums[block * sums.size() / block_versions.size()] += block_versions[block];
  return sums;
}

// `min_sums` is an earlier result of ComputeVersionSums for as many blocks.
inline bool HasOutdatedBlock(std::span<const uint64_t> block_versions, std::span<const uint64_t> min_sums) {
  return !std::ranges::equal(ComputeVersionSums(block_versions, min_sums.size()), min_sums,
                             std::greater_equal<>());
}

}  // namespace sidewinder
