#pragma once

#include <set>

#include "base/time.h"
#include "control/volume_health.h"

// What stopping, losing or scrubbing servers means for their volumes.
namespace sidewinder {

// True if `servers` hold an in-sync replica of the volume and no other server has an available one.
bool DependsOnServers(const VolumeHealth& health, const std::set<std::string>& servers);

enum class LossRisk {
  kNone,       // Another replica is known to be current.
  kUncertain,  // The last owner may have ejected the other replica without reporting it.
  kLost,       // No other replica is in sync.
};

// `owner_is_serving` states that `health` includes the answer of an owner that has opened the volume.
LossRisk AssessReplicaLoss(const pb::VolumeRecord& volume, const VolumeHealth& health,
                           ReplicaId lost_replica_id, bool owner_is_serving);

// Returns the reachable replica that most recently held a complete copy. FailedPrecondition if there is none,
// or if an in-sync replica is available.
absl::StatusOr<pb::ReplicaLocation> ChooseSalvageSource(const pb::VolumeRecord& volume,
                                                        const VolumeHealth& health);

// Returns healthy volumes that have not been scrubbed for `scrub_interval`, most overdue first, such that no
// server takes part in two scrubs. `running_volume_ids` are scrubs that their records may not show yet.
std::vector<SharedVolume> PlanScrubs(const FleetSnapshot& fleet, const std::set<VolumeId>& running_volume_ids,
                                     Duration scrub_interval, uint64_t unix_milliseconds);

}  // namespace sidewinder
