#pragma once

#include <filesystem>
#include <memory>

#include "disk/disk.h"
#include "disk/disk_file.h"
#include "runtime/uring_event_loop.h"

namespace sidewinder {

// Returns the Disk for a block device or file. Must be called on the thread of `loop`.
//
// Operations that would block run on kernel workers, and each disk adds as many workers to its thread's limit
// as it can have operations in flight. A file system can still block a submission while it reads its own
// metadata from a frozen device, so only disks on different threads are fully isolated.
std::unique_ptr<Disk> CreateFileDisk(UringEventLoop& loop, DiskFile file);

// Converts the errno of a failed operation. absl::ErrnoToStatus would report an offline device (ENODEV) as
// NotFound, which means a blank disk to the store's callers, and a medium error (ENODATA) as a full disk.
absl::Status MakeDiskError(int error_number, std::string_view operation);

}  // namespace sidewinder
