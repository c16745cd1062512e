#pragma once

#include "base/throughput_meter.h"
#include "replica/monitored_disk.h"

namespace sidewinder {

// One attempt to show that a device sustains a rate, by durable writes to an unused area. A burst allowance
// or a cache makes a device look faster for a moment, so the attempt outlasts a host's confirmation of it. It
// ends as soon as the device falls behind.
class CapacityProbe {
 public:
  // The probe offers this multiple of the required rate.
  static constexpr double kMargin = 1.5;

  CapacityProbe(EventLoop& loop, MonitoredDisk& disk, ByteRange probe_area, const Throughput& required_rate);

  MonotonicTime start_time() const { return start_time_; }
  const Throughput& required_rate() const { return required_rate_; }
  bool has_failed() const { return has_failed_; }
  // Returns the highest mean rate since the start, at most the offered one, or zero once the probe has
  // failed.
  Throughput GetShownRate() const;
  // Takes each successful operation of the device. The probe adds only what the others leave of the rate.
  void RecordCompletion(uint64_t byte_count) {
    ++completed_.operation_count;
    completed_.byte_count += byte_count;
  }

 private:
  // Returns the work of the device since the start, in probe writes.
  double GetCompletedCount() const;
  void RaiseConcurrency(Duration latency);
  void SendDueWrites();
  void RecordResult(const absl::Status& status);

  EventLoop& loop_;
  MonitoredDisk& disk_;
  const uint64_t offset_;
  const Throughput required_rate_;
  const MonotonicTime start_time_;
  const Duration planned_latency_;
  MonotonicTime last_run_time_ = start_time_;
  Duration pause_time_{};  // For which the thread did not run.
  Buffer zeroes_;
  double required_writes_per_second_ = 0;
  int max_outstanding_count_ = 0;
  int sent_count_ = 0;
  int success_count_ = 0;
  DeviceWindow::Amount completed_;
  double shown_writes_per_second_ = 0;
  bool has_failed_ = false;
  Timer timer_;
  CallbackScope scope_;
};

}  // namespace sidewinder
