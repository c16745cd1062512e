#include "attachment/attachment.h"

#include <spdlog/spdlog.h>

#include "attachment/status_encoding.h"
#include "base/join_callbacks.h"
#include "protocol/export_volume.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

// Intervals between checks for status changes that cause no mirror event.
constexpr Duration kSteadyCheckInterval = ActivityMeter::kSampleInterval;
constexpr Duration kUnsteadyCheckInterval = 100ms;
constexpr Duration kDrainCheckInterval = 5ms;
constexpr Duration kReportRetryInterval = 250ms;

// Only a mirror that serves can make an unclean volume clean, so a removal first waits this long.
constexpr Duration kOpenBeforeRemovalTimeout = 1500ms;
// For final requests that no open mirror runs. With the mirror's own timeout, this stays below the time for
// which a controller waits.
constexpr Duration kFinalRequestTimeout = 4s;
// After this long, a new owner that reaches no replica gives the volume back if it is asked to.
constexpr Duration kOpenBeforeHandoverTimeout = 1200ms;
// After this long without an answer from a server, a handover no longer waits for final writes.
constexpr Duration kFinalWriteSilenceTimeout = 500ms;
// An attach that waits for no unavailable node takes less than this.
constexpr Duration kMaxOrdinaryOpenDuration = 2s;

pb::ScrubAttachmentReply MakeScrubReply(const ScrubResult& result) {
  pb::ScrubAttachmentReply reply;
  reply.set_compared_bytes(result.compared_bytes);
  reply.set_repaired_bytes(result.repaired_bytes);
  *reply.mutable_mismatched() = SummarizeRanges(result.mismatched_ranges);
  *reply.mutable_unreadable() = SummarizeRanges(result.unreadable_ranges);
  reply.set_mismatch_bytes(result.mismatch_bytes);
  if (result.snapshots.ByteSizeLong() > 0) *reply.mutable_snapshots() = result.snapshots;
  return reply;
}

pb::SnapshotDescription MakeCutDescription(const pb::CreateSnapshotRequest& request) {
  pb::SnapshotDescription description = request.description();
  description.set_signed_order(request.signed_order());
  return description;
}

}  // namespace

Attachment::Attachment(const MirrorConfig& config, AttachmentEnvironment environment)
    : config_(config),
      environment_(environment),
      router_(environment.loop, environment.migration_client, environment.state_file, *this),
      rate_limiter_(environment.loop, router_),
      reconcile_timer_(environment.loop) {}

absl::Status Attachment::ApplyAssignment(const pb::Assignment& update) {
  if (removal_start_time_)
    return absl::UnavailableError(fmt::format("volume={} is being detached", GetName()));
  if (update.sequence() > assignment().sequence()) {
    if (update.return_sequence() > assignment().sequence()) AbandonMigration();  // It has missed a detach.
    pb::Assignment merged = update;
    *merged.mutable_layout() = assignment().layout();
    if (update.mode() == pb::ATTACHMENT_MODE_STANDBY)
      merged.set_peer_size_bytes(assignment().peer_size_bytes());
    environment_.state_file.StoreAssignment(merged);
    if (mirror_) mirror_->RecheckGeneration();
    if (mirror_ && update.mode() != pb::ATTACHMENT_MODE_REPAIR) mirror_->CancelRevert();
  } else if (update.sequence() == assignment().sequence() &&
             update.peer_address() != assignment().peer_address()) {
    pb::Assignment merged = assignment();
    merged.set_peer_address(update.peer_address());
    environment_.state_file.StoreAssignment(merged);
  }
  router_.SetPeer(assignment().peer_host());
  // The peer learns only of the writes that the router holds, and must know which ones it overwrites.
  rate_limiter_.SetFlushOnWrite(assignment().mode() == pb::ATTACHMENT_MODE_STANDBY);
  ApplyLayout(update.layout());
  absl::Status status = UpdateSockets();
  AdvanceMirrorPhase();
  ScheduleReconcile();
  return status;
}

