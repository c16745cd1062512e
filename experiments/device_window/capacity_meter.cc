#include "replica/capacity_meter.h"

#include <algorithm>

#include "base/coverage.h"
#include "protocol/throughput_encoding.h"

namespace sidewinder {
namespace {

// Also the lifetime of a result, which must outlast a host's confirmation of it.
constexpr Duration kCapacityProbeInterval = 2s;
constexpr Duration kMaxLagOfDeviceMeasurement = 100ms;
constexpr Duration kMaxCapacityLifetime = 1s;
constexpr double kMinMeasuredUtilization = 0.6;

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
  for (std::optional<CapacityProbe>* probe : {&probe_, &sum_probe_}) {
    if (*probe) (*probe)->RecordCompletion(operation.byte_count);
  }
  if (operation.kind == OperationKind::kVolatileWrite) load_.write_back_operations.AddAmount(1, current_time);
  busy_nanoseconds_.AddAmount(completion.busy_time / 1ns, current_time);
  const MonotonicTime busy_start_time = std::max(operation.start_time, proven_busy_end_time_);
  if (completion.last_pending_time > busy_start_time) {
    load_.proven_busy_nanoseconds.AddAmount((completion.last_pending_time - busy_start_time) / 1ns,
                                            current_time);
    proven_busy_end_time_ = completion.last_pending_time;
  }
  if (completion.is_in_order && operation.kind == OperationKind::kDurableWrite)
    write_latency_ = current_time - operation.start_time;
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
  Throughput capacity = load_.device_operations.GetHistory(loop_.GetTime()).GetCurrent();
  for (const std::optional<CapacityProbe>* probe : {&probe_, &sum_probe_}) {
    if (*probe && loop_.GetTime() < (*probe)->start_time() + kCapacityProbeInterval)
      capacity = GetMaxRates(capacity, (*probe)->GetShownRate());
  }
  return capacity;
}

void CapacityMeter::ProbeCapacity(const Throughput& required_capacity, const Throughput& required_share) {
  if (!required_share.Exceeds({}) || !required_capacity.Exceeds(required_share))
    return StartProbeIfDue(probe_, required_capacity);
  const MonotonicTime current_time = loop_.GetTime();
  if (current_time >= share_probing_end_time_) {
    share_probing_end_time_ = current_time + 2 * kCapacityProbeInterval;
    server_devices_ = {};
  }
  StartProbeIfDue(probe_,
                  GetMaxRates(required_share, required_capacity.Scale(1.0 / group_.members().size())));
  if (!GetMinCapacity().Exceeds(required_share) || server_devices_.Exceeds(required_capacity)) return;
  // The peers of the other saturated disks may be on other servers, so that no host asks this server's disks.
  group_.ProbeServerCapacity(required_capacity, current_time);
  // The other disks have had the time to show their parts.
  if (!probe_ || current_time >= probe_->start_time() + RateHistory::kCurrentPeriod + RateHistory::kInterval)
    StartProbeIfDue(sum_probe_, required_capacity);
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

void CapacityMeter::StartProbeIfDue(std::optional<CapacityProbe>& probe,
                                    const Throughput& required_capacity) {
  if (!required_capacity.Exceeds({})) return;
  if (probe) {
    const bool was_probed = probe->required_rate().Scale(CapacityProbe::kMargin).Exceeds(required_capacity);
    const Duration interval = was_probed ? kCapacityProbeInterval : kCapacityProbeInterval / 5;
    if (loop_.GetTime() < probe->start_time() + interval) return;
  }
  if (GetMinCapacity().Exceeds(required_capacity.Scale(CapacityProbe::kMargin)) ||
      WouldLengthenQueue(required_capacity))
    return;
  CountRareBranch("replica.capacity_probed");
  probe.emplace(loop_, disk_, probe_area_, required_capacity);
}

void CapacityMeter::WriteProbe(uint64_t byte_count, StatusCallback callback) {
  if (byte_count > probe_area_.length ||
      !disk_.window().IsOpen(OperationKind::kDurableWrite, loop_.GetTime()))
    return callback(absl::UnavailableError("the device has no room for a probe"));
  disk_.WriteCapacityProbe(
      probe_area_.offset, Buffer::AllocateZeroed(byte_count),
      [this, byte_count, callback = std::move(callback)](const absl::Status& status) mutable {
        if (status.ok()) RecordRequest(byte_count, /*is_write=*/true);
        callback(status);
      });
}

std::optional<CapacityMeter::MaxCapacity> CapacityMeter::MeasureMaxCapacity() {
  const MonotonicTime current_time = loop_.GetTime();
  const bool is_saturated = load_.IsSaturated(current_time);
  if (!is_saturated && !disk_.window().MayHideQueue()) return std::nullopt;
  // Saturated disks may share one limit, such as their controller's. Each alone could then deliver their sum.
  ThroughputHistory saturated_devices;
  int saturated_count = 0;
  double utilization_sum = 0;
  for (const DiskGroup::Member& member : group_.members()) {
    if (&member.load != &load_ && !member.load.IsSaturated(current_time)) continue;
    saturated_devices.AddHistory(member.load.device_operations.GetHistory(current_time));
    utilization_sum += member.load.GetMinUtilization(current_time);
    ++saturated_count;
  }
  // A rate that the window has imposed is no evidence against the device.
  const Throughput sampled_rate = disk_.window().GetSampledRate(current_time);
  const MaxCapacity delivered{
      GetMaxRates(saturated_devices.GetCurrent(), sampled_rate),
      GetMaxRates(load_.device_operations.GetHistory(current_time).GetCurrent(), sampled_rate)};
  // A thread that sees completions late leaves its device idle at times.
  const bool is_lagging = group_.server_lag().GetLag(current_time) > kMaxLagOfDeviceMeasurement;
  const double utilization = is_lagging ? utilization_sum / saturated_count : 1;
  if (is_saturated && utilization >= kMinMeasuredUtilization) {
    max_capacity_ = {delivered.sum.Scale(1 / utilization), delivered.share.Scale(1 / utilization)};
    max_capacity_time_ = current_time;
  }
  if (current_time >= max_capacity_time_ + kMaxCapacityLifetime) return std::nullopt;
  return MaxCapacity{GetMaxRates(max_capacity_.sum, delivered.sum),
                     GetMaxRates(max_capacity_.share, delivered.share)};
}

void CapacityMeter::FillReport(pb::LoadReport& report) {
  const MonotonicTime current_time = loop_.GetTime();
  ThroughputHistory writes;
  ThroughputHistory devices;
  for (const DiskGroup::Member& member : group_.members()) {
    writes.AddHistory(member.load.write_requests.GetHistory(current_time));
    writes.operations.AddHistory(member.load.write_back_operations.GetHistory(current_time));
    devices.AddHistory(member.load.device_operations.GetHistory(current_time));
  }
  if (const std::optional<MaxCapacity> capacity = MeasureMaxCapacity()) {
    *report.mutable_max_device_capacity() = EncodeThroughput(capacity->sum);
    *report.mutable_device_share() = EncodeThroughput(capacity->share);
  }
  if (current_time >= share_probing_end_time_) server_devices_ = {};
  server_devices_ = GetMaxRates(server_devices_, devices.GetCurrent());
  *report.mutable_server_devices() = EncodeThroughput(server_devices_);
  report.set_device_latency_microseconds(write_latency_ / 1us);
  *report.mutable_min_device_capacity() = EncodeThroughput(GetMinCapacity());
  *report.mutable_server_writes() = EncodeRecentThroughput(writes.GetRecent());
  *report.mutable_server_requests() = EncodeRecentThroughput(group_.GetRequestThroughput(current_time));
}

}  // namespace sidewinder
