#include "mirror/mirror.h"

#include "base/coverage.h"
#include "fmt/format.h"
#include "mirror/detection/capacity_prober.h"
#include "mirror/io/early_read_validator.h"
#include "mirror/io/intent_cleaner.h"
#include "mirror/io/request_splitter.h"
#include "mirror/membership/ejector.h"
#include "mirror/membership/recovery.h"
#include "mirror/repair/reconciler.h"
#include "mirror/repair/resync.h"
#include "mirror/repair/resync_watchdog.h"
#include "mirror/repair/scrubber.h"
#include "mirror/repair/write_failure_monitor.h"
#include "mirror/snapshots/snapshot_manager.h"
#include "mirror/status_report.h"

namespace sidewinder {
namespace {

// A detach fails the writes that are still outstanding after this long. The intent bitmaps cover them.
constexpr Duration kDetachDrainTimeout = 3s;
// The same while no server answers.
constexpr Duration kDetachSilenceTimeout = 400ms;
// The same for reads, which the next owner can repeat.
constexpr Duration kDetachReadTimeout = 100ms;
// A detach waits this long for the last intent clear, which only saves the next owner a comparison.
constexpr Duration kDetachClearTimeout = 100ms;

absl::Status MakeStoppedError() {
  return absl::AbortedError("the volume is no longer attached to this host");
}

// Owns the components and runs the life cycle: opening, serving, draining, stopped.
class MirrorImpl final : public Mirror, private ComponentObserver {
 public:
  MirrorImpl(const MirrorConfig& config, const pb::VolumeLayout& layout, MirrorEnvironment environment)
      : context_(config, layout, std::move(environment), *this, [this] { Advance(); }) {
    recovery_.emplace(context_, detector_, membership_);
  }

  uint64_t GetSize() const override { return context_.layout().size_bytes(); }

  // Beside a replica without a queue, a bound would hide that replica's capacity.
  bool IsBacklogged() const override {
    const ReplicaMask in_sync_mask = context_.replicas.GetInSyncMask();
    const ReplicaMask backlogged_mask = context_.replicas.GetMask(&Replica::IsBacklogged);
    return in_sync_mask != 0 && (in_sync_mask & ~backlogged_mask) == 0;
  }

  void Read(ByteRange range, ResultCallback<BufferList> callback) override {
    AdmitRequest(read_gate_, &RequestGate::undecided_requests, std::move(callback),
                 [this, range](MonotonicTime arrival_time, auto done) {
                   StartRead(range, arrival_time, confirmer_.GuardRead<BufferList>(std::move(done)));
                 });
  }

  void Write(uint64_t offset, Buffer data, StatusCallback callback) override {
    const ByteRange range{offset, data.size()};
    AdmitWrite(range, std::move(data), std::move(callback));
  }

  void WriteZeroes(ByteRange range, StatusCallback callback) override {
    AdmitWrite(range, {}, std::move(callback));
  }

  void GetAllocatedRanges(ByteRange range, ResultCallback<std::vector<ByteRange>> callback) override {
    AdmitRequest(read_gate_, &RequestGate::uncommitted_requests, std::move(callback),
                 [this, range](MonotonicTime, auto done) {
                   read_path_.GetAllocatedRanges(
                       range, confirmer_.GuardRead<std::vector<ByteRange>>(std::move(done)));
                 });
  }

  void UpdateLayout(const pb::VolumeLayout& layout) override {
    if (is_stopped_ || !context_.AdoptLayout(layout)) return;
    if (HasFence()) membership_.StoreState();
    membership_.RepeatReport();
  }

  void RecheckGeneration() override {
    if (recovery_) recovery_->RequestGenerationCheck();
  }

  void RecordWaitingGuest() override {
    if (!recovery_ || oldest_queued_arrival_time_) return;
    oldest_queued_arrival_time_ = context_.clock.GetTime();
    context_.clock.WakeNow();
  }

  void CancelQueuedRequests() override {
    ReleaseQueuedRequests(MakeStoppedError());
    write_path_.ReleaseHeldWrites();
    context_.writes.RaiseBarrier();
  }

  void Detach(StatusCallback callback) override {
    if (detach_callbacks_.empty()) detach_time_ = context_.clock.GetTime();
    detach_callbacks_.push_back(std::move(callback));
    context_.clock.WakeNow();
  }

