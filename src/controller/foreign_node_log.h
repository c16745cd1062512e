#pragma once

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "controller/environment.h"

namespace sidewinder {

// The nodes of other clusters that this controller has recently refused. A refused node tries every
// controller that it knows, so etcd need not hold them. Thread-safe.
class ForeignNodeLog {
 public:
  void AddNode(const std::string& description) {
    const std::lock_guard lock(mutex_);
    EraseExpiredNodes();
    if (expiry_times_.size() < kMaxNodeCount) expiry_times_[description] = GetMonotonicTime() + kLifetime;
  }

  std::vector<std::string> ListNodes() {
    const std::lock_guard lock(mutex_);
    EraseExpiredNodes();
    std::vector<std::string> descriptions;
    for (const auto& [description, expiry_time] : expiry_times_) descriptions.push_back(description);
    return descriptions;
  }

 private:
  static constexpr size_t kMaxNodeCount = 256;
  static constexpr Duration kLifetime = 5s;  // Outlasts the retry delay of a heartbeat.

  void EraseExpiredNodes() {
    const MonotonicTime current_time = GetMonotonicTime();
    std::erase_if(expiry_times_, [&](const auto& entry) { return entry.second <= current_time; });
  }

  std::mutex mutex_;
  std::map<std::string, MonotonicTime> expiry_times_;
};

}  // namespace sidewinder
