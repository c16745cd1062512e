#pragma once

#include "proto/data.pb.h"
#include "replica/capacity_probe.h"
#include "replica/disk_group.h"

namespace sidewinder {

// Reports what one disk and its server deliver, by which a host tells an overloaded replica from a defective
// one. Spare capacity shows only in use, so it also sends the probes, under a budget.
class LoadReporter {
 public:
  LoadReporter(EventLoop& loop, MonitoredDisk& disk, DiskGroup& group, uint32_t disk_index,
               ByteRange probe_area);

  void RecordRequest(uint64_t byte_count, bool is_write) {
    (is_write ? member_.write_requests : member_.read_requests).AddOperation(byte_count, loop_.GetTime());
  }

  // Unless `required_share` is zero, this disk shows that, and all disks together `required_capacity`.
  void ProbeCapacity(const Throughput& required_capacity, const Throughput& required_share);
  // Serves FrameType::kProbeWrite. May run `callback` inside the call.
  void WriteProbe(uint64_t byte_count, StatusCallback callback);
  // Sets `disk`, `all_disks` and `server`.
  void FillReport(pb::OverloadReport& report) const;

 private:
  Throughput GetSustainedRate(const DiskGroup::Member& member) const;
  void StartProbeIfDue(const Throughput& required_rate);

  EventLoop& loop_;
  MonitoredDisk& disk_;
  DiskGroup& group_;
  DiskGroup::Member& member_;
  const ByteRange probe_area_;
  std::optional<CapacityProbe> probe_;
};

}  // namespace sidewinder
