#pragma once

#include <filesystem>
#include <memory>

#include "disk/disk.h"
#include "disk/disk_file.h"
#include "runtime/uring_event_loop.h"

namespace sidewinder {

// Returns the Disk for a block device or file.
//
// A file system can block a submission while it reads its own metadata from a frozen device. That affects
// only the loop's own thread: on a shared one, kernel workers submit every operation, and the loop leaves
// before any other call that may block. Create and destroy the disk on the loop's own thread.
std::unique_ptr<Disk> CreateFileDisk(UringEventLoop& loop, DiskFile file);

// Converts the errno of a failed operation. absl::ErrnoToStatus would report an offline device (ENODEV) as
// NotFound, which means a blank disk to the store's callers, and a medium error (ENODATA) as a full disk.
absl::Status MakeDiskError(int error_number, std::string_view operation);

}  // namespace sidewinder
