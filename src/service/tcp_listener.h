#pragma once

#include <functional>
#include <thread>

#include "runtime/file_descriptor.h"

namespace sidewinder {

// Accepts connections on its own thread until it is destroyed, and retries after every error. gRPC 1.51's own
// listener stops for good when the process has no free file descriptor.
class TcpListener {
 public:
  // Owns `socket`, which is non-blocking.
  using ConnectionHandler = std::function<void(int socket)>;

  TcpListener(FileDescriptor listening_socket, ConnectionHandler handle_connection);

 private:
  void AcceptConnections(const std::stop_token& stop_token) const;

  const FileDescriptor listening_socket_;
  const ConnectionHandler handle_connection_;
  std::jthread thread_;
};

}  // namespace sidewinder
