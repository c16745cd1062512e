#pragma once

#include <functional>

#include "replica/replica_config.h"

namespace sidewinder {

// The state that the disks of one server process share. Thread-safe.
class DiskGroup {
 public:
  // Runs `task` later on the event loop of disk `disk_index`. Called from the thread of any disk.
  using PostFunction = std::function<void(uint32_t disk_index, Task task)>;

  DiskGroup(ReplicaConfig config, uint32_t disk_count, PostFunction post_to_disk);
};

}  // namespace sidewinder
