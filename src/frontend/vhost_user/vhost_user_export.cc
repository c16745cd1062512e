#include "frontend/vhost_user/vhost_user_export.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "base/status_macros.h"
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
    socket_directory_ = socket_path.parent_path();
    SW_ASSIGN_OR_RETURN(
        listener_, UnixListener::Listen(loop_, socket_path,
                                        std::bind_front(&ListeningExport::AcceptClient, this), permissions));
    return absl::OkStatus();
  }

  void NotifyResize() override {
    if (session_) session_->ReportSizeChange();
  }

  bool IsConnected() const override {
    const auto has_keeper = [this](uint64_t guest_id) { return GetKeeperLock(guest_id).IsHeld(); };
    return session_ || std::ranges::any_of(options_.list_lost_guests(), has_keeper);
  }

  void BlockKeeper(uint64_t guest_id) override {
    if (!session_ && !GetKeeperLock(guest_id).IsHeld()) return;
    const std::string path = GetPermanentBlockPath(options_.keeper_block_path, GetKeeperLock(guest_id));
    close(open(path.c_str(), O_CREAT | O_WRONLY | O_CLOEXEC, 0600));
  }

  void CloseDroppedConnection() override {
    if (session_ && session_->HasPeerClosed()) EndSession();
  }

 private:
  vhost_user::KeeperLock GetKeeperLock(uint64_t guest_id) const {
    return {socket_directory_, options_.keeper_key.value_or(0) + (guest_id << 2)};
  }

  void AcceptClient(FileDescriptor socket) {
    options_.admit_client(std::move(socket), std::bind_front(&ListeningExport::StartSession, this));
  }

  void StartSession(FileDescriptor socket, uint64_t guest_id, std::shared_ptr<void> registration) {
    CloseDroppedConnection();
    if (IsConnected()) return spdlog::warn("{} refused a second front end", name_);
    registration_ = std::move(registration);
    GuestTracker& tracker = options_.guest_tracker != nullptr ? *options_.guest_tracker : default_tracker_;
    session_.emplace(loop_, device_, tracker, guest_id, std::move(socket), name_, [this] { EndSession(); });
    session_->SetHeldWriteProbe(options_.has_held_write);
    if (options_.keeper_key)
      session_->EnableSocketKeeper(GetKeeperLock(guest_id), options_.keeper_block_path);
  }

  void EndSession() {
    session_.reset();
    registration_.reset();
    device_.CancelHeldRequests();
  }

  UringEventLoop& loop_;
  const std::string name_;
  const VhostUserOptions options_;
  vhost_user::VirtioBlockDevice device_;
  GuestTracker default_tracker_;
  std::filesystem::path socket_directory_;
  std::shared_ptr<void> registration_;
  std::optional<vhost_user::Session> session_;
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
