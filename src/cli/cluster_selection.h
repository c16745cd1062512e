#pragma once

#include <filesystem>

#include "cli/command.h"

namespace sidewinder {

// Returns --cluster, or else $SIDEWINDER_CLUSTER.
absl::StatusOr<std::filesystem::path> SelectClusterDirectory(const Arguments& arguments);

// Returns the client configuration that the options select, or else the environment, or else the installed
// one.
absl::StatusOr<std::filesystem::path> SelectAdminConfig(const Arguments& arguments);

}  // namespace sidewinder
