#pragma once

#include <set>

#include "policy/snapshot_catalog.h"
#include "policy/volume_health.h"
#include "proto/snapshot_admin.pb.h"

// Where a volume's snapshots have copies, and what follows from that. A VolumeHealth must be that of the
// volume.
namespace sidewinder {

// Returns the replicas whose copy of `snapshot` can be read now, in the order of ListStoredReplicas.
std::vector<const pb::ReplicaLocation*> ListAvailableCopies(const pb::VolumeRecord& volume,
                                                            const pb::SnapshotRecord& snapshot,
                                                            const Topology& topology);

// Returns the visible snapshots, oldest first.
std::vector<pb::admin::Snapshot> DescribeSnapshots(const pb::VolumeRecord& volume, const Topology& topology);
int CountDegradedSnapshots(const pb::VolumeRecord& volume, const Topology& topology);

// True if `replica` may hold a snapshot, or a sector of one, of which the reliable replicas that are not
// retiring lack the volume's count of copies. Its data must then be kept. Only a server proves a copy, and
// not the owner's word.
bool IsNeededForSnapshots(const pb::VolumeRecord& volume, const VolumeHealth& health,
                          const Topology& topology, const pb::ReplicaLocation& replica);
// The same, for what an owner could copy from it. An owner reads only the replicas of the layout.
bool IsNeededForBackfill(const pb::VolumeRecord& volume, const VolumeHealth& health, const Topology& topology,
                         const pb::ReplicaLocation& replica);
// True if `replica` holds a snapshot that an owner could not get, or not intact, from the rest of the layout.
bool HoldsLastBackfillSource(const pb::VolumeRecord& volume, const Topology& topology,
                             const pb::ReplicaLocation& replica);
// Returns such a replica that has left the layout and can return to it now, or null.
const pb::ReplicaLocation* FindKeptBackfillSource(const pb::VolumeRecord& volume, const Topology& topology);

// True if the replicas that are `is_affected` may hold a snapshot, or a sector of one, that no other one
// provably has available. `is_permanent` tells their loss from a stop.
bool HoldsLastSnapshotCopy(const pb::VolumeRecord& volume, const Topology& topology,
                           absl::FunctionRef<bool(const pb::ReplicaLocation&)> is_affected,
                           bool is_permanent = false);

// True if an owner could now cut, backfill, repair or revert.
bool NeedsOwnerForSnapshots(const pb::VolumeRecord& volume, const VolumeHealth& health,
                            const Topology& topology);

// True if the server of `replica` would list it.
bool CanListReplica(const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica,
                    const Topology& topology);
// True if `replica` is missing or was given up, so that no owner copies a snapshot from it.
bool IsReplicaGone(const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica,
                   const Topology& topology);

// Returns the verified volumes whose catalog differs from the servers' reports, or has an order that can be
// executed.
std::vector<SharedVolume> ListOutdatedCatalogs(const FleetSnapshot& fleet, uint64_t unix_milliseconds);

// FailedPrecondition if the volume uses snapshots, and the host is registered without support for them.
absl::Status CheckHostServesSnapshots(const std::string& host, const pb::VolumeRecord& volume,
                                      const Topology& topology);
// Requires a pending snapshot. Fails if a node of the volume runs an earlier release, or if a snapshot could
// fill one of its disks.
absl::Status CheckNewSnapshot(const pb::VolumeRecord& volume, const Topology& topology,
                              double overcommit_ratio);
// ResourceExhausted if the cuts that the disk of `replica` has not reported yet would together pass its
// overcommit limit. `server_volumes` are the volumes of its server.
absl::Status CheckUnreportedCuts(const pb::ReplicaLocation& replica,
                                 const std::vector<SharedVolume>& server_volumes, const Topology& topology,
                                 double overcommit_ratio);

}  // namespace sidewinder
