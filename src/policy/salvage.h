#pragma once

#include <map>

#include "policy/volume_health.h"

namespace sidewinder {

struct SalvageSource {
  pb::ReplicaLocation location;
  pb::MembershipRecord record;                // A resync replaces it before it changes the replica's data.
  std::vector<std::string> unlisted_servers;  // They may hold a later copy.
  std::vector<std::string>
      consistent_servers;  // They hold an earlier copy, and the source may be half resynced.
};

// Chooses the replica that was last in sync, by the records that the servers hold in `listing`: etcd can lack
// an ejection. An unfinished replacement is the last resort. FailedPrecondition if there is none, or if the
// volume has an available in-sync replica. A volume with damaged sectors can be salvaged even then, from a
// replica that has left its layout.
absl::StatusOr<SalvageSource> ChooseSalvageSource(const pb::VolumeRecord& volume, const VolumeHealth& health,
                                                  const std::map<ReplicaId, pb::StoredReplica>& listing);
// The same among the replicas that were declared lost.
absl::StatusOr<SalvageSource> ChooseLostSalvageSource(const pb::VolumeRecord& volume,
                                                      const std::map<ReplicaId, pb::StoredReplica>& listing);

}  // namespace sidewinder
