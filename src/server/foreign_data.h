#pragma once

#include <filesystem>

#include "base/types.h"

namespace sidewinder {

// For a disk whose header area is zero. Fails with FailedPrecondition if it has other data, unless that is
// the remains of a store. Reads both ends of the disk and samples of the rest, and blocks meanwhile.
absl::Status CheckForeignData(const std::filesystem::path& path, uint64_t disk_size);

}  // namespace sidewinder
