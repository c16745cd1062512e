#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "bench/load/read_checker.h"

namespace sidewinder {

using CheckersByVolume = std::map<std::string, ReadChecker>;

absl::StatusOr<CheckersByVolume> ReadCheckerStateFile(const std::filesystem::path& path);
absl::Status WriteCheckerStateFile(const std::filesystem::path& path, const CheckersByVolume& checkers);

}  // namespace sidewinder
