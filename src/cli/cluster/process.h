#pragma once

#include <spawn.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/time.h"
#include "runtime/file_descriptor.h"

namespace sidewinder {

// A daemon that outlives the command that started it. Its pid file holds the pid, the start time and the boot
// id, and signals go through a pidfd, so a process that reuses the pid is never affected.
class DaemonProcess {
 public:
  // Runs `arguments` in a new session, in the directory of `pid_file`, with its output appended to
  // `log_file`. It inherits no file descriptor and no signal state.
  static absl::Status Start(const std::vector<std::string>& arguments, const std::filesystem::path& pid_file,
                            const std::filesystem::path& log_file);

  // Returns nullopt unless the process is running.
  static std::optional<DaemonProcess> Find(const std::filesystem::path& pid_file);

  pid_t pid() const { return pid_; }
  void SendSignal(int signal_number) const;
  bool IsPaused() const;
  std::vector<uint32_t> ListSocketInodes() const;
  // Returns true once every thread has exited, or false at `deadline`.
  bool WaitForExit(MonotonicTime deadline) const;

 private:
  DaemonProcess(pid_t pid, FileDescriptor pidfd) : pid_(pid), pidfd_(std::move(pidfd)) {}

  pid_t pid_;
  FileDescriptor pidfd_;
};

std::filesystem::path GetOwnExecutable();

// Starts a child that signals from the terminal do not reach. Destroys `actions`.
absl::StatusOr<pid_t> SpawnInNewSession(const std::vector<std::string>& arguments,
                                        posix_spawn_file_actions_t& actions);

}  // namespace sidewinder