  void Scrub(ReplicaId kept_replica_id, ResultCallback<ScrubResult> callback) override {
    AdmitRequest(write_gate_, &RequestGate::uncommitted_requests, std::move(callback),
                 [this, kept_replica_id](MonotonicTime, auto done) {
                   absl::Status status = scrubber_.CheckPreconditions(kept_replica_id);
                   status.Update(snapshots_.CheckScrubPreconditions());
                   if (!status.ok()) return PostError(std::move(done), std::move(status));
                   scrubber_.Start(kept_replica_id, snapshots_.AppendScrub(std::move(done)));
                 });
  }

  void CreateSnapshot(const pb::SnapshotDescription& description,
                      ResultCallback<pb::CreateSnapshotReply> callback) override {
    if (IsEnding()) return PostError(std::move(callback), MakeStoppedError());
    snapshots_.cutter().CreateSnapshot(description, std::move(callback));
  }

  absl::Status CheckImmediateCut() const override {
    if (IsEnding()) return MakeStoppedError();
    return snapshots_.cutter().CheckImmediateCut();
  }
  void StartTentativeCut(const pb::SnapshotDescription& description,
                         ResultCallback<pb::CreateSnapshotReply> callback) override {
    snapshots_.cutter().StartTentativeCut(description, std::move(callback));
  }
  absl::StatusOr<bool> IsCutSealed(uint64_t request_id) const override {
    return snapshots_.cutter().IsCutSealed(request_id);
  }
  void DecideCut(uint64_t request_id, bool is_accepted) override {
    snapshots_.cutter().DecideCut(request_id, is_accepted);
  }

  void RevertToSnapshot(const pb::RevertAttachmentRequest& request, StatusCallback callback) override {
    if (IsEnding()) return PostError(std::move(callback), MakeStoppedError());
    snapshots_.reverter().StartRevert(request, std::move(callback));
  }

  void CancelRevert() override { snapshots_.reverter().CancelRevert(); }

  MirrorStatus GetStatus() const override {
    MirrorStatus status = BuildStatusReport(context_);
    membership_.AddToStatus(status);
    for (ReplicaStatus& replica : status.replicas)
      replica.is_resync_stuck = watchdog_.IsStuck(replica.replica_id);
    for (const auto& [sequence, write] : write_path_.pending_writes()) {
      if (write->origin == WriteOrigin::kWriteBack) status.unreconciled_bytes += write->range.length;
    }
    status.scrub_remaining_bytes = scrubber_.GetRemainingByteCount();
    snapshots_.AddToStatus(status);
    if (recovery_) recovery_->AddToStatus(status);
    if (is_stopped_) status.state = VolumeState::kStopped;
    return status;
  }

  uint64_t GetLastWriteSequence() const override { return recovery_ ? 0 : context_.writes.last_sequence(); }

  uint64_t GetOpenedWriteSequence() const override {
    uint64_t sequence = 0;
    for (const Replica* replica : context_.replicas.Select(context_.replicas.GetInSyncMask()))
      sequence = std::max(sequence, replica->open_state.reply().last_write_sequence());
    return sequence;
  }

 private:
  // Each entry continues its request if the status is OK, and otherwise fails it.
  using RequestQueue = std::vector<StatusCallback>;
  // Holds requests during the attach.
  struct RequestGate {
    RequestQueue undecided_requests;    // Reads and writes that wait for Recovery::CanStartRequests.
    RequestQueue uncommitted_requests;  // Their results, and other requests, until the gate opens.
    bool has_opened = false;
  };

  bool IsOpen(const RequestGate& gate) const { return gate.has_opened && context_.attach.is_serving(); }

  bool IsEnding() const { return is_stopped_ || !detach_callbacks_.empty(); }

  bool HasFence() const { return !recovery_ || recovery_->HasFence(); }

  template <typename Callback>
  void PostError(Callback callback, absl::Status error) {
    context_.environment.loop.Post(scope_.Bind(
        [callback = std::move(callback), error = std::move(error)]() mutable { callback(error); }));
  }

  // Starts the request's clock, and calls start(arrival_time, callback) at once if `gate` is open, and
  // otherwise when its `queue` is released.
  template <typename Callback, typename Start>
  void AdmitRequest(RequestGate& gate, RequestQueue RequestGate::*queue, Callback callback, Start start) {
    if (IsEnding()) return PostError(std::move(callback), MakeStoppedError());
    const MonotonicTime arrival_time = context_.clock.GetTime();
    if (IsOpen(gate)) return start(arrival_time, std::move(callback));
    context_.clock.WakeNow();
    if (!oldest_queued_arrival_time_) oldest_queued_arrival_time_ = arrival_time;
    (gate.*queue)
        .push_back([arrival_time, callback = std::move(callback),
                    start = std::move(start)](const absl::Status& status) mutable {
          if (!status.ok()) return callback(status);
          start(arrival_time, std::move(callback));
        });
  }

