#include "replica/disk_prober.h"

#include <algorithm>

#include "base/coverage.h"

namespace sidewinder {
namespace {

// After this time without a completion the disk is reported as stalled, and probes back off geometrically.
constexpr Duration kStallDuration = 1s;
constexpr Duration kSlowProbeInterval = 250ms;
constexpr uint64_t kMaxOutstandingProbeCount = 1024;
constexpr uint64_t kPersistentErrorCount = 8;
constexpr Duration kPersistentErrorDuration = 2s;

Duration GetWaitDuration(const DeviceActivity& activity, MonotonicTime current_time) {
  return activity.outstanding_count > 0 ? current_time - activity.wait_start_time : Duration::zero();
}

}  // namespace

DiskProber::DiskProber(EventLoop& loop, const MonitoredDisk& disk, Store& store, const ReplicaConfig& config)
    : loop_(loop), disk_(disk), store_(store), probe_interval_(config.probe_interval), timer_(loop) {}

void DiskProber::HandleOperationStart() {
  if (!timer_.IsPending()) timer_.Start(probe_interval_, [this] { SendDueProbes(); });
}

MonotonicTime DiskProber::GetQueueProgressTime(const DeviceActivity& activity) const {
  return activity.outstanding_count > 0 ? disk_.model().GetQueueProgressTime(activity.wait_start_time)
                                        : MonotonicTime{};
}

void DiskProber::ProbeIfIdle(const pb::ProgressRequest& request) {
  for (ProbeState& state : states_) {
    if (!(state.kind == ProbeKind::kRead ? request.skips_read_probe() : request.skips_write_probe()))
      state.demand_end_time = loop_.GetTime() + 2 * probe_interval_;
  }
  SendDueProbes();
}

pb::ProgressReply DiskProber::PollProgress(const pb::ProgressRequest& request) {
  ProbeIfIdle(request);

  const auto get_idle_microseconds = [this](ProbeKind kind) {
    MonotonicTime progress_time = disk_.GetActivity(kind).last_success_time;
    if (kind == ProbeKind::kDurableWrite)
      progress_time = std::max(progress_time, GetQueueProgressTime(disk_.GetActivity(kind)));
    return std::max<Duration>(loop_.GetTime() - progress_time, 0s) / 1us;
  };
  pb::ProgressReply reply;
  reply.set_read_idle_microseconds(get_idle_microseconds(ProbeKind::kRead));
  reply.set_write_idle_microseconds(get_idle_microseconds(ProbeKind::kDurableWrite));
  if (const DeviceActivity& writes = disk_.GetActivity(ProbeKind::kDurableWrite);
      writes.outstanding_count > 0) {
    reply.set_write_stall_microseconds(
        std::min<uint64_t>(reply.write_idle_microseconds(), GetWaitDuration(writes, loop_.GetTime()) / 1us));
  }
  if (const MonotonicTime progress_time = disk_.GetFileSystemProgressTime(); progress_time != MonotonicTime{})
    reply.set_file_system_idle_microseconds(std::max<Duration>(loop_.GetTime() - progress_time, 0s) / 1us);
  return reply;
}

bool DiskProber::IsStalled() const {
  return std::ranges::any_of(states_, [this](const ProbeState& state) {
    const DeviceActivity& activity = disk_.GetActivity(state.kind);
    return activity.unanswered_start_time &&
           loop_.GetTime() - *activity.unanswered_start_time >= kStallDuration;
  });
}

absl::Status DiskProber::GetPersistentError(ProbeKind kind) const {
  const DeviceActivity& activity = disk_.GetActivity(kind);
  const bool is_persistent = activity.consecutive_error_count >= kPersistentErrorCount &&
                             loop_.GetTime() - activity.first_error_time >= kPersistentErrorDuration;
  return is_persistent ? activity.last_error : absl::OkStatus();
}

absl::Status DiskProber::GetPersistentError() const {
  absl::Status error;
  for (const ProbeState& state : states_) error.Update(GetPersistentError(state.kind));
  return error.ok() ? disk_.GetSpaceError() : error;
}

std::optional<MonotonicTime> DiskProber::GetNextProbeTime(const ProbeState& state) const {
  const DeviceActivity& activity = disk_.GetActivity(state.kind);
  const bool has_work = HasWork(state);
  const bool has_demand = loop_.GetTime() < state.demand_end_time;
  const bool is_unanswered = activity.unanswered_start_time.has_value();
  if (!has_work && !has_demand && !is_unanswered && activity.consecutive_error_count == 0) {
    return std::nullopt;
  }

  // Without work, one probe at a time is enough, which spares a disk that is saturated by the other kind.
  Duration delay = has_work || (has_demand && !is_unanswered) ? probe_interval_
                                                              : std::max(probe_interval_, kSlowProbeInterval);
  // One probe per round trip, so that probes do not multiply with the latency.
  const OperationKind kind =
      state.kind == ProbeKind::kRead ? OperationKind::kRead : OperationKind::kDurableWrite;
  const Duration latency = disk_.model().GetLatency(kind);
  delay = std::max(delay, std::min(latency, kSlowProbeInterval / 2));
  const Duration wait_duration = GetWaitDuration(activity, state.last_probe_time);
  if (wait_duration >= kStallDuration) delay = wait_duration / 2;
  // A shared queue that moves ahead of the waiting operations shows progress without a probe.
  if (const MonotonicTime queue_time = GetQueueProgressTime(activity); queue_time > activity.wait_start_time)
    return std::max(queue_time, state.last_probe_time) + delay;
  // At a long latency, a gap between starts later becomes one between completions.
  const MonotonicTime activity_time =
      latency > kSlowProbeInterval ? activity.last_start_time : activity.wait_start_time;
  return std::max(activity_time, state.last_probe_time) + delay;
}

void DiskProber::SendDueProbes() {
  const MonotonicTime current_time = loop_.GetTime();
  std::optional<Duration> timer_delay;
  for (ProbeState& state : states_) {
    if (const auto probe_time = GetNextProbeTime(state); probe_time && *probe_time <= current_time) {
      SendProbe(state, [](const absl::Status&) {});
    }
    // At most one interval, since HandleOperationStart keeps a pending timer.
    if (const auto probe_time = GetNextProbeTime(state)) {
      timer_delay = std::min(timer_delay.value_or(probe_interval_), *probe_time - current_time);
    }
  }
  if (timer_delay) timer_.Start(*timer_delay, [this] { SendDueProbes(); });
  ReportStateChange();
}

void DiskProber::ReportStateChange() {
  const bool is_stalled = IsStalled();
  const bool is_failed = !GetPersistentError().ok();
  if (is_stalled == was_stalled_ && is_failed == was_failed_) return;
  was_stalled_ = is_stalled;
  was_failed_ = is_failed;
  if (state_change_handler_) state_change_handler_();
}

// Probes are not work, or a disk slower than the interval would be probed for ever.
bool DiskProber::HasWork(const ProbeState& state) const {
  return disk_.GetActivity(state.kind).outstanding_count > state.outstanding_count;
}

void DiskProber::SendReadProbe(StatusCallback callback) {
  SendProbe(states_[static_cast<size_t>(ProbeKind::kRead)], std::move(callback));
}

void DiskProber::SendWriteProbe(StatusCallback callback) {
  SendProbe(states_[static_cast<size_t>(ProbeKind::kDurableWrite)], std::move(callback));
}

void DiskProber::SendProbe(ProbeState& state, StatusCallback callback) {
  state.last_probe_time = loop_.GetTime();
  if (state.outstanding_count >= kMaxOutstandingProbeCount)
    return callback(absl::ResourceExhaustedError("too many outstanding probes"));
  ++state.outstanding_count;
  ++probe_count_;
  store_.Probe(state.kind, [&state, callback = std::move(callback)](absl::Status status) mutable {
    --state.outstanding_count;
    callback(std::move(status));
  });
}

}  // namespace sidewinder
