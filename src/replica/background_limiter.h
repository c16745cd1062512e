#pragma once

#include <optional>

#include "base/event_loop.h"
#include "replica/disk_group.h"
#include "replica/latency_backoff.h"
#include "replica/window_budget.h"

namespace sidewinder {

// Meters one disk's background operations against the disk's and the server's limit. Each disk holds one
// reservation at a time, so disks take turns at the server's budget. See journal/background-limit.md.
class BackgroundLimiter {
 public:
  // An operation costs its disk at least this, so that small copies cannot take the disk's IOPS.
  static constexpr uint64_t kMinDiskCost = 8 * kKiB;

  // `retry_handler` runs from a timer when a refused TryAcquire may succeed.
  BackgroundLimiter(EventLoop& loop, DiskGroup& group, uint64_t disk_bandwidth, Task retry_handler);

  // Returns true if the operation may start now. Otherwise call it again after a Release or from
  // `retry_handler`, or call CancelReservation.
  bool TryAcquire(uint64_t byte_count);
  void CancelReservation();
  void Release(uint64_t byte_count);

  // Takes the background bytes that reach the device, and charges those that no operation has paid for.
  void RecordDeviceBytes(uint64_t byte_count);
  void RecordGuestLatency(Duration latency);

 private:
  struct Reservation {
    uint64_t byte_count;
    MonotonicTime start_time;
    bool has_server_budget = false;  // The disk's budget is always reserved.
  };

  uint64_t GetDiskLimit() const { return group_.GetBackgroundLimit(disk_bandwidth_); }
  bool ReserveDiskBudget(uint64_t byte_count);
  bool ReserveServerBudget();
  void ScheduleRetry(Duration delay);

  EventLoop& loop_;
  DiskGroup& group_;
  const uint64_t disk_bandwidth_;
  Task retry_handler_;
  WindowBudget disk_budget_;
  LatencyBackoff backoff_;
  MonotonicTime earliest_start_time_;
  std::optional<Reservation> reservation_;
  uint64_t outstanding_bytes_ = 0;  // Of the started operations.
  uint64_t reserved_bytes_ = 0;     // What those hold of the budgets.
  uint64_t prepaid_bytes_ = 0;      // Outstanding, but not yet seen at the device.
  uint64_t overhead_bytes_ = 0;     // Seen at the device beyond that. The next Release charges them.
  Timer retry_timer_;
};

}  // namespace sidewinder
