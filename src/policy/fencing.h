#pragma once

#include "policy/topology.h"

// A volume's fencing mode: whether an attach must fence all of its replicas. See docs/quorum.md.
namespace sidewinder {

// Returns whether `fencing` is "quorum". InvalidArgument unless it is that or "all".
absl::StatusOr<bool> ParseFencingMode(const std::string& fencing);
inline const char* FormatFencingMode(bool is_quorum) { return is_quorum ? "quorum" : "all"; }

// True if the next grant to a host of this release has quorum mode. Without an owner that could still serve,
// the requested mode needs no switch.
bool IsQuorumEffective(const pb::VolumeRecord& volume);

// True if etcd is known to be current and has quorum mode for `volume`. The other members of its set then
// have every acknowledged write between them, and an attach can do without `replica_id`.
bool CanAttachSkipReplica(const pb::VolumeRecord& volume, ReplicaId replica_id, const Topology& topology);

// FailedPrecondition if `layout` requests quorum mode, and one of its servers cannot confirm reads.
absl::Status CheckServersSupportQuorum(const pb::VolumeLayout& layout, const Topology& topology);

}  // namespace sidewinder
