#pragma once

#include "proto/data.pb.h"
#include "replica/capacity_probe.h"
#include "replica/disk_group.h"
#include "replica/monitored_disk.h"

namespace sidewinder {

// Measures bounds of one disk's capacity, by which a host tells an overloaded replica from a defective one.
// See journal/overload.md.
class CapacityMeter {
 public:
  CapacityMeter(EventLoop& loop, MonitoredDisk& disk, DiskGroup& group, uint32_t disk_index,
                ByteRange probe_area);

  void RecordRequest(uint64_t byte_count, bool is_write) {
    (is_write ? load_.write_requests : load_.read_requests).AddOperation(byte_count, loop_.GetTime());
  }

  // A lightly loaded device shows little of its capacity. This starts a CapacityProbe, at a bounded rate.
  // After a failure to show `required_capacity`, it tries the lower `required_share`, unless that is zero.
  void ProbeCapacity(const Throughput& required_capacity, const Throughput& required_share);
  // Serves FrameType::kProbeWrite. May run `callback` inside the call.
  void WriteProbe(uint64_t byte_count, StatusCallback callback);
  // Sets the capacities and throughputs.
  void FillReport(pb::LoadReport& report);

 private:
  void RecordCompletion(const DeviceWindow::Operation& operation, const DeviceWindow::Completion& completion);
  // Per second of busy time. A burst allowance inflates it.
  Throughput GetBusyThroughput() const;
  Throughput GetMinCapacity() const;
  // True if the disk has or may share a queue, and delivers less than `probe_rate` while it is busy.
  bool WouldLengthenQueue(const Throughput& probe_rate) const;
  void StartProbeIfDue(const Throughput& required_capacity);

  EventLoop& loop_;
  MonitoredDisk& disk_;
  DiskGroup& group_;
  DiskLoad& load_;
  const ByteRange probe_area_;
  RateMeter busy_nanoseconds_;
  std::optional<CapacityProbe> probe_;
  MonotonicTime share_probing_end_time_;
  // The most that all devices have sustained together. Kept until then, since their probes overlap only in
  // part.
  Throughput server_devices_;
};

}  // namespace sidewinder
