#include "frontend/vhost_user/vhost_user_export.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "base/status_macros.h"
#include "frontend/vhost_user/proxy_listener.h"
#include "frontend/vhost_user/proxy_process.h"
#include "frontend/vhost_user/session.h"

namespace sidewinder {
namespace {

class ListeningExport final : public VhostUserExport {
 public:
  ListeningExport(UringEventLoop& loop, BlockDevice& device, const VhostUserOptions& options)
      : loop_(loop),
        name_("vhost-user disk=" + options.serial),
        options_(options),
        device_(loop, device, options.serial, [this] {
          if (session_) session_->ResumeQueues();
        }) {}
  ~ListeningExport() override { EndSession(); }

  absl::Status StartListening(const std::filesystem::path& socket_path, std::filesystem::perms permissions) {
    proxy_paths_ = {options_.proxy_path_prefix.value_or(""), socket_path};
    if (options_.proxy_path_prefix) {
      proxy_listener_.emplace(loop_, proxy_paths_, GetTracker(),
                              std::bind_front(&ListeningExport::AcceptProxy, this));
      SW_RETURN_IF_ERROR(proxy_listener_->Listen());
    }
    SW_ASSIGN_OR_RETURN(
        listener_, UnixListener::Listen(loop_, socket_path,
                                        std::bind_front(&ListeningExport::AcceptClient, this), permissions));
    return absl::OkStatus();
  }

  void NotifyResize() override {
    if (session_) session_->ReportSizeChange();
  }

  bool IsConnected() const override {
    const auto has_proxy = [this](uint64_t guest_id) { return GetProxyLock(guest_id).IsHeld(); };
    return session_ || std::ranges::any_of(options_.list_lost_guests(), has_proxy);
  }

  void CloseDroppedConnection() override {
    if (session_ && session_->HasPeerClosed()) EndSession();
  }

  void CloseProcessConnection(uint64_t guest_id) override {
    if (session_ && session_guest_id_ == guest_id) CloseConnection();
  }

 private:
  vhost_user::ProxyLock GetProxyLock(uint64_t guest_id) const {
    return {proxy_paths_.public_socket_path.parent_path(), options_.proxy_lock_key + (guest_id << 2)};
  }

  GuestTracker& GetTracker() {
    return options_.guest_tracker != nullptr ? *options_.guest_tracker : default_tracker_;
  }

  void AcceptClient(FileDescriptor socket) {
    options_.admit_client(std::move(socket), std::bind_front(&ListeningExport::StartConnection, this));
  }

  void AcceptProxy(FileDescriptor frontend_socket, FileDescriptor proxy_socket) {
    options_.admit_client(std::move(frontend_socket), [this, proxy_socket = std::move(proxy_socket)](
                                                          FileDescriptor socket, uint64_t guest_id,
                                                          std::shared_ptr<void> registration) mutable {
      CloseDroppedConnection();
      if (session_) return LogSecondFrontend();
      StartSession(std::move(socket), std::move(proxy_socket), guest_id, std::move(registration));
    });
  }

  void StartConnection(FileDescriptor socket, uint64_t guest_id, std::shared_ptr<void> registration) {
    CloseDroppedConnection();
    if (IsConnected()) return LogSecondFrontend();
    if (!options_.proxy_path_prefix)
      return StartSession(std::move(socket), {}, guest_id, std::move(registration));
    if (vhost_user::HasEvent(socket, POLLRDHUP)) return;
    absl::StatusOr<FileDescriptor> proxy_socket =
        StartProxyProcess(socket, proxy_paths_, GetProxyLock(guest_id));
    if (!proxy_socket.ok())
      return spdlog::error("{} cannot start a proxy: {}", name_, proxy_socket.status().ToString());
    StartSession(std::move(socket), *std::move(proxy_socket), guest_id, std::move(registration));
  }

  void LogSecondFrontend() const { spdlog::warn("{} refused a second front end", name_); }

  // `proxy_socket` is closed if the connection has no proxy.
  void StartSession(FileDescriptor frontend_socket, FileDescriptor proxy_socket, uint64_t guest_id,
                    std::shared_ptr<void> registration) {
    registration_ = std::move(registration);
    session_guest_id_ = guest_id;
    const bool has_proxy = proxy_socket.IsOpen();
    session_.emplace(loop_, device_, GetTracker(), guest_id,
                     std::move(has_proxy ? proxy_socket : frontend_socket), name_,
                     [this] { CloseConnection(); });
    session_->SetHeldWriteProbe(options_.has_held_write);
    proxied_socket_ = std::move(frontend_socket);
    if (has_proxy) session_->SetProxiedSocket(proxied_socket_);
  }

  // Unlike EndSession, it also ends the connection for its proxy.
  void CloseConnection() {
    const FileDescriptor socket(fcntl(proxied_socket_.get(), F_DUPFD_CLOEXEC, 0));
    EndSession();
    shutdown(socket.get(), SHUT_RDWR);
  }

  void EndSession() {
    session_.reset();
    registration_.reset();
    proxied_socket_ = {};
    device_.CancelHeldRequests();
  }

  UringEventLoop& loop_;
  const std::string name_;
  const VhostUserOptions options_;
  vhost_user::VirtioBlockDevice device_;
  GuestTracker default_tracker_;
  vhost_user::ProxyPaths proxy_paths_;
  FileDescriptor proxied_socket_;  // The front end's, if the session has started with a proxy.
  std::shared_ptr<void> registration_;
  uint64_t session_guest_id_ = 0;
  std::optional<vhost_user::Session> session_;
  std::optional<vhost_user::ProxyListener> proxy_listener_;  // Outlives `listener_`; see Proxy.
  std::unique_ptr<UnixListener> listener_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<VhostUserExport>> VhostUserExport::Listen(
    UringEventLoop& loop, const std::filesystem::path& socket_path, BlockDevice& device,
    const VhostUserOptions& options) {
  auto listening_export = std::make_unique<ListeningExport>(loop, device, options);
  SW_RETURN_IF_ERROR(listening_export->StartListening(socket_path, options.permissions));
  return listening_export;
}

}  // namespace sidewinder
