#pragma once

#include <filesystem>

#include "base/event_loop.h"
#include "disk/disk.h"

namespace sidewinder {

// For a disk whose header area is zero. Fails with FailedPrecondition if it has other data, unless that is
// the remains of a store. Reads all of `disk`, except the holes of the file at `path`. `callback` may run
// inside the call, and does not run if `disk` is destroyed.
//
// An unreadable block may hold data, so the check waits at it on `retry_timer`, which must be cancelled
// before `disk` is destroyed. `read_handler` gets the error of each such attempt, and OK when the check
// continues.
void CheckForeignData(const std::filesystem::path& path, Disk& disk, Timer& retry_timer,
                      std::function<void(const absl::Status&)> read_handler, StatusCallback callback);

}  // namespace sidewinder
