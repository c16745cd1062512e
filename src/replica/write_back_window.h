#pragma once

#include <cstdint>

#include "base/time.h"

namespace sidewinder {

// Bounds the write-back operations at a device, so that they add only about 2 ms to its queue. No request
// waits for them, but a file system's sync passes that queue many times. Uses only their own latencies,
// which exclude such syncs. Performs no I/O. See journal/write-back-window.md.
class WriteBackWindow {
 public:
  uint64_t operation_count() const { return operation_count_; }
  bool HasRoom(MonotonicTime current_time) const;
  // Returns true if the operation measures the base latency.
  bool StartOperation(MonotonicTime current_time);
  void FinishOperation(Duration latency, bool measures_base_latency);

 private:
  Duration GetTargetLatency() const;
  bool IsDraining(MonotonicTime current_time) const;

  uint64_t operation_count_ = 0;
  double size_ = 8;
  Duration latency_{};       // A moving average.
  Duration base_latency_{};  // The latency without other write-back.
};

}  // namespace sidewinder