absl::Status Attachment::StartRemoval(uint64_t sequence) {
  if (sequence < assignment().sequence()) {
    return absl::FailedPreconditionError(fmt::format("volume={}: sequence={} is below the held sequence={}",
                                                     GetName(), sequence, assignment().sequence()));
  }
  if (!removal_start_time_) {
    removal_start_time_ = environment_.loop.GetTime();
    AbandonMigration();
  }
  ScheduleReconcile();
  absl::Status status = UpdateSockets();
  if (mirror_phase_ == MirrorPhase::kDraining && environment_.handler.HasFinalRequests() && !CanDetach() &&
      environment_.loop.GetTime() >= *removal_start_time_ + kFinalRequestTimeout) {
    status.Update(absl::UnavailableError(fmt::format(
        "volume={} waits for its replicas to store the last writes of a closed connection", GetName())));
  }
  return status;
}

// The next attachment knows nothing of the peer's writes, and would run the writes that these clients repeat.
void Attachment::AbandonMigration() {
  if (assignment().mode() == pb::ATTACHMENT_MODE_STANDBY) router_.SupersedeWaitingClients();
}

void Attachment::ApplyLayout(const pb::VolumeLayout& layout) {
  if (layout.revision() > assignment().layout().revision()) {
    pb::Assignment merged = assignment();
    *merged.mutable_layout() = MergeLayouts(assignment().layout(), layout);
    environment_.state_file.StoreAssignment(merged);
    if (mirror_) mirror_->UpdateLayout(merged.layout());
  }
  const pb::VolumeLayout& held_layout = assignment().layout();
  rate_limiter_.SetLimits(held_layout.iops_limit(), held_layout.bytes_per_second_limit());
  UpdateSize();
}

// A standby can miss a resize that its guest has seen on the owner.
void Attachment::UpdateSize() {
  const uint64_t size = std::max(assignment().layout().size_bytes(), assignment().peer_size_bytes());
  if (router_.GetSize() == size) return;
  router_.SetSize(size);
  environment_.handler.HandleResize();
  router_.SynchronizeWithPeer([] {});
}

void Attachment::HandlePeerSize(uint64_t size) {
  ++peer_state_count_;
  last_peer_size_ = size;
  environment_.handler.HandlePeerState();
  if (assignment().mode() != pb::ATTACHMENT_MODE_STANDBY || size <= router_.GetSize() ||
      size > kMaxVolumeSize || size % kSectorSize != 0)
    return;
  pb::Assignment merged = assignment();
  merged.set_peer_size_bytes(size);
  environment_.state_file.StoreAssignment(merged);
  UpdateSize();
}

void Attachment::FlushRequests(bool includes_all) {
  if (!FlushFinalRequests() && includes_all) rate_limiter_.FlushWaitingRequests();
}

bool Attachment::FlushFinalRequests() {
  const bool has_final_requests = environment_.handler.HasFinalRequests();
  if (has_final_requests) rate_limiter_.FlushWaitingRequests();
  return has_final_requests;
}

absl::Status Attachment::UpdateSockets() {
  if (!ShouldListen()) environment_.handler.CloseGuestSockets();
  socket_status_ = ShouldListen() ? environment_.handler.OpenGuestSockets() : absl::OkStatus();
  CancelAbandonedRequests();
  return socket_status_;
}

bool Attachment::ShouldListen() const {
  return !removal_start_time_ && assignment().mode() != pb::ATTACHMENT_MODE_REPAIR;
}

// A write can wait for ownership indefinitely. Once its guest has gone, it must not land on top of what
// another host has written meanwhile.
void Attachment::CancelAbandonedRequests() {
  if (ShouldListen() && environment_.handler.MayHaveGuest()) return;
  rate_limiter_.CancelClientRequests(/*client=*/nullptr);  // A front end cancels those of its connections.
  if (!mirror_) return;
  if (!tracker_->IsIdle() && !environment_.handler.HasFinalRequests()) mirror_->CancelQueuedRequests();
  tracker_->FailAbortedRequests();
}

