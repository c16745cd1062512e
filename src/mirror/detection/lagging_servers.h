#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <string>

#include "base/time.h"

namespace sidewinder {

// When each server last stated a lag in a reply to any volume of this host. One thread of a server that is
// short of CPU time can be silent for seconds, but only a stopped server is silent on all. Thread-safe.
class LaggingServers {
 public:
  // The time is an event loop's. The reference is valid as long as this object.
  std::atomic<MonotonicTime>& GetReplyTime(const std::string& server) {
    const std::lock_guard lock(mutex_);
    return reply_times_[server];
  }

 private:
  std::mutex mutex_;
  std::map<std::string, std::atomic<MonotonicTime>> reply_times_;
};

}  // namespace sidewinder
