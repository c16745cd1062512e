#pragma once

#include <set>

#include "attachment/attachment.h"
#include "host/guest_sockets.h"
#include "host/host_context.h"

namespace sidewinder {

// Connects one Attachment to its state file, guest sockets and gRPC clients. Belongs to one data thread.
// Destroying it keeps the state file, so the next daemon restarts the volume.
class ExportedVolume final : private AttachmentHandler {
 public:
  // `handle_removed` runs after the state file has been deleted, and must destroy this object.
  ExportedVolume(UringEventLoop& loop, Network& network, const HostContext& context,
                 std::unique_ptr<MappedStateFile> state_file, Task handle_removed);
  ~ExportedVolume() override;

  Attachment& attachment() { return attachment_; }
  VolumeClient& client() { return client_; }
  // Adds the socket paths to the attachment's status.
  pb::AttachmentStatus GetStatus() const;
  // Removes events that etcd now has from the state file.
  void EraseReportedEvents(const std::set<uint64_t>& event_ids) { state_file_->EraseEvents(event_ids); }
  void CloseHalfClosedConnections() { sockets_.CloseHalfClosedConnections(); }
  void StoreClusterId() { state_file_->StoreClusterId(); }

 private:
  absl::Status OpenGuestSockets() override { return sockets_.Listen(); }
  void CloseGuestSockets() override { sockets_.Close(); }
  bool MayHaveGuest() override { return sockets_.HasGuest(); }
  bool HasFinalRequests() override { return sockets_.HasFinalRequests(); }
  ConnectionState GetConnectionState(BlockDevice::ClientId client) const override {
    return sockets_.GetConnectionState(client);
  }
  bool HasVm() const override { return sockets_.HasVm(); }
  void RevokeProcess(uint64_t guest_id) override { sockets_.RevokeProcess(guest_id); }
  void HandlePeerState() override { sockets_.ReplaceSupersededDevice(); }
  void HandleResize() override { sockets_.NotifyResize(); }
  void HandleStatusChange() override { context_.reports.RequestHeartbeat(); }
  void HandleMirrorEvent(const MirrorEvent& event) override;
  void HandleRemoved() override;

  const pb::VolumeLayout& layout() const { return state_file_->content().assignment().layout(); }

  UringEventLoop& loop_;
  const HostContext& context_;
  const std::unique_ptr<MappedStateFile> state_file_;
  Task handle_removed_;
  VolumeClient client_;
  Attachment attachment_;
  GuestSockets sockets_;
};

}  // namespace sidewinder
