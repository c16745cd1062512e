#include "host/guest_sockets.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <sstream>

#include "base/status_macros.h"
#include "host/private_directory.h"
#include "protocol/disk_serial.h"
#include "protocol/export_volume.h"
#include "service/files.h"

namespace sidewinder {
namespace {

bool HasHungUp(int descriptor, bool includes_half_close = false) {
  pollfd entry{.fd = descriptor, .events = static_cast<int16_t>(includes_half_close ? POLLRDHUP : 0)};
  return poll(&entry, 1, 0) == 1 && (entry.revents & (POLLHUP | POLLRDHUP)) != 0;
}

std::optional<std::string> ReadFinalInput(int descriptor, bool includes_half_close) {
  if (!HasHungUp(descriptor, includes_half_close)) return std::nullopt;
  int byte_count = 0;
  ioctl(descriptor, FIONREAD, &byte_count);
  std::string input(byte_count, '\0');
  input.resize(std::max<ssize_t>(recv(descriptor, input.data(), input.size(), MSG_DONTWAIT), 0));
  return input;
}

}  // namespace

GuestSockets::GuestSockets(UringEventLoop& loop, const GuestSocketConfig& config,
                           const std::filesystem::path& run_directory, DeviceDirectory& devices,
                           CallPool& process_readers, Attachment& attachment)
    : loop_(loop),
      group_id_(config.group_id),
      process_readers_(process_readers),
      attachment_(attachment),
      nbd_path_(GetVolumeFilePath(config.directory, attachment.assignment().layout().volume_id(), ".nbd")),
      vhost_user_path_(
          GetVolumeFilePath(config.directory, attachment.assignment().layout().volume_id(), ".vhost")),
      run_path_prefix_(GetVolumeFilePath(run_directory, attachment.assignment().layout().volume_id(), "")),
      outdated_path_(run_path_prefix_.string() + ".outdated"),
      clients_(run_directory, attachment.assignment().layout().volume_id()),
      write_fence_(loop, attachment, clients_),
      export_device_(loop, attachment.device(), attachment.assignment().layout().export_source()),
      guest_device_(IsExportVolumeName(attachment.assignment().layout().name())
                        ? static_cast<BlockDevice&>(export_device_)
                        : write_fence_),
      nbd_server_(loop, attachment.assignment().layout().name(), guest_device_),
      device_(loop, devices, attachment, *this) {
  nbd_server_.SetLossHandler([this](uint64_t guest_id) { clients_.RecordLostConnection(guest_id); });
  nbd_server_.SetKernelDisconnectHandler([this] { device_.Revoke(); });
  nbd_server_.SetDiscardHandler(
      [this](const absl::Status& status) { attachment_.RecordDiscardedWrites(1, status.ToString()); });
}

absl::Status GuestSockets::Listen() {
  const pb::Assignment& assignment = attachment_.assignment();
  if (guest_device_.GetSize() == 0 && guest_device_.IsReadOnly())
    return absl::FailedPreconditionError(
        "a restore of etcd has lost the export's source; export the snapshot again");
  // This host has missed a takeover, and the volume has returned since.
  if (IsListening() && listen_sequence_ < assignment.min_client_sequence()) Close();
  SW_RETURN_IF_ERROR(clients_.SynchronizeFile());
  clients_.RevokeConnectionsBefore(assignment.min_client_sequence());
  // The guest of a migration can write on the peer.
  if (assignment.mode() == pb::ATTACHMENT_MODE_STANDBY)
    clients_.RevokeConnectionsBefore(assignment.return_sequence());
  device_.Update();
  ReplaceSupersededDevice();
  if (IsListening()) return absl::OkStatus();
  listen_sequence_ = assignment.sequence();
  LoadOutdatedClients();
  const auto accept_connection = [this](FileDescriptor socket) {
    AdmitClient(
        std::move(socket), /*is_vhost_user=*/false,
        [this](FileDescriptor admitted_socket, uint64_t guest_id, std::shared_ptr<void> registration) {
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
            AdmitClient(std::move(socket), /*is_vhost_user=*/true,
                        [this, start_session = std::move(start_session)](auto... arguments) mutable {
                          StartVhostUserSession(std::move(start_session), std::move(arguments)...);
                        });
          },
      .has_held_write = [this] { return attachment_.router().HasWriteAwaitingHandover(); },
      .proxy_path_prefix = run_path_prefix_,
      .proxy_lock_key = assignment.layout().volume_id(),
      .list_lost_guests = [this] { return clients_.ListLostProcesses(); },
      .guest_tracker = &attachment_.router().guest_history()};
  SW_ASSIGN_OR_RETURN(auto vhost_user_export,
                      VhostUserExport::Listen(loop_, vhost_user_path_, guest_device_, options));
  SW_RETURN_IF_ERROR(SetGroup(vhost_user_path_));
  nbd_listener_ = std::move(nbd_listener);
  vhost_user_export_ = std::move(vhost_user_export);
  return absl::OkStatus();
}

void GuestSockets::Close() {
  device_.Unmap();
  CloseHalfClosedConnections();
  CloseDroppedConnections();
  clients_.RetainConnections();
  // The next attachment knows nothing of this guest's migration. Once revoked, its proxy never starts it.
  const GuestHistory& history = attachment_.router().guest_history();
  if (IsListening() && history.HasUnverifiedGuest()) clients_.RevokeProcess(history.GetLatestGuestId());
  if (IsListening()) StoreOutdatedClients();
  admission_scope_.Reset();
  waiting_client_count_ = waiting_vm_count_ = 0;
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

void GuestSockets::ReplaceSupersededDevice() {
  const std::optional<uint64_t> guest_id = device_.GetGuestId();
  if (guest_id &&
      std::ranges::count(attachment_.router().waiting_writers().ListSupersededProcesses(), *guest_id) > 0)
    device_.Revoke();
}

void GuestSockets::NotifyResize() {
  if (vhost_user_export_) vhost_user_export_->NotifyResize();
  if (IsListening()) device_.Update();
}

void GuestSockets::CloseHalfClosedConnections() {
  is_reading_half_closed_sockets_ = true;
  nbd_server_.CloseDroppedConnectionsWithUnreadInput();
  is_reading_half_closed_sockets_ = false;
}

void GuestSockets::CloseDroppedConnections() {
  nbd_server_.CloseDroppedConnections();
  if (vhost_user_export_) vhost_user_export_->CloseDroppedConnection();
}

bool GuestSockets::HasFinalRequests() {
  CloseDroppedConnections();
  return nbd_server_.HasFinalRequests();
}

ConnectionState GuestSockets::GetConnectionState(BlockDevice::ClientId client) const {
  const nbd::Session* const session = nbd_server_.FindSession(client);
  if (session != nullptr && session->IsClosed())
    return session->HasFinalRequests() ? ConnectionState::kFinal : ConnectionState::kAbandoned;
  const bool is_open = session != nullptr || (vhost_user_export_ && vhost_user_export_->IsConnected());
  return is_open ? ConnectionState::kOpen : ConnectionState::kAbandoned;
}

bool GuestSockets::HasGuest() {
  CloseDroppedConnections();
  return HasClient();
}

bool GuestSockets::HasClient() const {
  return IsListening() && (nbd_server_.HasActiveSession() || vhost_user_export_->IsConnected());
}

void GuestSockets::AdmitClient(FileDescriptor socket, bool is_vhost_user,
                               VhostUserOptions::SessionStarter start_session) {
  constexpr size_t kMaxWaitingClientCount = 2 * NbdServer::kMaxConnectionCount;
  const ProcessIdentity process = GetPeerProcess(socket.get());
  if (waiting_client_count_ == kMaxWaitingClientCount ||
      !guest_access_.AdmitProcess(process, attachment_.assignment().layout()))
    return;
  ++waiting_client_count_;
  auto handle_kind = [this, is_vhost_user,
                      client = WaitingClient{std::move(socket), std::move(start_session), process}](
                         const absl::StatusOr<ClientKind>& kind) mutable {
    if (!kind.ok()) return RefuseClient(kind.status());
    // The next session repeats the requests of any vhost-user client.
    client.kind = *kind == ClientKind::kTool && is_vhost_user ? ClientKind::kReplayingTool : *kind;
    client.is_new_vm = IsVm(client.kind) && !clients_.HasRecord(client.process);
    if (client.is_new_vm) ++waiting_vm_count_;
    AdmitAfterExchange(std::move(client));
  };
  const ClientKind recorded_kind = clients_.GetClientKind(process.Encode());
  if (recorded_kind != ClientKind::kUnknown) return handle_kind(recorded_kind);
  process_readers_.StartCall(
      loop_, [process, name = nbd_path_.stem().string()] { return ReadClientKind(process, name); },
      admission_scope_.Bind(std::move(handle_kind)));
}

void GuestSockets::AdmitAfterExchange(WaitingClient client) {
  constexpr int kMaxExchangeCount = 3;
  attachment_.router().SynchronizeWithPeer(
      admission_scope_.Bind([this, client = std::move(client)]() mutable {
        CloseConnectionsWithoutPermit();
        attachment_.CancelAbandonedRequests();
        const pb::Assignment& assignment = attachment_.assignment();
        if (!clients_.HasRecord(client.process)) attachment_.router().ForgetVm(client.process.Encode());
        auto registration =
            clients_.AddConnection(client.process, {.kind = client.kind,
                                                    .sequence = assignment.sequence(),
                                                    .return_sequence = assignment.return_sequence(),
                                                    .peer_vm_state = attachment_.router().GetPeerVmState()});
        if (absl::IsUnavailable(registration.status()) && ++client.exchange_count < kMaxExchangeCount)
          return AdmitAfterExchange(std::move(client));
        if (client.is_new_vm) --waiting_vm_count_;
        if (!registration.ok()) return RefuseClient(registration.status());
        --waiting_client_count_;
        client.start_session(std::move(client.socket), client.process.Encode(), *std::move(registration));
      }));
}

void GuestSockets::RefuseClient(const absl::Status& reason) {
  --waiting_client_count_;
  spdlog::warn("volume={}: {}", attachment_.assignment().layout().name(), std::string(reason.message()));
}

void GuestSockets::CloseConnectionsWithoutPermit() {
  for (const uint64_t guest_id : guest_access_.ListGuestsWithoutPermit()) {
    nbd_server_.CloseProcessConnections(guest_id);
    vhost_user_export_->CloseProcessConnection(guest_id);
  }
}

void GuestSockets::StartVhostUserSession(VhostUserOptions::SessionStarter start_session,
                                         FileDescriptor socket, uint64_t guest_id,
                                         std::shared_ptr<void> registration) {
  // The export may refuse or end the connection. Its client then reconnects, so it must keep a record.
  const auto socket_copy = std::make_shared<FileDescriptor>(fcntl(socket.get(), F_DUPFD_CLOEXEC, 0));
  std::shared_ptr<void> session_registration(
      nullptr, admission_scope_.Bind([this, guest_id, socket_copy, registration](void*) {
        if (!HasHungUp(socket_copy->get())) clients_.RecordLostConnection(guest_id);
        *socket_copy = {};
      }));
  start_session(std::move(socket), guest_id, session_registration);
  if (session_registration.use_count() > 1) write_fence_.SetDefaultProcess(guest_id);
}

void GuestSockets::StartDeviceSession(FileDescriptor socket, uint64_t guest_id,
                                      std::shared_ptr<void> registration) {
  attachment_.router().SynchronizeWithPeer(admission_scope_.Bind(
      [this, socket = std::move(socket), guest_id, registration = std::move(registration)]() mutable {
        if (device_.GetGuestId() != guest_id) return;
        attachment_.CancelAbandonedRequests();
        StartNbdSession(std::move(socket), guest_id, std::move(registration), nbd::PeerKind::kKernel);
      }));
}

void GuestSockets::StartNbdSession(FileDescriptor socket, uint64_t guest_id,
                                   std::shared_ptr<void> registration, nbd::PeerKind peer_kind) {
  const int descriptor = socket.get();
  nbd_server_.AddConnection(
      CreateSocketConnection(loop_, std::move(socket)),
      [this, descriptor, registration = std::move(registration)] {
        return ReadFinalInput(descriptor, is_reading_half_closed_sockets_);
      },
      guest_id, peer_kind);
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
