#pragma once

#include <map>
#include <set>
#include <string>

#include "tests/simulation/simulated/scheduler.h"

namespace sidewinder {

// The ground truth about which nodes, disks and network paths are healthy. The product never sees it.
class Impairments {
 public:
  explicit Impairments(const Scheduler& scheduler) : scheduler_(scheduler) {}

  // Idempotent. A subject is impaired while it has any cause.
  void SetImpaired(const std::string& subject, const std::string& cause, bool is_impaired) {
    Subject& entry = subjects_[subject];
    if (is_impaired) {
      entry.causes.insert(cause);
    } else if (entry.causes.erase(cause) != 0) {
      RecordIncident(subject);
    }
  }

  // Records an impairment that ends by itself.
  void RecordIncident(const std::string& subject, Duration duration = 0s) {
    MonotonicTime& recovery_time = subjects_[subject].recovery_time;
    recovery_time = std::max(recovery_time, scheduler_.GetTime() + duration);
  }

  // Returns since when all of `subjects` have been healthy, or MonotonicTime::max().
  MonotonicTime GetRecoveryTime(std::initializer_list<std::string> subjects) const {
    MonotonicTime recovery_time;
    for (const std::string& subject : subjects) {
      const auto entry = subjects_.find(subject);
      if (entry == subjects_.end()) continue;
      if (!entry->second.causes.empty()) return MonotonicTime::max();
      recovery_time = std::max(recovery_time, entry->second.recovery_time);
    }
    return recovery_time;
  }

 private:
  struct Subject {
    std::set<std::string> causes;
    MonotonicTime recovery_time;
  };

  const Scheduler& scheduler_;
  std::map<std::string, Subject> subjects_;
};

// A node's subject is its name, and so is that of a volume's assignment.
inline std::string MakeDiskSubject(const std::string& server, uint32_t disk_index) {
  return server + "/disk" + std::to_string(disk_index);
}
inline std::string MakeReplicaSubject(uint64_t replica_id) { return "replica" + std::to_string(replica_id); }
inline std::string MakePathSubject(const std::string& first_node, const std::string& second_node) {
  return std::min(first_node, second_node) + "-" + std::max(first_node, second_node);
}

}  // namespace sidewinder
