#pragma once

#include "replica/congestion_window.h"
#include "replica/cpu_wait_clock.h"
#include "replica/disk_group.h"

namespace sidewinder {

// A flush is a durable write.
enum class OperationKind : uint8_t { kRead, kDurableWrite, kVolatileWrite };

// All that the server knows about one device's speed: a window each for reads and writes, which a device can
// queue or block apart, and the rates in its DiskGroup::Member. Latencies exclude the wait for a CPU.
class DeviceModel {
 public:
  struct Operation {
    OperationKind kind{};
    uint64_t byte_count = 0;
    MonotonicTime start_time;
    CongestionWindow::Operation window_state;
    bool was_queued = false;
  };

  DeviceModel(EventLoop& loop, DiskGroup& group, DiskGroup::Member& member);

  Operation StartOperation(OperationKind kind, uint64_t byte_count, bool is_progress_probe);
  // Sets `operation.was_queued`.
  void FinishOperation(Operation& operation, bool is_successful);

  bool HasRoom(OperationKind kind) const;
  // True if a write would only lengthen a journal batch, which costs no operation. Such writes can be most
  // of the load, so a drain excludes them.
  bool CanJoinBatch(uint64_t byte_count) const;
  // True if one more volatile write would hardly delay later requests.
  bool HasRoomForIdleWrite(uint64_t guest_write_count) const;
  // True if durable writes are slow and take several times as long as volatile ones. Each then passes the
  // device's queue many times, as a file system's sync does, so write-back must form no queue at all.
  bool WouldWriteBackDelaySyncs() const;
  // The bytes of started writes that the store has yet to send in a batch.
  void ReserveBytes(uint64_t byte_count) { reserved_bytes_ += byte_count; }
  void LimitReservation(uint64_t byte_count) { reserved_bytes_ = std::min(reserved_bytes_, byte_count); }
  // Requests wait for the store to free space, at the device's pace.
  void RecordBacklog();

  bool AreBothWindowsSaturated() const { return windows_[0].IsSaturated() && windows_[1].IsSaturated(); }
  bool IsDraining(OperationKind kind) const { return windows_[kind != OperationKind::kRead].IsDraining(); }
  bool HasBacklog() const { return member_.HasBacklog(loop_.GetTime()); }
  Duration GetLatency(OperationKind kind) const { return windows_[kind != OperationKind::kRead].latency(); }
  // Returns when a queue of the server last completed an operation that had started by `start_time`. Disks
  // behind one controller can share that queue.
  MonotonicTime GetQueueProgressTime(MonotonicTime start_time) const {
    return group_.shared_queue().last_queued.GetTimeIfAheadOf(start_time);
  }
  CpuWaitClock& clock() { return clock_; }
  const CpuWaitClock& clock() const { return clock_; }

 private:
  void RecordThreadDelay(Duration delay);
  void RecordWriteLatency(OperationKind kind, Duration latency);

  EventLoop& loop_;
  DiskGroup& group_;
  DiskGroup::Member& member_;
  CpuWaitClock clock_;
  std::array<CongestionWindow, 2> windows_;  // Reads, and writes.
  uint64_t reserved_bytes_ = 0;
  uint64_t volatile_write_count_ = 0;
  MonotonicTime volatile_progress_time_;  // The last completion of one, or the start after none was running.
  // Moving averages.
  Duration volatile_write_latency_{};
  Duration durable_write_latency_{};
  Duration last_delay_{};
  MonotonicTime last_delay_time_;
};

}  // namespace sidewinder
