#include "replica/load_reporter.h"

#include <algorithm>

#include "base/coverage.h"
#include "protocol/throughput_encoding.h"

namespace sidewinder {
namespace {

constexpr Duration kMinSharedLatency = 50ms;
// A greater proof would overload this server too, and cheap probe writes overstate a capacity of that size.
constexpr double kMaxProbedOperationsPerSecond = 10'000;

Throughput GetMaxRates(const Throughput& first, const Throughput& second) {
  return {std::max(first.operations_per_second, second.operations_per_second),
          std::max(first.bytes_per_second, second.bytes_per_second)};
}

void AddRates(Throughput& sum, const Throughput& rates) {
  sum.operations_per_second += rates.operations_per_second;
  sum.bytes_per_second += rates.bytes_per_second;
}

void SetLoad(pb::ResourceLoad& load, const Throughput& delivered, const Throughput& sustained,
             bool has_backlog) {
  *load.mutable_delivered() = EncodeThroughput(delivered);
  *load.mutable_sustained() = EncodeThroughput(sustained);
  load.set_has_backlog(has_backlog);
}

}  // namespace

LoadReporter::LoadReporter(EventLoop& loop, MonitoredDisk& disk, DiskGroup& group, uint32_t disk_index,
                           ByteRange probe_area)
    : loop_(loop), disk_(disk), group_(group), member_(group.GetMember(disk_index)), probe_area_(probe_area) {
  disk.AddCompletionHandler([this](const DeviceModel::Operation& operation, const absl::Status& status) {
    if (probe_ && status.ok()) probe_->RecordCompletion(operation.byte_count);
  });
}

Throughput LoadReporter::GetSustainedRate(const DiskGroup::Member& member) const {
  const Throughput delivered = member.device_operations.GetHistory(loop_.GetTime()).GetCurrent();
  if (loop_.GetTime() >= member.probe_expiry_time.load()) return delivered;
  return GetMaxRates(delivered, {member.probed_operations_per_second, member.probed_bytes_per_second});
}

void LoadReporter::ProbeCapacity(const Throughput& required_capacity, const Throughput& required_share) {
  if (required_capacity.operations_per_second > kMaxProbedOperationsPerSecond) return;
  if (!required_share.Exceeds({}) || !required_capacity.Exceeds(required_share))
    return StartProbeIfDue(required_capacity);
  StartProbeIfDue(GetMaxRates(required_share, required_capacity.Scale(1.0 / group_.members().size())));
  // The peers of the other saturated disks may be on other servers, so that no host asks this server's disks.
  if (GetSustainedRate(member_).Exceeds(required_share))
    group_.ProbeServerCapacity(required_capacity, loop_.GetTime());
}

// A probe that fails ends within about 100 ms, and the next one waits for its expiry: 5% of the device.
void LoadReporter::StartProbeIfDue(const Throughput& required_rate) {
  if (!required_rate.Exceeds({}) || disk_.model().HasBacklog() ||
      disk_.model().GetLatency(OperationKind::kDurableWrite) > CapacityProbe::kMaxLatency ||
      GetSustainedRate(member_).Exceeds(required_rate.Scale(CapacityProbe::kMargin)) ||
      group_.GetMeanWriteLatency(loop_.GetTime()) > 2 * CapacityProbe::kMaxLatency)
    return;
  if (probe_ && loop_.GetTime() < member_.probe_expiry_time.load()) {
    const Throughput& probed_rate = probe_->required_rate();
    const bool is_answered = probe_->has_failed()
                                 ? !probed_rate.Exceeds(required_rate.Scale(2))
                                 : probed_rate.Scale(CapacityProbe::kMargin).Exceeds(required_rate);
    if (is_answered) return;
  }
  CountRareBranch("replica.capacity_probed");
  probe_.emplace(loop_, disk_, member_, probe_area_, required_rate);
}

void LoadReporter::WriteProbe(uint64_t byte_count, StatusCallback callback) {
  if (byte_count > probe_area_.length || !disk_.model().HasRoom(OperationKind::kDurableWrite))
    return callback(absl::UnavailableError("the device has no room for a probe"));
  disk_.WriteCapacityProbe(
      probe_area_.offset, Buffer::AllocateZeroed(byte_count),
      [this, byte_count, callback = std::move(callback)](const absl::Status& status) mutable {
        if (status.ok()) RecordRequest(byte_count, /*is_write=*/true);
        callback(status);
      });
}

void LoadReporter::FillReport(pb::OverloadReport& report) const {
  const MonotonicTime current_time = loop_.GetTime();
  // A rate must cover more than the time in which the threads did not run, which may have ended only now.
  const Duration lag = std::max({group_.GetLag(current_time), group_.GetThreadDelay(current_time),
                                 current_time - disk_.model().clock().GetArrivalReading().time});
  const auto get_delivered = [&](const DiskGroup::Member& member) {
    return member.device_operations.GetHistory(current_time)
        .GetCurrent(RateHistory::kCurrentPeriod + 2 * lag);
  };
  Throughput backlogged_sum;
  Throughput sustained_sum;
  ThroughputHistory writes;
  // A window can take a shared queue for its device's latency, and its disk then has no backlog.
  const Duration min_shared_latency = std::max(member_.mean_write_latency.load() / 2, kMinSharedLatency);
  for (const DiskGroup::Member& member : group_.members()) {
    if (&member == &member_ || member.HasBacklog(current_time) ||
        member.mean_write_latency.load() >= min_shared_latency)
      AddRates(backlogged_sum, get_delivered(member));
    AddRates(sustained_sum, GetSustainedRate(member));
    writes.AddHistory(member.write_requests.GetHistory(current_time));
    writes.operations.AddHistory(member.write_back_operations.GetHistory(current_time));
  }
  const bool has_backlog = member_.HasBacklog(current_time);
  const bool has_any_backlog = std::ranges::any_of(
      group_.members(), [&](const DiskGroup::Member& member) { return member.HasBacklog(current_time); });
  SetLoad(*report.mutable_disk(), get_delivered(member_), GetSustainedRate(member_), has_backlog);
  SetLoad(*report.mutable_all_disks(), backlogged_sum, sustained_sum, has_any_backlog);
  const DeviceActivity& activity = disk_.GetActivity(ProbeKind::kDurableWrite);
  const Duration silence = activity.outstanding_count > 0 ? current_time - activity.wait_start_time : 0s;
  report.mutable_disk()->set_latency_microseconds(std::max(member_.mean_write_latency.load(), silence) / 1us);
  report.mutable_all_disks()->set_latency_microseconds(group_.GetMeanWriteLatency(current_time) / 1us);
  SetLoad(*report.mutable_server(), group_.GetRequestThroughput(current_time, lag).current,
          writes.GetCurrent(RateHistory::kCurrentPeriod + 2 * lag), group_.GetLag(current_time) > 0s);
}

}  // namespace sidewinder
