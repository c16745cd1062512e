#pragma once

#include <algorithm>
#include <cmath>

#include "base/time.h"
#include "base/types.h"

namespace sidewinder {

// Bounds the copies of one resync that are between their read and the end of their write. The smallest window
// delays guests least, and fills half of a disk. It grows only if an operator has given resyncs more than
// that, and only while copies are fast. See journal/bulk-copies.md.
class CopyWindow {
 public:
  static constexpr uint64_t kMinSize = kMiB;
  static constexpr uint64_t kMaxSize = 8 * kMiB;  // The background credits of a source and a target.
  static constexpr Duration kTargetLatency = 20ms;

  // From 0 for a `background_fraction` of at most 0.5, to 1 for no limit.
  double priority() const { return priority_; }
  void SetBackgroundFraction(double fraction) {
    priority_ = fraction > 0.5 ? std::min(2 * fraction - 1, 1.0) : 0;
  }

  uint64_t size() const { return size_; }
  bool IsEmpty() const { return copy_count_ == 0; }
  bool IsFull() const { return copy_count_ >= kMaxCopyCount || byte_count_ >= size_; }
  // True once a quarter of the smallest window is free, so that small copies share messages and wake-ups.
  bool NeedsRefill() const {
    return copy_count_ <= kMaxCopyCount * 3 / 4 && byte_count_ + kMinSize / 4 <= size_;
  }

  void AddCopy(uint64_t length) {
    ++copy_count_;
    byte_count_ += length;
  }

  void RemoveCopy(uint64_t length) {
    --copy_count_;
    byte_count_ -= length;
  }

  // `latency` is the time from the start of a successful copy of `length` bytes to its end.
  void RecordLatency(uint64_t length, Duration latency) {
    const auto max_size = static_cast<uint64_t>(std::lerp(kMinSize, kMaxSize, priority_));
    size_ = std::clamp(latency < kTargetLatency ? size_ + length : size_ - length, kMinSize, max_size);
  }

 private:
  static constexpr int kMaxCopyCount = 64;

  double priority_ = 0;
  uint64_t size_ = kMinSize;
  int copy_count_ = 0;
  uint64_t byte_count_ = 0;
};

}  // namespace sidewinder
