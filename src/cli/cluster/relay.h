#pragma once

#include "cli/cluster/manifest.h"

// Partitions and link limits without privileges. Nodes advertise ports of the relay, which forwards each
// connection to the node. In a blocked direction it forwards nothing, not even a close, so both ends see only
// silence. After a heal the bytes of surviving connections arrive late, as TCP retransmissions would.
namespace sidewinder {

// Returns only on an error, or once the cluster's directory is deleted.
absl::Status RunRelay(const ClusterPaths& paths);

// Takes effect before it returns.
void BlockTraffic(const ClusterPaths& paths, const ClusterNode& source, const ClusterNode& destination);
// Limits all that `node` sends, and all that it receives, to `bytes_per_second` each. The relay notices a
// change of a limit within 20 ms.
absl::Status LimitLink(const ClusterPaths& paths, const ClusterNode& node, uint64_t bytes_per_second);
// Ends every partition and link limit.
void HealNetwork(const ClusterPaths& paths);

}  // namespace sidewinder