  void AdmitWrite(ByteRange range, Buffer data, StatusCallback callback) {
    AdmitRequest(
        write_gate_, &RequestGate::undecided_requests, std::move(callback),
        [this, range, data = std::move(data)](MonotonicTime arrival_time, StatusCallback done) mutable {
          if (!IsOpen(write_gate_)) done = DeferUntilOpen(write_gate_, std::move(done));
          SubmitGuestWrite(write_path_, range, std::move(data), arrival_time, std::move(done));
        });
  }

  void StartRead(ByteRange range, MonotonicTime arrival_time, ResultCallback<BufferList> callback) {
    if (IsOpen(read_gate_)) return SubmitGuestRead(read_path_, range, arrival_time, std::move(callback));
    const ReplicaMask known_mask = context_.replicas.GetMask(&Replica::IsDifferenceKnown);
    early_read_validator_->RecordRead(range);
    ResultCallback<BufferList> validate_result =
        [=, this, validator = early_read_validator_,
         callback = std::move(callback)](absl::StatusOr<BufferList> data) mutable {
          // Before the gate opens, only a cancellation gets here.
          if (!IsOpen(read_gate_) || validator->IsResultValid(range, known_mask))
            return callback(std::move(data));
          CountRareBranch("mirror.early_read_repeated");
          StartRead(range, arrival_time, std::move(callback));
        };
    SubmitGuestRead(read_path_, range, arrival_time, DeferUntilOpen(read_gate_, std::move(validate_result)));
  }

  // Returns a callback that passes its result to `callback` once `gate` is open.
  template <typename Result>
  absl::AnyInvocable<void(Result)> DeferUntilOpen(RequestGate& gate,
                                                  absl::AnyInvocable<void(Result)> callback) {
    return [this, &gate, callback = std::move(callback)](Result result) mutable {
      if (IsOpen(gate)) return callback(std::move(result));
      CountRareBranch("mirror.early_result_deferred");
      gate.uncommitted_requests.push_back(
          [callback = std::move(callback), result = std::move(result)](const absl::Status& status) mutable {
            callback(status.ok() ? std::move(result) : Result(status));
          });
    };
  }

  static void ReleaseQueue(RequestQueue& queue, const absl::Status& status) {
    for (StatusCallback& request : std::exchange(queue, {})) request(status);
  }

  static void ReleaseGate(RequestGate& gate, const absl::Status& status) {
    ReleaseQueue(gate.undecided_requests, status);
    ReleaseQueue(gate.uncommitted_requests, status);
  }

  void ReleaseQueuedRequests(const absl::Status& status) {
    oldest_queued_arrival_time_.reset();
    ReleaseGate(write_gate_, status);
    ReleaseGate(read_gate_, status);
  }

  // Each step sees the results of the earlier ones in the same pass:
  //   1. The life cycle, so that a fenced or detached mirror sends nothing more.
  //   2. The links, since every decision depends on which streams are open.
  //   3. Recovery, the ejector and the resyncs propose changes. An ejection goes before a rejoin, because
  //      guests wait for it and only one proposal can run.
  //   4. Membership sends the proposal, and changes roles.
  //   5. Writes that a role change has released complete, and then the reads that waited for them.
  //   6. Background work, which needs the final roles and the writes that remain.
  void Advance() {
    if (ownership_loss_ && !is_stopped_) {
      Stop();
      context_.EmitEvent(MirrorEvent::Kind::kFenced, nullptr, *ownership_loss_);
    }
    if (!detach_callbacks_.empty()) AdvanceDetach();
    if (is_stopped_) return;
    if (HasFence()) AdvanceReplicas();
    if (recovery_) AdvanceRecovery();
    if (context_.attach.is_serving()) {
      if (!context_.attach.is_serving_guests() && membership_.HasStoredRecord()) StartServingGuests();
      if (membership_.HasReportedRecord() && !std::exchange(read_gate_.has_opened, true))
        ReleaseGate(read_gate_, absl::OkStatus());
      ejector_.Advance();
      AdvanceResyncs();
    }
    membership_.Advance();
    write_failure_monitor_.Advance();
    write_path_.Advance();
    read_path_.Advance();
    confirmer_.Advance();
    if (!context_.attach.is_serving() || !detach_callbacks_.empty()) return;
    reconciler_.Advance();
    repairer_.Advance();
    watchdog_.Advance();
    capacity_prober_.Advance();
    scrubber_.Advance();
    intent_cleaner_.Advance();
    snapshots_.Advance();
  }

