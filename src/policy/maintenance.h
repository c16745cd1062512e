#pragma once

#include <set>

#include "base/time.h"
#include "policy/volume_health.h"

// What stopping, losing or scrubbing servers means for their volumes.
namespace sidewinder {

// True if `servers` hold an in-sync replica of the volume and no other server has an available one that has
// no known damage and is not on a worn-out disk.
bool DependsOnServers(const VolumeHealth& health, const Topology& topology,
                      const std::set<std::string>& servers);

// Returns the reachable replica that most recently held a complete copy. FailedPrecondition if there is none,
// or if an in-sync replica is available.
absl::StatusOr<pb::ReplicaLocation> ChooseSalvageSource(const pb::VolumeRecord& volume,
                                                        const VolumeHealth& health);

// Returns healthy volumes that have not been scrubbed for `scrub_interval` (0 means never) or whose data
// awaits checksums, most overdue first, such that no server takes part in two scrubs. `running_volume_ids`
// are scrubs that their records may not show yet.
std::vector<SharedVolume> PlanScrubs(const FleetSnapshot& fleet, const std::set<VolumeId>& running_volume_ids,
                                     Duration scrub_interval, uint64_t unix_milliseconds);

}  // namespace sidewinder
