#include "runtime/acceptor.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <system_error>

namespace sidewinder {
namespace {

constexpr int kMaxAcceptsPerIteration = 64;
constexpr Duration kRetryDelay = 200ms;

}  // namespace

Acceptor::Acceptor(UringEventLoop& loop, FileDescriptor listening_socket, Callback callback)
    : listening_socket_(std::move(listening_socket)),
      callback_(std::move(callback)),
      watcher_(loop, listening_socket_.get(), Readiness::kReadable, [this] { AcceptConnections(); }),
      retry_timer_(loop) {
  watcher_.SetEnabled(true);
}

void Acceptor::AcceptConnections() {
  for (int count = 0; count < kMaxAcceptsPerIteration; ++count) {
    FileDescriptor socket(accept4(listening_socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket.IsOpen()) {
      callback_(std::move(socket));
      continue;
    }
    if (errno == EAGAIN || errno == ECONNABORTED) return;
    // After EMFILE the socket stays readable, so retrying at once would spin.
    spdlog::warn("accept: {}", std::system_category().message(errno));
    watcher_.SetEnabled(false);
    return retry_timer_.Start(kRetryDelay, [this] { watcher_.SetEnabled(true); });
  }
}

}  // namespace sidewinder
