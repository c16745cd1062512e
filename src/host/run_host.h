#pragma once

#include <filesystem>

#include "absl/status/status.h"

namespace sidewinder {

// Runs the host daemon until SIGTERM or SIGINT. Its volumes stay attached: the next start serves them again.
absl::Status RunHost(const std::filesystem::path& config_path);

}  // namespace sidewinder
