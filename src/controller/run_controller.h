#pragma once

#include <filesystem>

#include "absl/status/status.h"

namespace sidewinder {

// Runs the controller daemon until SIGTERM or SIGINT. It starts without waiting for etcd.
absl::Status RunController(const std::filesystem::path& config_path);

}  // namespace sidewinder
