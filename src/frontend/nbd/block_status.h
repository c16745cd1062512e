#pragma once

#include <vector>

#include "base/block_device.h"
#include "frontend/nbd/nbd_protocol.h"

namespace sidewinder::nbd {

inline constexpr size_t kMaxExtentCount = 8192;  // Of one reply, in all of its contexts.

// The metadata contexts that a client has selected.
struct ContextSelection {
  bool has_allocation = false;
  bool has_dirty_bitmap = false;
  bool is_changes_export = false;  // base:allocation then shows unchanged ranges as holes that are not zero.

  bool IsEmpty() const { return !has_allocation && !has_dirty_bitmap; }
};

// The answer to a block status request. Each list is sorted and disjoint.
struct BlockStatus {
  std::vector<ByteRange> allocated_ranges;
  std::vector<ByteRange> changed_ranges;
};

// Asks `device` for what `contexts` need.
void QueryBlockStatus(BlockDevice& device, ByteRange range, ContextSelection contexts,
                      ResultCallback<BlockStatus> callback);

// Returns the length of the longest prefix of `range` in which neither list has over `range_count` ranges.
uint64_t GetLengthOfFirstRanges(const BlockStatus& status, ByteRange range, size_t range_count);

// Each describes a prefix of `range` in at most `max_count` extents. The first shows what is outside
// `changed_ranges` as holes that are not zero.
std::vector<ExtentDescriptor> DescribeAllocation(const BlockStatus& status, ByteRange range,
                                                 size_t max_count);
std::vector<ExtentDescriptor> DescribeDirtyBitmap(const BlockStatus& status, ByteRange range,
                                                  size_t max_count);

}  // namespace sidewinder::nbd
