#include "frontend/nbd/block_status.h"

#include "base/join_callbacks.h"

namespace sidewinder::nbd {
namespace {

// Builds consecutive extents, up to a limit.
class ExtentList {
 public:
  ExtentList(uint64_t offset, size_t max_count) : offset_(offset), max_count_(max_count) {}

  // Does nothing if `end_offset` has been reached.
  void AppendUntil(uint64_t end_offset, uint32_t state) {
    if (end_offset <= offset_ || extents_.size() == max_count_) return;
    extents_.push_back({.length = end_offset - std::exchange(offset_, end_offset), .state = state});
  }
  std::vector<ExtentDescriptor> TakeExtents() { return std::move(extents_); }

 private:
  uint64_t offset_;
  const size_t max_count_;
  std::vector<ExtentDescriptor> extents_;
};

}  // namespace

void QueryBlockStatus(BlockDevice& device, ByteRange range, ContextSelection contexts,
                      ResultCallback<BlockStatus> callback) {
  using Ranges = absl::StatusOr<std::vector<ByteRange>>;
  const auto status = std::make_shared<BlockStatus>(BlockStatus{.changed_ranges = {range}});
  const bool needs_changes = contexts.has_dirty_bitmap || contexts.is_changes_export;
  const auto finish_query =
      JoinCallbacks(contexts.has_allocation + needs_changes,
                    [status, callback = std::move(callback)](const absl::Status& error) mutable {
                      error.ok() ? callback(std::move(*status)) : callback(error);
                    });
  const auto store_ranges = [&](std::vector<ByteRange>& destination) {
    return [status, finish_query, &destination](Ranges ranges) {
      if (ranges.ok()) destination = std::move(*ranges);
      finish_query(ranges.status());
    };
  };
  if (contexts.has_allocation) device.GetAllocatedRanges(range, store_ranges(status->allocated_ranges));
  if (needs_changes) device.GetChangedRanges(range, store_ranges(status->changed_ranges));
}

uint64_t GetLengthOfFirstRanges(const BlockStatus& status, ByteRange range, size_t range_count) {
  const auto get_end_offset = [&](const std::vector<ByteRange>& ranges) {
    return ranges.size() > range_count ? ranges[range_count].offset : range.end();
  };
  return std::min(get_end_offset(status.allocated_ranges), get_end_offset(status.changed_ranges)) -
         range.offset;
}

std::vector<ExtentDescriptor> DescribeAllocation(const BlockStatus& status, ByteRange range,
                                                 size_t max_count) {
  ExtentList extents(range.offset, max_count);
  auto allocated = status.allocated_ranges.begin();
  for (const ByteRange changed : status.changed_ranges) {
    extents.AppendUntil(changed.offset, kHoleState);
    for (; allocated != status.allocated_ranges.end() && allocated->offset < changed.end(); ++allocated) {
      extents.AppendUntil(allocated->offset, kHoleAndZeroState);
      extents.AppendUntil(std::min(allocated->end(), changed.end()), 0);
      if (allocated->end() > changed.end()) break;
    }
    extents.AppendUntil(changed.end(), kHoleAndZeroState);
  }
  extents.AppendUntil(range.end(), kHoleState);
  return extents.TakeExtents();
}

std::vector<ExtentDescriptor> DescribeDirtyBitmap(const BlockStatus& status, ByteRange range,
                                                  size_t max_count) {
  ExtentList extents(range.offset, max_count);
  for (const ByteRange changed : status.changed_ranges) {
    extents.AppendUntil(changed.offset, 0);
    extents.AppendUntil(changed.end(), kDirtyState);
  }
  extents.AppendUntil(range.end(), 0);
  return extents.TakeExtents();
}

}  // namespace sidewinder::nbd
