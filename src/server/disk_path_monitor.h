#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/time.h"
#include "disk/disk_file.h"

namespace sidewinder {

// Checks every second whether the configured path of each open disk still leads to it. If it does not, the
// disk works only until the server exits. A lookup can block although the disk works, so the checks have
// their own thread. Thread-safe.
class DiskPathMonitor {
 public:
  // `change_handler` runs when a result of IsPathLost changes, and must not block.
  DiskPathMonitor(std::vector<std::filesystem::path> paths, std::function<void()> change_handler);

  // The thread shares `monitor`, since its lookup may never return.
  static void StartChecks(std::shared_ptr<DiskPathMonitor> monitor);
  // Does not wait for a lookup. `change_handler` is not called afterwards.
  void StopChecks();

  // `identity` is empty while the disk is closed.
  void SetOpenDisk(uint32_t disk_index, std::optional<DiskFileIdentity> identity);
  // Returns the result of the last check, or true once a lookup has hung for seconds.
  bool IsPathLost(uint32_t disk_index) const;
  // Checks one path on the calling thread, which may block. Returns the new result of IsPathLost.
  bool CheckPath(uint32_t disk_index);
  // Returns false if no check of all paths has both started after this call and ended by `deadline`.
  bool WaitForNewCheck(MonotonicTime deadline);

 private:
  struct DiskState {
    std::optional<DiskFileIdentity> identity;
    bool is_path_lost = false;
    std::optional<MonotonicTime> lookup_start_time;
  };

  void RunChecks();

  const std::vector<std::filesystem::path> paths_;
  const std::function<void()> change_handler_;
  mutable std::mutex mutex_;  // Never held during a lookup.
  std::condition_variable condition_;
  std::vector<DiskState> disks_;
  uint64_t request_count_ = 0;
  uint64_t answered_request_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace sidewinder
