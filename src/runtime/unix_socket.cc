#include "runtime/unix_socket.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include "base/status_macros.h"
#include "runtime/acceptor.h"

namespace sidewinder {
namespace {

// Creates a socket and applies `attach`, which is bind or connect, to it.
absl::StatusOr<FileDescriptor> OpenUnixSocket(const std::filesystem::path& path,
                                              int (*attach)(int, const sockaddr*, socklen_t)) {
  sockaddr_un address{.sun_family = AF_UNIX};
  constexpr size_t kMaxPathLength = sizeof(address.sun_path) - 1;
  if (path.empty() || path.native().size() > kMaxPathLength) {
    return absl::InvalidArgumentError(fmt::format("socket path={} has {} bytes, expected 1 to {}",
                                                  path.string(), path.native().size(), kMaxPathLength));
  }
  path.native().copy(address.sun_path, kMaxPathLength);
  FileDescriptor descriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.IsOpen() ||
      attach(descriptor.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0)
    return absl::ErrnoToStatus(errno, "cannot open socket path=" + path.string());
  return descriptor;
}

}  // namespace

absl::StatusOr<std::unique_ptr<UnixListener>> UnixListener::Listen(UringEventLoop& loop,
                                                                   const std::filesystem::path& path,
                                                                   AcceptCallback callback,
                                                                   std::filesystem::perms permissions) {
  if (std::error_code error; std::filesystem::is_socket(path, error)) unlink(path.c_str());
  SW_ASSIGN_OR_RETURN(FileDescriptor socket, OpenUnixSocket(path, bind));
  // No peer can connect before listen, so the umask's permissions are never usable.
  if (chmod(path.c_str(), static_cast<mode_t>(permissions)) != 0 || listen(socket.get(), SOMAXCONN) != 0)
    return absl::ErrnoToStatus(errno, "cannot listen on socket path=" + path.string());
  return std::unique_ptr<UnixListener>(
      new UnixListener(path, std::make_unique<Acceptor>(loop, std::move(socket), std::move(callback))));
}

UnixListener::UnixListener(std::filesystem::path path, std::unique_ptr<Acceptor> acceptor)
    : path_(std::move(path)), acceptor_(std::move(acceptor)) {}

UnixListener::~UnixListener() { unlink(path_.c_str()); }

absl::StatusOr<FileDescriptor> ConnectUnixSocket(const std::filesystem::path& path) {
  return OpenUnixSocket(path, connect);
}

}  // namespace sidewinder