void Attachment::Reconcile() {
  ApplyLayout(
      environment_.state_file.content().mirror_state().layout());  // A grant can carry a newer layout.
  CancelAbandonedRequests();
  AdvanceMirrorPhase();
  if (mirror_phase_ == MirrorPhase::kFenced ||
      (removal_start_time_ && mirror_phase_ == MirrorPhase::kAbsent)) {
    spdlog::info("volume={} is no longer attached", GetName());
    return environment_.handler.HandleRemoved();
  }
  if (!socket_status_.ok()) UpdateSockets().IgnoreError();  // The status reports it.

  activity_meter_.AddSample(environment_.loop.GetTime(), GetCounters());
  const pb::AttachmentStatus status = GetStatus();
  if (std::string summary = SummarizeStatus(status); summary != reported_summary_) {
    spdlog::info("volume={} {}", GetName(), summary);
    reported_summary_ = std::move(summary);
    // All hosts of a returning server start their resyncs at once, so that waits for the periodic heartbeat.
    const bool is_resync_start =
        std::exchange(reported_state_, status.state()) == pb::AttachmentStatus::DEGRADED &&
        status.state() == pb::AttachmentStatus::RESYNCING;
    if (!is_resync_start) environment_.handler.HandleStatusChange();
  }
  const bool is_steady = status.state() == pb::AttachmentStatus::HEALTHY ||
                         status.state() == pb::AttachmentStatus::RESYNCING || !mirror_;
  const bool is_leaving = mirror_phase_ == MirrorPhase::kDraining ||
                          (IsOwner() && assignment().mode() == pb::ATTACHMENT_MODE_STANDBY);
  ScheduleReconcile(is_leaving  ? kDrainCheckInterval
                    : is_steady ? kSteadyCheckInterval
                                : kUnsteadyCheckInterval);
}

void Attachment::ScheduleReconcile(Duration delay) {
  reconcile_timer_.Start(delay, [this] { Reconcile(); });
}

void Attachment::AdvanceMirrorPhase() {
  // The volume cannot leave before the peer knows of a resumed VM, so that VM keeps its disk meanwhile.
  const bool should_own = !removal_start_time_ && (assignment().mode() != pb::ATTACHMENT_MODE_STANDBY ||
                                                   (IsOwner() && router_.IsReportingResume()));
  if (mirror_phase_ == MirrorPhase::kDetached) {
    counters_.mirror += mirror_->GetStatus().counters;
    tracker_->ReleaseCompletions();
    tracker_->FailAbortedRequests();
    tracker_.reset();
    mirror_.reset();
    environment_.state_file.EraseState();
    mirror_phase_ = MirrorPhase::kAbsent;
  }
  const pb::StoredAttachment& stored = environment_.state_file.content();
  if (mirror_phase_ == MirrorPhase::kAbsent && stored.has_detach_record() && !stored.has_mirror_state()) {
    mirror_phase_ = MirrorPhase::kReporting;
    ReportStoredDetach();
  }
  // A standby that still has a mirror state was killed during a handover, and restarts the mirror to detach
  // it.
  if (mirror_phase_ == MirrorPhase::kAbsent && (should_own || stored.has_mirror_state())) {
    mirror_phase_ = MirrorPhase::kDraining;
    CreateMirror();
  }
  if (mirror_phase_ == (should_own ? MirrorPhase::kDraining : MirrorPhase::kActive)) {
    // A throttled write would take the volume back later, and overwrite newer data of the other host.
    if (!should_own) rate_limiter_.FlushWaitingRequests();
    mirror_phase_ = should_own ? MirrorPhase::kActive : MirrorPhase::kDraining;
    router_.SetLocalDevice(should_own ? &*tracker_ : nullptr);
  }
  if (mirror_phase_ == MirrorPhase::kDraining && !assignment().peer_host().empty())
    mirror_->RecordWaitingGuest();
  if (mirror_phase_ == MirrorPhase::kDraining && CanDetach()) {
    mirror_phase_ = MirrorPhase::kDetaching;
    if (!removal_start_time_) router_.RequeueFinalWrites();
    mirror_->Detach([this](const absl::Status& status) {
      if (!status.ok()) spdlog::warn("volume={} is left unclean: {}", GetName(), status.ToString());
      if (mirror_phase_ == MirrorPhase::kDetaching) mirror_phase_ = MirrorPhase::kDetached;
      ScheduleReconcile();
    });
  }
}

// Without the clean flag, the next owner would wait for every in-sync replica.
void Attachment::ReportStoredDetach() {
  environment_.control_plane.ReportDetach(
      environment_.state_file.content().detach_record(), scope_.Bind([this](const absl::Status& status) {
        if (!status.ok() && !absl::IsPermissionDenied(status))
          return report_timer_.Start(kReportRetryInterval, [this] { ReportStoredDetach(); });
        environment_.state_file.EraseState();
        mirror_phase_ = MirrorPhase::kAbsent;
        ScheduleReconcile();
      }));
}

