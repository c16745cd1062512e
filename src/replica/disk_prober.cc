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

// `past_time` may come from a thread whose cached clock is ahead.
uint64_t GetElapsedMicroseconds(MonotonicTime past_time, MonotonicTime current_time) {
  return std::max(current_time - past_time, Duration::zero()) / 1us;
}

}  // namespace

DiskProber::DiskProber(EventLoop& loop, const MonitoredDisk& disk, Store& store, DiskGroup& group,
                       uint32_t disk_index)
    : loop_(loop),
      disk_(disk),
      store_(store),
      group_(group),
      disk_index_(disk_index),
      probe_interval_(group.config().probe_interval),
      timer_(loop) {
  group_.GetMember(disk_index_).probe_handler = [this] {
    CountRareBranch("replica.probe_for_other_disk");
    ExtendDemand(ProbeKind::kDurableWrite);
    SendDueProbes();
  };
}

DiskProber::~DiskProber() { group_.GetMember(disk_index_).probe_handler = nullptr; }

void DiskProber::HandleOperationStart() {
  if (!timer_.IsPending()) timer_.Start(probe_interval_, [this] { SendDueProbes(); });
}

void DiskProber::ProbeIfIdle() {
  for (const ProbeState& state : states_) ExtendDemand(state.kind);
  SendDueProbes();
}

pb::ProgressReply DiskProber::PollProgress() {
  ProbeIfIdle();

  const MonotonicTime current_time = loop_.GetTime();
  pb::ProgressReply reply;
  reply.set_read_idle_microseconds(
      GetElapsedMicroseconds(disk_.GetActivity(ProbeKind::kRead).last_success_time, current_time));
  reply.set_write_idle_microseconds(
      GetElapsedMicroseconds(disk_.GetActivity(ProbeKind::kDurableWrite).last_success_time, current_time));
  reply.set_server_write_idle_microseconds(GetElapsedMicroseconds(group_.GetLastWriteTime(), current_time));
  reply.set_blocked_disk_count(group_.CountDisksWithOutstandingWrite());
  return reply;
}

bool DiskProber::IsStalled() const {
  return std::ranges::any_of(states_, [this](const ProbeState& state) {
    const DeviceActivity& activity = disk_.GetActivity(state.kind);
    return activity.unanswered_start_time &&
           loop_.GetTime() - *activity.unanswered_start_time >= kStallDuration;
  });
}

absl::Status DiskProber::GetPersistentError() const {
  for (const ProbeState& state : states_) {
    const DeviceActivity& activity = disk_.GetActivity(state.kind);
    if (activity.consecutive_error_count >= kPersistentErrorCount &&
        loop_.GetTime() - activity.first_error_time >= kPersistentErrorDuration) {
      return activity.last_error;
    }
  }
  return absl::OkStatus();
}

void DiskProber::ExtendDemand(ProbeKind kind) {
  states_[static_cast<size_t>(kind)].demand_end_time = loop_.GetTime() + 2 * probe_interval_;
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
  const Duration wait_duration = GetWaitDuration(activity, state.last_probe_time);
  if (wait_duration >= kStallDuration) delay = wait_duration / 2;
  return std::max(activity.wait_start_time, state.last_probe_time) + delay;
}

void DiskProber::SendDueProbes() {
  const MonotonicTime current_time = loop_.GetTime();
  std::optional<Duration> timer_delay;
  for (ProbeState& state : states_) {
    if (const auto probe_time = GetNextProbeTime(state); probe_time && *probe_time <= current_time) {
      SendProbe(state);
    }
    // At most one interval, since HandleOperationStart keeps a pending timer.
    if (const auto probe_time = GetNextProbeTime(state)) {
      timer_delay = std::min(timer_delay.value_or(probe_interval_), *probe_time - current_time);
    }
  }
  if (timer_delay) timer_.Start(*timer_delay, [this] { SendDueProbes(); });
  if (NeedsEvidenceFromOtherDisks()) group_.RequestProbes(disk_index_, current_time);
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

// Only work counts, so that slow disks do not keep probing each other.
bool DiskProber::NeedsEvidenceFromOtherDisks() const {
  const ProbeState& state = states_[static_cast<size_t>(ProbeKind::kDurableWrite)];
  const Duration wait_duration = GetWaitDuration(disk_.GetActivity(state.kind), loop_.GetTime());
  return HasWork(state) && wait_duration >= probe_interval_ &&
         (wait_duration < kStallDuration || loop_.GetTime() < state.demand_end_time);
}

// Probes are not work, or a disk slower than the interval would be probed for ever.
bool DiskProber::HasWork(const ProbeState& state) const {
  return disk_.GetActivity(state.kind).outstanding_count > state.outstanding_count;
}

void DiskProber::SendProbe(ProbeState& state) {
  state.last_probe_time = loop_.GetTime();
  if (state.outstanding_count >= kMaxOutstandingProbeCount) return;
  ++state.outstanding_count;
  ++probe_count_;
  store_.Probe(state.kind, [&state](const absl::Status&) { --state.outstanding_count; });
}

}  // namespace sidewinder
