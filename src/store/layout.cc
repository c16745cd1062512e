#include "store/layout.h"

#include <algorithm>
#include <bit>

#include "fmt/core.h"

namespace sidewinder {
namespace {

// Larger disks get larger extents, which bounds the memory and the mount time of a disk.
constexpr uint64_t kMaxExtentCount = 5'000'000;
constexpr uint64_t kMaxExtentSize = 64 * kMiB;
constexpr uint64_t kMinSegmentSize = 512 * kKiB;
constexpr uint64_t kMaxSegmentSize = 4 * kMiB;
constexpr uint64_t kMinSegmentCount = 16;
constexpr uint64_t kMaxSegmentCount = 256;
constexpr uint64_t kMaxReplicasPerDisk = 4096;

bool IsPowerOfTwoBetween(uint64_t value, uint64_t minimum, uint64_t maximum) {
  return std::has_single_bit(value) && value >= minimum && value <= maximum;
}

}  // namespace

absl::Status ValidateDiskSize(uint64_t disk_size) {
  if (disk_size >= kMinDiskSize) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("disk_size={} is less than the minimum of {} bytes", disk_size, kMinDiskSize));
}

StoreLayout ChooseLayout(uint64_t disk_size) {
  const uint64_t journal_size =
      std::clamp(disk_size / 8, kMinSegmentSize * kMinSegmentCount, kMaxSegmentSize * kMaxSegmentCount);
  StoreLayout layout;
  layout.segment_size = std::clamp(std::bit_floor(journal_size / 64), kMinSegmentSize, kMaxSegmentSize);
  layout.segment_count = journal_size / layout.segment_size;
  layout.max_replica_count = std::min(disk_size / kMiB, kMaxReplicasPerDisk);
  layout.extent_size = std::clamp(std::bit_ceil(disk_size / kMaxExtentCount), kMinExtentSize, kMaxExtentSize);
  // The first value is an upper bound, which gives the table's size.
  layout.extent_count = disk_size / layout.extent_size;
  layout.extent_count = (disk_size - layout.GetExtentOffset(0)) / layout.extent_size;
  return layout;
}

absl::Status ValidateLayout(const StoreLayout& layout, uint64_t disk_size) {
  if (!IsPowerOfTwoBetween(layout.extent_size, kMinExtentSize, kMaxExtentSize) ||
      !IsPowerOfTwoBetween(layout.segment_size, kMinSegmentSize, kMaxSegmentSize) ||
      layout.segment_count < kMinSegmentCount || layout.segment_count > kMaxSegmentCount ||
      layout.max_replica_count > kMaxReplicasPerDisk) {
    return absl::DataLossError(
        fmt::format("invalid geometry: extent_size={} segment_size={} segment_count={} max_replica_count={}",
                    layout.extent_size, layout.segment_size, layout.segment_count, layout.max_replica_count));
  }
  const uint64_t store_size = layout.GetExtentOffset(layout.extent_count);
  if (store_size > disk_size) {
    return absl::DataLossError(
        fmt::format("the disk is truncated: disk_size={} is less than store_size={}", disk_size, store_size));
  }
  return absl::OkStatus();
}

}  // namespace sidewinder
