#pragma once

#include <functional>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "frontend/vhost_user/shared_mapping.h"

namespace sidewinder::vhost_user {

// Validated ranges of guest memory that are consumed as one byte stream. Valid while their GuestMemory lives.
class GuestBuffer {
 public:
  struct Segment {
    uint64_t guest_address;
    std::span<uint8_t> bytes;
  };

  // Requires a non-empty segment.
  void Append(Segment segment);

  // The bytes not yet consumed. The methods below require that there are enough of them.
  uint64_t size() const { return size_; }

  // Consumes up to `max_size` contiguous bytes from the front.
  Segment TakeFront(size_t max_size);
  Segment TakeLastByte();
  void CopyTo(std::span<uint8_t> output);

 private:
  absl::InlinedVector<Segment, 2> segments_;
  size_t front_index_ = 0;
  uint64_t size_ = 0;
};

// Translates untrusted addresses into the guest's memory.
class GuestMemory {
 public:
  static constexpr uint64_t kMaxRegionCount = 512;  // The most that QEMU uses.

  static absl::Status CheckRegionCount(uint64_t region_count);
  absl::Status AddRegion(const MemoryRegion& region, const FileDescriptor& file);
  // Ignores `region.file_offset`. Copies of this object keep the region mapped.
  absl::Status RemoveRegion(const MemoryRegion& region);

  // `range` holds guest-physical addresses, and may span adjacent regions.
  absl::Status AppendRange(ByteRange range, GuestBuffer& buffer) const;
  // `range` holds virtual addresses of the front end, and must lie in one region.
  absl::StatusOr<void*> TranslateFrontendRange(ByteRange range, size_t alignment) const;
  // `pointer` must lie in a range that TranslateFrontendRange has returned.
  uint64_t GetGuestAddress(const void* pointer) const;
  // If true, what was read from the memory may be zeroes, and what was written may be lost.
  bool HasFaulted() const;

 private:
  std::vector<std::pair<MemoryRegion, SharedMapping>> regions_;
};

// The bitmap in which a back end reports the guest pages that it has written during a live migration.
class DirtyLog {
 public:
  static constexpr uint64_t kPageSize = 4096;  // Fixed by the protocol.

  void SetBitmap(SharedMapping bitmap) { bitmap_ = std::move(bitmap); }
  // `observer` runs in each AddRange while the log is enabled.
  void SetObserver(std::function<void()> observer) { observer_ = std::move(observer); }
  void SetEnabled(bool is_enabled) { is_enabled_ = is_enabled; }
  bool IsEnabled() const { return is_enabled_; }

  // Must follow the write. Ignores the pages that the bitmap does not cover.
  void AddRange(ByteRange guest_range) const;
  // Also true for a page that the bitmap does not cover.
  bool IsPageUnread(uint64_t guest_address) const;

 private:
  SharedMapping bitmap_;
  std::function<void()> observer_ = [] {};
  bool is_enabled_ = false;
};

}  // namespace sidewinder::vhost_user
