#pragma once

#include <filesystem>

#include "absl/status/status.h"

namespace sidewinder {

// Runs the storage server until SIGTERM or SIGINT. A disk that cannot be mounted is reported and left
// untouched. The server fails only if that is true of every disk.
absl::Status RunServer(const std::filesystem::path& config_path);

}  // namespace sidewinder
