#include "frontend/vhost_user/proxy_process.h"

#include <fcntl.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <thread>

#include "base/status_macros.h"
#include "base/thread_start.h"
#include "frontend/vhost_user/proxy.h"

namespace sidewinder::vhost_user {
namespace {

// In the proxy's process. The descriptor of the lock follows them.
constexpr int kFrontendDescriptor = 3;
constexpr int kDaemonDescriptor = 4;
constexpr int kFirstUnusedDescriptor = 6;

using InheritedFiles = std::array<FileDescriptor, kFirstUnusedDescriptor - kFrontendDescriptor>;

FileDescriptor OpenLockDirectory(const ProxyLock& lock) {
  return FileDescriptor(open(lock.directory.c_str(), O_RDONLY | O_CLOEXEC));
}

struct flock MakeLockRequest(const ProxyLock& lock, int16_t type) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(lock.key >> 2), .l_len = 1};
}

// The result is no target of the dup2 calls in SpawnAndReapProxy.
FileDescriptor DuplicateForProxy(const FileDescriptor& file) {
  return FileDescriptor(fcntl(file.get(), F_DUPFD_CLOEXEC, kFirstUnusedDescriptor));
}

void SpawnAndReapProxy(InheritedFiles files, const ProxyPaths& paths) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (int descriptor = 0; descriptor < kFrontendDescriptor; ++descriptor)
    posix_spawn_file_actions_addopen(&actions, descriptor, "/dev/null", O_RDWR, 0);
  for (int descriptor = kFrontendDescriptor; const FileDescriptor& file : files)
    posix_spawn_file_actions_adddup2(&actions, file.get(), descriptor++);
  posix_spawn_file_actions_addclosefrom_np(&actions, kFirstUnusedDescriptor);
  std::array<std::string, 3> words{kProxyProgramName, paths.prefix, paths.public_socket_path};
  const std::array<char*, 4> arguments{words[0].data(), words[1].data(), words[2].data(), nullptr};
  pid_t process_id = 0;
  const int error_number =
      posix_spawn(&process_id, "/proc/self/exe", &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  files = {};
  if (error_number != 0)
    return spdlog::error("cannot start {}: {}", words[0],
                         absl::ErrnoToStatus(error_number, "posix_spawn").ToString());
  waitpid(process_id, nullptr, 0);
}

}  // namespace

FileDescriptor ProxyLock::Acquire() const {
  FileDescriptor file = OpenLockDirectory(*this);
  const struct flock request = MakeLockRequest(*this, F_RDLCK);
  fcntl(file.get(), F_OFD_SETLK, &request);
  return file;
}

bool ProxyLock::IsHeld() const {
  struct flock request = MakeLockRequest(*this, F_WRLCK);
  return fcntl(OpenLockDirectory(*this).get(), F_OFD_GETLK, &request) == 0 && request.l_type != F_UNLCK;
}

absl::StatusOr<FileDescriptor> StartProxyProcess(const FileDescriptor& frontend_socket,
                                                 const ProxyPaths& paths, const ProxyLock& lock) {
  std::array<int, 2> descriptors{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, descriptors.data()) != 0)
    return absl::ErrnoToStatus(errno, "socketpair");
  FileDescriptor socket(descriptors[0]);
  FileDescriptor proxy_socket(descriptors[1]);
  // If no proxy starts, the session reads this and the end of the stream, and takes the connection over.
  SW_RETURN_IF_ERROR(SendMessage(proxy_socket, MessageType::kProxyIdle, 0, ""));
  InheritedFiles files{DuplicateForProxy(frontend_socket), DuplicateForProxy(proxy_socket),
                       DuplicateForProxy(lock.Acquire())};
  const absl::Status status = std::ranges::all_of(files, &FileDescriptor::IsOpen)
                                  ? TryStartDetachedThread([files = std::move(files), paths]() mutable {
                                      SpawnAndReapProxy(std::move(files), paths);
                                    })
                                  : absl::ResourceExhaustedError("too many open files");
  if (!status.ok()) spdlog::error("cannot start {}: {}", kProxyProgramName, status.ToString());
  return socket;
}

void RunProxyProcess(const char* path_prefix, const char* public_socket_path) {
  prctl(PR_SET_NAME, "vhost-proxy");
  setsid();
  Proxy(FileDescriptor(kFrontendDescriptor), FileDescriptor(kDaemonDescriptor),
        {path_prefix, public_socket_path})
      .Run();
}

}  // namespace sidewinder::vhost_user
