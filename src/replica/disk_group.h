#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <vector>

#include "base/throughput_meter.h"
#include "replica/congestion_window.h"
#include "replica/device_accounting.h"
#include "replica/replica_config.h"
#include "replica/window_budget.h"

namespace sidewinder {

// The state that the disks of one server process share. Thread-safe, and no call waits for a disk.
class DiskGroup {
 public:
  // Written only by the thread of its disk.
  struct Member {
    bool HasBacklog(MonotonicTime current_time) const { return current_time < backlog_end_time.load(); }

    std::atomic<DiskId> disk_id{0};  // 0 until mounted.
    std::atomic<uint64_t> bandwidth_bytes_per_second{0};
    std::atomic<bool> is_slow{false};
    ThroughputMeter read_requests;
    ThroughputMeter write_requests;
    ThroughputMeter device_operations;
    RateMeter write_back_operations;
    std::atomic<MonotonicTime> backlog_end_time;
    std::atomic<Duration> mean_write_latency;  // Of durable writes, over about 1 s.
    std::atomic<Duration>
        unqueued_latency;  // The mean over seconds. 0 while guests keep a queue at this disk.
    // The result of the last CapacityProbe.
    std::atomic<double> probed_operations_per_second;
    std::atomic<double> probed_bytes_per_second;
    std::atomic<MonotonicTime> probe_expiry_time;
    DeviceAccounting accounting;
  };
  // Runs on the thread of a disk whose `is_slow` has changed. Must pass the value to
  // DiskService::HandleNeighborLatencyChange of each disk, on that disk's thread, and must not block.
  using LatencyChangeHandler = std::function<void(bool is_slow)>;
  // The same for DiskService::ProbeCapacity.
  using CapacityProbeHandler = std::function<void(const Throughput& rate)>;

  DiskGroup(ReplicaConfig config, uint32_t disk_count, LatencyChangeHandler latency_change_handler = nullptr,
            CapacityProbeHandler capacity_probe_handler = nullptr);

  const ReplicaConfig& config() const { return config_; }
  const std::vector<Member>& members() const { return members_; }
  SharedQueue& shared_queue() { return shared_queue_; }
  std::atomic<uint64_t>& stream_count() { return stream_count_; }
  Member& GetMember(uint32_t disk_index) { return members_.at(disk_index); }

  // Publishes a mounted disk. Fails if another disk has the same id.
  absl::Status RegisterDisk(uint32_t disk_index, DiskId disk_id, uint64_t bandwidth);
  // Fails with Unavailable while some disk is not mounted, and otherwise with NotFound.
  absl::StatusOr<uint32_t> FindDiskIndex(DiskId disk_id) const;

  void NotifyLatencyChange(bool is_slow) const;
  int CountSlowDisks() const;
  // Returns the median `unqueued_latency` of the other disks that have one, or 0.
  Duration GetUnqueuedDiskLatency(const Member& excluded_member) const;
  // Returns the mean of the disks' `mean_write_latency`, weighted by their device operations.
  Duration GetMeanWriteLatency(MonotonicTime current_time) const;
  // Asks each disk to show its part of `server_rate`, unless one has just asked.
  void ProbeServerCapacity(const Throughput& server_rate, MonotonicTime current_time);

  // The highest recent wait for a CPU among the threads, which compete for the same ones.
  void RecordLag(Duration lag, MonotonicTime current_time);
  Duration GetLag(MonotonicTime current_time) const {
    return current_time < lag_expiry_time_.load() ? lag_.load() : 0s;
  }

  // The same for every late timer, also that of a single pause or of a server with little load.
  void RecordThreadDelay(Duration delay, MonotonicTime current_time);
  Duration GetThreadDelay(MonotonicTime current_time) const {
    return current_time < delay_expiry_time_.load() ? thread_delay_.load() : 0s;
  }

  // Each write-back counts as an operation: it takes CPU time too, and a peer's probe writes cause none.
  RecentThroughput GetRequestThroughput(MonotonicTime current_time, Duration lag = 0s) const;

  uint64_t GetServerBandwidth() const;
  double GetBackgroundFraction() const { return background_fraction_; }
  // Requires `fraction` in (0, 1].
  void SetBackgroundFraction(double fraction) { background_fraction_ = fraction; }
  // Returns the bytes per second that background traffic may take of `bandwidth`. Never 0.
  uint64_t GetBackgroundLimit(uint64_t bandwidth) const;
  // Contended disks without background traffic leave their share of it to the others, since they may share a
  // device or the CPU. Both count the cost of other traffic that pays for it.
  void DonateBackgroundShare(uint64_t cost);
  bool TakeBackgroundShare(uint64_t cost);
  WindowBudget& background_budget() { return background_budget_; }

 private:
  const ReplicaConfig config_;
  const LatencyChangeHandler latency_change_handler_;
  const CapacityProbeHandler capacity_probe_handler_;
  std::atomic<MonotonicTime> next_probe_time_;
  std::vector<Member> members_;
  std::atomic<double> background_fraction_;
  SharedQueue shared_queue_;
  std::atomic<Duration> thread_delay_;
  std::atomic<MonotonicTime> delay_expiry_time_;
  std::atomic<Duration> lag_;
  std::atomic<MonotonicTime> lag_expiry_time_;
  std::atomic<uint64_t> stream_count_;
  std::atomic<int64_t> donated_cost_;
  std::mutex registration_mutex_;
  WindowBudget background_budget_;
};

}  // namespace sidewinder
