#pragma once

#include <optional>

#include "base/throughput_meter.h"

namespace sidewinder {

// A saturated replica spends at least half of its time on either operations or bytes. A peer with twice its
// capacity therefore cannot deliver more than four times both.
inline constexpr double kCapacityFactor = 4;

// A server's pb::LoadReport, and what the host itself measured when it arrived.
struct LoadSample {
  bool IsCurrent(MonotonicTime current_time) const;

  MonotonicTime time;
  Duration write_service_time{};
  std::optional<Throughput> max_device_capacity;  // Only of a saturated device.
  Throughput min_device_capacity;
  RecentThroughput server_writes;
  RecentThroughput server_requests;
  Throughput volume_writes;       // Probe writes included.
  bool has_path_backlog = false;  // Writes wait for the link or the server's CPU, and not for its disk.
};

// Returns what a peer's device must deliver for the saturated device of `sample` to lack capacity.
std::optional<Throughput> GetRequiredPeerCapacity(const LoadSample& sample);
// True if the samples prove that `peer` has several times the capacity of `suspect`, which delays a write.
bool LacksCapacity(const LoadSample& suspect, const LoadSample& peer);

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
  // Fills in what the host has measured. `wait_start` is when the oldest unanswered write was sent.
  void RecordSample(const LoadSample& sample, MonotonicTime wait_start);
  // Takes the result of LacksCapacity against all peers, whenever it may have changed.
  void RecordComparison(bool lacks_capacity, MonotonicTime current_time);

  const LoadSample& sample() const { return sample_; }
  // Returns until when the unanswered writes are known to have waited in a queue that moves.
  MonotonicTime GetQueueEndTime() const;
  // Since when the comparisons have found a lack of capacity.
  std::optional<MonotonicTime> GetCapacityLossTime(MonotonicTime current_time) const;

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
  std::optional<MonotonicTime> capacity_loss_time_;
  MonotonicTime comparison_time_;  // Of the last one that found a lack of capacity.
};

}  // namespace sidewinder
