#pragma once

#include <memory>
#include <optional>

#include "attachment/activity_meter.h"
#include "attachment/attachment_environment.h"
#include "attachment/rate_limiter.h"
#include "attachment/request_tracker.h"
#include "attachment/server_probe.h"
#include "mirror/mirror.h"

namespace sidewinder {

// True once an owner has finished opening the volume, or a standby has released it.
bool HasReachedMode(const pb::AttachmentStatus& status);

// One volume on one host: starts and releases the mirror as the assignment requires. Performs no I/O itself.
// A guest request passes through RateLimiter, MigrationRouter, RequestTracker and Mirror.
// Destroying an attachment is equivalent to a crash of the daemon.
class Attachment final : private MigrationRouter::Owner {
 public:
  // The state file must hold an assignment. Nothing runs until the first ApplyAssignment.
  Attachment(const MirrorConfig& config, AttachmentEnvironment environment);

  const pb::Assignment& assignment() const { return environment_.state_file.content().assignment(); }
  // Requests that are outstanding when the guest sockets close may never complete.
  BlockDevice& device() { return rate_limiter_; }

  // Optional before the first ApplyAssignment, for which the clients then wait.
  void OpenSockets() { UpdateSockets().IgnoreError(); }
  // Applies the parts of `update` that are newer than the held assignment. Also starts a new attachment.
  // If a guest socket cannot be created, returns the error and keeps retrying.
  absl::Status ApplyAssignment(const pb::Assignment& update);
  // Closes the guest sockets and starts to detach. Refuses a `sequence` below the held one.
  // Idempotent. Returns Unavailable while final requests delay the detach for long.
  absl::Status StartRemoval(uint64_t sequence);
  bool IsBeingRemoved() const { return removal_start_time_.has_value(); }

  // These two run `callback` synchronously if they refuse the request.
  void Scrub(ResultCallback<ScrubResult> callback, ReplicaId kept_replica_id = 0);
  // The same for a controller. The status reports the result too.
  void ServeScrub(const pb::ScrubAttachmentRequest& request,
                  ResultCallback<pb::ScrubAttachmentReply> callback);
  // These two serve HostService.CreateSnapshot and RevertAttachment.
  void CreateSnapshot(const pb::CreateSnapshotRequest& request,
                      ResultCallback<pb::CreateSnapshotReply> callback);
  void RevertToSnapshot(const pb::RevertAttachmentRequest& request,
                        ResultCallback<pb::RevertAttachmentReply> callback);
  // These five are the steps of a snapshot of several volumes; see host/snapshot_group_cutter.h.
  absl::Status CheckImmediateCut() const;
  // Also holds the completions of all requests, at most for `hold_timeout`. Drops `callback` on an error.
  absl::Status StartTentativeCut(const pb::CreateSnapshotRequest& request, Duration hold_timeout,
                                 ResultCallback<pb::CreateSnapshotReply> callback);
  // Returns false if they were no longer held.
  bool ReleaseCompletions() { return tracker_ && tracker_->ReleaseCompletions(); }
  absl::StatusOr<bool> IsCutSealed(uint64_t request_id) const {
    return mirror_ ? mirror_->IsCutSealed(request_id) : absl::AbortedError("the volume was detached");
  }
  void DecideCut(uint64_t request_id, bool is_accepted) {
    if (mirror_) mirror_->DecideCut(request_id, is_accepted);
  }
  // Serves HostService.StoreExportChanges.
  void StoreExportChanges(const pb::StoreExportChangesRequest& request,
                          ResultCallback<pb::StoreExportChangesReply> callback);
  // Reads for the migration peer. `range` is untrusted. An I/O error is DataLoss.
  void ServeForwardedRead(ByteRange range, ResultCallback<BufferList> callback);
  // The same for several `ranges`, whose data it returns in order.
  void ServeForwardedReads(std::span<const ByteRange> ranges, ResultCallback<BufferList> callback);

