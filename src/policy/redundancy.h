#pragma once

#include <set>

#include "policy/volume_health.h"

// Whether a volume can do without a replica. Every automatic deletion, and every command that tells an
// operator that a server or a disk is not needed, decides by these functions.
namespace sidewinder {

// In sync, readable now, without known damage that a peer could repair, not on a worn-out disk, and on a
// server whose certificate has not expired.
bool IsReplicaReliable(const ReplicaAssessment& replica, const Topology& topology);

// True if a scrub or a copy has found a difference that no operator has resolved.
bool HasMismatch(const pb::VolumeRecord& volume);

// True if reliable replicas that are not retiring have taken the role of `replica_id`: the volume's count
// of them on different servers, or one for a replacement that never held a complete copy. A rejoin goes
// through etcd first, so it cannot race this.
bool IsReplicaSuperseded(const pb::VolumeRecord& volume, const VolumeHealth& health, const Topology& topology,
                         ReplicaId replica_id);

// The same, and the replica cannot hold a snapshot or a sector that those lack, or a sector that they
// dispute.
bool IsReplicaExpendable(const pb::VolumeRecord& volume, const VolumeHealth& health, const Topology& topology,
                         ReplicaId replica_id);

// True if `servers` may hold an in-sync replica, and no other server is known to have a reliable one with the
// same data. One on a full disk counts only if it has as much room for writes. Also true if they hold the
// last copy of a snapshot.
bool DependsOnServers(const pb::VolumeRecord& volume, const VolumeHealth& health, const Topology& topology,
                      const std::set<std::string>& servers);

// Adds to the replica counts of `fleet.topology` each replica outside a layout that is not expendable, unless
// an operator has declared it lost.
void CountNeededReplicas(FleetSnapshot& fleet);

}  // namespace sidewinder
