#pragma once

#include "cli/cluster/local_cluster.h"

namespace sidewinder {

// Waits until the control plane lists each of `nodes` as up, with no disk still mounting. Fails if one of
// them exits. Returns at once if no controller is running.
absl::Status WaitUntilNodesReady(const LocalCluster& cluster, const std::vector<ClusterNode>& nodes);

// A server runs without a disk that it cannot mount. This prints such disks on stderr.
absl::Status WarnAboutFailedDisks(const LocalCluster& cluster);

}  // namespace sidewinder
