#include "replica/capacity_probe.h"

#include <algorithm>

namespace sidewinder {
namespace {

constexpr Duration kProbeDuration = 700ms;
constexpr Duration kProbeLifetime = 2s;  // Outlasts a host's confirmation.
// The device may be behind the required rate by this time, and by one round of writes.
constexpr Duration kMaxProbeLag = 100ms;
constexpr Duration kSendInterval = 5ms;
constexpr double kMinOutstandingWriteCount = 4;

}  // namespace

CapacityProbe::CapacityProbe(EventLoop& loop, MonitoredDisk& disk, DiskGroup::Member& member,
                             ByteRange probe_area, const Throughput& required_rate)
    : loop_(loop),
      disk_(disk),
      member_(member),
      offset_(probe_area.offset),
      required_rate_(required_rate),
      start_(disk.model().clock().GetReading()),
      timer_(loop) {
  const double size = required_rate.bytes_per_second / required_rate.operations_per_second;
  zeroes_ = Buffer::AllocateZeroed(AlignUp(std::clamp<double>(size, 1, probe_area.length), kBlockSize));
  required_writes_per_second_ =
      std::max(required_rate.operations_per_second, required_rate.bytes_per_second / zeroes_.size());
  PublishRate(0);
  member.probe_expiry_time = start_.time + kProbeLifetime;
  SendDueWrites();
}

void CapacityProbe::PublishRate(double writes_per_second) {
  member_.probed_operations_per_second = writes_per_second;
  member_.probed_bytes_per_second = writes_per_second * zeroes_.size();
}

void CapacityProbe::SendDueWrites() {
  const CpuWaitClock::Reading current = disk_.model().clock().GetReading();
  const Duration elapsed_time = current.time - start_.time;
  if (elapsed_time > kProbeDuration) return;
  const double offered_rate = kMargin * required_writes_per_second_;
  const double completed_count = std::min(completed_count_, completed_bytes_ / zeroes_.size());
  const double max_outstanding_count =
      std::max(kMinOutstandingWriteCount, offered_rate * ToSeconds(kMaxLatency) / 2);
  const Duration max_lag = kMaxProbeLag + current.cpu_wait - start_.cpu_wait;
  has_failed_ |= completed_count + max_outstanding_count <
                 required_writes_per_second_ * ToSeconds(elapsed_time - max_lag);
  if (has_failed_) return PublishRate(0);
  // One batch of completions is no capacity.
  const double mean_rate = completed_count / ToSeconds(std::max(elapsed_time, kMaxLatency / 2));
  PublishRate(std::clamp<double>(mean_rate, member_.probed_operations_per_second, offered_rate));
  const double max_count =
      max_outstanding_count + std::min(offered_rate * ToSeconds(elapsed_time) - completed_count, 0.0);
  // The rate is the host's choice, so only the window bounds the queue that guests may meet.
  for (; outstanding_count_ < max_count && disk_.model().HasRoom(OperationKind::kDurableWrite);
       ++outstanding_count_) {
    disk_.WriteCapacityProbe(offset_, zeroes_, scope_.Bind([this](const absl::Status& status) {
      --outstanding_count_;
      has_failed_ |= !status.ok();
      SendDueWrites();
    }));
  }
  if (!timer_.IsPending()) timer_.Start(kSendInterval, [this] { SendDueWrites(); });
}

}  // namespace sidewinder
