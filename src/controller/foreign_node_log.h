#pragma once

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/cluster_id.h"
#include "controller/environment.h"

namespace sidewinder {

// The nodes that this controller has recently refused for their cluster id. A refused node tries every
// controller that it knows, so etcd need not hold them. Thread-safe.
class ForeignNodeLog {
 public:
  // `cluster_id` is 0 for a server whose disks have several ids. Returns true if the node has been refused
  // for kMinClaimDuration, so it has no other controller, and no refused node has another id.
  bool AddRefusal(const std::string& description, ClusterId cluster_id) {
    const std::lock_guard lock(mutex_);
    const MonotonicTime current_time = GetMonotonicTime();
    EraseExpiredNodes();
    if (!nodes_.contains(cluster_id) && nodes_.size() == kMaxClusterCount) return false;
    auto& nodes = nodes_[cluster_id];
    if (!nodes.contains(description) && nodes.size() == kMaxNodeCountPerCluster) return false;
    RefusalTimes& times =
        nodes.try_emplace(description, RefusalTimes{.first_time = current_time}).first->second;
    times.last_time = current_time;
    return cluster_id != 0 && nodes_.size() == 1 + nodes_.count(0) &&
           current_time >= times.first_time + kMinClaimDuration;
  }

  std::vector<std::string> ListNodes() {
    const std::lock_guard lock(mutex_);
    EraseExpiredNodes();
    std::vector<std::string> descriptions;
    for (const auto& [cluster_id, nodes] : nodes_) {
      for (const auto& [description, times] : nodes) descriptions.push_back(description);
    }
    return descriptions;
  }

 private:
  static constexpr size_t kMaxClusterCount = 16;
  static constexpr size_t kMaxNodeCountPerCluster = 64;
  // Both exceed the retry delay of a heartbeat.
  static constexpr Duration kMinClaimDuration = 2500ms;
  static constexpr Duration kLifetime = 5s;

  struct RefusalTimes {
    MonotonicTime first_time;
    MonotonicTime last_time;
  };

  void EraseExpiredNodes() {
    if (GetClusterId() != 0) nodes_.erase(GetClusterId());  // They were refused before etcd recovered the id.
    const MonotonicTime min_time = GetMonotonicTime() - kLifetime;
    for (auto& [cluster_id, nodes] : nodes_)
      std::erase_if(nodes, [&](const auto& entry) { return entry.second.last_time <= min_time; });
    std::erase_if(nodes_, [](const auto& entry) { return entry.second.empty(); });
  }

  std::mutex mutex_;
  std::map<ClusterId, std::map<std::string, RefusalTimes>> nodes_;  // By id and description.
};

}  // namespace sidewinder
