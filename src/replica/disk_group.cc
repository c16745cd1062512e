#include "replica/disk_group.h"

#include <algorithm>

#include "fmt/format.h"

namespace sidewinder {

DiskGroup::DiskGroup(ReplicaConfig config, uint32_t disk_count, LatencyChangeHandler latency_change_handler,
                     CapacityProbeHandler capacity_probe_handler)
    : config_(config),
      latency_change_handler_(std::move(latency_change_handler)),
      capacity_probe_handler_(std::move(capacity_probe_handler)),
      members_(disk_count),
      background_fraction_(config.background_fraction) {}

absl::Status DiskGroup::RegisterDisk(uint32_t disk_index, DiskId disk_id, uint64_t bandwidth) {
  const std::lock_guard lock(registration_mutex_);
  if (const auto other_index = FindDiskIndex(disk_id); other_index.ok()) {
    return absl::FailedPreconditionError(fmt::format(
        "disk {} has the same disk_id={:016x}: one is a copy of the other", *other_index, disk_id));
  }
  members_[disk_index].bandwidth_bytes_per_second = bandwidth;
  members_[disk_index].disk_id = disk_id;
  return absl::OkStatus();
}

absl::StatusOr<uint32_t> DiskGroup::FindDiskIndex(DiskId disk_id) const {
  uint32_t unmounted_count = 0;
  for (uint32_t index = 0; index < members_.size(); ++index) {
    const DiskId member_id = members_[index].disk_id;
    if (member_id == 0) {
      ++unmounted_count;
    } else if (member_id == disk_id) {
      return index;
    }
  }
  if (unmounted_count == 0)
    return absl::NotFoundError(fmt::format("the server has no disk_id={:016x}", disk_id));
  return absl::UnavailableError(fmt::format(
      "disk_id={:016x} is not mounted; the server has {} unmounted disks", disk_id, unmounted_count));
}

void DiskGroup::NotifyLatencyChange(bool is_slow) const {
  if (latency_change_handler_) latency_change_handler_(is_slow);
}

int DiskGroup::CountSlowDisks() const {
  return std::ranges::count_if(members_, [](const Member& member) { return member.is_slow.load(); });
}

Duration DiskGroup::GetUnqueuedDiskLatency(const Member& excluded_member) const {
  std::vector<Duration> latencies;
  for (const Member& member : members_) {
    const Duration latency = member.unqueued_latency;
    if (&member != &excluded_member && member.disk_id != 0 && latency > 0s) latencies.push_back(latency);
  }
  std::ranges::sort(latencies);
  return latencies.empty() ? 0s : latencies[(latencies.size() - 1) / 2];
}

Duration DiskGroup::GetMeanWriteLatency(MonotonicTime current_time) const {
  double rate_sum = 0;
  std::chrono::duration<double> weighted_sum{};
  for (const Member& member : members_) {
    const double rate = member.device_operations.GetHistory(current_time).operations.GetCurrentRate(2s);
    rate_sum += rate;
    weighted_sum += rate * member.mean_write_latency.load();
  }
  return rate_sum > 0 ? std::chrono::round<Duration>(weighted_sum / rate_sum) : 0s;
}

void DiskGroup::ProbeServerCapacity(const Throughput& server_rate, MonotonicTime current_time) {
  if (!capacity_probe_handler_ || current_time < next_probe_time_.load()) return;
  next_probe_time_ = current_time + RateHistory::kInterval;
  capacity_probe_handler_(server_rate.Scale(1.0 / members_.size()));
}

void DiskGroup::RecordLag(Duration lag, MonotonicTime current_time) {
  constexpr Duration kLagLifetime = 1s;
  if (lag < GetLag(current_time)) return;
  lag_ = lag;
  lag_expiry_time_ = current_time + kLagLifetime;
}

void DiskGroup::RecordThreadDelay(Duration delay, MonotonicTime current_time) {
  if (delay < GetThreadDelay(current_time)) return;
  thread_delay_ = delay;
  delay_expiry_time_ = current_time + RateHistory::kCurrentPeriod + delay;
}

RecentThroughput DiskGroup::GetRequestThroughput(MonotonicTime current_time, Duration lag) const {
  ThroughputHistory requests;
  for (const Member& member : members_) {
    requests.AddHistory(member.read_requests.GetHistory(current_time));
    requests.AddHistory(member.write_requests.GetHistory(current_time));
    requests.operations.AddHistory(member.write_back_operations.GetHistory(current_time));
  }
  // A lagging thread delivers in bursts, of which the period must cover several.
  return requests.GetRecent(RateHistory::kCurrentPeriod + 2 * std::max(lag, GetLag(current_time)));
}

void DiskGroup::DonateBackgroundShare(uint64_t cost) {
  constexpr int64_t kMaxDonatedCost = 16 * kMiB;
  if (donated_cost_.load() < kMaxDonatedCost) donated_cost_ += cost;
}

bool DiskGroup::TakeBackgroundShare(uint64_t cost) {
  if (donated_cost_.load() <= 0) return false;
  donated_cost_ -= cost;
  return true;
}

uint64_t DiskGroup::GetServerBandwidth() const {
  if (config_.server_bandwidth_bytes_per_second != 0) return config_.server_bandwidth_bytes_per_second;
  uint64_t bandwidth = 0;
  for (const Member& member : members_) bandwidth += member.bandwidth_bytes_per_second;
  return bandwidth;
}

uint64_t DiskGroup::GetBackgroundLimit(uint64_t bandwidth) const {
  return std::max<uint64_t>(1, background_fraction_ * bandwidth);
}

}  // namespace sidewinder
