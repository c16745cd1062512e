#include "service/files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "absl/cleanup/cleanup.h"
#include "base/types.h"

namespace sidewinder {
namespace {

bool WriteAll(int descriptor, std::string_view content) {
  while (!content.empty()) {
    const ssize_t byte_count = write(descriptor, content.data(), content.size());
    if (byte_count < 0) return false;
    content.remove_prefix(byte_count);
  }
  return true;
}

bool CopyOwner(const std::filesystem::path& source, int descriptor) {
  struct stat status;
  return stat(source.c_str(), &status) != 0 || fchown(descriptor, status.st_uid, status.st_gid) == 0;
}

}  // namespace

absl::StatusOr<std::string> ReadFile(const std::filesystem::path& path) {
  const std::string context = "cannot read " + path.string();
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return absl::ErrnoToStatus(errno, context);
  const absl::Cleanup close_file = [&] { close(descriptor); };
  std::string content;
  while (content.size() <= 16 * kMiB) {
    char buffer[16 * kKiB];
    const ssize_t byte_count = read(descriptor, buffer, sizeof(buffer));
    if (byte_count < 0) return absl::ErrnoToStatus(errno, context);
    if (byte_count == 0) return content;
    content.append(buffer, byte_count);
  }
  return absl::ErrnoToStatus(EFBIG, context);
}

absl::StatusOr<std::string> ReadBootId() { return ReadFile("/proc/sys/kernel/random/boot_id"); }

absl::Status ReplaceFile(const std::filesystem::path& path, std::string_view content, FileOptions options) {
  const std::string context = "cannot write " + path.string();
  std::string temporary_path = path.string() + ".XXXXXX";
  const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);
  if (descriptor < 0) return absl::ErrnoToStatus(errno, context);
  const absl::Cleanup close_file = [&] { close(descriptor); };
  if (CopyOwner(path, descriptor) && fchmod(descriptor, options.mode) == 0 && WriteAll(descriptor, content) &&
      (!options.sync || fsync(descriptor) == 0) && rename(temporary_path.c_str(), path.c_str()) == 0) {
    return absl::OkStatus();
  }
  const int error_number = errno;
  unlink(temporary_path.c_str());
  return absl::ErrnoToStatus(error_number, context);
}

}  // namespace sidewinder
