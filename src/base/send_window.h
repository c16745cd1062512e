#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"
#include "base/types.h"

namespace sidewinder {

// Bounds the bytes that one connection has in the network. TCP alone fills the queue of a congested link
// until it drops packets, which delays every quiet connection and stalls some for seconds. This window
// shrinks while that queue is long, so the backlog stays with its sender. See journal/overload.md.
class SendWindow {
 public:
  // Twice Linux's default net.core.wmem_max. Allows 2 GB/s at a round trip of 0.2 ms.
  static constexpr uint64_t kMaxSize = 416 * kKiB;
  static constexpr uint64_t kMinSize = 64 * kKiB;

  uint64_t size() const { return size_; }

  // Returns true if Adjust is due. A connection with little traffic adds no queue, and needs no samples.
  bool RecordSend(uint64_t byte_count, MonotonicTime current_time) {
    sent_byte_count_ += byte_count;
    return sent_byte_count_ >= kMinSize && current_time >= next_sample_time_;
  }

  // `queue_delay` is the current round trip time above the path's minimum.
  void Adjust(Duration queue_delay, MonotonicTime current_time) {
    const double factor = std::clamp(ToSeconds(kTargetDelay) / ToSeconds(queue_delay + 1us), 0.25, 1.25);
    size_ = std::clamp<uint64_t>(size_ * factor, kMinSize, kMaxSize);
    sent_byte_count_ = 0;
    // A change shows only after a round trip.
    next_sample_time_ = current_time + std::max(queue_delay, kTargetDelay);
  }

 private:
  // A lower one throttles busy volumes behind queues that others cause.
  static constexpr Duration kTargetDelay = 50ms;

  uint64_t size_ = kMaxSize;
  uint64_t sent_byte_count_ = 0;
  MonotonicTime next_sample_time_;
};

}  // namespace sidewinder
