#pragma once

#include "policy/found_volume.h"

// Rebuilds a volume's layout after a restore of etcd.
namespace sidewinder {

// Adopts the latest layout that `volume`, a host or a label has, and adds each found replica that may be in
// sync. If `is_listing_complete`, no other server holds a replica, so those that were replaced are removed.
void AdoptLayout(pb::VolumeRecord& volume, const FoundVolume& found, bool is_listing_complete);

// Keeps a replica outside the layout for a salvage, until the volume is deleted.
void KeepLostReplica(pb::VolumeRecord& volume, const pb::ReplicaLocation& replica);

// True if the layout names the replica, or if it is kept outside the layout.
bool IsReplicaStored(const pb::VolumeRecord& volume, ReplicaId replica_id);

// True if the former member `replica` may have writes that `volume` lacks: a lost replica's id is unknown, or
// it is in sync by its own record, which names no replica that `volume` still uses.
bool MayBeLostReplica(const pb::VolumeRecord& volume, const FoundReplica& replica);

}  // namespace sidewinder
