#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <optional>

#include "attachment/attachment.h"
#include "frontend/nbd/nbd_server.h"
#include "frontend/vhost_user/vhost_user_export.h"
#include "host/client_registry.h"
#include "host/device_mapping.h"
#include "host/export_device.h"
#include "host/guest_access.h"
#include "host/write_fence.h"
#include "runtime/unix_socket.h"

namespace sidewinder {

// sun_path holds 107 bytes, and "/<16 digits>.vhost" takes 23.
inline constexpr size_t kMaxSocketDirectoryLength = 84;

struct GuestSocketConfig {
  std::filesystem::path directory;
  std::optional<gid_t> group_id;  // May connect, in addition to the daemon's user.
};

// The front ends of one volume. While requests are outstanding, destroy it only together with `attachment`.
class GuestSockets final : private DeviceMapping::Owner {
 public:
  GuestSockets(UringEventLoop& loop, const GuestSocketConfig& config,
               const std::filesystem::path& run_directory, DeviceDirectory& devices,
               CallPool& process_readers, Attachment& attachment);
  ~GuestSockets() override { clients_.RetainConnections(); }

  // Both are idempotent. Close also ends the connections, and unmaps the kernel device.
  absl::Status Listen();
  void Close();

  // See ClientRegistry::RevokeProcess and DeviceMapping::Revoke.
  void RevokeProcess(uint64_t guest_id) {
    guest_id == device_.GetGuestId() ? device_.Revoke() : clients_.RevokeProcess(guest_id);
  }

  // A superseded process may write again once it has disconnected, which a device never does.
  void ReplaceSupersededDevice();

  // Tells a vhost-user guest and the kernel. NBD has no such message, and reports the size to new
  // connections.
  void NotifyResize();

  bool HasClient() const;
  // The same, but first closes the connections of clients that have hung up.
  bool HasGuest();
  bool HasFinalRequests();
  // Precedes a detach or a stop. Submits the unread writes before NBD_CMD_DISC of clients that await the
  // close.
  void CloseHalfClosedConnections();
  size_t CountFinalWrites() const { return nbd_server_.CountFinalWrites(); }
  ConnectionState GetConnectionState(BlockDevice::ClientId client) const;
  // Also counts a VM from before a detach, which may still reconnect, and a new one that awaits its exchange.
  // So of two VMs that connect to both hosts at once, at least one is refused.
  bool HasVm() const {
    return waiting_vm_count_ > 0 || clients_.FindCurrentVm(/*return_sequence=*/0).has_value();
  }
  std::vector<uint32_t> ListRefusedProcesses() const { return clients_.ListRefusedProcesses(); }
  bool HasLostClient() const { return clients_.HasLostClient(); }
  bool IsListening() const { return nbd_listener_ != nullptr; }
  const std::filesystem::path& nbd_path() const { return nbd_path_; }
  const std::filesystem::path& vhost_user_path() const { return vhost_user_path_; }
  DeviceMapping& device() { return device_; }
  const DeviceMapping& device() const { return device_; }

 private:
  struct WaitingClient {
    FileDescriptor socket;
    VhostUserOptions::SessionStarter start_session;
    ProcessIdentity process;
    ClientKind kind = ClientKind::kUnknown;
    bool is_new_vm = false;
    int exchange_count = 0;
  };

  void StartDeviceSession(FileDescriptor socket, uint64_t guest_id,
                          std::shared_ptr<void> registration) override;
  void CloseDeviceSession(uint64_t guest_id) override { nbd_server_.CloseProcessConnections(guest_id); }
  absl::Status CheckNewDevice() const override {
    return clients_.CheckNewDevice(attachment_.assignment().return_sequence());
  }
  void HandleDeviceChange() override { clients_.SetDevice(device_.GetGuestId()); }

  // Runs `start_session` once no write of an earlier connection, on either host, can follow the client's.
  void AdmitClient(FileDescriptor socket, bool is_vhost_user, VhostUserOptions::SessionStarter start_session);
  void AdmitAfterExchange(WaitingClient client);
  void RefuseClient(const absl::Status& reason);
  // Keeps a domain that has lost the volume from reading what a later client writes.
  void CloseConnectionsWithoutPermit();
  void StartVhostUserSession(VhostUserOptions::SessionStarter start_session, FileDescriptor socket,
                             uint64_t guest_id, std::shared_ptr<void> registration);
  void StartNbdSession(FileDescriptor socket, uint64_t guest_id, std::shared_ptr<void> registration,
                       nbd::PeerKind peer_kind = nbd::PeerKind::kProcess);
  // The state file ends with the attachment, but its stopped clients can reconnect to the next one.
  void StoreOutdatedClients();
  void LoadOutdatedClients();
  void CloseDroppedConnections();
  std::filesystem::perms GetPermissions() const;
  absl::Status SetGroup(const std::filesystem::path& path) const;

  UringEventLoop& loop_;
  const std::optional<gid_t> group_id_;
  CallPool& process_readers_;
  Attachment& attachment_;
  const std::filesystem::path nbd_path_;
  const std::filesystem::path vhost_user_path_;
  const std::filesystem::path run_path_prefix_;
  const std::filesystem::path outdated_path_;  // Lists the outdated guests between two attachments.
  GuestAccess guest_access_;
  ClientRegistry clients_;
  WriteFence write_fence_;
  ExportDevice export_device_;
  BlockDevice& guest_device_;  // One of the previous two.
  NbdServer nbd_server_;
  std::unique_ptr<UnixListener> nbd_listener_;
  std::unique_ptr<VhostUserExport> vhost_user_export_;
  uint64_t listen_sequence_ = 0;  // Assignment.sequence when the sockets were opened.
  size_t waiting_client_count_ = 0;
  size_t waiting_vm_count_ = 0;  // Those with `is_new_vm`.
  bool is_reading_half_closed_sockets_ = false;
  CallbackScope admission_scope_;
  DeviceMapping device_;  // Last, so that it ignores the destruction of its session.
};

}  // namespace sidewinder
