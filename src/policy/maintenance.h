#pragma once

#include <set>

#include "base/time.h"
#include "policy/volume_health.h"

// The schedule and the results of scrubs.
namespace sidewinder {

// An earlier mismatch stays if the scrub has skipped a stale replica, which may hold the right data, unless
// the operator has chosen a replica to keep.
void StoreScrubResult(pb::VolumeRecord& volume, const pb::ScrubAttachmentReply& result,
                      uint64_t unix_milliseconds);

// Returns healthy volumes that have not been scrubbed for `scrub_interval` (0 means never), whose replaced
// replica awaits a scrub, or whose data awaits checksums, most overdue first, such that no server takes part
// in two scrubs. `running_volume_ids` are scrubs that their records may not show yet. A volume in
// `attempt_times` ranks as if it was scrubbed then, so one that keeps failing delays no other.
std::vector<SharedVolume> PlanScrubs(const FleetSnapshot& fleet, const std::set<VolumeId>& running_volume_ids,
                                     Duration scrub_interval, uint64_t unix_milliseconds,
                                     const absl::flat_hash_map<VolumeId, uint64_t>& attempt_times = {});

}  // namespace sidewinder
