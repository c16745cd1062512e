#include "frontend/kernel_nbd/helper_process.h"

#include <fmt/core.h>
#include <linux/capability.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

namespace sidewinder::kernel_nbd {

absl::Status RunHelperProcess(std::vector<std::string> arguments, std::string_view error_message) {
  // These calls fail for root, whose children get the capabilities anyway.
  for (const int capability : {CAP_SYS_ADMIN, CAP_DAC_OVERRIDE})
    prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_RAISE, capability, 0, 0);
  std::vector<char*> pointers(arguments.size() + 1);
  for (size_t index = 0; index < arguments.size(); ++index) pointers[index] = arguments[index].data();
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  pid_t process_id = 0;
  const int error_number =
      posix_spawn(&process_id, "/proc/self/exe", &actions, nullptr, pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) {
    return absl::UnavailableError(
        fmt::format("cannot start {}: {}", arguments[0], std::generic_category().message(error_number)));
  }
  int wait_status = 0;
  const bool has_exited =
      TEMP_FAILURE_RETRY(waitpid(process_id, &wait_status, 0)) == process_id && WIFEXITED(wait_status);
  return {has_exited ? static_cast<absl::StatusCode>(WEXITSTATUS(wait_status)) : absl::StatusCode::kAborted,
          fmt::format("{}; the daemon's standard error has the reason", error_message)};
}

}  // namespace sidewinder::kernel_nbd
