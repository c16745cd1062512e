#pragma once

#include <optional>

#include "base/throughput_meter.h"
#include "mirror/detection/evidence_counter.h"
#include "mirror/membership/attach_decision.h"

namespace sidewinder {

// A saturated replica spends at least half of its time on either operations or bytes. A peer with twice its
// capacity therefore cannot deliver more than four times both.
inline constexpr double kCapacityFactor = 4;

// A server's pb::LoadReport, and what the host itself has measured since.
struct LoadSample {
  bool IsCurrent(MonotonicTime current_time) const;

  MonotonicTime time;
  Duration server_lag{};  // It delays the next report too.
  Duration write_service_time{};
  std::optional<Duration> device_latency;
  std::optional<Throughput> max_device_capacity;  // Only of a saturated device.
  Throughput min_device_capacity;
  Throughput device_share;
  Throughput server_devices;
  RecentThroughput server_writes;
  RecentThroughput server_requests;
  Throughput volume_writes;       // Probe writes included.
  bool has_path_backlog = false;  // Writes wait for the link or the server's CPU, and not for its disk.
};

// Returns what a peer's device must deliver for the saturated device of `sample` to lack capacity.
std::optional<Throughput> GetRequiredPeerCapacity(const LoadSample& sample);
// True if the samples prove that `peer` has several times the capacity of `suspect`, which delays a write.
bool LacksCapacity(const LoadSample& suspect, const LoadSample& peer);
// True if the device of `suspect` is saturated, and `peer` completes real writes at over twice the rate.
// Unlike the probes of a disk, that holds for the CPU of the peer's server too.
bool OutpacesDevice(const LoadSample& peer, const LoadSample& suspect);

// Explains why writes to one replica are late: they wait in a queue, which is no evidence against it, or it
// lacks capacity. Without load reports, nothing is explained. Performs no I/O and reads no clock.
class LoadEvidence {
 public:
  // The stream has answered a read or a write.
  void RecordReply(uint64_t byte_count, bool is_write, MonotonicTime current_time);
  void RecordProbeReply(uint64_t byte_count, MonotonicTime current_time) {
    writes_.AddOperation(byte_count, current_time);
  }
  // The server has everything that the stream transmitted before `send_time`.
  void RecordReceipt(MonotonicTime send_time) { receipt_time_ = send_time; }
  // The stream has ended, and its queues with it.
  void RecordDisconnect() { congestion_time_ = {}; }
  // Of the write that was answered last.
  void RecordQueueTime(Duration queue_time) { last_queue_time_ = queue_time; }
  void RecordSample(const LoadSample& sample);
  // These two follow each report of any replica. `wait_start` is when the oldest unanswered write was sent.
  void RecordHostMeasurements(MonotonicTime wait_start, MonotonicTime current_time);
  // `faster_mask` has the peers for which LacksCapacity holds.
  void RecordComparison(ReplicaMask faster_mask, MonotonicTime current_time);

  const LoadSample& sample() const { return sample_; }
  // Returns until when the unanswered writes are known to have waited in a queue that moves.
  MonotonicTime GetQueueEndTime() const;
  // Returns until when the reports confirm that the replica is saturated, at a capacity like that of its
  // peers.
  MonotonicTime GetOverloadEndTime() const { return overload_.GetExpiryTime(kCapacityConfirmation); }
  bool MayLackCapacity(MonotonicTime current_time) const { return capacity_lack_.HasEvidence(current_time); }
  // Returns the peers against which a lack of capacity is confirmed.
  ReplicaMask GetFasterMask(MonotonicTime current_time) const;

 private:
  LoadSample sample_;
  ThroughputMeter writes_;
  MonotonicTime receipt_time_;
  MonotonicTime congestion_time_;  // Of the last sample in which a resource may have been saturated.
  Duration last_queue_time_{};
  // Replies are counted in groups of at least one full frame.
  uint64_t group_byte_count_ = 0;
  MonotonicTime group_start_time_;
  MonotonicTime complete_group_start_time_;
  EvidenceCounter overload_;
  EvidenceCounter capacity_lack_;
  MonotonicTime capacity_lack_end_time_;
  ReplicaMask faster_mask_ = 0;  // The last that was not empty.
};

}  // namespace sidewinder
