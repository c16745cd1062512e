#pragma once

#include <filesystem>
#include <map>

#include "absl/status/status.h"
#include "base/types.h"

// The releases before 2.0.1 kept no record of their clients, so a VM that a takeover has replaced would look
// new when it reconnects.
namespace sidewinder {

// True if only such a release has used `run_directory`. Call before this daemon creates a file there.
bool MayHaveUnrecordedClients(const std::filesystem::path& run_directory);

// Records a lost connection for each VM whose command line names a volume's socket. `sequences` are those of
// the assignments in the state files.
absl::Status RecordRunningVms(const std::filesystem::path& run_directory,
                              const std::filesystem::path& socket_directory,
                              const std::map<VolumeId, uint64_t>& sequences);

// Makes MayHaveUnrecordedClients false.
absl::Status MarkClientsRecorded(const std::filesystem::path& run_directory);

}  // namespace sidewinder
