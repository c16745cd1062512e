#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <string>

#include "base/time.h"

namespace sidewinder {

// The last lag that each server has stated in a reply to any volume of this host. One thread of a server that
// is short of CPU time can be silent for seconds, but only a stopped server is silent on all. Thread-safe.
class LaggingServers {
 public:
  struct LaggingReply {
    std::atomic<MonotonicTime> time;  // An event loop's.
    std::atomic<Duration> lag;
  };

  // The reference is valid as long as this object.
  LaggingReply& GetLastReply(const std::string& server) {
    const std::lock_guard lock(mutex_);
    return last_replies_[server];
  }

 private:
  std::mutex mutex_;
  std::map<std::string, LaggingReply> last_replies_;
};

}  // namespace sidewinder