void Attachment::CreateMirror() {
  mirror_start_time_ = environment_.loop.GetTime();
  has_started_revert_ = false;
  is_mirror_restarted_ = environment_.state_file.content().has_mirror_state();
  mirror_ = Mirror::Create(config_, assignment().layout(),
                           {.loop = environment_.loop,
                            .network = environment_.network,
                            .lagging_servers = environment_.lagging_servers,
                            .copy_pacer = environment_.copy_pacer,
                            .state_file = environment_.state_file,
                            .control_plane = environment_.control_plane,
                            .handle_event = [this](const MirrorEvent& event) { HandleMirrorEvent(event); }});
  tracker_.emplace(environment_.loop, *mirror_, counters_);
}

bool Attachment::CanDetach() const {
  const MirrorStatus status = mirror_->GetStatus();
  const bool is_open = status.state != VolumeState::kOpening;
  const MonotonicTime current_time = environment_.loop.GetTime();
  if (removal_start_time_) {
    if (environment_.handler.HasFinalRequests())
      return (!is_open || tracker_->IsIdle()) && current_time >= *removal_start_time_ + kFinalRequestTimeout;
    return is_open || current_time >= *removal_start_time_ + kOpenBeforeRemovalTimeout;
  }
  if (HasRequestThatDelaysHandover(status) || router_.IsReportingOverwrite() || router_.IsReportingResume())
    return false;
  // The state of a restarted mirror may be the only record of its writes.
  return is_open || (!status.has_unreportable_state && status.generation != 0 &&
                     current_time >= mirror_start_time_ + kOpenBeforeHandoverTimeout &&
                     std::ranges::none_of(status.replicas, [](const ReplicaStatus& replica) {
                       return replica.is_connected && !replica.is_excluded;
                     }));
}

// In a handover a guest stays connected, so none of its requests may be aborted. The peer repeats its reads.
bool Attachment::HasRequestThatDelaysHandover(const MirrorStatus& status) const {
  if (!environment_.handler.MayHaveGuest() && !environment_.handler.HasFinalRequests()) return false;
  const bool is_silent = status.silence_duration >= kFinalWriteSilenceTimeout &&
                         tracker_->GetOldestWait() >= kFinalWriteSilenceTimeout;
  return std::ranges::any_of(tracker_->ListClients(), [&](BlockDevice::ClientId client) {
    return client != this && (!is_silent || GetConnectionState(client) == ConnectionState::kOpen);
  });
}

void Attachment::RecordDiscardedWrites(size_t write_count, std::string_view reason) {
  constexpr Duration kLogInterval = 1s;
  counters_.discarded_write_count += write_count;
  if (write_count == 0 || environment_.loop.GetTime() < next_discard_log_time_) return;
  next_discard_log_time_ = environment_.loop.GetTime() + kLogInterval;
  spdlog::warn(
      "volume={}: discarding unacknowledged writes of a disconnected client, discarded_write_count={}: {}",
      GetName(), counters_.discarded_write_count, reason);
}

void Attachment::HandleMirrorEvent(const MirrorEvent& event) {
  using Kind = MirrorEvent::Kind;
  const bool is_failure = event.kind == Kind::kEjected || event.kind == Kind::kRolledBack ||
                          event.kind == Kind::kFenced || event.kind == Kind::kUnreadable ||
                          event.kind == Kind::kUnverified || event.kind == Kind::kUnverifiedCopy;
  spdlog::log(is_failure ? spdlog::level::warn : spdlog::level::info, "volume={} event={} server={} {}",
              GetName(), GetEventKindName(event.kind), event.server, event.detail);
  if (event.kind == Kind::kServing)
    router_.guest_history().RecordOpenedVolume(mirror_->GetOpenedWriteSequence());
  if (event.kind == Kind::kEjected) ++counters_.ejection_count;
  if (event.kind == Kind::kRejoined) ++counters_.rejoin_count;
  if (event.kind == Kind::kFenced) mirror_phase_ = MirrorPhase::kFenced;
  ScheduleReconcile();
  environment_.handler.HandleMirrorEvent(event);
}

absl::Status Attachment::CheckOwnership() const {
  if (IsOwner()) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format("this host does not own volume={}", GetName()));
}

