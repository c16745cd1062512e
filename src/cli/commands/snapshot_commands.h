#pragma once

#include "cli/admin_client.h"

// The parts of the volume commands that concern snapshots.
namespace sidewinder {

// Runs `volume create` with --from-snapshot or --from-volume.
absl::Status RunVolumeClone(const Arguments& arguments, AdminClient& client);

// FailedPrecondition if a revert of `volume` has stopped with an error.
absl::Status CheckRevertSucceeded(const pb::admin::Volume& volume);

// Returns a further line for the result of a scrub, or "" if it has read no snapshot.
std::string FormatSnapshotScrub(const pb::SnapshotScrubResult& result);
// Returns the reasons for which the scrub fails.
std::vector<std::string> ListSnapshotScrubFindings(const pb::SnapshotScrubResult& result);

}  // namespace sidewinder
