#pragma once

#include "cli/cluster/manifest.h"

// Partitions without privileges. Nodes advertise ports of the relay, which forwards each connection to the
// node. In a blocked direction it forwards nothing, not even a close, so both ends see only silence. After a
// heal the bytes of surviving connections arrive late, as TCP retransmissions would.
namespace sidewinder {

// Returns only on an error, or once the cluster's directory is deleted.
absl::Status RunRelay(const ClusterPaths& paths);

// Both take effect before they return.
void BlockTraffic(const ClusterPaths& paths, const ClusterNode& source, const ClusterNode& destination);
void UnblockAllTraffic(const ClusterPaths& paths);

}  // namespace sidewinder