void Attachment::Scrub(ResultCallback<ScrubResult> callback, ReplicaId kept_replica_id) {
  if (absl::Status status = CheckOwnership(); !status.ok()) return callback(status);
  mirror_->Scrub(kept_replica_id, std::move(callback));
}

void Attachment::ServeScrub(const pb::ScrubAttachmentRequest& request,
                            ResultCallback<pb::ScrubAttachmentReply> callback) {
  auto store_result = [this, request,
                       callback = std::move(callback)](const absl::StatusOr<ScrubResult>& result) mutable {
    if (!result.ok()) return callback(result.status());
    last_scrub_ = MakeScrubReply(*result);
    *last_scrub_->mutable_request() = request;
    callback(*last_scrub_);
  };
  Scrub(std::move(store_result), request.kept_replica_id());
}

void Attachment::CreateSnapshot(const pb::CreateSnapshotRequest& request,
                                ResultCallback<pb::CreateSnapshotReply> callback) {
  constexpr size_t kMaxDescriptionSize = 192;
  const pb::SnapshotDescription& description = request.description();
  if (description.request_id() == 0 || description.is_backfill_base() ||
      description.ByteSizeLong() > kMaxDescriptionSize) {
    return callback(absl::InvalidArgumentError(
        fmt::format("a snapshot's description needs a request_id, no is_backfill_base, and at most {} bytes",
                    kMaxDescriptionSize)));
  }
  // A retry reaches the new owner.
  if (absl::Status status = CheckOwnership(); !status.ok())
    return callback(absl::UnavailableError(status.message()));
  mirror_->CreateSnapshot(MakeCutDescription(request), std::move(callback));
}

absl::Status Attachment::CheckImmediateCut() const {
  return IsOwner() ? mirror_->CheckImmediateCut() : absl::AbortedError(CheckOwnership().message());
}

absl::Status Attachment::StartTentativeCut(const pb::CreateSnapshotRequest& request, Duration hold_timeout,
                                           ResultCallback<pb::CreateSnapshotReply> callback) {
  if (absl::Status status = CheckImmediateCut(); !status.ok()) return status;
  tracker_->HoldCompletions(hold_timeout);
  mirror_->StartTentativeCut(MakeCutDescription(request), std::move(callback));
  return absl::OkStatus();
}

void Attachment::RevertToSnapshot(const pb::RevertAttachmentRequest& request,
                                  ResultCallback<pb::RevertAttachmentReply> callback) {
  if (absl::Status status = CheckOwnership(); !status.ok()) return callback(status);
  if (assignment().mode() != pb::ATTACHMENT_MODE_REPAIR || request.snapshot_id() == 0 ||
      assignment().layout().revert_snapshot_id() != request.snapshot_id()) {
    return callback(absl::FailedPreconditionError(
        fmt::format("volume={} has a guest, or its layout names no revert to snapshot_id={:016x}", GetName(),
                    request.snapshot_id())));
  }
  has_started_revert_ = true;
  mirror_->RevertToSnapshot(request, [callback = std::move(callback)](const absl::Status& status) mutable {
    status.ok() ? callback(pb::RevertAttachmentReply()) : callback(status);
  });
}

void Attachment::StoreExportChanges(const pb::StoreExportChangesRequest& request,
                                    ResultCallback<pb::StoreExportChangesReply> callback) {
  if (absl::Status status = CheckOwnership(); !status.ok()) return callback(status);
  const pb::ExportSource& source = assignment().layout().export_source();
  const absl::StatusOr<std::vector<ByteRange>> ranges = DecodeRanges(request.changed_ranges());
  if (!ranges.ok() || source.base().empty() || request.offset() >= source.size_bytes() ||
      request.offset() % kChangePageLength != 0 || GetExportVolumeSize(source) > router_.GetSize()) {
    return callback(absl::InvalidArgumentError(
        fmt::format("changed_ranges is invalid, or volume={} has no change page at offset={}", GetName(),
                    request.offset())));
  }
  const ByteRange page = GetChangePage(source, request.offset());
  tracker_->SelectClient(this);
  tracker_->Write(LocateChangeBits(source, page).offset, EncodeChangeBits(page, *ranges),
                  [callback = std::move(callback)](const absl::Status& status) mutable {
                    status.ok() ? callback(pb::StoreExportChangesReply()) : callback(status);
                  });
}

