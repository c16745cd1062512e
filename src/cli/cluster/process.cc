#include "cli/cluster/process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>

#include <csignal>

#include "absl/cleanup/cleanup.h"
#include "base/status_macros.h"
#include "service/files.h"
#include "service/process_stat.h"

namespace sidewinder {
namespace {

std::string FormatPidFile(pid_t pid) {
  static const std::string boot_id = ReadBootId().value_or("");
  return fmt::format("{}\n{}\n{}", pid, ReadProcessStat(pid).value_or(ProcessStat()).start_time, boot_id);
}

// etcd refuses to start if an ETCD_* variable sets the same option as a flag.
std::vector<std::string> GetDaemonEnvironment() {
  std::vector<std::string> variables;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (!std::string_view(*variable).starts_with("ETCD_")) variables.emplace_back(*variable);
  }
  return variables;
}

std::vector<char*> MakeArgumentVector(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

absl::StatusOr<pid_t> SpawnDetached(const std::vector<std::string>& arguments,
                                    const std::filesystem::path& directory,
                                    const std::filesystem::path& log_file) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_file.c_str(), O_WRONLY | O_CREAT | O_APPEND,
                                   0644);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, directory.c_str());
  return SpawnInNewSession(arguments, actions);
}

}  // namespace

absl::Status DaemonProcess::Start(const std::vector<std::string>& arguments,
                                  const std::filesystem::path& pid_file,
                                  const std::filesystem::path& log_file) {
  // A signal between the two steps would leave a daemon without a pid file.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_BLOCK, &all_signals, &previous_signals);
  const absl::Cleanup unblock_signals = [&] { pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr); };

  SW_ASSIGN_OR_RETURN(const pid_t pid, SpawnDetached(arguments, pid_file.parent_path(), log_file));
  const absl::Status status = ReplaceFile(pid_file, FormatPidFile(pid));
  if (!status.ok()) kill(pid, SIGKILL);
  return status;
}

std::optional<DaemonProcess> DaemonProcess::Find(const std::filesystem::path& pid_file) {
  const absl::StatusOr<std::string> text = ReadFile(pid_file);
  if (!text.ok()) return std::nullopt;
  const pid_t pid = std::atoi(text->c_str());
  DaemonProcess process(pid, FileDescriptor(static_cast<int>(syscall(SYS_pidfd_open, pid, 0))));
  if (!process.pidfd_.IsOpen() || *text != FormatPidFile(pid) || process.WaitForExit({})) return std::nullopt;
  return process;
}

void DaemonProcess::SendSignal(int signal_number) const {
  syscall(SYS_pidfd_send_signal, pidfd_.get(), signal_number, nullptr, 0);
}

bool DaemonProcess::IsPaused() const { return ReadProcessStat(pid_).value_or(ProcessStat()).state == 'T'; }

std::vector<uint32_t> DaemonProcess::ListSocketInodes() const {
  constexpr std::string_view kPrefix = "socket:[";
  std::vector<uint32_t> inodes;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", pid_), error), end;
       !error && entry != end; entry.increment(error)) {
    const std::string target = std::filesystem::read_symlink(*entry, error);
    if (target.starts_with(kPrefix)) inodes.push_back(std::stoul(target.substr(kPrefix.size())));
  }
  return inodes;
}

bool DaemonProcess::WaitForExit(MonotonicTime deadline) const {
  pollfd request{.fd = pidfd_.get(), .events = POLLIN};
  const Duration timeout = std::max<Duration>(deadline - std::chrono::steady_clock::now(), 0s);
  return poll(&request, 1, static_cast<int>(timeout / 1ms)) == 1;
}

absl::StatusOr<pid_t> SpawnInNewSession(const std::vector<std::string>& arguments,
                                        posix_spawn_file_actions_t& actions) {
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  pid_t pid = 0;
  const int error_number =
      posix_spawnp(&pid, arguments.front().c_str(), &actions, &attributes,
                   MakeArgumentVector(arguments).data(), MakeArgumentVector(GetDaemonEnvironment()).data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number == 0) return pid;
  return absl::ErrnoToStatus(error_number, "cannot run " + arguments.front());
}

std::filesystem::path GetOwnExecutable() { return std::filesystem::read_symlink("/proc/self/exe"); }

}  // namespace sidewinder
