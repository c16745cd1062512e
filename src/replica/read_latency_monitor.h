#pragma once

#include <list>
#include <vector>

#include "replica/disk_group.h"
#include "replica/disk_prober.h"

namespace sidewinder {

// Finds out whether a disk's reads are slow, for the hosts that subscribe. See journal/idle-hedging.md.
//
// Only a measurement, which is a series of this disk's own read probes, changes the result. Other operations
// and other disks only start one. So neither the late completions after a freeze, nor slow writes, nor a slow
// neighbour make a disk count as slow.
class ReadLatencyMonitor {
 public:
  // Calls `change_handler` after each change of GetLatency(). The handler must not destroy a subscription.
  class Subscription {
   public:
    Subscription(ReadLatencyMonitor& monitor, Task change_handler)
        : handlers_(monitor.change_handlers_),
          position_(handlers_.insert(handlers_.end(), std::move(change_handler))) {}
    Subscription(const Subscription&) = delete;
    Subscription& operator=(const Subscription&) = delete;
    ~Subscription() { handlers_.erase(position_); }

   private:
    std::list<Task>& handlers_;
    const std::list<Task>::iterator position_;
  };

  ReadLatencyMonitor(EventLoop& loop, DiskProber& prober, DiskGroup& group, uint32_t disk_index);
  ~ReadLatencyMonitor() { member_.is_slow = false; }

  // Returns the typical latency of a slow disk, and zero for one that is fast, stalled or not measured.
  Duration GetLatency() const { return latency_; }

  // Runs the handlers of all subscriptions.
  void NotifySubscribers() {
    for (Task& handler : change_handlers_) handler();
  }

  // Must be called for each successful read and durable write of the device.
  void RecordOperationLatency(Duration latency);
  // Another disk of the server has become slow, or has ceased to be.
  void HandleNeighborChange(bool is_slow);

 private:
  enum class Deviation : uint8_t { kFaster, kNone, kSlower };

  bool IsSlow() const { return latency_ > 0s; }
  Deviation GetDeviation(Duration latency) const;
  // Has no effect during a measurement, or if an earlier one is scheduled.
  void ScheduleMeasurement(Duration delay);
  void StartMeasurement();
  void SendProbe();
  void HandleProbeResult(const absl::Status& status, Duration latency);
  void FinishMeasurement(Duration latency);

  EventLoop& loop_;
  DiskProber& prober_;
  DiskGroup& group_;
  DiskGroup::Member& member_;
  std::list<Task> change_handlers_;
  Duration latency_{};
  bool was_last_operation_deviating_ = false;
  std::vector<Duration> samples_;  // Of the running measurement.
  MonotonicTime last_start_time_;
  MonotonicTime next_start_time_;  // Valid while `start_timer_` is pending.
  Timer start_timer_;
  Timer probe_timeout_timer_;  // Pending during a measurement.
  CallbackScope probe_scope_;
};

}  // namespace sidewinder
