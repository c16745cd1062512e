#include "replica/capacity_probe.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace sidewinder {
namespace {

constexpr Duration kProbeDuration = 700ms;
// A result counts at least half of this, so that one batch of completions does not look like capacity.
constexpr Duration kMinPlannedLatency = 25ms;
// A shorter base latency may include the operations of other disks, and would make the writes a long queue.
constexpr Duration kLongBaseLatency = 200ms;
// The device may be behind the required rate by this time, by the pauses of its thread, and by one round of
// writes.
constexpr Duration kMaxProbeLag = 100ms;
constexpr Duration kSendInterval = 5ms;
constexpr double kMinOutstandingWriteCount = 8;
constexpr double kMaxOutstandingWriteCount = 256;

Duration GetPlannedLatency(const DeviceWindow& window) {
  const Duration latency = window.GetBaseLatency(OperationKind::kDurableWrite);
  return latency >= kLongBaseLatency ? latency : kMinPlannedLatency;
}

}  // namespace

CapacityProbe::CapacityProbe(EventLoop& loop, MonitoredDisk& disk, ByteRange probe_area,
                             const Throughput& required_rate)
    : loop_(loop),
      disk_(disk),
      offset_(probe_area.offset),
      required_rate_(required_rate),
      start_time_(loop.GetTime()),
      planned_latency_(GetPlannedLatency(disk.window())),
      timer_(loop) {
  const double size = required_rate.bytes_per_second / required_rate.operations_per_second;
  zeroes_ = Buffer::AllocateZeroed(AlignUp(std::clamp<double>(size, 1, probe_area.length), kBlockSize));
  required_writes_per_second_ =
      std::max(required_rate.operations_per_second, required_rate.bytes_per_second / zeroes_.size());
  RaiseConcurrency(disk.window().GetBaseLatency(OperationKind::kDurableWrite));
  SendDueWrites();
}

// Only what the device's latency calls for, since all of it becomes a queue if the device is too slow.
void CapacityProbe::RaiseConcurrency(Duration latency) {
  const double count = kMargin * required_writes_per_second_ * ToSeconds(std::min(latency, planned_latency_));
  max_outstanding_count_ =
      std::max<int>(max_outstanding_count_,
                    std::clamp(std::ceil(count), kMinOutstandingWriteCount, kMaxOutstandingWriteCount));
}

Throughput CapacityProbe::GetShownRate() const {
  if (has_failed_) return {};
  const double rate = std::min(shown_writes_per_second_, kMargin * required_writes_per_second_);
  return {rate, rate * zeroes_.size()};
}

double CapacityProbe::GetCompletedCount() const {
  return std::min<double>(completed_.operation_count,
                          static_cast<double>(completed_.byte_count) / zeroes_.size());
}

void CapacityProbe::SendDueWrites() {
  const Duration elapsed_time = loop_.GetTime() - start_time_;
  if (elapsed_time > planned_latency_ + kProbeDuration) return;
  const Duration run_gap = loop_.GetTime() - std::exchange(last_run_time_, loop_.GetTime());
  if (run_gap > kSendInterval + EventLoop::kMaxTimerDelay) pause_time_ += run_gap;
  const Duration max_lag = kMaxProbeLag + pause_time_;
  const double required_count = required_writes_per_second_ * ToSeconds(elapsed_time - max_lag);
  has_failed_ |= GetCompletedCount() + max_outstanding_count_ < required_count;
  if (has_failed_) return;
  const double due_count = kMargin * required_writes_per_second_ * ToSeconds(elapsed_time);
  const double max_count = max_outstanding_count_ + std::min(due_count - GetCompletedCount(), 0.0);
  for (; sent_count_ - success_count_ < max_count; ++sent_count_) {
    // The rate is the host's choice, so only the window bounds the queue that guests may meet.
    if (sent_count_ - success_count_ >= kMinOutstandingWriteCount &&
        !disk_.window().IsOpen(OperationKind::kDurableWrite, loop_.GetTime()))
      break;
    disk_.WriteCapacityProbe(offset_, zeroes_,
                             scope_.Bind([this](const absl::Status& status) { RecordResult(status); }));
  }
  if (!timer_.IsPending()) timer_.Start(kSendInterval, [this] { SendDueWrites(); });
}

void CapacityProbe::RecordResult(const absl::Status& status) {
  has_failed_ |= !status.ok();
  success_count_ += status.ok();
  if (success_count_ <= kMinOutstandingWriteCount) RaiseConcurrency(2 * (loop_.GetTime() - start_time_));
  const Duration elapsed_time = std::max(loop_.GetTime() - start_time_, kMinPlannedLatency / 2);
  shown_writes_per_second_ =
      std::max(shown_writes_per_second_, GetCompletedCount() / ToSeconds(elapsed_time));
  SendDueWrites();
}

}  // namespace sidewinder
