#include "mirror/detection/load_evidence.h"

#include <algorithm>

#include "mirror/detection/timing.h"
#include "protocol/frame.h"

namespace sidewinder {
namespace {

constexpr Duration kMaxGapAllowance = 5s;

bool IsServerLoaded(const LoadSample& sample) {
  return !kMinServerCapacity.Exceeds(sample.server_requests.peak);
}

// Such devices may wait in the same foreign queue. Their rates then show only the sizes of their windows.
bool HaveSimilarLongLatencies(const LoadSample& first, const LoadSample& second) {
  const auto [low, high] =
      std::minmax({first.device_latency.value_or(0s), second.device_latency.value_or(0s)});
  return low > kHealthyPause && high < 2 * low;
}

}  // namespace

bool LoadSample::IsCurrent(MonotonicTime current_time) const {
  return std::chrono::abs(current_time - time) <= kLoadSampleLifetime + server_lag;
}

std::optional<Throughput> GetRequiredPeerCapacity(const LoadSample& sample) {
  if (!sample.max_device_capacity) return std::nullopt;
  return sample.max_device_capacity->Scale(kCapacityFactor);
}

bool LacksCapacity(const LoadSample& suspect, const LoadSample& peer) {
  if (const auto required = GetRequiredPeerCapacity(suspect); required && suspect.IsCurrent(peer.time)) {
    if (HaveSimilarLongLatencies(suspect, peer)) return false;
    // Whether the suspect's saturated devices share a limit is unknown, so the peer must be faster in both
    // cases.
    return peer.min_device_capacity.Exceeds(*required) ||
           (suspect.device_share.Exceeds({}) && peer.server_devices.Exceeds(*required) &&
            peer.min_device_capacity.Exceeds(suspect.device_share.Scale(kCapacityFactor)));
  }
  // A link or a CPU can be fast for an instant, so only what the peer is sustaining counts. The servers'
  // rates exclude that neighbours take the capacity, and the volume's own exclude that the host is the limit.
  // A lossy link delays the reports too, so the last one stands.
  return suspect.has_path_backlog &&
         peer.server_writes.current.Exceeds(suspect.server_requests.current.Scale(kCapacityFactor)) &&
         peer.volume_writes.Exceeds(suspect.volume_writes.Scale(kCapacityFactor));
}

bool OutpacesDevice(const LoadSample& peer, const LoadSample& suspect) {
  return suspect.max_device_capacity &&
         (peer.volume_writes.Exceeds(suspect.volume_writes.Scale(2)) ||
          peer.server_writes.current.Exceeds(suspect.server_requests.current.Scale(2)));
}

void LoadEvidence::RecordReply(uint64_t byte_count, bool is_write, MonotonicTime current_time) {
  if (is_write) writes_.AddOperation(byte_count, current_time);
  if (group_byte_count_ == 0) group_start_time_ = current_time;
  group_byte_count_ += std::max(byte_count, kBlockSize);
  if (group_byte_count_ < kMaxDataLength) return;
  group_byte_count_ = 0;
  complete_group_start_time_ = group_start_time_;
}

void LoadEvidence::RecordSample(const LoadSample& sample) {
  sample_ = sample;
  if (sample.max_device_capacity || IsServerLoaded(sample)) congestion_time_ = sample.time;
}

void LoadEvidence::RecordHostMeasurements(MonotonicTime wait_start, MonotonicTime current_time) {
  sample_.volume_writes = writes_.GetHistory(current_time).GetCurrent();
  // Receipts are requested only for late writes. The rates of an earlier overload say nothing about this one.
  sample_.has_path_backlog = sample_.time > current_time - kMaxGuestWait &&
                             wait_start < current_time - kLoadReportAge - kLoadReportInterval &&
                             (receipt_time_ < current_time - kHealthyPause || sample_.server_lag > 0s);
}

void LoadEvidence::RecordComparison(ReplicaMask faster_mask, MonotonicTime current_time) {
  const Duration lag = sample_.max_device_capacity ? 0s : sample_.server_lag;
  const Duration confirmation =
      std::min(kCapacityConfirmation + kSilentLagRoundCount * lag, kMaxCapacityConfirmation);
  capacity_lack_.AddSample(faster_mask != 0, confirmation + kLoadSampleLifetime, current_time);
  capacity_lack_end_time_ = capacity_lack_.GetExpiryTime(confirmation);
  if (faster_mask != 0) faster_mask_ = faster_mask;

  const bool is_path_saturated = !kMinServerCapacity.Exceeds(sample_.server_requests.current) &&
                                 sample_.time - GetQueueEndTime() <= kMaxReportGap + sample_.server_lag;
  const bool is_saturated =
      sample_.IsCurrent(current_time) && (sample_.max_device_capacity || is_path_saturated);
  overload_.AddSample(is_saturated && faster_mask == 0, 2 * kCapacityConfirmation, current_time);
}

ReplicaMask LoadEvidence::GetFasterMask(MonotonicTime current_time) const {
  return current_time < capacity_lack_end_time_ ? faster_mask_ : 0;
}

// A write is behind the volume's own data while the stream keeps delivering full frames. Once the server has
// it, it is in a queue unless the disk is serving some write for long. No queue forms without a saturated
// resource.
MonotonicTime LoadEvidence::GetQueueEndTime() const {
  // On a congested link, TCP starves single connections for seconds. A volume that already waits long for its
  // own backlog gains little from ejecting for that.
  const Duration gap_allowance =
      std::clamp<Duration>(2 * (last_queue_time_ - kHealthyLatency), 0s, kMaxGapAllowance);
  const MonotonicTime link_time = std::max(
      receipt_time_, IsServerLoaded(sample_) ? complete_group_start_time_ + gap_allowance : MonotonicTime{});
  return std::min({link_time, sample_.time - sample_.write_service_time, congestion_time_});
}

}  // namespace sidewinder
