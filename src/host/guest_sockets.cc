#include "host/guest_sockets.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "base/status_macros.h"
#include "host/private_directory.h"

namespace sidewinder {
namespace {

std::optional<std::string> ReadFinalInput(int descriptor) {
  pollfd entry{.fd = descriptor};
  if (poll(&entry, 1, 0) != 1 || (entry.revents & POLLHUP) == 0) return std::nullopt;
  int byte_count = 0;
  ioctl(descriptor, FIONREAD, &byte_count);
  std::string input(byte_count, '\0');
  input.resize(std::max<ssize_t>(recv(descriptor, input.data(), input.size(), MSG_DONTWAIT), 0));
  return input;
}

}  // namespace

GuestSockets::GuestSockets(UringEventLoop& loop, const GuestSocketConfig& config, VolumeId volume_id,
                           const std::string& volume_name, BlockDevice& device)
    : loop_(loop),
      group_id_(config.group_id),
      device_(device),
      nbd_path_(GetVolumeFilePath(config.directory, volume_id, ".nbd")),
      vhost_user_path_(GetVolumeFilePath(config.directory, volume_id, ".vhost")),
      nbd_server_(loop, volume_name, device) {}

absl::Status GuestSockets::Listen(VhostUserOptions options) {
  if (IsListening()) return absl::OkStatus();
  const auto accept_connection = [this](FileDescriptor socket) { AcceptNbdConnection(std::move(socket)); };
  SW_ASSIGN_OR_RETURN(auto nbd_listener,
                      UnixListener::Listen(loop_, nbd_path_, accept_connection, GetPermissions()));
  SW_RETURN_IF_ERROR(SetGroup(nbd_path_));
  options.permissions = GetPermissions();
  SW_ASSIGN_OR_RETURN(auto vhost_user_export,
                      VhostUserExport::Listen(loop_, vhost_user_path_, device_, options));
  SW_RETURN_IF_ERROR(SetGroup(vhost_user_path_));
  nbd_listener_ = std::move(nbd_listener);
  vhost_user_export_ = std::move(vhost_user_export);
  return absl::OkStatus();
}

void GuestSockets::Close() {
  nbd_listener_.reset();
  nbd_server_.CloseConnections();
  vhost_user_export_.reset();
}

void GuestSockets::NotifyResize() {
  if (vhost_user_export_) vhost_user_export_->NotifyResize();
}

bool GuestSockets::HasGuest() {
  nbd_server_.CloseDroppedConnections();
  return HasClient();
}

bool GuestSockets::HasClient() const {
  return IsListening() && (nbd_server_.HasActiveSession() || vhost_user_export_->IsConnected());
}

void GuestSockets::AcceptNbdConnection(FileDescriptor socket) {
  const int descriptor = socket.get();
  nbd_server_.AddConnection(CreateSocketConnection(loop_, std::move(socket)),
                            [descriptor] { return ReadFinalInput(descriptor); });
}

std::filesystem::perms GuestSockets::GetPermissions() const {
  using std::filesystem::perms;
  return UnixListener::kOwnerOnly | (group_id_ ? perms::group_read | perms::group_write : perms::none);
}

absl::Status GuestSockets::SetGroup(const std::filesystem::path& path) const {
  if (!group_id_ || chown(path.c_str(), geteuid(), *group_id_) == 0) return absl::OkStatus();
  return absl::ErrnoToStatus(errno,
                             fmt::format("cannot give {} to socket_group={}", path.string(), *group_id_));
}

}  // namespace sidewinder
