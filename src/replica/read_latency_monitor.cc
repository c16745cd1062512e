#include "replica/read_latency_monitor.h"

#include <algorithm>

#include "base/coverage.h"

namespace sidewinder {
namespace {

// A lower latency would not delay the hedge of a stalled read.
constexpr Duration kMinSlowReadLatency = 3ms;
// The latencies of a slow disk are heavy-tailed, so only one that differs by this factor suggests a change.
constexpr int kDeviationFactor = 8;
// A change takes this many consecutive probes that deviate in the same direction.
constexpr size_t kSampleCount = 3;
constexpr Duration kMinMeasurementInterval = 250ms;
constexpr Duration kProbeTimeout = 2s;
// Hosts do not read from a slow disk, so its recovery needs probes. Each slow disk is measured at random
// intervals of up to this time multiplied by their number, which bounds the rate per server.
constexpr Duration kRecheckIntervalPerDisk = 1s;

}  // namespace

ReadLatencyMonitor::ReadLatencyMonitor(EventLoop& loop, DiskProber& prober, DiskGroup& group,
                                       uint32_t disk_index)
    : loop_(loop),
      prober_(prober),
      group_(group),
      member_(group.GetMember(disk_index)),
      start_timer_(loop),
      probe_timeout_timer_(loop) {}

void ReadLatencyMonitor::RecordOperationLatency(Duration latency) {
  const bool is_deviating = GetDeviation(latency) != Deviation::kNone;
  if (std::exchange(was_last_operation_deviating_, is_deviating) && is_deviating) ScheduleMeasurement(0s);
}

void ReadLatencyMonitor::HandleNeighborChange(bool is_slow) {
  if (is_slow != IsSlow()) ScheduleMeasurement(0s);
}

ReadLatencyMonitor::Deviation ReadLatencyMonitor::GetDeviation(Duration latency) const {
  if (!IsSlow()) return latency < kMinSlowReadLatency ? Deviation::kNone : Deviation::kSlower;
  if (latency < std::max(kMinSlowReadLatency, latency_ / kDeviationFactor)) return Deviation::kFaster;
  return latency > latency_ * kDeviationFactor ? Deviation::kSlower : Deviation::kNone;
}

void ReadLatencyMonitor::ScheduleMeasurement(Duration delay) {
  if (probe_timeout_timer_.IsPending() || (change_handlers_.empty() && !IsSlow())) return;
  const MonotonicTime current_time = loop_.GetTime();
  const MonotonicTime start_time = std::max(current_time + delay, last_start_time_ + kMinMeasurementInterval);
  if (start_timer_.IsPending() && next_start_time_ <= start_time) return;
  next_start_time_ = start_time;
  start_timer_.Start(start_time - current_time, [this] { StartMeasurement(); });
}

void ReadLatencyMonitor::StartMeasurement() {
  last_start_time_ = loop_.GetTime();
  if (change_handlers_.empty() || prober_.IsStalled()) return FinishMeasurement(0s);
  SendProbe();
}

void ReadLatencyMonitor::SendProbe() {
  probe_timeout_timer_.Start(kProbeTimeout, [this] { FinishMeasurement(0s); });
  prober_.SendReadProbe(probe_scope_.Bind([this, send_time = loop_.GetTime()](const absl::Status& status) {
    HandleProbeResult(status, loop_.GetTime() - send_time);
  }));
}

void ReadLatencyMonitor::HandleProbeResult(const absl::Status& status, Duration latency) {
  if (!status.ok()) return FinishMeasurement(0s);
  samples_.push_back(latency);
  const Deviation deviation = GetDeviation(latency);
  if (deviation == Deviation::kNone || deviation != GetDeviation(samples_.front()))
    return FinishMeasurement(latency_);
  if (samples_.size() < kSampleCount) return SendProbe();
  std::ranges::sort(samples_);
  const Duration median = samples_[kSampleCount / 2];
  FinishMeasurement(median < kMinSlowReadLatency ? 0s : median);
}

void ReadLatencyMonitor::FinishMeasurement(Duration latency) {
  probe_timeout_timer_.Cancel();
  probe_scope_.Reset();
  samples_.clear();
  was_last_operation_deviating_ = false;
  if (std::exchange(latency_, latency) != latency) {
    CountRareBranch("replica.read_latency_changes");
    for (Task& handler : change_handlers_) handler();
    if (member_.is_slow.exchange(IsSlow()) != IsSlow()) group_.NotifyLatencyChange(IsSlow());
  }
  if (!IsSlow()) return;
  const Duration max_interval = kRecheckIntervalPerDisk * group_.CountSlowDisks();
  ScheduleMeasurement(Duration(loop_.GenerateRandom() % max_interval.count()));
}

}  // namespace sidewinder
