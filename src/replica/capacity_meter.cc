#include "replica/capacity_meter.h"

#include <algorithm>

#include "base/coverage.h"
#include "protocol/throughput_encoding.h"

namespace sidewinder {
namespace {

// Also the lifetime of a result, which must outlast a host's confirmation of it.
constexpr Duration kCapacityProbeInterval = 2s;
constexpr Duration kMaxLagOfDeviceMeasurement = 100ms;

Throughput GetMaxRates(const Throughput& first, const Throughput& second) {
  return {std::max(first.operations_per_second, second.operations_per_second),
          std::max(first.bytes_per_second, second.bytes_per_second)};
}

}  // namespace

CapacityMeter::CapacityMeter(EventLoop& loop, MonitoredDisk& disk, DiskGroup& group, uint32_t disk_index,
                             ByteRange probe_area)
    : loop_(loop),
      disk_(disk),
      group_(group),
      load_(group.GetMember(disk_index).load),
      probe_area_(probe_area) {
  disk.AddCompletionHandler(
      [this](const auto& operation, const auto& completion, const absl::Status& status) {
        if (status.ok()) RecordCompletion(operation, completion);
      });
}

void CapacityMeter::RecordCompletion(const DeviceWindow::Operation& operation,
                                     const DeviceWindow::Completion& completion) {
  const MonotonicTime current_time = loop_.GetTime();
  load_.device_operations.AddOperation(operation.byte_count, current_time);
  if (operation.kind == OperationKind::kVolatileWrite) load_.write_back_operations.AddAmount(1, current_time);
  busy_nanoseconds_.AddAmount(completion.busy_time / 1ns, current_time);
  if (completion.is_in_order)
    (completion.shows_saturation ? load_.queued_operations : load_.unqueued_operations)
        .AddAmount(1, current_time);
}

Throughput CapacityMeter::GetBusyThroughput() const {
  const MonotonicTime current_time = loop_.GetTime();
  const double utilization = busy_nanoseconds_.GetHistory(current_time).GetCurrentRate() / (1s / 1ns);
  return load_.device_operations.GetHistory(current_time)
      .GetCurrent()
      .Scale(utilization > 0 ? 1 / utilization : 0);
}

Throughput CapacityMeter::GetMinCapacity() const {
  const Throughput delivered = load_.device_operations.GetHistory(loop_.GetTime()).GetCurrent();
  if (!probe_ || loop_.GetTime() >= probe_->start_time() + kCapacityProbeInterval) return delivered;
  return GetMaxRates(delivered, probe_->GetShownRate());
}

void CapacityMeter::ProbeCapacity(const Throughput& required_capacity, const Throughput& required_share) {
  if (!required_share.Exceeds({}) || !required_capacity.Exceeds(required_share))
    return StartProbeIfDue(required_capacity);
  const MonotonicTime current_time = loop_.GetTime();
  const bool has_failed =
      probe_ && probe_->has_failed() && current_time < probe_->start_time() + kCapacityProbeInterval;
  if (current_time >= share_probing_end_time_ && (has_failed || WouldLengthenQueue(required_capacity))) {
    share_probing_end_time_ = current_time + 2 * kCapacityProbeInterval;
    probe_.reset();
    server_devices_ = {};
  }
  if (current_time >= share_probing_end_time_) return StartProbeIfDue(required_capacity);
  StartProbeIfDue(required_share);
  // The peers of the other saturated disks may be on other servers, so that no host asks this server's disks.
  if (GetMinCapacity().Exceeds(required_share) && !server_devices_.Exceeds(required_capacity))
    group_.ProbeServerCapacity(required_capacity, current_time);
}

bool CapacityMeter::WouldLengthenQueue(const Throughput& probe_rate) const {
  const auto is_saturated = [this](const DiskGroup::Member& member) {
    return member.load.IsSaturated(loop_.GetTime());
  };
  if (!disk_.window().IsCongested(loop_.GetTime()) && std::ranges::none_of(group_.members(), is_saturated))
    return false;
  // A queue of small operations, such as write-back, says nothing about the bandwidth, and the reverse.
  const Throughput busy = GetBusyThroughput();
  return busy.operations_per_second <= probe_rate.operations_per_second &&
         busy.bytes_per_second <= probe_rate.bytes_per_second;
}

void CapacityMeter::StartProbeIfDue(const Throughput& required_capacity) {
  if (!required_capacity.Exceeds({})) return;
  if (probe_) {
    const bool was_probed = probe_->required_rate().Scale(CapacityProbe::kMargin).Exceeds(required_capacity);
    const Duration interval = was_probed ? kCapacityProbeInterval : kCapacityProbeInterval / 5;
    if (loop_.GetTime() < probe_->start_time() + interval) return;
  }
  if (GetMinCapacity().Exceeds(required_capacity.Scale(CapacityProbe::kMargin)) ||
      WouldLengthenQueue(required_capacity))
    return;
  CountRareBranch("replica.capacity_probed");
  probe_.emplace(loop_, disk_, probe_area_, required_capacity);
}

void CapacityMeter::WriteProbe(uint64_t byte_count, StatusCallback callback) {
  if (byte_count > probe_area_.length ||
      !disk_.window().IsOpen(OperationKind::kDurableWrite, loop_.GetTime()))
    return callback(absl::UnavailableError("the device has no room for a probe"));
  disk_.Write(probe_area_.offset, {Buffer::AllocateZeroed(byte_count)}, Durability::kDurable,
              TrafficClass::kMetadata,
              [this, byte_count, callback = std::move(callback)](const absl::Status& status) mutable {
                if (status.ok()) RecordRequest(byte_count, /*is_write=*/true);
                callback(status);
              });
}

void CapacityMeter::FillReport(pb::LoadReport& report) {
  const MonotonicTime current_time = loop_.GetTime();
  ThroughputHistory writes;
  ThroughputHistory devices;
  // Saturated disks may share one limit, such as their controller's. Each alone could then deliver their sum.
  ThroughputHistory saturated_devices;
  for (const DiskGroup::Member& member : group_.members()) {
    writes.AddHistory(member.load.write_requests.GetHistory(current_time));
    writes.operations.AddHistory(member.load.write_back_operations.GetHistory(current_time));
    const ThroughputHistory device = member.load.device_operations.GetHistory(current_time);
    devices.AddHistory(device);
    if (member.load.IsSaturated(current_time)) saturated_devices.AddHistory(device);
  }
  // A thread that sees completions late delivers less than its device can.
  if (load_.IsSaturated(current_time) &&
      group_.server_lag().GetLag(current_time) <= kMaxLagOfDeviceMeasurement) {
    // A rate that the window has imposed is no evidence against the device.
    const Throughput sampled_rate = disk_.window().GetSampledRate(current_time);
    *report.mutable_max_device_capacity() =
        EncodeThroughput(GetMaxRates(saturated_devices.GetCurrent(), sampled_rate));
    *report.mutable_device_share() = EncodeThroughput(
        GetMaxRates(load_.device_operations.GetHistory(current_time).GetCurrent(), sampled_rate));
  }
  if (current_time >= share_probing_end_time_) server_devices_ = {};
  server_devices_ = GetMaxRates(server_devices_, devices.GetCurrent());
  *report.mutable_server_devices() = EncodeThroughput(server_devices_);
  *report.mutable_min_device_capacity() = EncodeThroughput(GetMinCapacity());
  *report.mutable_server_writes() = EncodeRecentThroughput(writes.GetRecent());
  *report.mutable_server_requests() = EncodeRecentThroughput(group_.GetRequestThroughput(current_time));
}

}  // namespace sidewinder