  void AdvanceReplicas() {
    for (Replica* replica : context_.replicas.Select()) {
      std::optional<Resync>& resync = resyncs_[replica->slot_index];
      if (resync && resync->IsFinished()) resync.reset();
      if (replica->is_removed() && replica->role() == ReplicaRole::kStale) {
        replica->link.Disconnect(absl::CancelledError("the replica left the layout"));
        context_.environment.state_file.StoreMark(replica->slot_index, 0, {});
        context_.replicas.Erase(*replica);
        context_.replicas.ApplyLayout(context_);
        context_.clock.WakeNow();
        continue;
      }
      replica->Advance();
    }
  }

  void AdvanceRecovery() {
    recovery_->Advance(oldest_queued_arrival_time_);
    if (!context_.attach.is_serving()) {
      early_read_validator_->RecordKnownReplicas(context_.replicas.GetMask(&Replica::IsDifferenceKnown));
      if (!recovery_->CanStartRequests()) return;
      for (RequestGate* gate : {&write_gate_, &read_gate_})
        ReleaseQueue(gate->undecided_requests, absl::OkStatus());
      return;
    }
    recovery_.reset();
    std::exchange(early_read_validator_, nullptr)->RecordCommit(context_.replicas.GetInSyncMask());
    context_.clock.WakeNow();
  }

  void StartServingGuests() {
    context_.attach.StartServingGuests(context_.clock.GetTime());
    context_.EmitEvent(MirrorEvent::Kind::kServing, nullptr,
                       fmt::format("generation={} incarnation={}", context_.attach.fence().generation(),
                                   context_.attach.fence().incarnation()));
    read_gate_.has_opened = write_gate_.has_opened = true;
    ReleaseQueuedRequests(absl::OkStatus());
  }

  void AdvanceResyncs() {
    for (Replica* replica : context_.replicas.Select()) {
      std::optional<Resync>& resync = resyncs_[replica->slot_index];
      const bool can_start = Resync::CanStart(context_, *replica);
      if (const pb::OpenReply& reply = replica->open_state.reply(); can_start && reply.is_read_only()) {
        // A resync needs a stored fence, and so another open. Until the disk works, backfills use this
        // stream.
        if (!replica->is_failing_writes() || reply.snapshots().copies().empty())
          replica->link.Disconnect(absl::InternalError("the disk is read-only"));
      } else if (can_start && membership_.FlagInconsistent(*replica)) {
        resync.emplace(context_, write_path_, membership_, *replica);
      }
      if (resync && !resync->IsFinished()) resync->Advance();
    }
  }

  // Returns true once no request is outstanding and the last intent clear has had its time.
  bool DrainRequests() {
    write_path_.ReleaseHeldWrites();
    if (!write_path_.pending_writes().empty() ||
        (!read_path_.IsIdle() && !context_.clock.CheckDeadline(detach_time_ + kDetachReadTimeout))) {
      constexpr Duration kDrainCheckInterval = 5ms;
      context_.clock.WakeAfter(kDrainCheckInterval);
      const Duration silence_duration =
          std::min(GetSilenceDuration(context_), context_.clock.GetTime() - detach_time_);
      return silence_duration >= kDetachSilenceTimeout ||
             context_.clock.CheckDeadline(detach_time_ + kDetachDrainTimeout);
    }
    if (!clear_deadline_) {
      clear_deadline_ = context_.clock.GetTime() + kDetachClearTimeout;
      intent_cleaner_.ClearIntent();
    }
    return intent_cleaner_.IsIdle() || context_.clock.CheckDeadline(*clear_deadline_);
  }

  void AdvanceDetach() {
    if (context_.attach.is_serving()) {
      if (!DrainRequests()) return;
      detach_record_ = membership_.GetCommittedRecord();
    } else if (recovery_ && recovery_->HasOwnRecord()) {
      // Stopping erases the marks, which may be the only evidence of a rollback.
      CountRareBranch("mirror.detach_during_restart");
      detach_record_ = membership_.GetCommittedRecord();
    } else if (recovery_ && recovery_->IsCleanGrantUnused()) {
      CountRareBranch("mirror.detach_before_commit");
      detach_record_.emplace().set_generation(context_.attach.fence().generation());
    }
    // The state file goes first: once the clean flag is set, this host must not be able to restart.
    if (!is_stopped_) {
      Stop();
      if (detach_record_) context_.environment.state_file.StoreDetachRecord(*detach_record_);
    }
    if (!detach_record_ || ownership_loss_) {
      for (StatusCallback& callback : std::exchange(detach_callbacks_, {})) callback(absl::OkStatus());
    } else if (detach_call_.IsDue()) {
      context_.environment.control_plane.ReportDetach(
          *detach_record_,
          detach_call_.StartAttempt([this](const absl::Status&) { detach_record_.reset(); }));
    }
  }