  RateLimiter& rate_limiter() { return rate_limiter_; }
  MigrationRouter& router() { return router_; }
  // Closes the connections of clients that have hung up, and cancels what no client waits for.
  void CancelAbandonedRequests();
  // Exempts the requests that preceded an orderly disconnect from the limits. Returns whether any remains.
  bool FlushFinalRequests();
  // Logs and counts writes that preceded an orderly disconnect, and may not have run in full.
  void RecordDiscardedWrites(size_t write_count, std::string_view reason) override;

  pb::AttachmentStatus GetStatus() const;
  VolumeCounters GetCounters() const;
  // False if a write would have to wait for a handover.
  bool IsOwner() const { return mirror_phase_ == MirrorPhase::kActive; }
  // True if neither a guest nor a revert has sent a write in the mirror's generation.
  bool IsUnwritten() const {
    return tracker_ && !is_mirror_restarted_ && !has_started_revert_ && !tracker_->HasReceivedWrite();
  }

 private:
  enum class MirrorPhase {
    kAbsent,
    kActive,    // Receives requests.
    kDraining,  // Receives no requests, and waits to be detached.
    kDetaching,
    kDetached,
    kFenced,
    kReporting,  // An earlier daemon has detached the mirror, and no controller has confirmed that.
  };

  const std::string& GetName() const { return assignment().layout().name(); }
  void AbandonMigration();
  void ApplyLayout(const pb::VolumeLayout& layout);
  absl::Status UpdateSockets();
  bool ShouldListen() const;
  void UpdateSize();

  void FlushRequests(bool includes_all) override;
  void ProbeServers(absl::AnyInvocable<void(bool)> callback) override {
    server_probe_.Start(assignment().layout(), std::move(callback));
  }
  void HandlePeerSize(uint64_t size) override;
  Duration GetServerSilence() const override { return mirror_->GetStatus().silence_duration; }
  uint64_t GetLastWriteSequence() const override { return mirror_ ? mirror_->GetLastWriteSequence() : 0; }
  ConnectionState GetConnectionState(BlockDevice::ClientId client) const override {
    return environment_.handler.GetConnectionState(client);
  }
  bool HasVm() const override { return environment_.handler.HasVm(); }
  void RevokeProcess(uint64_t guest_id) override { environment_.handler.RevokeProcess(guest_id); }

  // Never call this inside a mirror's callback: it may destroy the mirror or the attachment.
  void Reconcile();
  void ScheduleReconcile(Duration delay = 0ns);
  void AdvanceMirrorPhase();
  void CreateMirror();
  bool CanDetach() const;
  bool HasRequestThatDelaysHandover(const MirrorStatus& status) const;
  void ReportStoredDetach();

  void HandleMirrorEvent(const MirrorEvent& event);
  absl::Status CheckOwnership() const;

  const MirrorConfig config_;
  const AttachmentEnvironment environment_;

  VolumeCounters counters_;
  ActivityMeter activity_meter_{environment_.loop.GetTime()};
  MonotonicTime mirror_start_time_;
  bool is_mirror_restarted_ = false;
  bool has_started_revert_ = false;
  MonotonicTime next_discard_log_time_;
  uint64_t peer_state_count_ = 0;
  uint64_t last_peer_size_ = 0;
  ServerProbe server_probe_{environment_.loop, environment_.network};
  MirrorPhase mirror_phase_ = MirrorPhase::kAbsent;
  std::unique_ptr<Mirror> mirror_;
  std::optional<RequestTracker> tracker_;
  MigrationRouter router_;
  RateLimiter rate_limiter_;
  std::optional<pb::ScrubAttachmentReply> last_scrub_;
  absl::Status socket_status_;

  std::optional<MonotonicTime> removal_start_time_;
  std::string reported_summary_;
  pb::AttachmentStatus::State reported_state_ = pb::AttachmentStatus::STANDBY;
  Timer reconcile_timer_;
  Timer report_timer_{environment_.loop};
  CallbackScope scope_;
};

}  // namespace sidewinder
