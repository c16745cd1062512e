#pragma once

#include <memory>

#include "base/block_device.h"
#include "base/event_loop.h"
#include "base/network.h"
#include "mirror/detection/lagging_servers.h"
#include "mirror/membership/witnesses.h"
#include "mirror/mirror_config.h"
#include "mirror/mirror_status.h"
#include "mirror/repair/copy_pacer.h"
#include "proto/host.pb.h"

namespace sidewinder {

// Everything that a mirror does to the outside. The references must outlive the mirror.
struct MirrorEnvironment {
  EventLoop& loop;
  Network& network;
  LaggingServers& lagging_servers;
  CopyPacer& copy_pacer;
  StateFile& state_file;
  ControlPlane& control_plane;
  // Called synchronously at the moment of the event. Must not call or destroy the mirror.
  absl::AnyInvocable<void(const MirrorEvent&)> handle_event;
};

// One attached volume: mirroring, stall detection, membership, reconciliation and resync.
// Destroying a mirror is safe at any time outside its callbacks, and is equivalent to a crash of the daemon.
class Mirror : public BlockDevice {
 public:
  // Restarts from the state file if it holds a state, and attaches otherwise. Of `layout`, the stored layout
  // and the granted layout, the highest revision is used. Requests are accepted at once and wait until it
  // serves.
  static std::unique_ptr<Mirror> Create(const MirrorConfig& config, const pb::VolumeLayout& layout,
                                        MirrorEnvironment environment);

  // Applies a new size or replica list. Ignored unless the revision is higher.
  virtual void UpdateLayout(const pb::VolumeLayout& layout) = 0;

  // Call it when the assignment changes. A mirror that is opening asks etcd whether its generation is still
  // the latest, and is fenced otherwise.
  virtual void RecheckGeneration() = 0;

  // A guest waits on another host, so a mirror that is opening uses the deadlines of a queued request.
  virtual void RecordWaitingGuest() = 0;

  // Fails the requests that wait for the mirror to serve and are not outstanding on a replica. Call it when
  // their guest is disconnected, so that they cannot overwrite what another owner writes meanwhile. Their
  // callbacks run inside this call. No later read overtakes a write that is outstanding.
  virtual void CancelQueuedRequests() = 0;

  // Refuses new requests, gives reads 100 ms and writes 3 s while a server answers, erases the state and
  // reports the detach, retrying until etcd has it. A restart first waits for etcd to confirm its state file.
  // A mirror whose attach has not committed leaves the volume as clean or unclean as its grant was.
  virtual void Detach(StatusCallback callback) = 0;

  // Compares the in-sync replicas as background traffic. FailedPrecondition if fewer than two are in sync or
  // a scrub is running; Aborted if the in-sync set changes. Repairs damage, and unless `kept_replica_id` is
  // 0, replaces what differs with the data of that replica. Then scrubs the snapshots.
  virtual void Scrub(ReplicaId kept_replica_id, ResultCallback<ScrubResult> callback) = 0;

  // These two serve HostService.CreateSnapshot and RevertAttachment, once the mirror serves guests.
  virtual void CreateSnapshot(const pb::SnapshotDescription& description,
                              ResultCallback<pb::CreateSnapshotReply> callback) = 0;
  virtual void RevertToSnapshot(const pb::RevertAttachmentRequest& request, StatusCallback callback) = 0;
  // These four are for a snapshot of several volumes; see SnapshotCutter.
  virtual absl::Status CheckImmediateCut() const = 0;
  virtual void StartTentativeCut(const pb::SnapshotDescription& description,
                                 ResultCallback<pb::CreateSnapshotReply> callback) = 0;
  virtual absl::StatusOr<bool> IsCutSealed(uint64_t request_id) const = 0;
  virtual void DecideCut(uint64_t request_id, bool is_accepted) = 0;
  // Must precede the first write of a guest. The revert's callback runs inside this call.
  virtual void CancelRevert() = 0;

  virtual MirrorStatus GetStatus() const = 0;

  // Every later write, of any owner, has a higher sequence. 0 until the mirror serves.
  virtual uint64_t GetLastWriteSequence() const = 0;
  // The highest sequence that an in-sync replica had when its stream was opened.
  virtual uint64_t GetOpenedWriteSequence() const = 0;
};

}  // namespace sidewinder
