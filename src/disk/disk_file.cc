#include "disk/disk_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/utsname.h>
#include <sys/vfs.h>

#include <cstring>

#include "base/status_macros.h"
#include "runtime/retry_while_in_use.h"

namespace sidewinder {
namespace {

absl::Status MakeErrnoError(std::string_view operation, const std::filesystem::path& path) {
  const int error_number = errno;
  if (error_number == EBUSY || error_number == EWOULDBLOCK) {
    return absl::FailedPreconditionError(
        fmt::format("disk path={} is in use: it is mounted, or locked by another server", path.string()));
  }
  return absl::ErrnoToStatus(error_number, fmt::format("cannot {} disk path={}", operation, path.string()));
}

// Whether the file system sets FMODE_DIO_PARALLEL_WRITE, which no system call reports.
bool HasParallelDirectWrites(const struct statfs& file_system) {
  utsname kernel{};
  return (file_system.f_type == EXT4_SUPER_MAGIC || file_system.f_type == XFS_SUPER_MAGIC) &&
         uname(&kernel) == 0 && strverscmp(kernel.release, "6.4") >= 0;
}

DiskFileIdentity GetIdentity(const struct statx& status) {
  if (S_ISBLK(status.stx_mode)) return {makedev(status.stx_rdev_major, status.stx_rdev_minor)};
  return {makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino};
}

absl::Status ReadGeometry(DiskFile& file) {
  const int descriptor = file.descriptor.get();
  struct statx status {};
  struct statfs file_system {};
  if (statx(descriptor, "", AT_EMPTY_PATH, STATX_TYPE | STATX_INO | STATX_SIZE | STATX_DIOALIGN, &status) !=
          0 ||
      fstatfs(descriptor, &file_system) != 0)
    return MakeErrnoError("inspect", file.path);
  file.identity = GetIdentity(status);
  if (S_ISBLK(status.stx_mode)) {
    if (ioctl(descriptor, BLKGETSIZE64, &file.size) != 0 ||
        ioctl(descriptor, BLKSSZGET, &file.sector_size) != 0)
      return MakeErrnoError("inspect", file.path);
  } else if (S_ISREG(status.stx_mode)) {
    file.sector_size = std::max<uint32_t>(status.stx_dio_offset_align, kSectorSize);
    file.size = AlignDown(status.stx_size, file.sector_size);
    file.is_memory_backed = file_system.f_type == TMPFS_MAGIC;
    file.can_share_thread = file.is_memory_backed || HasParallelDirectWrites(file_system);
    if (!file.is_memory_backed)
      file.file_system_progress =
          &FileSystemProgress::GetInstance(makedev(status.stx_dev_major, status.stx_dev_minor));
  } else {
    return absl::InvalidArgumentError(
        fmt::format("disk path={} is neither a block device nor a regular file", file.path.string()));
  }
  if (file.sector_size == kSectorSize || file.sector_size == kBlockSize) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("disk path={} has sector_size={}, expected 512 or 4096",
                                                file.path.string(), file.sector_size));
}

}  // namespace

absl::StatusOr<DiskFile> OpenDiskFile(const std::filesystem::path& path) {
  // O_EXCL refuses a mounted block device, and has no effect on a file.
  int descriptor = RetryWhileInUse(EBUSY, [&] { return open(path.c_str(), O_RDWR | O_EXCL | O_CLOEXEC); });
  // A file system that errors have made read-only may hold the last copy of a volume. Writes fail with EBADF.
  if (descriptor < 0 && errno == EROFS) descriptor = open(path.c_str(), O_RDONLY | O_EXCL | O_CLOEXEC);
  if (descriptor < 0) return MakeErrnoError("open", path);
  DiskFile file{.path = path, .descriptor = FileDescriptor(descriptor)};
  // Operations in flight hold the lock too, so no write of a killed server can land after this succeeds.
  if (RetryWhileInUse(EWOULDBLOCK, [&] { return flock(descriptor, LOCK_EX | LOCK_NB); }) != 0)
    return MakeErrnoError("lock", path);
  SW_RETURN_IF_ERROR(ReadGeometry(file));
  if (!file.is_memory_backed && fcntl(descriptor, F_SETFL, O_DIRECT) != 0)
    return MakeErrnoError("enable O_DIRECT on", path);
  return file;
}

bool IsDiskAtPath(const DiskFileIdentity& identity, const std::filesystem::path& path) {
  struct statx status {};
  return statx(AT_FDCWD, path.c_str(), 0, STATX_TYPE | STATX_INO, &status) == 0 &&
         GetIdentity(status) == identity;
}

absl::Status CreateSparseFile(const std::filesystem::path& path, uint64_t size) {
  if (access(path.c_str(), F_OK) == 0) return absl::OkStatus();
  // The rename keeps a crash from leaving a file of the wrong size at `path`.
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.IsOpen()) return MakeErrnoError("create", path);
  if (ftruncate(file.get(), static_cast<off_t>(size)) != 0 || fsync(file.get()) != 0 ||
      renameat2(AT_FDCWD, temporary_path.c_str(), AT_FDCWD, path.c_str(), RENAME_NOREPLACE) != 0) {
    absl::Status status = MakeErrnoError(fmt::format("create size={}", size), path);
    unlink(temporary_path.c_str());
    return status;
  }
  const FileDescriptor directory(open((path.parent_path() / ".").c_str(), O_DIRECTORY | O_CLOEXEC));
  return fsync(directory.get()) == 0 ? absl::OkStatus() : MakeErrnoError("sync the directory of", path);
}

}  // namespace sidewinder
