#pragma once

#include <filesystem>
#include <string_view>

#include "base/types.h"
#include "runtime/file_descriptor.h"

// The directories in which a host keeps files per volume.
namespace sidewinder {

// Creates `directory` with `permissions` if it is missing, and locks the file `lock_name` in it until the
// result is destroyed. Refuses a directory that another user owns or can write to, or that another daemon has
// locked.
absl::StatusOr<FileDescriptor> LockPrivateDirectory(const std::filesystem::path& directory,
                                                    std::filesystem::perms permissions,
                                                    std::string_view lock_name);

// The file is named after the id, so a guest never reconnects to another volume that has reused a name.
std::filesystem::path GetVolumeFilePath(const std::filesystem::path& directory, VolumeId volume_id,
                                        std::string_view extension);

}  // namespace sidewinder
