#include "store/inherited_block_cache.h"

namespace sidewinder {
namespace {

// The most that fit in a table of 17 MiB. They cover 220 GiB of extents.
constexpr size_t kMaxGroupsPerGeneration = 900'000;

}  // namespace

void InheritedBlockCache::AddBlocks(ByteRange range) {
  if (newer_masks_.size() >= kMaxGroupsPerGeneration) older_masks_ = std::exchange(newer_masks_, {});
  ForEachPart(range, kBlockGroupSize, [&](ByteRange part) {
    newer_masks_[AlignDown(part.offset, kBlockGroupSize)] |= GetRangeMask(part, kBlockSize);
  });
}

void InheritedBlockCache::RemoveBlocks(ByteRange range) {
  for (BlockMasks* masks : {&newer_masks_, &older_masks_}) {
    if (masks->empty()) continue;
    ForEachPart(range, kBlockGroupSize, [&](ByteRange part) {
      const auto group = masks->find(AlignDown(part.offset, kBlockGroupSize));
      if (group != masks->end() && (group->second &= ~GetRangeMask(part, kBlockSize)) == 0)
        masks->erase(group);
    });
  }
}

bool InheritedBlockCache::HasBlock(uint64_t offset) const {
  return std::ranges::any_of(std::array{&newer_masks_, &older_masks_}, [&](const BlockMasks* masks) {
    const auto group = masks->find(AlignDown(offset, kBlockGroupSize));
    return group != masks->end() && (group->second & GetRangeMask({offset, kBlockSize}, kBlockSize)) != 0;
  });
}

}  // namespace sidewinder
