#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>

#include "disk/fault_injecting_disk.h"
#include "replica/disk_service.h"
#include "runtime/loop_thread.h"
#include "server/disk_cluster_gate.h"
#include "server/disk_path_monitor.h"
#include "server/generation_directory.h"
#include "server/server_config.h"

namespace sidewinder {

// The event loop that owns one disk, from opening it onwards. The kernel may block its own thread for as long
// as the disk is frozen, so no method other than Stop waits for it without a deadline. Thread-safe.
class DiskWorker {
 public:
  // What a task may use on the thread.
  struct Resources {
    UringEventLoop& loop;
    std::unique_ptr<Disk> disk;                // Null if the disk could not be opened.
    FaultInjectingDisk* fault_disk = nullptr;  // `disk`, if fault injection is enabled.
    std::shared_ptr<DeviceDefects> defects = std::make_shared<DeviceDefects>();  // Of every `fault_disk`.
  };

  // `config` and `cluster_gate` must outlive the worker. `state_change_handler` runs on the thread.
  DiskWorker(const ServerConfig& config, uint32_t disk_index, std::unique_ptr<LoopThread> thread,
             DiskPathMonitor& paths, DiskClusterGate& cluster_gate,
             std::function<void()> state_change_handler);

  // Repeats the mount while the disk cannot be opened or has I/O errors, and after its device has
  // disappeared.
  void StartMount(DiskGroup& group);
  // Closes the disk and its connections, and drops later tasks. Must precede destruction.
  void Stop();

  // Fails with Unavailable, and drops `task`, if too many tasks are waiting for the thread.
  absl::Status PostTask(absl::AnyInvocable<void(Resources&)> task);
  // As PostTask. If the disk is closed when the task is due, `closed_handler` runs instead.
  absl::Status PostServiceTask(
      absl::AnyInvocable<void(DiskService&)> task, Task closed_handler = [] {});

  // For use in a task.
  UringEventLoop& loop() const { return resources_.loop; }

  // Returns the number to pass to WaitForSnapshot.
  uint64_t RequestSnapshot();
  // After `deadline`, returns the previous snapshot, with the state STALLED if the thread has been blocked
  // for a second.
  pb::DiskReport WaitForSnapshot(uint64_t snapshot_number, MonotonicTime deadline);

  // Empty until the mount has ended.
  std::optional<absl::Status> GetMountResult() const;
  // True from the start of the check of a disk without a store until its mount ends. A mount result is then
  // preliminary.
  bool IsCheckingBlankDisk() const { return is_checking_blank_disk_; }

 private:
  // The mount result during a long check.
  static absl::Status GetBlankCheckStatus();
  const std::filesystem::path& GetPath() const { return config_.disk_paths[disk_index_]; }
  void MountDisk(DiskGroup& group);
  void CheckBlankDisk(StatusCallback callback);
  absl::Status OpenDisk();
  void CloseDisk();
  void ScheduleMountRetry(DiskGroup& group);
  void ScheduleIdleProbe(DiskGroup& group);
  // Returns true if the device has disappeared.
  bool RemountIfRemoved(DiskGroup& group);
  void PublishMountResult(const absl::Status& status);
  void HandleStateChange();
  void UpdateSnapshot();

  const ServerConfig& config_;
  const uint32_t disk_index_;
  DiskPathMonitor& paths_;
  DiskClusterGate& cluster_gate_;
  const std::function<void()> state_change_handler_;
  GenerationDirectory generations_{config_.run_directory};
  std::atomic<uint32_t> waiting_task_count_ = 0;
  std::atomic<bool> is_checking_blank_disk_ = false;

  mutable std::mutex mutex_;  // Guards this group. Never held during I/O.
  std::condition_variable snapshot_updated_;
  pb::DiskReport snapshot_;
  uint64_t snapshot_count_ = 0;
  std::optional<MonotonicTime> snapshot_request_time_;
  std::optional<absl::Status> mount_result_;

  Resources resources_;           // Used only on the thread.
  Timer timer_{resources_.loop};  // For the next mount or idle probe. Used only on the thread.
  // These too are used only on the thread.
  std::unique_ptr<DiskService> service_;  // Null if `resources_.disk` is.
  UringEventLoop::ThreadPin mount_pin_;
  Duration mount_retry_delay_{};
  bool has_blank_check_failed_ = false;
  bool was_mounted_ = false;
  bool is_stopped_ = false;
  const std::unique_ptr<LoopThread> thread_;
};

}  // namespace sidewinder
