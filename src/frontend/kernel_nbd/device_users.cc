#include "frontend/kernel_nbd/device_users.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <future>

#include "absl/strings/numbers.h"
#include "base/status_macros.h"
#include "base/thread_start.h"
#include "base/time.h"
#include "frontend/kernel_nbd/helper_process.h"
#include "runtime/file_descriptor.h"

namespace sidewinder::kernel_nbd {
namespace {

constexpr std::string_view kSyncMode = "sync";
constexpr absl::StatusCode kInUseCode = absl::StatusCode::kAlreadyExists;

// Omits what it cannot read.
std::vector<std::filesystem::path> ListDirectory(const std::filesystem::path& path) {
  std::vector<std::filesystem::path> entries;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error), end; entry != end; entry.increment(error))
    entries.push_back(entry->path());
  return entries;
}

// Returns the nodes of the device and of its partitions.
std::vector<std::string> ListNodePaths(const std::string& node_path) {
  const std::string name = std::filesystem::path(node_path).filename();
  std::vector<std::string> paths{node_path};
  for (const std::filesystem::path& entry : ListDirectory("/sys/block/" + name)) {
    if (entry.filename().string().starts_with(name + "p")) paths.push_back("/dev" / entry.filename());
  }
  return paths;
}

// Returns 0 unless `path` leads to a block device.
dev_t ReadDeviceNumber(const std::filesystem::path& path) {
  struct stat attributes {};
  return stat(path.c_str(), &attributes) == 0 && S_ISBLK(attributes.st_mode) ? attributes.st_rdev : 0;
}

absl::Status ProbeDevice(const std::string& node_path, bool should_sync) {
  // The kernel refuses this open while any mount or holder claims the device or one of its partitions.
  if (!FileDescriptor(open(node_path.c_str(), O_RDONLY | O_EXCL | O_CLOEXEC)).IsOpen()) {
    if (errno == EBUSY) return {kInUseCode, node_path + " is in use"};
    return absl::UnknownError(absl::ErrnoToStatus(errno, "cannot open " + node_path).message());
  }
  for (const std::string& path : should_sync ? ListNodePaths(node_path) : std::vector<std::string>()) {
    const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file.IsOpen() || fsync(file.get()) != 0)
      return absl::UnknownError(absl::ErrnoToStatus(errno, "cannot write back " + path).message());
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<bool> ProbeExclusiveUse(const std::string& node_path, bool should_sync) {
  constexpr Duration kProbeTimeout = 3s;  // Below the time for which a controller waits.
  const auto promise = std::make_shared<std::promise<absl::Status>>();
  std::future<absl::Status> result = promise->get_future();
  SW_RETURN_IF_ERROR(TryStartDetachedThread([=] {
    promise->set_value(
        RunHelperProcess({kProbeProgramName, node_path, std::string(should_sync ? kSyncMode : "open")},
                         "the check has failed"));
  }));
  if (result.wait_for(kProbeTimeout) != std::future_status::ready)
    return absl::DeadlineExceededError("the check still waits for the device's requests");
  const absl::Status status = result.get();
  if (status.code() != kInUseCode) SW_RETURN_IF_ERROR(status);
  return !status.ok();
}

uint32_t FindWritingProcess(const std::string& node_path) {
  std::vector<dev_t> numbers;
  for (const std::string& path : ListNodePaths(node_path)) numbers.push_back(ReadDeviceNumber(path));
  std::erase(numbers, 0);
  for (const std::filesystem::path& directory : ListDirectory("/proc")) {
    uint32_t process_id = 0;
    if (!absl::SimpleAtoi(directory.filename().string(), &process_id)) continue;
    for (const std::filesystem::path& link : ListDirectory(directory / "fd")) {
      // The link's mode is the descriptor's. A stat of a file outside /dev could wait for a remote server.
      struct stat attributes {};
      std::error_code error;
      if (std::filesystem::read_symlink(link, error).string().starts_with("/dev/") &&
          lstat(link.c_str(), &attributes) == 0 && (attributes.st_mode & S_IWUSR) != 0 &&
          std::ranges::count(numbers, ReadDeviceNumber(link)) > 0)
        return process_id;
    }
  }
  return 0;
}

int RunProbeProcess(const char* node_path, const char* mode) {
  const absl::Status status = ProbeDevice(node_path, mode == kSyncMode);
  if (!status.ok()) fmt::print(stderr, "{}: {}\n", kProbeProgramName, std::string(status.message()));
  return static_cast<int>(status.code());
}

}  // namespace sidewinder::kernel_nbd
