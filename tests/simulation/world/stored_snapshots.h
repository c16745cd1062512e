#pragma once

#include "tests/simulation/world/world.h"

namespace sidewinder {

struct StoredSnapshot {
  SnapshotId snapshot_id = 0;
  LinearizabilityChecker::Contents contents;
};

// Returns the readable copies that `replica` would have after a power loss now, by mounting a copy of its
// disk. The run itself is unaffected. Reads only `snapshot_id`, unless that is 0. Fails if a sector holds
// bytes that the volume's guest never wrote there. Returns no copy if the disk does not mount.
absl::StatusOr<std::vector<StoredSnapshot>> ReadStoredSnapshots(World& world, VolumeId volume_id,
                                                                const pb::ReplicaLocation& replica,
                                                                SnapshotId snapshot_id);

}  // namespace sidewinder
