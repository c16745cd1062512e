#include "host/private_directory.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>

namespace sidewinder {

absl::StatusOr<FileDescriptor> LockPrivateDirectory(const std::filesystem::path& directory,
                                                    std::filesystem::perms permissions,
                                                    std::string_view lock_name) {
  std::error_code error;
  if (std::filesystem::create_directories(directory, error))
    std::filesystem::permissions(directory, permissions, error);
  struct stat attributes {};
  if (error || stat(directory.c_str(), &attributes) != 0) {
    return absl::ErrnoToStatus(error ? error.value() : errno,
                               "cannot create directory " + directory.string());
  }
  if (attributes.st_uid != geteuid() || (attributes.st_mode & S_IWOTH) != 0) {
    return absl::FailedPreconditionError(
        fmt::format("directory {} has uid={} mode={:o}; it must belong to uid={} and not be world-writable",
                    directory.string(), attributes.st_uid, attributes.st_mode & ALLPERMS, geteuid()));
  }

  const std::filesystem::path lock_path = directory / lock_name;
  FileDescriptor lock(open(lock_path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (lock.IsOpen() && flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return lock;
  if (errno != EWOULDBLOCK) return absl::ErrnoToStatus(errno, "cannot lock " + lock_path.string());
  return absl::FailedPreconditionError(
      fmt::format("directory {} is in use by another host daemon", directory.string()));
}

std::filesystem::path GetVolumeFilePath(const std::filesystem::path& directory, VolumeId volume_id,
                                        std::string_view extension) {
  return directory / fmt::format("{:016x}{}", volume_id, extension);
}

}  // namespace sidewinder
