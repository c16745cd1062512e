#include "frontend/vhost_user/vhost_user_export.h"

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
        device_(loop, device, options.serial, options.is_owner, [this] {
          if (session_) session_->ResumeQueues();
        }) {}

  absl::Status StartListening(const std::filesystem::path& socket_path, std::filesystem::perms permissions) {
    SW_ASSIGN_OR_RETURN(
        listener_, UnixListener::Listen(loop_, socket_path,
                                        std::bind_front(&ListeningExport::StartSession, this), permissions));
    return absl::OkStatus();
  }

  void NotifyResize() override {
    if (session_) session_->ReportSizeChange();
  }

  bool IsConnected() const override { return session_.has_value(); }

 private:
  void StartSession(FileDescriptor socket) {
    if (session_ && !session_->HasPeerClosed()) return spdlog::warn("{} refused a second front end", name_);
    session_.emplace(loop_, device_, std::move(socket), name_, [this] { session_.reset(); });
  }

  UringEventLoop& loop_;
  const std::string name_;
  vhost_user::VirtioBlockDevice device_;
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
