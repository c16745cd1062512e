#include "service/tcp_listener.h"

#include <poll.h>
#include <sys/socket.h>

#include "base/time.h"

namespace sidewinder {
namespace {

constexpr Duration kAcceptRetryInterval = 10ms;

}  // namespace

TcpListener::TcpListener(FileDescriptor listening_socket, ConnectionHandler handle_connection)
    : listening_socket_(std::move(listening_socket)),
      handle_connection_(std::move(handle_connection)),
      thread_([this](const std::stop_token& stop_token) { AcceptConnections(stop_token); }) {}

void TcpListener::AcceptConnections(const std::stop_token& stop_token) const {
  const std::stop_callback end_poll(stop_token, [this] { shutdown(listening_socket_.get(), SHUT_RDWR); });
  while (!stop_token.stop_requested()) {
    pollfd request{.fd = listening_socket_.get(), .events = POLLIN};
    poll(&request, 1, /*timeout=*/-1);
    const int socket = accept4(listening_socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
    if (socket >= 0) {
      handle_connection_(socket);
    } else {
      std::this_thread::sleep_for(kAcceptRetryInterval);
    }
  }
}

}  // namespace sidewinder
