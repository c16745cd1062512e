#pragma once

#include <deque>
#include <filesystem>
#include <mutex>

#include "base/types.h"
#include "proto/host.pb.h"

namespace sidewinder {

// The latest calls of RemoveAssignment in this boot. After a restore of etcd, they tell a detach from a
// reboot. Thread-safe.
class RemovalLog {
 public:
  explicit RemovalLog(const std::filesystem::path& run_directory);

  void AddRemoval(VolumeId volume_id, uint64_t sequence);
  // Sets `status.removal_sequences`.
  void AddToStatus(pb::HostStatus& status) const;

 private:
  const std::filesystem::path path_;
  mutable std::mutex mutex_;
  std::deque<std::pair<VolumeId, uint64_t>> removals_;  // Oldest first.
};

}  // namespace sidewinder
