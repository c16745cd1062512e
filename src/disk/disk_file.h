#pragma once

#include <filesystem>

#include "base/types.h"
#include "disk/file_system_progress.h"
#include "runtime/file_descriptor.h"

namespace sidewinder {

// Which block device or regular file a path leads to.
struct DiskFileIdentity {
  uint64_t device_number = 0;
  uint64_t inode_number = 0;  // 0 for a block device, which any of its nodes opens.

  bool operator==(const DiskFileIdentity&) const = default;
};

// An open and exclusively locked block device or regular file.
struct DiskFile {
  std::filesystem::path path;
  DiskFileIdentity identity;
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

// Whether opening `path` now would give the disk `identity`. May block for as long as a file system does.
bool IsDiskAtPath(const DiskFileIdentity& identity, const std::filesystem::path& path);

// Durably creates a sparse file of `size` bytes. Has no effect if `path` exists. May block.
absl::Status CreateSparseFile(const std::filesystem::path& path, uint64_t size);

}  // namespace sidewinder
