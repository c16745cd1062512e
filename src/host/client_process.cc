#include "host/client_process.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <csignal>

#include "absl/strings/str_split.h"
#include "runtime/file_descriptor.h"
#include "service/files.h"
#include "service/process_stat.h"

namespace sidewinder {
namespace {

// Returns 0 unless pidfds have inodes of their own.
uint64_t GetPeerInode(int descriptor) {
  constexpr int kPeerPidfdOption = 77;     // SO_PEERPIDFD
  constexpr int kPidfsMagic = 0x50494446;  // PID_FS_MAGIC
  int pidfd = -1;
  socklen_t size = sizeof(pidfd);
  if (getsockopt(descriptor, SOL_SOCKET, kPeerPidfdOption, &pidfd, &size) != 0) return 0;
  const FileDescriptor owner(pidfd);
  struct statfs file_system {};
  struct stat attributes {};
  const bool has_inode = fstatfs(pidfd, &file_system) == 0 && file_system.f_type == kPidfsMagic &&
                         fstat(pidfd, &attributes) == 0;
  return has_inode ? attributes.st_ino : 0;
}

bool HasOption(std::string_view command_line, std::string_view option) {
  return command_line.find(fmt::format("{0}{1}{0}", '\0', option)) != std::string_view::npos;
}

// Also resolves the symbolic links of the options `path`, `socket` and `unix`.
bool NamesSocket(std::string_view command_line, std::string_view socket_name,
                 const std::filesystem::path& working_directory) {
  if (command_line.find(socket_name) != std::string_view::npos) return true;
  const std::vector<std::string> words = absl::StrSplit(
      std::string(command_line), absl::ByAnyChar(std::string(",=:\"") + '\0'), absl::SkipWhitespace());
  for (size_t index = 1; index < words.size(); ++index) {
    const std::string& option = words[index - 1];
    if (!option.ends_with("path") && !option.ends_with("socket") && option != "unix") continue;
    std::error_code error;
    if (std::filesystem::canonical(working_directory / words[index], error).stem() == socket_name)
      return true;
  }
  return false;
}

// qemu-storage-daemon can also get the option through its monitor.
bool IsReplayingTool(std::string_view name, std::string_view command_line) {
  return name.starts_with("qemu-storage") || command_line.find("reconnect-delay") != std::string_view::npos;
}

}  // namespace

ProcessIdentity GetPeerProcess(int descriptor) {
  ucred credentials{};
  socklen_t size = sizeof(credentials);
  getsockopt(descriptor, SOL_SOCKET, SO_PEERCRED, &credentials, &size);
  if (credentials.pid == 0) return {0, GetPeerInode(descriptor)};
  return {static_cast<uint64_t>(credentials.pid),
          ReadProcessStat(credentials.pid).value_or(ProcessStat()).start_time};
}

absl::StatusOr<ClientKind> ReadClientKind(ProcessIdentity process, std::string_view socket_name) {
  const auto name = ReadFile(fmt::format("/proc/{}/comm", process.process_id));
  const auto command_line = ReadFile(fmt::format("/proc/{}/cmdline", process.process_id));
  for (const absl::Status& status : {name.status(), command_line.status()}) {
    if (absl::IsResourceExhausted(status)) return status;
  }
  if (!name.ok() || !command_line.ok()) return ClientKind::kUnknown;
  // The name can be anything after `-name process=NAME`, or behind a loader. No tool of QEMU has these
  // options.
  if (!name->starts_with("qemu-system") && !name->starts_with("qemu-kvm") && *name != "kvm\n" &&
      !HasOption(*command_line, "-device") && !HasOption(*command_line, "-drive"))
    return IsReplayingTool(*name, *command_line) ? ClientKind::kReplayingTool : ClientKind::kTool;
  if (!HasOption(*command_line, "-incoming") && !HasOption(*command_line, "--incoming"))
    return ClientKind::kBootedVm;
  return NamesSocket(*command_line, socket_name, fmt::format("/proc/{}/cwd", process.process_id))
             ? ClientKind::kIncomingVm
             : ClientKind::kMigratedVm;
}

bool MayBeRunning(ProcessIdentity process) {
  if (process.process_id == 0) return true;
  const auto process_id = static_cast<pid_t>(process.process_id);
  if (kill(process_id, 0) != 0 && errno == ESRCH) return false;
  const absl::StatusOr<ProcessStat> stat = ReadProcessStat(process_id);
  // If /proc hides a process that it has shown before, the id belongs to another one.
  if (!stat.ok()) return process.start_time == 0 || absl::IsResourceExhausted(stat.status());
  return stat->start_time == process.start_time && (stat->state != 'Z' || stat->thread_count > 1);
}

}  // namespace sidewinder
