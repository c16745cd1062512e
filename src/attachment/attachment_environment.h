#pragma once

#include "attachment/migration_router.h"
#include "base/network.h"
#include "mirror/detection/lagging_servers.h"
#include "mirror/membership/witnesses.h"
#include "mirror/mirror_status.h"
#include "mirror/repair/copy_pacer.h"
#include "proto/host.pb.h"

namespace sidewinder {

// A state file that also holds the assignment, so that a restart needs no controller.
class AttachmentStateFile : public StateFile, public ClientStateFile {
 public:
  virtual void StoreAssignment(const pb::Assignment& assignment) = 0;
};

class AttachmentHandler {
 public:
  virtual ~AttachmentHandler() = default;

  // Both are idempotent. Closing also ends the guests' connections.
  virtual absl::Status OpenGuestSockets() = 0;
  virtual void CloseGuestSockets() = 0;
  // False only if no guest is connected. Both first close the connections of clients that have hung up.
  virtual bool MayHaveGuest() { return true; }
  // True while requests that preceded an orderly disconnect are outstanding. Those must still run.
  virtual bool HasFinalRequests() { return false; }
  // For a client with outstanding requests.
  virtual ConnectionState GetConnectionState(BlockDevice::ClientId /*client*/) const {
    return ConnectionState::kOpen;
  }
  // True if a VM that is not revoked uses the volume on this host, even an absent one.
  virtual bool HasVm() const { return false; }

  // Refuses that client process from now on, if it is connected or has lost its connection.
  virtual void RevokeProcess(uint64_t /*guest_id*/) {}
  // The peer's state may have extended WaitingWriters::ListSupersededProcesses.
  virtual void HandlePeerState() {}
  virtual void HandleResize() = 0;
  // The controller should get the status at once.
  virtual void HandleStatusChange() = 0;
  // Called synchronously at the moment of the event.
  virtual void HandleMirrorEvent(const MirrorEvent& event) = 0;
  // The last call, after a removal or a fence. The handler must close the guest sockets, delete the state
  // file and destroy the attachment, and may do so inside this call.
  virtual void HandleRemoved() = 0;
};

// Everything that an attachment does to the outside. The references must outlive the attachment.
struct AttachmentEnvironment {
  EventLoop& loop;
  Network& network;
  LaggingServers& lagging_servers;
  CopyPacer& copy_pacer;
  AttachmentStateFile& state_file;
  ControlPlane& control_plane;
  MigrationClient& migration_client;
  AttachmentHandler& handler;
};

}  // namespace sidewinder
