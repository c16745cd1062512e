#pragma once

#include <optional>

#include "replica/monitored_disk.h"

namespace sidewinder {

// Measures a lower bound of a device's current bandwidth, by durable writes to an unused area. They take less
// than a fifth of what the device can serve in a second. See
// journal/bugs/overload/resync-exceeds-limit-of-slower-disk.md.
class BandwidthCheck {
 public:
  static constexpr Duration kTimeout = 1s;

  // Gets nothing if a write has failed, or if the device's latency would limit the result instead of its
  // bandwidth. Must not destroy the check.
  using Callback = absl::AnyInvocable<void(std::optional<uint64_t> bytes_per_second)>;

  BandwidthCheck(EventLoop& loop, MonitoredDisk& disk, ByteRange probe_area, Callback callback);

 private:
  uint64_t GetDeviceByteCount() const;
  void MeasureLatency(int attempt_count);
  void SendWrite();
  void HandleWriteResult(MonotonicTime send_time, const absl::Status& status);
  void Finish(std::optional<uint64_t> bandwidth);
  uint64_t GetShownBandwidth() const;

  EventLoop& loop_;
  MonitoredDisk& disk_;
  const uint64_t offset_;
  const Buffer zeroes_;
  Callback callback_;
  MonotonicTime start_time_;
  uint64_t initial_byte_count_ = 0;
  int outstanding_count_ = 0;
  Timer timeout_timer_;
  CallbackScope scope_;
};

}  // namespace sidewinder
