#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>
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

  // `identity` is empty while the disk is closed.
  void SetOpenDisk(uint32_t disk_index, std::optional<DiskFileIdentity> identity);
  // Returns the result of the last check.
  bool IsPathLost(uint32_t disk_index) const;
  // Checks one path on the calling thread, which may block. Returns the new result of IsPathLost.
  bool CheckPath(uint32_t disk_index);
  // Returns false if no check of all paths has both started after this call and ended by `deadline`.
  bool WaitForNewCheck(MonotonicTime deadline);

 private:
  struct DiskState {
    std::optional<DiskFileIdentity> identity;
    bool is_path_lost = false;
  };

  void RunChecks(const std::stop_token& stop_token);

  const std::vector<std::filesystem::path> paths_;
  const std::function<void()> change_handler_;
  mutable std::mutex mutex_;  // Never held during a lookup.
  std::condition_variable_any condition_;
  std::vector<DiskState> disks_;
  uint64_t request_count_ = 0;
  uint64_t answered_request_count_ = 0;
  std::jthread thread_;
};

}  // namespace sidewinder
