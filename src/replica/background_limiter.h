#pragma once

#include <deque>

#include "base/event_loop.h"
#include "protocol/frame.h"
#include "replica/bandwidth_check.h"
#include "replica/disk_group.h"
#include "replica/window_budget.h"
#include "store/snapshot_store.h"

namespace sidewinder {

// Returns the bytes that a background request takes of the budgets.
uint64_t GetBackgroundCost(const FrameHeader& request);

// Paces all background traffic of one disk: an operation starts once it fits the disk's and the server's
// WindowBudget. Requests take turns with the steps of the store's merges. See journal/background-limit.md.
class BackgroundLimiter final : public MergePacer {
 public:
  // An operation costs its disk at least this, so that small copies cannot take the disk's IOPS.
  static constexpr uint64_t kMinDiskCost = 8 * kKiB;

  // `retry_handler` runs from a timer when a refused TryAcquire may succeed.
  BackgroundLimiter(EventLoop& loop, DiskGroup& group, uint64_t disk_bandwidth, Task retry_handler);
  // The server's budget outlives the disk, whose outstanding operations are never released.
  ~BackgroundLimiter() { ReleaseBudgets(reserved_bytes_, reserved_bytes_); }

  // Returns true if the operation may start now, and it must then be released. Otherwise call it again after
  // a Release or from `retry_handler`.
  bool TryAcquire(uint64_t byte_count);
  void Release(uint64_t byte_count);

  // Paces the store's merges, and allows for the reads of several layers that one operation can cause.
  void PaceSnapshots(SnapshotStore& snapshots) {
    snapshots_ = &snapshots;
    snapshots.SetMergePacer(*this);
  }
  void AcquireBudget(uint64_t byte_count, Task start) override;
  void ReleaseBudget(uint64_t byte_count) override;

  // Takes the background bytes that reach the device, and charges those that no operation has paid for.
  void RecordDeviceBytes(uint64_t byte_count);
  // Takes the device work that a started operation has left to the store. The next Release charges it.
  void RecordDeferredBytes(uint64_t byte_count);
  void SetDiskBandwidth(uint64_t disk_bandwidth) { disk_bandwidth_ = disk_bandwidth; }
  // For a disk whose bandwidth is only an estimate. The result of a recent BandwidthCheck then bounds it.
  void RequireBandwidthChecks(MonitoredDisk& disk, ByteRange probe_area) {
    checked_disk_ = &disk;
    probe_area_ = probe_area;
  }

 private:
  struct MergeStep {
    uint64_t byte_count = 0;
    Task start;
  };

  bool TryReserveOperation(uint64_t byte_count);
  bool TryStartMergeStep();
  void ReleaseOperation(uint64_t byte_count);
  // Lets the waiting requests and merge steps try again.
  void RetryOperations();
  bool HasLayers() const { return snapshots_ != nullptr && snapshots_->HasLayers(); }
  bool IsCheckExpired() const { return checked_disk_ != nullptr && loop_.GetTime() >= check_expiry_time_; }
  uint64_t GetDiskLimit() const;
  uint64_t GetServerLimit() const { return group_.GetBackgroundLimit(group_.GetServerBandwidth()); }
  void AddOverhead(uint64_t byte_count);
  // Returns the delay after which to try again.
  Duration StartBandwidthCheck();
  void HandleCheckResult(std::optional<uint64_t> bandwidth);
  // As WindowBudget::TryReserve, for both budgets or neither.
  Duration TryReserveBudgets(uint64_t reserved_bytes);
  void ReleaseBudgets(uint64_t reserved_bytes, uint64_t actual_bytes);

  EventLoop& loop_;
  DiskGroup& group_;
  uint64_t disk_bandwidth_;
  Task retry_handler_;
  WindowBudget disk_budget_;
  MonotonicTime earliest_start_time_;
  uint64_t outstanding_bytes_ = 0;  // Of the started operations.
  uint64_t outstanding_count_ = 0;
  uint64_t reserved_bytes_ = 0;       // What those hold of the budgets.
  uint64_t prepaid_bytes_ = 0;        // Outstanding, but not yet seen at the device.
  uint64_t overhead_bytes_ = 0;       // Seen at the device beyond that. The next Release charges them.
  uint64_t peak_deferred_bytes_ = 0;  // Per operation, of the recent ones. The next ones reserve as much.
  MonotonicTime peak_expiry_time_;
  MonitoredDisk* checked_disk_ = nullptr;
  ByteRange probe_area_;
  std::optional<BandwidthCheck> check_;
  uint64_t checked_bandwidth_ = UINT64_MAX;
  MonotonicTime check_expiry_time_;
  Duration unchecked_delay_{};
  const SnapshotStore* snapshots_ = nullptr;
  std::deque<MergeStep> merge_steps_;
  bool is_merge_next_ = false;
  Timer retry_timer_;
};

}  // namespace sidewinder
