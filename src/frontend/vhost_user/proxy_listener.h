#pragma once

#include <functional>
#include <list>

#include "base/guest_tracker.h"
#include "frontend/vhost_user/message.h"
#include "frontend/vhost_user/proxy_protocol.h"
#include "runtime/descriptor_watcher.h"
#include "runtime/unix_socket.h"

namespace sidewinder::vhost_user {

// Accepts the proxies of earlier daemons and attachments on one volume's private socket.
class ProxyListener {
 public:
  // Must not destroy the listener. If it closes `proxy_socket`, the proxy retries after a second.
  using AcceptCallback = std::function<void(FileDescriptor frontend_socket, FileDescriptor proxy_socket)>;

  ProxyListener(UringEventLoop& loop, const ProxyPaths& paths, GuestTracker& tracker,
                AcceptCallback callback);

  absl::Status Listen();

 private:
  struct PendingProxy {
    FileDescriptor socket;
    MessageReader reader;
    std::optional<DescriptorWatcher> watcher;
  };

  void AcceptProxy(FileDescriptor socket);
  void ReadFrontendSocket(std::list<PendingProxy>::iterator proxy);
  void ConsumeLogEndFile();

  UringEventLoop& loop_;
  const std::filesystem::path log_end_path_;
  const ShortSocketPath socket_path_;
  GuestTracker& tracker_;
  const AcceptCallback callback_;
  std::list<PendingProxy> pending_proxies_;
  std::unique_ptr<UnixListener> listener_;
};

}  // namespace sidewinder::vhost_user
