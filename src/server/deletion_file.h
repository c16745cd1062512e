#pragma once

#include <deque>
#include <filesystem>
#include <mutex>

#include "base/types.h"

namespace sidewinder {

// The latest volumes that an operator has deleted from this server in this boot. After a restore of etcd,
// they keep a volume's record and its replicas on other servers from being recovered. Thread-safe.
class DeletionFile {
 public:
  explicit DeletionFile(const std::filesystem::path& run_directory);

  // If the file cannot be written, the entry lasts only as long as the process.
  void AddVolume(VolumeId volume_id);
  std::deque<VolumeId> ListVolumes() const;

 private:
  const std::filesystem::path path_;
  mutable std::mutex mutex_;
  std::deque<VolumeId> volume_ids_;  // Oldest first.
};

}  // namespace sidewinder
