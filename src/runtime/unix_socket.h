#pragma once

#include <filesystem>
#include <memory>

#include "base/network.h"
#include "runtime/file_descriptor.h"
#include "runtime/socket_connection.h"
#include "runtime/uring_event_loop.h"

namespace sidewinder {

class Acceptor;

// Accepts connections on a Unix stream socket. Belongs to one event loop.
class UnixListener {
 public:
  // Receives a non-blocking socket; see CreateSocketConnection. Must not destroy the listener.
  using AcceptCallback = absl::AnyInvocable<void(FileDescriptor socket)>;

  static constexpr auto kOwnerOnly = std::filesystem::perms::owner_read | std::filesystem::perms::owner_write;

  // Replaces a socket file at `path`, so the caller must own the directory. Refuses any other kind of file.
  static absl::StatusOr<std::unique_ptr<UnixListener>> Listen(
      UringEventLoop& loop, const std::filesystem::path& path, AcceptCallback callback,
      std::filesystem::perms permissions = kOwnerOnly);
  // Removes the socket file.
  ~UnixListener();

 private:
  UnixListener(std::filesystem::path path, std::unique_ptr<Acceptor> acceptor);

  const std::filesystem::path path_;
  const std::unique_ptr<Acceptor> acceptor_;
};

// Returns a connected non-blocking socket.
absl::StatusOr<FileDescriptor> ConnectUnixSocket(const std::filesystem::path& path);

}  // namespace sidewinder
