#pragma once

#include "base/throughput_meter.h"
#include "replica/monitored_disk.h"

namespace sidewinder {

// One attempt to show that a device sustains a rate, by durable writes to an unused area. A burst allowance
// or a cache makes a device look faster for a moment, so the attempt outlasts a host's confirmation of it. It
// ends as soon as the device falls behind. The result in `member` is the highest mean rate since the start,
// at most the offered one, or zero after a failure.
class CapacityProbe {
 public:
  // The probe offers this multiple of the required rate.
  static constexpr double kMargin = 1.5;
  // Its concurrency suffices up to this latency, and never rises with it.
  static constexpr Duration kMaxLatency = 50ms;

  CapacityProbe(EventLoop& loop, MonitoredDisk& disk, DiskGroup::Member& member, ByteRange probe_area,
                const Throughput& required_rate);

  const Throughput& required_rate() const { return required_rate_; }
  bool has_failed() const { return has_failed_; }
  // Takes each successful operation of the device. The probe adds only what the others leave of the rate.
  void RecordCompletion(uint64_t byte_count) {
    ++completed_count_;
    completed_bytes_ += byte_count;
  }

 private:
  void SendDueWrites();
  void PublishRate(double writes_per_second);

  EventLoop& loop_;
  MonitoredDisk& disk_;
  DiskGroup::Member& member_;
  const uint64_t offset_;
  const Throughput required_rate_;
  const CpuWaitClock::Reading start_;
  Buffer zeroes_;
  double required_writes_per_second_ = 0;
  int outstanding_count_ = 0;
  double completed_count_ = 0;
  double completed_bytes_ = 0;
  bool has_failed_ = false;
  Timer timer_;
  CallbackScope scope_;
};

}  // namespace sidewinder
