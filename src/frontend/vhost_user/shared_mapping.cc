#include "frontend/vhost_user/shared_mapping.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>

namespace sidewinder::vhost_user {

absl::StatusOr<SharedMapping> MapFileRegion(const FileDescriptor& file, FileRegion region) {
  struct stat status {};
  if (fstat(file.get(), &status) != 0) return absl::ErrnoToStatus(errno, "fstat");
  const ByteRange range{region.offset, region.size};
  if (range.length == 0 || range.offset % kBlockSize != 0 || !range.FitsIn(status.st_size)) {
    return absl::InvalidArgumentError(
        fmt::format("region offset={} size={} is empty, unaligned or outside file_size={}", region.offset,
                    region.size, status.st_size));
  }
  // For huge pages, st_blksize is the page size.
  const uint64_t file_offset = AlignDown(range.offset, status.st_blksize);
  const uint64_t size = AlignUp(range.end(), status.st_blksize) - file_offset;
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE, file.get(),
                       static_cast<off_t>(file_offset));
  if (address == MAP_FAILED) return absl::ErrnoToStatus(errno, fmt::format("mmap of size={}", size));
  madvise(address, size, MADV_DONTDUMP);
  return SharedMapping{{static_cast<uint8_t*>(address) + (range.offset - file_offset), range.length},
                       std::make_shared<GuardedMapping>(std::span(static_cast<uint8_t*>(address), size))};
}

absl::StatusOr<FileDescriptor> CreateSealedMemoryFile(uint64_t size) {
  FileDescriptor file(memfd_create("sidewinder", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file.IsOpen() || ftruncate(file.get(), static_cast<off_t>(size)) != 0 ||
      fcntl(file.get(), F_ADD_SEALS, F_SEAL_GROW | F_SEAL_SHRINK | F_SEAL_SEAL) != 0)
    return absl::ErrnoToStatus(errno, fmt::format("memfd of size={}", size));
  return file;
}

}  // namespace sidewinder::vhost_user
