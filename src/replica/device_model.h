#pragma once

#include "replica/congestion_window.h"
#include "replica/cpu_wait_clock.h"
#include "replica/disk_group.h"
#include "replica/write_back_window.h"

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
    bool measures_write_back_latency = false;
    bool was_queued = false;
  };

  DeviceModel(EventLoop& loop, DiskGroup& group, DiskGroup::Member& member);

  Operation StartOperation(OperationKind kind, uint64_t byte_count, bool is_progress_probe);
  // Sets `operation.was_queued`.
  void FinishOperation(Operation& operation, bool is_successful);

  bool HasRoom(OperationKind kind) const;
  // True if a write would only lengthen a journal batch, which costs no operation. Such writes can be most
  // of the load, so a drain excludes them, and they must not outrun reads that wait.
  bool CanJoinBatch(uint64_t byte_count, bool has_waiting_read) const;
  // True if one more volatile write would hardly delay later requests.
  bool HasRoomForIdleWrite(uint64_t guest_write_count) const;
  const WriteBackWindow& write_back_window() const { return write_back_window_; }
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

  EventLoop& loop_;
  DiskGroup& group_;
  DiskGroup::Member& member_;
  CpuWaitClock clock_;
  std::array<CongestionWindow, 2> windows_;  // Reads, and writes.
  WriteBackWindow write_back_window_;
  uint64_t reserved_bytes_ = 0;
  Duration last_delay_{};
  MonotonicTime last_delay_time_;
};

}  // namespace sidewinder