void Attachment::ServeForwardedRead(ByteRange range, ResultCallback<BufferList> callback) {
  if (absl::Status status = CheckOwnership(); !status.ok()) return callback(status);
  if (range.length == 0 || range.length > BlockDevice::kMaxTransferSize || !range.IsAligned(kSectorSize) ||
      !range.FitsIn(router_.GetSize())) {
    return callback(
        absl::InvalidArgumentError(fmt::format("offset={} length={} is not a valid read of size={}",
                                               range.offset, range.length, router_.GetSize())));
  }
  tracker_->SelectClient(this);
  tracker_->Read(range, [callback = std::move(callback)](absl::StatusOr<BufferList> data) mutable {
    if (!data.ok() && !absl::IsAborted(data.status())) data = absl::DataLossError(data.status().message());
    callback(std::move(data));
  });
}

void Attachment::ServeForwardedReads(std::span<const ByteRange> ranges, ResultCallback<BufferList> callback) {
  uint64_t byte_count = 0;
  for (const ByteRange range : ranges) byte_count += std::min(range.length, kMaxVolumeSize);
  if (ranges.empty() || ranges.size() > kMaxPeerRangeCount || byte_count > BlockDevice::kMaxTransferSize) {
    return callback(absl::InvalidArgumentError(
        fmt::format("range_count={} byte_count={} is not a valid read", ranges.size(), byte_count)));
  }
  const auto parts = std::make_shared<std::vector<BufferList>>(ranges.size());
  const auto finish_part = JoinCallbacks(
      ranges.size(), [parts, callback = std::move(callback)](const absl::Status& status) mutable {
        if (!status.ok()) return callback(status);
        BufferList data;
        for (BufferList& part : *parts) std::ranges::move(part, std::back_inserter(data));
        callback(std::move(data));
      });
  for (size_t index = 0; index < ranges.size(); ++index) {
    ServeForwardedRead(ranges[index], [=](absl::StatusOr<BufferList> data) {
      if (data.ok()) (*parts)[index] = std::move(*data);
      finish_part(data.status());
    });
  }
}

pb::AttachmentStatus Attachment::GetStatus() const {
  pb::AttachmentStatus status;
  *status.mutable_assignment() = assignment();
  status.set_state(mirror_phase_ == MirrorPhase::kReporting ? pb::AttachmentStatus::STOPPED
                                                            : pb::AttachmentStatus::STANDBY);
  if (mirror_) EncodeMirrorStatus(mirror_->GetStatus(), status);
  status.set_peer_state_count(peer_state_count_);
  status.set_last_peer_size_bytes(last_peer_size_);
  if (last_scrub_) *status.mutable_last_scrub() = *last_scrub_;
  const MonotonicTime current_time = environment_.loop.GetTime();
  status.set_has_just_started(status.state() == pb::AttachmentStatus::OPENING &&
                              current_time - mirror_start_time_ < kMaxOrdinaryOpenDuration);
  const VolumeCounters counters = GetCounters();
  EncodeCounters(counters, status);
  *status.mutable_activity() = activity_meter_.GetActivity(current_time, counters);
  status.mutable_activity()->set_oldest_wait_microseconds(
      std::max(router_.GetOldestWait(), tracker_ ? tracker_->GetOldestWait() : Duration()) / 1us);
  if (const std::string_view reason = router_.GetWaitReason(); !reason.empty())
    status.set_wait_reason(std::string(reason));
  if (!socket_status_.ok()) status.set_wait_reason(std::string(socket_status_.message()));
  return status;
}

VolumeCounters Attachment::GetCounters() const {
  VolumeCounters counters = counters_;
  if (mirror_) counters.mirror += mirror_->GetStatus().counters;
  counters.throttled_request_count = rate_limiter_.GetDelayedRequestCount();
  return counters;
}

bool HasReachedMode(const pb::AttachmentStatus& status) {
  const pb::AttachmentStatus::State state = status.state();
  if (status.assignment().mode() == pb::ATTACHMENT_MODE_STANDBY)
    return state == pb::AttachmentStatus::STANDBY;
  return state != pb::AttachmentStatus::OPENING && state != pb::AttachmentStatus::STOPPED;
}

}  // namespace sidewinder
