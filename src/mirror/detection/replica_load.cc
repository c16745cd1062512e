#include "mirror/detection/replica_load.h"

#include <algorithm>

#include "mirror/detection/timing.h"
#include "protocol/throughput_encoding.h"

namespace sidewinder {
namespace {

constexpr double kSimilarityFactor = 1.5;
// The mean latency of a fast device whose queue only its own window limits.
constexpr Duration kMinSaturatedLatency = 45ms;
constexpr Duration kMaxSaturatedLatency = 75ms;

bool ExceedsByFactor(const pb::Throughput& rate, const pb::Throughput& base_rate, double factor) {
  return DecodeThroughput(rate).Exceeds(DecodeThroughput(base_rate).Scale(factor));
}

Duration GetLatency(const pb::ResourceLoad& load) {
  return std::chrono::microseconds(std::min<uint64_t>(load.latency_microseconds(), 1h / 1us));
}

Duration GetLongestLatency(const pb::OverloadReport& report) {
  return std::max(GetLatency(report.disk()), GetLatency(report.all_disks()));
}

}  // namespace

// No queue forms without a saturated resource. A delay on an idle server is a fault, such as packet loss.
void ReplicaLoad::RecordQueueEnd(MonotonicTime time, MonotonicTime current_time) {
  if (current_time < busy_time_ + kReportLifetime) queue_end_time_ = std::max(queue_end_time_, time);
}

void ReplicaLoad::RecordOldestWriteReply(const std::optional<TimeAccount>& account,
                                         MonotonicTime current_time) {
  if (!account) {
    queue_end_time_ = current_time;
    return;
  }
  device_time_ = account->device_time;
  disk_time_ = account->scheduler_wait + account->device_time;
  RecordQueueEnd(current_time - device_time_ - report_round_trip_, current_time);
}

void ReplicaLoad::RecordReport(const pb::OverloadReport& report, uint64_t oldest_sequence,
                               MonotonicTime stream_reply_time, MonotonicTime poll_send_time,
                               MonotonicTime current_time) {
  report_ = report;
  report_time_ = current_time;
  if (report.all_disks().has_backlog()) backlog_end_time_ = current_time + kReportLifetime;
  report_round_trip_ = current_time - poll_send_time;
  if (report.disk().has_backlog() || report.server().has_backlog() ||
      !kMinServerCapacity.Exceeds(DecodeThroughput(report.server().delivered())))
    busy_time_ = current_time;
  if (report.has_oldest_write() && report.oldest_write_sequence() == oldest_sequence) {
    const TimeAccount account = DecodeTimeAccount(report.oldest_write());
    if (account.scheduler_wait > kHealthyLatency) busy_time_ = current_time;
    disk_time_ = std::max(disk_time_, account.scheduler_wait + account.device_time);
    return RecordQueueEnd(poll_send_time - account.device_time, current_time);
  }
  // The write or its reply is on the link, behind the data that the stream has delivered.
  RecordQueueEnd(stream_reply_time - report_round_trip_, current_time);
}

bool ReplicaLoad::HasPathBacklog(MonotonicTime current_time) const {
  return current_time < report_time_ + kReportLifetime && !report_.disk().has_backlog() &&
         disk_time_ < kLateWriteAge / 2;
}

bool ReplicaLoad::LacksCapacity(const ReplicaLoad& peer, MonotonicTime current_time) const {
  if (current_time > std::min(report_time_, peer.report_time_) + kReportLifetime) return false;
  const pb::OverloadReport& other = peer.report_;
  const auto is_volume_faster = [&](double factor) {
    return peer.volume_writes_.GetHistory(current_time)
        .GetCurrent()
        .Exceeds(volume_writes_.GetHistory(current_time).GetCurrent().Scale(factor));
  };
  const pb::Throughput& server_rate = report_.server().delivered();
  if (HasPathBacklog(current_time)) {
    if (report_.server().has_backlog())
      return ExceedsByFactor(other.server().delivered(), server_rate, kCapacityFactor);
    // The servers' rates exclude that other volumes take the link, and the volume's that the host is the
    // limit.
    return ExceedsByFactor(other.server().sustained(), server_rate, kCapacityFactor) &&
           is_volume_faster(kCapacityFactor);
  }
  // In a slow shared queue, a single disk completes too little to show its backlog.
  if (!report_.all_disks().has_backlog()) return false;
  // Devices with similar long latencies may share a queue, and their rates then show only their windows.
  const Duration peer_latency = GetLongestLatency(other);
  if (peer_latency > kMaxSaturatedLatency && GetLatency(report_.disk()) < kSlowLatencyFactor * peer_latency)
    return false;
  // The rate of a disk says nothing about a server that waits for its CPU.
  if (other.server().has_backlog() && !is_volume_faster(2) &&
      !ExceedsByFactor(other.server().sustained(), server_rate, 2))
    return false;
  // The saturated disks of a server may share one limit, so the peer must also exceed their sum.
  const pb::Throughput& sum = report_.all_disks().delivered();
  return ExceedsByFactor(other.disk().sustained(), report_.disk().delivered(), kCapacityFactor) &&
         (ExceedsByFactor(other.disk().sustained(), sum, kCapacityFactor) ||
          ExceedsByFactor(other.all_disks().sustained(), sum, kCapacityFactor));
}

bool ReplicaLoad::SharesOverload(const ReplicaLoad& peer, MonotonicTime current_time) const {
  if (current_time > std::min(report_time_, peer.report_time_) + kReportLifetime) return false;
  const pb::OverloadReport& other = peer.report_;
  const auto is_similar = [](const pb::Throughput& rate, const pb::Throughput& peer_rate) {
    return !ExceedsByFactor(peer_rate, rate, kSimilarityFactor);
  };
  if (other.server().has_backlog() && is_similar(report_.server().delivered(), other.server().delivered()))
    return true;
  // The rate of a peer is not its capacity if it has only a short burst, or has just stalled.
  const Duration peer_latency = GetLongestLatency(other);
  if (peer_latency < kMinSaturatedLatency || peer_latency > kSimilarityFactor * GetLongestLatency(report_))
    return false;
  const bool has_slow_neighbors = peer_latency > kMinQueueDelay &&
                                  ExceedsByFactor(other.all_disks().sustained(), other.disk().sustained(), 2);
  return (other.disk().has_backlog() || has_slow_neighbors) &&
         (is_similar(report_.disk().delivered(), other.disk().delivered()) ||
          is_similar(report_.all_disks().delivered(), other.all_disks().sustained()));
}

Duration ReplicaLoad::GetSharedQueueDelay(const ReplicaLoad& peer, MonotonicTime current_time) const {
  if (current_time > std::min(backlog_end_time_, peer.backlog_end_time_)) return 0s;
  const auto [short_latency, long_latency] =
      std::minmax({GetLatency(report_.all_disks()), GetLatency(peer.report_.all_disks())});
  // A fault must not buy its own delay beside a peer whose queue is short.
  const Duration max_delay = kSlowLatencyFactor * (short_latency - kMaxSaturatedLatency);
  return std::max<Duration>(
      std::min(std::min(long_latency, kHealthyLatency) - kMaxSaturatedLatency, max_delay), 0s);
}

void ReplicaLoad::RecordComparison(int slot_index, bool lacks_capacity, MonotonicTime current_time) {
  Comparison& comparison = comparisons_[slot_index];
  comparison.lacks_capacity = lacks_capacity;
  if (!lacks_capacity) return;
  // Rates are noisy, so a short interruption does not restart the confirmation.
  if (current_time > comparison.last_time + kMaxReportInterval) comparison.start_time = current_time;
  comparison.last_time = current_time;
}

MonotonicTime ReplicaLoad::GetLowCapacityTime(int slot_index) const {
  const Comparison& comparison = comparisons_[slot_index];
  return comparison.lacks_capacity ? comparison.start_time : MonotonicTime::max();
}

bool ReplicaLoad::HasRecentlyLackedCapacity(MonotonicTime time) const {
  return time <= std::ranges::max(comparisons_, {}, &Comparison::last_time).last_time + kMaxReportInterval;
}

}  // namespace sidewinder
