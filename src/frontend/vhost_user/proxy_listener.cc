#include "frontend/vhost_user/proxy_listener.h"

#include <fstream>

#include "base/status_macros.h"

namespace sidewinder::vhost_user {

ProxyListener::ProxyListener(UringEventLoop& loop, const ProxyPaths& paths, GuestTracker& tracker,
                             AcceptCallback callback)
    : loop_(loop),
      log_end_path_(paths.GetLogEndPath()),
      socket_path_(paths.GetPrivateSocketPath()),
      tracker_(tracker),
      callback_(std::move(callback)) {}

absl::Status ProxyListener::Listen() {
  SW_ASSIGN_OR_RETURN(listener_, UnixListener::Listen(loop_, socket_path_.path(),
                                                      std::bind_front(&ProxyListener::AcceptProxy, this)));
  ConsumeLogEndFile();
  return absl::OkStatus();
}

void ProxyListener::AcceptProxy(FileDescriptor socket) {
  ConsumeLogEndFile();
  const auto proxy = pending_proxies_.emplace(pending_proxies_.end());
  proxy->socket = std::move(socket);
  proxy->watcher.emplace(loop_, proxy->socket.get(), Readiness::kReadable,
                         [this, proxy] { ReadFrontendSocket(proxy); });
  proxy->watcher->SetEnabled(true);
}

void ProxyListener::ReadFrontendSocket(std::list<PendingProxy>::iterator proxy) {
  absl::StatusOr<std::optional<Message>> message = proxy->reader.ReadMessage(proxy->socket);
  if (message.ok() && !message->has_value()) return;
  FileDescriptor proxy_socket = std::move(proxy->socket);
  pending_proxies_.erase(proxy);
  if (!message.ok() || (*message)->type != MessageType::kProxyConnect) return;
  if (absl::StatusOr<FileDescriptor> frontend_socket = (*message)->TakeDescriptor(); frontend_socket.ok())
    callback_(*std::move(frontend_socket), std::move(proxy_socket));
}

void ProxyListener::ConsumeLogEndFile() {
  uint64_t connection_id = 0;
  // An empty file is still being written, and its proxy connects afterwards.
  if (!(std::ifstream(log_end_path_) >> connection_id)) return;
  tracker_.RecordProxyLogEnd(connection_id);
  unlink(log_end_path_.c_str());
}

}  // namespace sidewinder::vhost_user
