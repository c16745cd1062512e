#pragma once

#include <array>
#include <optional>

#include "base/throughput_meter.h"
#include "mirror/membership/attach_decision.h"
#include "protocol/time_account.h"

namespace sidewinder {

// A saturated replica spends at least half of its time on either operations or bytes. A peer with twice its
// capacity therefore cannot deliver more than four times both.
inline constexpr double kCapacityFactor = 4;

// Explains why writes to one replica are late: they wait in a queue, which is no evidence against it, or it
// has far less capacity than a peer. Performs no I/O and reads no clock.
class ReplicaLoad {
 public:
  // Takes the reply to the oldest unanswered write. `account` is absent for a server of release 2.0.1.
  void RecordOldestWriteReply(const std::optional<TimeAccount>& account, MonotonicTime current_time);
  // Takes every stored write and probe write.
  void RecordStoredWrite(uint64_t byte_count, MonotonicTime current_time) {
    volume_writes_.AddOperation(byte_count, current_time);
  }
  // `oldest_sequence` is that of the oldest write that the host has no reply to, or 0. `stream_reply_time` is
  // when the stream last answered a read or a write.
  void RecordReport(const pb::OverloadReport& report, uint64_t oldest_sequence,
                    MonotonicTime stream_reply_time, MonotonicTime poll_send_time,
                    MonotonicTime current_time);
  // Takes the result of LacksCapacity against the peer in `slot_index`.
  void RecordComparison(int slot_index, bool lacks_capacity, MonotonicTime current_time);

  // True if the last reports prove that `peer` has over kCapacityFactor times the capacity of this replica,
  // which delays a write.
  bool LacksCapacity(const ReplicaLoad& peer, MonotonicTime current_time) const;
  // True if `peer` is saturated at little more than this replica's rate.
  bool SharesOverload(const ReplicaLoad& peer, MonotonicTime current_time) const;
  // Returns by how much the devices' mean latency exceeds that of a short queue, if both servers have a
  // backlog.
  Duration GetSharedQueueDelay(const ReplicaLoad& peer, MonotonicTime current_time) const;
  // Returns since when LacksCapacity has held against the peer in `slot_index`, or MonotonicTime::max().
  MonotonicTime GetLowCapacityTime(int slot_index) const;
  // True if it has held against any peer since kMaxReportInterval before `time`.
  bool HasRecentlyLackedCapacity(MonotonicTime time) const;
  // True if the oldest write waits for the link or the server's CPU, and not for the disk.
  bool HasPathBacklog(MonotonicTime current_time) const;

  const pb::OverloadReport& report() const { return report_; }
  Duration device_time() const { return device_time_; }
  // Until when the unanswered writes are known to have waited in a queue that moves.
  MonotonicTime queue_end_time() const { return queue_end_time_; }

 private:
  struct Comparison {
    bool lacks_capacity = false;
    MonotonicTime start_time;
    MonotonicTime last_time;  // Of the last positive result.
  };

  void RecordQueueEnd(MonotonicTime time, MonotonicTime current_time);

  pb::OverloadReport report_;
  MonotonicTime report_time_;
  Duration report_round_trip_{};
  MonotonicTime backlog_end_time_;  // Until when the last report of a backlog at any disk counts.
  MonotonicTime
      busy_time_;  // Of the last report of a backlog, a long wait, or a rate that can saturate a link.
  MonotonicTime queue_end_time_;
  Duration device_time_{};  // Of the last reply to an oldest write.
  Duration disk_time_{};  // The same with the scheduler's wait, or that of the oldest write if it is longer.
  ThroughputMeter volume_writes_;                         // Probe writes included.
  std::array<Comparison, kMaxReplicaCount> comparisons_;  // By the peer's slot.
};

}  // namespace sidewinder
