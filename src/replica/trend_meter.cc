#include "replica/trend_meter.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

namespace sidewinder {
namespace {

constexpr Duration kMinSampleInterval = 500ms;
constexpr uint64_t kLoadUnitBytes = 64 * kKiB;
constexpr double kLoadAveragingSeconds = 5;
constexpr double kMinReportedLoad = 4;
constexpr double kMinReportedDeviceMilliseconds = 4;
constexpr double kMinDeviceOperationRate = 0.01;  // The probes of an idle disk exceed it.
// A short queue or a fast one leaves little for a move to gain.
constexpr double kMinSaturatedQueueDepth = 4;
constexpr Duration kMinSaturatedLatency = 10ms;
// Scales both once a busy replica has left. Moves would otherwise end just below them, on a disk without idle
// time.
constexpr double kReliefThresholdFactor = 0.5;
// Of the recent samples.
constexpr double kHotSaturatedFraction = 0.5;
constexpr double kMinSaturatedFraction = 0.15;
constexpr Duration kMinHotDuration = 10s;
constexpr double kMinRelievingLoadFraction = 0.04;
// The forecast covers the time to copy this part of the disk, or its largest replica, at the background
// limit.
constexpr double kForecastCapacityFraction = 0.2;
constexpr double kMinForecastSeconds = 60;
// Growth is averaged over this part of that time, so that a short burst of writes predicts little.
constexpr double kGrowthAveragingFraction = 0.1;
constexpr double kGrowthResolution = 0.002;  // Of the capacity.

double GetForecastSeconds(const DiskSample& sample) {
  double copied_bytes = kForecastCapacityFraction * sample.capacity_bytes;
  for (const DiskSample::Replica& replica : sample.replicas)
    copied_bytes = std::max<double>(copied_bytes, std::min(replica.size_bytes, sample.capacity_bytes));
  return std::max(kMinForecastSeconds, copied_bytes / sample.background_bytes_per_second);
}

void UpdateAverage(double& average, double value, double interval_seconds, double averaging_seconds) {
  average += (value - average) * -std::expm1(-interval_seconds / averaging_seconds);
}

// Keeps the three highest bits of `value`, or none if it is below `min_value`.
uint64_t RoundCoarsely(double value, double min_value) {
  if (value < min_value) return 0;
  const auto integer = static_cast<uint64_t>(value);
  return integer & -std::max<uint64_t>(std::bit_floor(integer) / 4, 1);
}

}  // namespace

void ReplicaTraffic::StartRequest(const FrameHeader& request, MonotonicTime current_time) {
  if (!request.IsBackground()) SetOutstandingCount(outstanding_count + 1, current_time);
}

void ReplicaTraffic::FinishRequest(const FrameHeader& request, MonotonicTime current_time) {
  if (request.IsBackground()) {
    background_read_count += request.type == FrameType::kRead;
    background_write_count += request.IsWrite();
    return;
  }
  ++guest_request_count;
  guest_byte_count += request.type == FrameType::kWriteZeroes ? 0 : request.length;
  SetOutstandingCount(outstanding_count - 1, current_time);
}

void ReplicaTraffic::SetOutstandingCount(int count, MonotonicTime current_time) {
  guest_wait_seconds += std::exchange(outstanding_count, count) *
                        ToSeconds(current_time - std::exchange(update_time, current_time));
}

bool TrendMeter::IsSampleDue(MonotonicTime current_time) const {
  return !last_sample_time_ || current_time - *last_sample_time_ >= kMinSampleInterval;
}

void TrendMeter::AddSample(const DiskSample& sample, MonotonicTime current_time) {
  const double interval_seconds = ToSeconds(current_time - last_sample_time_.value_or(current_time));
  last_sample_time_ = current_time;
  forecast_seconds_ = GetForecastSeconds(sample);
  const GuestInterval guests = UpdateReplicas(sample, interval_seconds, current_time);
  UpdateDeviceLatency(sample.device_totals, interval_seconds);
  if (interval_seconds == 0) return;
  const double queue_depth = guests.wait_seconds / interval_seconds;
  // A frozen disk completes nothing. One that is no slower than its idle neighbors waits in a queue that they
  // share, or has their constant latency.
  const double factor = is_being_relieved_ ? kReliefThresholdFactor : 1;
  const bool is_saturated =
      guests.request_count > 0 && queue_depth >= factor * kMinSaturatedQueueDepth &&
      guests.wait_seconds / guests.request_count >= factor * ToSeconds(kMinSaturatedLatency) &&
      GetDeviceLatency() >= 2 * sample.neighbor_latency;
  UpdateAverage(saturated_fraction_, is_saturated, interval_seconds, kLoadAveragingSeconds);
  is_being_relieved_ &= saturated_fraction_ >= kHotSaturatedFraction;
  UpdateAverage(queue_depth_, queue_depth, interval_seconds, kLoadAveragingSeconds);
  UpdateAverage(requests_per_second_, guests.request_count / interval_seconds, interval_seconds,
                kLoadAveragingSeconds);
  // The extra load of a freeze and of its resync ends by itself.
  if (saturated_fraction_ < kHotSaturatedFraction || guests.has_resync || guests.request_count == 0) {
    hot_start_time_.reset();
  } else if (!hot_start_time_) {
    hot_start_time_ = current_time;
  }
  UpdateTrend(sample, current_time);
}

void TrendMeter::UpdateDeviceLatency(const DeviceAccounting::Totals& totals, double interval_seconds) {
  const DeviceAccounting::Totals last = std::exchange(last_device_totals_, totals);
  if (interval_seconds == 0) return;
  UpdateAverage(device_operations_per_second_,
                (totals.operation_count - last.operation_count) / interval_seconds, interval_seconds,
                kLoadAveragingSeconds);
  UpdateAverage(device_queue_depth_, ToSeconds(totals.latency_sum - last.latency_sum) / interval_seconds,
                interval_seconds, kLoadAveragingSeconds);
}

Duration TrendMeter::GetDeviceLatency() const {
  if (device_operations_per_second_ < kMinDeviceOperationRate) return 0s;
  return std::chrono::duration_cast<Duration>(1s * device_queue_depth_ / device_operations_per_second_);
}

bool TrendMeter::HasGuestQueue() const { return queue_depth_ >= kMinSaturatedQueueDepth; }

TrendMeter::GuestInterval TrendMeter::UpdateReplicas(const DiskSample& sample, double interval_seconds,
                                                     MonotonicTime current_time) {
  auto previous_replicas = std::exchange(replicas_, {});
  const double previous_load = std::exchange(load_, 0);
  GuestInterval guests;
  for (DiskSample::Replica replica : sample.replicas) {
    replica.traffic.SetOutstandingCount(0, current_time);
    ReplicaHistory& history = replicas_[replica.id];
    if (const auto previous = previous_replicas.find(replica.id); previous != previous_replicas.end()) {
      history = previous->second;
      const DiskSample::Replica& last = history.last_sample;
      const double request_count = replica.traffic.guest_request_count - last.traffic.guest_request_count;
      const double byte_count = replica.traffic.guest_byte_count - last.traffic.guest_byte_count;
      guests.has_resync |= replica.traffic.background_read_count != last.traffic.background_read_count ||
                           replica.traffic.background_write_count != last.traffic.background_write_count;
      guests.request_count += request_count;
      guests.wait_seconds += replica.traffic.guest_wait_seconds - last.traffic.guest_wait_seconds;
      UpdateAverage(history.load, (request_count + byte_count / kLoadUnitBytes) / interval_seconds,
                    interval_seconds, kLoadAveragingSeconds);
      // What a resync allocates says nothing about the guest.
      if (replica.traffic.background_write_count == last.traffic.background_write_count) {
        UpdateAverage(history.growth_bytes_per_second,
                      (1.0 * replica.allocated_bytes - last.allocated_bytes) / interval_seconds,
                      interval_seconds, kGrowthAveragingFraction * forecast_seconds_);
      }
      if (replica.is_open) previous_replicas.erase(previous);
    }
    history.last_sample = replica;
    if (!replica.is_open) history.load = 0;
    load_ += history.load;
  }
  // Once a busy replica has left, the disk must show anew that it is overloaded.
  for (const auto& [replica_id, closed] : previous_replicas) {
    if (closed.load <= kMinRelievingLoadFraction * previous_load) continue;
    hot_start_time_.reset();
    is_being_relieved_ = saturated_fraction_ >= kHotSaturatedFraction;
  }
  return guests;
}

void TrendMeter::UpdateTrend(const DiskSample& sample, MonotonicTime current_time) {
  trend_.Clear();
  trend_.set_load(RoundCoarsely(load_, kMinReportedLoad));
  if (trend_.load() > 0)
    trend_.set_latency_milliseconds(RoundCoarsely(1e3 * queue_depth_ / requests_per_second_, 1));
  trend_.set_device_latency_milliseconds(
      RoundCoarsely(GetDeviceLatency() / 1.0ms, kMinReportedDeviceMilliseconds));
  trend_.set_is_saturated(saturated_fraction_ >= kMinSaturatedFraction);
  const Duration hot_duration = current_time - hot_start_time_.value_or(current_time);
  const bool is_hot = hot_duration >= kMinHotDuration && trend_.load() > 0;
  if (is_hot) trend_.set_hot_seconds(hot_duration / 1s);
  const auto resolution_mib = std::max<uint64_t>(kGrowthResolution * sample.capacity_bytes / kMiB, 1);
  for (const auto& [replica_id, history] : replicas_) {
    const DiskSample::Replica& replica = history.last_sample;
    const double max_growth_bytes =
        replica.size_bytes - std::min(replica.size_bytes, replica.allocated_bytes);
    const auto growth_mib = static_cast<uint64_t>(
        std::clamp(history.growth_bytes_per_second * forecast_seconds_, 0.0, max_growth_bytes) / kMiB);
    pb::DiskTrend::Replica entry;
    entry.set_expected_growth_mib(growth_mib / resolution_mib * resolution_mib);
    if (is_hot) entry.set_load_percent(std::lround(100 * history.load / load_));
    if (entry.ByteSizeLong() == 0) continue;
    entry.set_replica_id(static_cast<uint32_t>(replica_id));
    *trend_.add_replicas() = std::move(entry);
  }
}

}  // namespace sidewinder
