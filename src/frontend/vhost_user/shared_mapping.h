#pragma once

#include <memory>
#include <span>

#include "base/types.h"
#include "frontend/vhost_user/guarded_mapping.h"
#include "frontend/vhost_user/vhost_user_protocol.h"
#include "runtime/file_descriptor.h"

namespace sidewinder::vhost_user {

// A part of a file that another process has mapped too. Stays mapped until the last copy is destroyed.
struct SharedMapping {
  std::span<uint8_t> bytes;  // Page-aligned.
  std::shared_ptr<GuardedMapping> owner;
};

// Refuses a region that is not inside the file.
absl::StatusOr<SharedMapping> MapFileRegion(const FileDescriptor& file, FileRegion region);

// Returns a zero-filled anonymous file whose size cannot be changed.
absl::StatusOr<FileDescriptor> CreateSealedMemoryFile(uint64_t size);

}  // namespace sidewinder::vhost_user
