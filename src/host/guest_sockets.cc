#include "host/guest_sockets.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <sstream>

#include "base/status_macros.h"
#include "frontend/vhost_user/socket_keeper.h"
#include "host/private_directory.h"
#include "protocol/disk_serial.h"
#include "service/files.h"

namespace sidewinder {
namespace {

// QEMU's NBD client retries at intervals of up to 16 s, and repeats its requests at once.
constexpr Duration kReconnectTimeout = 17s;
constexpr Duration kResendTimeout = 500ms;

std::optional<std::string> ReadFinalInput(int descriptor) {
  pollfd entry{.fd = descriptor};
  if (poll(&entry, 1, 0) != 1 || (entry.revents & POLLHUP) == 0) return std::nullopt;
  int byte_count = 0;
  ioctl(descriptor, FIONREAD, &byte_count);
  std::string input(byte_count, '\0');
  input.resize(std::max<ssize_t>(recv(descriptor, input.data(), input.size(), MSG_DONTWAIT), 0));
  return input;
}

// See SocketKeeper.
std::function<void(GuestHistory::StartPermission)> MakeBlockFileUpdater(const std::filesystem::path& path) {
  using enum GuestHistory::StartPermission;
  return [path, lock = std::make_shared<FileDescriptor>()](GuestHistory::StartPermission permission) {
    permission == kGranted ? unlink(path.c_str())
                           : close(open(path.c_str(), O_CREAT | O_WRONLY | O_CLOEXEC, 0600));
    *lock = permission == kProvisional ? vhost_user::KeeperLock{path}.Acquire() : FileDescriptor();
  };
}

}  // namespace

GuestSockets::GuestSockets(UringEventLoop& loop, const GuestSocketConfig& config,
                           const std::filesystem::path& run_directory, Attachment& attachment)
    : loop_(loop),
      group_id_(config.group_id),
      attachment_(attachment),
      nbd_path_(GetVolumeFilePath(config.directory, attachment.assignment().layout().volume_id(), ".nbd")),
      vhost_user_path_(
          GetVolumeFilePath(config.directory, attachment.assignment().layout().volume_id(), ".vhost")),
      block_path_(GetVolumeFilePath(run_directory, attachment.assignment().layout().volume_id(), ".blocked")),
      outdated_path_(std::filesystem::path(block_path_).replace_extension(".outdated")),
      nbd_server_(loop, attachment.assignment().layout().name(), attachment.device()),
      clients_(run_directory, attachment.assignment().layout().volume_id()) {}

absl::Status GuestSockets::Listen() {
  const pb::Assignment& assignment = attachment_.assignment();
  // This host has missed a takeover, and the volume has returned since.
  if (IsListening() && listen_sequence_ < assignment.min_client_sequence()) Close();
  clients_.RevokeConnectionsBefore(assignment.min_client_sequence());
  // The guest of a migration can write on the peer.
  if (assignment.mode() == pb::ATTACHMENT_MODE_STANDBY) RevokeAbsentClients();
  if (IsListening()) return absl::OkStatus();
  listen_sequence_ = assignment.sequence();
  LoadOutdatedClients();
  reconnect_deadline_ = loop_.GetTime() + kReconnectTimeout;
  nbd_server_.SetWriteFilter([this](uint64_t guest_id) { return !MustAwaitAbsentClient(guest_id); });
  const auto accept_connection = [this](FileDescriptor socket) {
    AdmitClient(std::move(socket), [this](FileDescriptor admitted_socket, uint64_t guest_id,
                                          std::shared_ptr<void> registration) {
      StartNbdSession(std::move(admitted_socket), guest_id, std::move(registration));
    });
  };
  SW_ASSIGN_OR_RETURN(auto nbd_listener,
                      UnixListener::Listen(loop_, nbd_path_, accept_connection, GetPermissions()));
  SW_RETURN_IF_ERROR(SetGroup(nbd_path_));
  const VhostUserOptions options{
      .serial = GetDiskSerial(assignment.layout()),
      .permissions = GetPermissions(),
      .admit_client =
          [this](FileDescriptor socket, VhostUserOptions::SessionStarter start_session) {
            AdmitClient(std::move(socket),
                        [this, start_session = std::move(start_session)](auto... arguments) mutable {
                          StartVhostUserSession(std::move(start_session), std::move(arguments)...);
                        });
          },
      .admit_reconnect =
          [this](uint64_t guest_id) {
            return attachment_.router().guest_history().IsLatestGuest(guest_id) ||
                   !clients_.RefuseUnknownReconnect(guest_id, attachment_.assignment().min_client_sequence());
          },
      .has_held_write = [this] { return attachment_.router().HasWriteAwaitingHandover(); },
      .keeper_key = assignment.layout().volume_id(),
      .list_lost_guests = [this] { return clients_.ListLostProcesses(); },
      .keeper_block_path = block_path_,
      .guest_tracker = &attachment_.router().guest_history()};
  SW_ASSIGN_OR_RETURN(auto vhost_user_export,
                      VhostUserExport::Listen(loop_, vhost_user_path_, attachment_.device(), options));
  SW_RETURN_IF_ERROR(SetGroup(vhost_user_path_));
  // The file is left from a guest that may be incoming. If it ran without its disk, its source would be
  // killed.
  if (access(block_path_.c_str(), F_OK) == 0) {
    for (const uint64_t guest_id : clients_.ListRevokedProcesses()) vhost_user_export->BlockKeeper(guest_id);
  }
  attachment_.router().guest_history().SetKeeperProbe(
      [lock = vhost_user::MakeBlockedLock(block_path_)] { return lock.IsHeld(); });
  attachment_.router().guest_history().SetPermissionObserver(MakeBlockFileUpdater(block_path_));
  nbd_listener_ = std::move(nbd_listener);
  vhost_user_export_ = std::move(vhost_user_export);
  return absl::OkStatus();
}

void GuestSockets::Close() {
  CloseDroppedConnections();
  if (IsListening() && !vhost_user_export_->IsConnected()) unlink(block_path_.c_str());
  // The next attachment knows nothing of this guest's migration.
  const GuestHistory& history = attachment_.router().guest_history();
  if (IsListening() && vhost_user_export_->IsConnected() && !history.MayStart(history.GetLatestGuestId()))
    vhost_user_export_->BlockKeeper(history.GetLatestGuestId());
  clients_.RetainConnections();
  if (IsListening()) StoreOutdatedClients();
  admission_scope_.Reset();
  vhost_user_timer_.Cancel();
  waiting_client_count_ = 0;
  nbd_listener_.reset();
  nbd_server_.CloseConnections();
  vhost_user_export_.reset();
}

void GuestSockets::StoreOutdatedClients() {
  for (const uint64_t process_id : attachment_.router().waiting_writers().ListSupersededProcesses())
    clients_.RevokeProcess(process_id);
  const std::vector<uint64_t> lost_ids = clients_.ListLostProcesses();
  std::string text;
  for (const uint64_t guest_id : attachment_.router().guest_history().ListOutdatedGuests()) {
    if (std::ranges::count(lost_ids, guest_id) > 0) text += fmt::format("{}\n", guest_id);
  }
  if (text.empty()) return;
  if (const absl::Status status = ReplaceFile(outdated_path_, text, {.mode = 0600}); !status.ok())
    spdlog::error(status.ToString());
}

void GuestSockets::LoadOutdatedClients() {
  std::istringstream text(ReadFile(outdated_path_).value_or(""));
  for (uint64_t guest_id = 0; text >> guest_id;)
    attachment_.router().guest_history().AddOutdatedGuest(guest_id);
  unlink(outdated_path_.c_str());
}

void GuestSockets::RevokeAbsentClients() {
  if (const uint64_t sequence = attachment_.assignment().return_sequence())
    clients_.RevokeConnectionsBefore(sequence);
}

void GuestSockets::NotifyResize() {
  if (vhost_user_export_) vhost_user_export_->NotifyResize();
}

void GuestSockets::CloseDroppedConnections() {
  nbd_server_.CloseDroppedConnections();
  if (vhost_user_export_) vhost_user_export_->CloseDroppedConnection();
}

bool GuestSockets::HasFinalRequests() {
  CloseDroppedConnections();
  return nbd_server_.HasFinalRequests();
}

bool GuestSockets::HasGuest() {
  CloseDroppedConnections();
  return HasClient();
}

bool GuestSockets::HasClient() const {
  return IsListening() && (nbd_server_.HasActiveSession() || vhost_user_export_->IsConnected());
}

void GuestSockets::AdmitClient(FileDescriptor socket, VhostUserOptions::SessionStarter start_session) {
  constexpr size_t kMaxWaitingClientCount = 2 * NbdServer::kMaxConnectionCount;
  if (waiting_client_count_ == kMaxWaitingClientCount) return;
  ++waiting_client_count_;
  attachment_.router().SynchronizeWithPeer(admission_scope_.Bind(
      [this, socket = std::move(socket), start_session = std::move(start_session)]() mutable {
        --waiting_client_count_;
        attachment_.CancelAbandonedRequests();
        const pb::Assignment& assignment = attachment_.assignment();
        const ProcessIdentity process = GetPeerProcess(socket.get());
        if (clients_.RefuseIfRevoked(process)) {
          return spdlog::warn(
              "volume={}: refusing pid={} until it restarts: another guest may have written since it "
              "connected",
              assignment.layout().name(), process.process_id);
        }
        if (loop_.GetTime() < reconnect_deadline_ && !clients_.IsNewProcess(process.Encode()))
          resend_deadline_ = loop_.GetTime() + kResendTimeout;
        start_session(std::move(socket), process.Encode(),
                      clients_.AddConnection(process, assignment.sequence()));
      }));
}

bool GuestSockets::MustAwaitAbsentClient(uint64_t guest_id) {
  // In a migration, the peer must learn of a write when it arrives.
  if (loop_.GetTime() >= std::max(reconnect_deadline_, resend_deadline_) ||
      !attachment_.assignment().peer_host().empty() || !clients_.IsNewProcess(guest_id))
    return false;
  // A write revokes the clients before `return_sequence`. A paused vhost-user VM only looks absent.
  if (!clients_.HasAbsentProcess(attachment_.assignment().return_sequence()) ||
      (vhost_user_export_ && vhost_user_export_->IsConnected()))
    return loop_.GetTime() < resend_deadline_;
  if (!std::exchange(has_logged_wait_, true)) {
    spdlog::warn(
        "volume={}: a new client waits up to {} s for a process that has lost its connection, and may repeat "
        "a write",
        attachment_.assignment().layout().name(), kReconnectTimeout / 1s);
  }
  return true;
}

void GuestSockets::StartVhostUserSession(VhostUserOptions::SessionStarter start_session,
                                         FileDescriptor socket, uint64_t guest_id,
                                         std::shared_ptr<void> registration) {
  constexpr Duration kPollInterval = 20ms;
  if (!MustAwaitAbsentClient(guest_id))
    return start_session(std::move(socket), guest_id, std::move(registration));
  // This closes the connection of a front end that waits already.
  vhost_user_timer_.Start(
      kPollInterval, [this, start_session = std::move(start_session), socket = std::move(socket), guest_id,
                      registration = std::move(registration)]() mutable {
        StartVhostUserSession(std::move(start_session), std::move(socket), guest_id, std::move(registration));
      });
}

void GuestSockets::StartNbdSession(FileDescriptor socket, uint64_t guest_id,
                                   std::shared_ptr<void> registration) {
  const int descriptor = socket.get();
  nbd_server_.AddConnection(
      CreateSocketConnection(loop_, std::move(socket)),
      [descriptor, registration = std::move(registration)] { return ReadFinalInput(descriptor); }, guest_id);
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
