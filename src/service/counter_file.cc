#include "service/counter_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include "absl/strings/numbers.h"
#include "base/check.h"
#include "base/status_macros.h"
#include "fmt/format.h"
#include "runtime/file_descriptor.h"
#include "service/files.h"

namespace sidewinder {
namespace {

// Returns "VALUE CHECKSUM". The checksum also covers the boot and the inode of `path`.
absl::StatusOr<std::string> FormatCounter(const std::filesystem::path& path, uint64_t value) {
  SW_ASSIGN_OR_RETURN(const std::string boot_id, ReadBootId());
  struct statx inode {};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &inode) != 0)
    return absl::ErrnoToStatus(errno, "cannot stat " + path.string());
  const std::string identity =
      fmt::format("{} {} {} {}", boot_id, inode.stx_ino, inode.stx_btime.tv_sec, inode.stx_btime.tv_nsec);
  return fmt::format("{} {:016x}\n", value, XXH3_64bits_withSeed(identity.data(), identity.size(), value));
}

}  // namespace

absl::Status StoreCounterFile(const std::filesystem::path& path, uint64_t value) {
  const std::string new_path = path.string() + ".new";
  unlink(new_path.c_str());
  const FileDescriptor file(open(new_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file.IsOpen()) return absl::ErrnoToStatus(errno, "cannot create " + new_path);
  SW_ASSIGN_OR_RETURN(const std::string content, FormatCounter(new_path, value));
  // Otherwise ext4 would write the data to its disk inside the rename.
  fallocate(file.get(), 0, 0, std::ssize(content));
  if (write(file.get(), content.data(), content.size()) != std::ssize(content) ||
      rename(new_path.c_str(), path.c_str()) != 0)
    return absl::ErrnoToStatus(errno, "cannot write " + path.string());
  return absl::OkStatus();
}

void EraseCounterFile(const std::filesystem::path& path) {
  SW_CHECK_THAT(unlink(path.c_str()) == 0 || !LoadCounterFile(path), "cannot delete " + path.string());
}

std::optional<uint64_t> LoadCounterFile(const std::filesystem::path& path) {
  const std::string content = ReadFile(path).value_or("");
  uint64_t value = 0;
  if (!absl::SimpleAtoi(content.substr(0, content.find(' ')), &value)) return std::nullopt;
  return FormatCounter(path, value).value_or("") == content ? std::optional(value) : std::nullopt;
}

}  // namespace sidewinder
