#pragma once

#include <filesystem>

#include "base/types.h"
#include "disk/file_system_progress.h"
#include "runtime/file_descriptor.h"

namespace sidewinder {

// An open and exclusively locked block device or regular file.
struct DiskFile {
  std::filesystem::path path;
  FileDescriptor descriptor;
  uint64_t size = 0;
  uint32_t sector_size = 0;
  bool is_memory_backed = false;  // On tmpfs. Every other file uses O_DIRECT.
  // False if io_uring's workers serialize the file's writes. They do so by a 6-bit hash of the inode, so a
  // blocked write could hold up the other files of its thread.
  bool can_share_thread = true;
  FileSystemProgress* file_system_progress = nullptr;  // Null for a block device, and on tmpfs.
};

// Returns NotFound if `path` does not exist, and FailedPrecondition if it is locked or mounted. May block for
// as long as the device does.
absl::StatusOr<DiskFile> OpenDiskFile(const std::filesystem::path& path);

// Whether `file.path` still names the open file. The node of a device that returns is a new file.
bool IsStillAtPath(const DiskFile& file);

// Durably creates a sparse file of `size` bytes. Has no effect if `path` exists. May block.
absl::Status CreateSparseFile(const std::filesystem::path& path, uint64_t size);

}  // namespace sidewinder
