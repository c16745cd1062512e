#pragma once

#include <filesystem>
#include <optional>

#include "absl/status/status.h"

// A number in a file that cannot be rolled back. Each store creates a new inode, and the content names that
// inode and the boot. So a copy is invalid, whether it replaces the file or overwrites it in place.
//
// No function syncs, so none blocks on a memory-backed file system.
namespace sidewinder {

// Atomic against a kill of the process. After a failure, the file holds the previous value.
absl::Status StoreCounterFile(const std::filesystem::path& path, uint64_t value);
// Aborts if a valid file remains, since its value would become outdated.
void EraseCounterFile(const std::filesystem::path& path);
// Returns nothing if the file is missing, corrupt, a copy or from another boot.
std::optional<uint64_t> LoadCounterFile(const std::filesystem::path& path);

}  // namespace sidewinder