  void DisconnectReplicas() {
    for (Replica* replica : context_.replicas.Select()) replica->link.Disconnect(MakeStoppedError());
  }

  void Stop() {
    is_stopped_ = true;
    context_.attach.StopServing();
    recovery_.reset();
    early_read_validator_.reset();
    DisconnectReplicas();
    context_.environment.state_file.EraseState();
    read_path_.FailReads(MakeStoppedError());
    confirmer_.FailReads(MakeStoppedError());
    write_path_.FailWrites(MakeStoppedError());
    scrubber_.Finish(MakeStoppedError());
    snapshots_.FailRequests(MakeStoppedError());
    CancelQueuedRequests();
  }

  void HandleStreamOpened(Replica& replica) override {
    // FindUnverifiableReplicas relies on each write having a higher sequence than any replica held before.
    context_.writes.SkipSequencesUpTo(replica.open_state.reply().last_write_sequence());
    // The server cannot tell which writes of older streams are still unacknowledged.
    context_.writes.RaiseBarrier();
    snapshots_.inventory().RecordOpen(replica);
    if (replica.IsRequired() && replica.IsUsable()) write_path_.ResendWrites(replica);
  }

  void HandleStreamClosed(Replica& replica) override {
    replica.ClearWriteFailure();
    if (replica.IsInSync() && !is_stopped_) context_.divergence.DistrustUnsettledRanges();
    membership_.CancelResync(replica);
  }

  void HandleDivergence(ByteRange range) override { read_path_.InvalidateReads(range); }

  void HandleLaterOwner(uint64_t generation) override {
    HandleOwnershipLost(fmt::format("a later owner with generation={} has opened the volume", generation));
  }

  void HandleOwnershipLost(std::string reason) override {
    ownership_loss_ = std::move(reason);
    context_.clock.WakeNow();
  }

  bool IsAwaited(const Replica& replica) const override {
    return !context_.attach.is_serving() ||
           (replica.IsRequired() &&
            (!write_path_.pending_writes().empty() || !read_path_.IsIdle() || membership_.HasReduction()));
  }

  MirrorContext context_;
  WritePath write_path_{context_};
  ReadConfirmer confirmer_{context_};
  ReadPath read_path_{context_, write_path_, confirmer_};
  Membership membership_{context_, write_path_};
  StallDetector detector_{context_, write_path_};
  Ejector ejector_{context_, detector_, confirmer_, membership_};
  Reconciler reconciler_{context_, write_path_, read_path_};
  DamageRepairer repairer_{context_, write_path_, read_path_};
  ResyncWatchdog watchdog_{context_};
  CapacityProber capacity_prober_{context_};
  WriteFailureMonitor write_failure_monitor_{context_};
  Scrubber scrubber_{context_, write_path_, read_path_, repairer_};
  IntentCleaner intent_cleaner_{context_, write_path_};
  SnapshotManager snapshots_{context_, write_path_};
  std::optional<Recovery> recovery_;
  std::array<std::optional<Resync>, kMaxReplicaCount> resyncs_;  // By slot.

  RequestGate read_gate_;
  RequestGate write_gate_;  // Also for scrubs.
  std::optional<MonotonicTime> oldest_queued_arrival_time_;
  // Null once the mirror serves or has stopped. Each early read shares it until that read ends.
  std::shared_ptr<EarlyReadValidator> early_read_validator_ = std::make_shared<EarlyReadValidator>();
  bool is_stopped_ = false;
  std::optional<std::string> ownership_loss_;
  std::vector<StatusCallback> detach_callbacks_;
  MonotonicTime detach_time_;
  std::optional<MonotonicTime> clear_deadline_;
  std::optional<pb::MembershipRecord> detach_record_;  // Set until etcd has the detach.
  RetryingCall detach_call_{context_};
  CallbackScope scope_;
};

}  // namespace

std::unique_ptr<Mirror> Mirror::Create(const MirrorConfig& config, const pb::VolumeLayout& layout,
                                       MirrorEnvironment environment) {
  return std::make_unique<MirrorImpl>(config, layout, std::move(environment));
}

}  // namespace sidewinder
