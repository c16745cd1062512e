#pragma once

#include <filesystem>

#include "disk/disk.h"

namespace sidewinder {

// For a disk whose header area is zero. Fails with FailedPrecondition if it has other data, unless that is
// the remains of a store. Reads all of `disk`, except the holes of the file at `path`. `callback` may run
// inside the call, and does not run if `disk` is destroyed.
void CheckForeignData(const std::filesystem::path& path, Disk& disk, StatusCallback callback);

}  // namespace sidewinder
