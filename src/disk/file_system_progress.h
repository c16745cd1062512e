#pragma once

#include <sys/types.h>

#include <atomic>
#include <map>
#include <mutex>

#include "base/time.h"

namespace sidewinder {

// When a write to any disk file of this process last completed on one file system. Thread-safe.
class FileSystemProgress {
 public:
  // The reference is valid until the process ends.
  static FileSystemProgress& GetInstance(dev_t file_system_id) {
    static std::mutex mutex;
    static std::map<dev_t, FileSystemProgress> instances;
    const std::lock_guard lock(mutex);
    return instances[file_system_id];
  }

  void RecordWrite(MonotonicTime current_time) {
    constexpr Duration kResolution = 10ms;  // Keeps the cache line shared.
    if (current_time > GetTime() + kResolution) time_.store(current_time, std::memory_order_relaxed);
  }
  MonotonicTime GetTime() const { return time_.load(std::memory_order_relaxed); }

 private:
  std::atomic<MonotonicTime> time_;
};

}  // namespace sidewinder
