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
  // Unless `required_share` is zero, this disk shows that, and all disks together `required_capacity`. Only
  // if they do not, this disk tries alone.
  void ProbeCapacity(const Throughput& required_capacity, const Throughput& required_share);
  // Serves FrameType::kProbeWrite. May run `callback` inside the call.
  void WriteProbe(uint64_t byte_count, StatusCallback callback);
  // Sets the capacities and throughputs.
  void FillReport(pb::LoadReport& report);

 private:
  struct MaxCapacity {
    Throughput sum;  // Of all saturated disks of the server.
    Throughput share;
  };

  void RecordCompletion(const DeviceWindow::Operation& operation, const DeviceWindow::Completion& completion);
  // Per second of busy time. A burst allowance inflates it.
  Throughput GetBusyThroughput() const;
  // Returns nothing unless the device is saturated. The server's lag can prevent a measurement, and the
  // window can make the queue too short to see, so a recent measurement stands while requests wait.
  std::optional<MaxCapacity> MeasureMaxCapacity();
  Throughput GetMinCapacity() const;
  // True if the disk has or may share a queue, and delivers less than `probe_rate` while it is busy.
  bool WouldLengthenQueue(const Throughput& probe_rate) const;
  void StartProbeIfDue(std::optional<CapacityProbe>& probe, const Throughput& required_capacity);

  EventLoop& loop_;
  MonitoredDisk& disk_;
  DiskGroup& group_;
  DiskLoad& load_;
  const ByteRange probe_area_;
  RateMeter busy_nanoseconds_;
  Duration write_latency_{};
  MaxCapacity max_capacity_;
  MonotonicTime max_capacity_time_;
  MonotonicTime proven_busy_end_time_;
  std::optional<CapacityProbe> probe_;
  std::optional<CapacityProbe> sum_probe_;  // For the rate of all saturated disks of the peer's server.
  MonotonicTime share_probing_end_time_;
  // The most that all devices have sustained together. Kept until then, since their probes overlap only in
  // part.
  Throughput server_devices_;
};

}  // namespace sidewinder
