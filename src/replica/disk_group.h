#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "replica/admission_window.h"
#include "replica/replica_config.h"
#include "replica/window_budget.h"

namespace sidewinder {

// The state that the disks of one server process share. Thread-safe, and no call waits for a disk.
class DiskGroup {
 public:
  // Between two admissions on one server. A resync ends with several RPCs and etcd writes, and without this
  // interval the small ones end by the hundreds per second. See journal/resync-latency.md.
  static constexpr Duration kAdmissionInterval = 8ms;

  // Written only by the thread of its disk.
  struct Member {
    std::atomic<DiskId> disk_id{0};  // 0 until mounted.
    std::atomic<uint64_t> bandwidth_bytes_per_second{0};
    std::atomic<bool> is_slow{false};
  };
  // Runs on the thread of a disk whose `is_slow` has changed. Must pass the value to
  // DiskService::HandleNeighborLatencyChange of each disk, on that disk's thread, and must not block.
  using LatencyChangeHandler = std::function<void(bool is_slow)>;

  DiskGroup(ReplicaConfig config, uint32_t disk_count, LatencyChangeHandler latency_change_handler = nullptr);

  const ReplicaConfig& config() const { return config_; }
  Member& GetMember(uint32_t disk_index) { return members_.at(disk_index); }

  // Publishes a mounted disk. Fails if another disk has the same id.
  absl::Status RegisterDisk(uint32_t disk_index, DiskId disk_id, uint64_t bandwidth);
  // Fails with Unavailable while some disk is not mounted, and otherwise with NotFound.
  absl::StatusOr<uint32_t> FindDiskIndex(DiskId disk_id) const;

  void NotifyLatencyChange(bool is_slow) const;
  int CountSlowDisks() const;

  uint64_t GetServerBandwidth() const;
  double GetBackgroundFraction() const { return background_fraction_; }
  // Requires `fraction` in (0, 1].
  void SetBackgroundFraction(double fraction) { background_fraction_ = fraction; }
  // Returns the bytes per second that background traffic may take of `bandwidth`. Never 0.
  uint64_t GetBackgroundLimit(uint64_t bandwidth) const;
  // Returns the lower of a disk's and the server's limit.
  uint64_t GetEffectiveLimit(uint64_t disk_bandwidth) const {
    return GetBackgroundLimit(std::min(disk_bandwidth, GetServerBandwidth()));
  }

  // The server-wide WindowBudget.
  std::optional<MonotonicTime> ReserveBackground(uint64_t byte_count, MonotonicTime current_time);
  void ReleaseBackground(uint64_t reserved_bytes, uint64_t actual_bytes, MonotonicTime current_time);

  // Returns the time at which the calling disk may admit one resync. Times follow call order.
  MonotonicTime ReserveAdmission(MonotonicTime current_time);
  // The server-wide AdmissionWindow. Returns the cost of the resync.
  Duration ExtendAdmissionWindow(uint64_t byte_count, MonotonicTime current_time);
  MonotonicTime GetAdmissionWindowEnd();

 private:
  const ReplicaConfig config_;
  const LatencyChangeHandler latency_change_handler_;
  std::vector<Member> members_;
  std::atomic<double> background_fraction_;
  std::mutex registration_mutex_;
  std::mutex budget_mutex_;
  WindowBudget budget_;
  MonotonicTime next_admission_time_;
  AdmissionWindow admission_window_;
};

}  // namespace sidewinder
