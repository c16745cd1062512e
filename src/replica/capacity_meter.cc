#include "replica/capacity_meter.h"

#include <algorithm>
#include <cmath>

#include "base/coverage.h"
#include "protocol/throughput_encoding.h"

namespace sidewinder {
namespace {

// Also the lifetime of a result, which must outlast a host's confirmation of it.
constexpr Duration kCapacityProbeInterval = 2s;
// Probes are sized for at least this latency, and a result counts at least half of it, so that neither a
// cache nor a batch of completions looks like capacity.
constexpr Duration kMinCapacityProbeDuration = 25ms;
// A shorter base latency may include the operations of other disks, and would make the probes a long queue.
constexpr Duration kLongBaseLatency = 200ms;
constexpr Duration kMaxLagOfDeviceMeasurement = 100ms;
constexpr double kCapacityProbeMargin = 1.5;
constexpr double kMinCapacityProbeCount = 8;
constexpr double kMaxCapacityProbeCount = 256;
constexpr double kMaxCapacityProbeBytes = 8 * kMiB;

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
    (completion.was_queued ? load_.queued_operations : load_.unqueued_operations).AddAmount(1, current_time);
}

Throughput CapacityMeter::GetMinCapacity() const {
  const MonotonicTime current_time = loop_.GetTime();
  const double utilization = busy_nanoseconds_.GetHistory(current_time).GetCurrentRate() / (1s / 1ns);
  const Throughput observed = load_.device_operations.GetHistory(current_time)
                                  .GetCurrent()
                                  .Scale(utilization > 0 ? 1 / utilization : 0);
  if (current_time >= probe_time_ + kCapacityProbeInterval) return observed;
  return {std::max(observed.operations_per_second, probed_capacity_.operations_per_second),
          std::max(observed.bytes_per_second, probed_capacity_.bytes_per_second)};
}

void CapacityMeter::ProbeCapacity(const Throughput& required_capacity) {
  const auto [operations_per_second, bytes_per_second] = required_capacity;
  const bool was_probed = probe_target_.Scale(kCapacityProbeMargin).Exceeds(required_capacity);
  const Duration interval = was_probed ? kCapacityProbeInterval : kCapacityProbeInterval / 5;
  // Probes would lengthen a queue that this disk may share.
  const auto is_saturated = [this](const DiskGroup::Member& member) {
    return member.load.IsSaturated(loop_.GetTime());
  };
  if (!required_capacity.Exceeds({}) || loop_.GetTime() < probe_time_ + interval ||
      std::ranges::any_of(group_.members(), is_saturated) ||
      GetMinCapacity().Exceeds(required_capacity.Scale(kCapacityProbeMargin)))
    return;
  const Duration latency = disk_.window().GetBaseLatency(OperationKind::kDurableWrite);
  const double seconds =
      kCapacityProbeMargin * ToSeconds(latency >= kLongBaseLatency ? latency : kMinCapacityProbeDuration);
  const double probe_count = std::max(std::ceil(operations_per_second * seconds), kMinCapacityProbeCount);
  if (probe_count > kMaxCapacityProbeCount || bytes_per_second * seconds > kMaxCapacityProbeBytes) return;

  CountRareBranch("replica.capacity_probed");
  probe_time_ = loop_.GetTime();
  probe_target_ = required_capacity;
  probed_capacity_ = {};
  const Buffer zeroes = Buffer::AllocateZeroed(
      std::min(AlignUp(bytes_per_second * seconds / probe_count + 1, kBlockSize), probe_area_.length));
  const auto record_result = [this, size = zeroes.size(), start_time = probe_time_,
                              success_count = std::make_shared<int>()](const absl::Status& status) {
    if (!status.ok() || start_time != probe_time_) return;
    const Duration elapsed_time = std::max(loop_.GetTime() - start_time, kMinCapacityProbeDuration / 2);
    const double rate =
        std::max(++*success_count / ToSeconds(elapsed_time), probed_capacity_.operations_per_second);
    probed_capacity_ = {rate, rate * size};
  };
  for (int index = 0; index < probe_count; ++index)
    disk_.Write(probe_area_.offset, {zeroes}, Durability::kDurable, TrafficClass::kMetadata, record_result);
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

void CapacityMeter::FillReport(pb::LoadReport& report) const {
  const MonotonicTime current_time = loop_.GetTime();
  ThroughputHistory writes;
  // Saturated disks may share one limit, such as their controller's. Each alone could then deliver their sum.
  ThroughputHistory saturated_devices;
  for (const DiskGroup::Member& member : group_.members()) {
    writes.AddHistory(member.load.write_requests.GetHistory(current_time));
    writes.operations.AddHistory(member.load.write_back_operations.GetHistory(current_time));
    if (member.load.IsSaturated(current_time))
      saturated_devices.AddHistory(member.load.device_operations.GetHistory(current_time));
  }
  // A thread that sees completions late delivers less than its device can.
  if (load_.IsSaturated(current_time) &&
      group_.server_lag().GetLag(current_time) <= kMaxLagOfDeviceMeasurement)
    *report.mutable_max_device_capacity() = EncodeThroughput(saturated_devices.GetCurrent());
  *report.mutable_min_device_capacity() = EncodeThroughput(GetMinCapacity());
  *report.mutable_server_writes() = EncodeRecentThroughput(writes.GetRecent());
  *report.mutable_server_requests() = EncodeRecentThroughput(group_.GetRequestThroughput(current_time));
}

}  // namespace sidewinder
