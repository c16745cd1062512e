#include "frontend/kernel_nbd/resize_process.h"

#include <fmt/core.h>
#include <linux/capability.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>

#include "absl/strings/numbers.h"
#include "base/thread_start.h"

namespace sidewinder::kernel_nbd {
namespace {

// Needs a thread of its own, since it changes that thread's ambient capabilities.
absl::Status SpawnAndReapResizeProcess(const Device& device, uint64_t size) {
  if (HasFinishedGrowing(device, size)) return absl::OkStatus();
  // These calls fail for root, whose children get the capabilities anyway.
  for (const int capability : {CAP_SYS_ADMIN, CAP_DAC_OVERRIDE})
    prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_RAISE, capability, 0, 0);
  std::array<std::string, 4> words{kResizeProgramName, std::to_string(device.index), device.identifier,
                                   std::to_string(size)};
  const std::array<char*, 5> arguments{words[0].data(), words[1].data(), words[2].data(), words[3].data()};
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  pid_t process_id = 0;
  const int error_number =
      posix_spawn(&process_id, "/proc/self/exe", &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) {
    return absl::UnavailableError(
        fmt::format("cannot start {}: {}", words[0], std::generic_category().message(error_number)));
  }
  int wait_status = 0;
  const bool has_exited =
      TEMP_FAILURE_RETRY(waitpid(process_id, &wait_status, 0)) == process_id && WIFEXITED(wait_status);
  return {has_exited ? static_cast<absl::StatusCode>(WEXITSTATUS(wait_status)) : absl::StatusCode::kAborted,
          fmt::format("cannot grow {} to size={}; the daemon's standard error has the reason",
                      GetDeviceNodePath(device.index), size)};
}

}  // namespace

void StartResizeProcess(const Device& device, uint64_t size,
                        const std::function<void(absl::Status)>& callback) {
  const absl::Status status =
      TryStartDetachedThread([device, size, callback] { callback(SpawnAndReapResizeProcess(device, size)); });
  if (!status.ok()) callback(status);
}

int RunResizeProcess(const char* index_text, const char* identifier, const char* size_text) {
  Device device{.identifier = identifier};
  uint64_t size = 0;
  const absl::Status status =
      absl::SimpleAtoi(index_text, &device.index) && absl::SimpleAtoi(size_text, &size)
          ? GrowDevice(device, size)
          : absl::InvalidArgumentError("expected INDEX IDENTIFIER SIZE");
  if (!status.ok()) fmt::print(stderr, "{}: {}\n", kResizeProgramName, status.ToString());
  return static_cast<int>(status.code());
}

}  // namespace sidewinder::kernel_nbd
