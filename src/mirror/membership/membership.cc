#include "mirror/membership/membership.h"

#include "base/check.h"
#include "base/coverage.h"
#include "fmt/format.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

constexpr Duration kRecordRetryInterval = 50ms;
constexpr Duration kRecordFailureTimeout = 1s;
// Replies are timed from the start of a proposal. A tentative one can be old, so its members get more time.
constexpr Duration kMaxFinalizedProposalAge = 200ms;

bool IsRoleChangeAllowed(ReplicaRole old_role, ReplicaRole new_role) {
  using enum ReplicaRole;
  switch (new_role) {
    case kStale:
      return old_role == kTarget || old_role == kJoining || old_role == kLeaving;
    case kTarget:
      return old_role == kStale;
    case kJoining:
      return old_role == kTarget;
    case kLeaving:
      return old_role == kJoining || old_role == kInSync;
    case kInSync:
      return old_role == kStale || old_role == kJoining;
  }
  return false;
}

}  // namespace

void Membership::SetRole(Replica& replica, ReplicaRole role) {
  SW_CHECK_THAT(IsRoleChangeAllowed(replica.role_, role),
                fmt::format("replica_id={:016x} old_role={} new_role={}", replica.id(),
                            static_cast<int>(replica.role_), static_cast<int>(role)));
  replica.role_ = role;
}

void Membership::MakeStale(Replica& replica) {
  const bool was_required = replica.IsRequired();
  SetRole(replica, ReplicaRole::kStale);
  replica.has_failed_rejoin_record_ = false;
  write_path_.ExcludeReplica(replica, was_required);
}

void Membership::AdoptMembers(ReplicaMask member_mask) {
  SW_CHECK(!context_.attach.is_serving() && context_.replicas.GetRequiredMask() == 0);
  for (Replica* replica : context_.replicas.Select(member_mask)) SetRole(*replica, ReplicaRole::kInSync);
}

bool Membership::HoldsCommittedRecord(const Replica& replica) const {
  return GetVersion(replica.open_state.reply().record()) == GetVersion(*committed_record_);
}

bool Membership::FlagInconsistent(Replica& replica) {
  if (HoldsCommittedRecord(replica)) return true;
  // Until etcd confirms an ejection, the ejected replica is still current, and no other may deny that.
  if (is_awaiting_etcd_ || (flagging_mask_ & replica.mask()) != 0) return false;
  flagging_mask_ |= replica.mask();
  pb::StoreRecordRequest request;
  *request.mutable_record() = *committed_record_;
  replica.link.StoreRecord(std::move(request), [this, &replica, record = *committed_record_](
                                                   const FrameHeader&, const Frame& reply) {
    flagging_mask_ &= ~replica.mask();
    if (!IsSuccessful(reply)) return replica.link.Disconnect(GetReplyStatus(reply));
    replica.open_state.RecordStoredRecord(record);
  });
  return false;
}

void Membership::StartResync(Replica& replica) {
  SW_CHECK_THAT(HoldsCommittedRecord(replica) && !IsInSync(replica.open_state.reply().record(), replica.id()),
                fmt::format("replica_id={:016x} holds {}", replica.id(),
                            replica.open_state.reply().record().ShortDebugString()));
  SetRole(replica, ReplicaRole::kTarget);
}

void Membership::CancelResync(Replica& replica) {
  if (replica.role() == ReplicaRole::kTarget ||
      (replica.role() == ReplicaRole::kJoining && !HasRejoinStarted(replica)))
    MakeStale(replica);
}

void Membership::CheckInvariants() const {
  const ReplicaMask in_sync_mask = context_.replicas.GetInSyncMask();
  const ReplicaMask required_mask = context_.replicas.GetRequiredMask();
  const auto describe_state = [&] {
    return fmt::format("in_sync_mask={:b} required_mask={:b} rejoining_mask={:b} committed_record={{{}}}",
                       in_sync_mask, required_mask, rejoining_mask_, committed_record_->ShortDebugString());
  };
  // Exactly the members of the committed record serve reads, and there is one.
  SW_CHECK_THAT(in_sync_mask != 0 && in_sync_mask == context_.replicas.GetRecordMask(*committed_record_),
                describe_state());
  // Writes wait for each replica that a rejoin record may name.
  SW_CHECK_THAT((rejoining_mask_ & ~required_mask) == 0, describe_state());
}

pb::MembershipRecord Membership::AddMode(pb::MembershipRecord record) const {
  record.set_quorum_generation(context_.attach.is_quorum_mode() ? context_.attach.fence().generation() : 0);
  return record;
}

void Membership::AddToStatus(MirrorStatus& status) const {
  status.ejection_count = ejection_count_;
  if (!context_.attach.is_serving() || !report_call_.HasFailed() || !is_awaiting_etcd_ ||
      context_.replicas.GetRequiredMask() == context_.replicas.GetInSyncMask() || !HasUsableMember())
    return;
  status.state = VolumeState::kStalled;
  status.wait_reason =
      "waiting for etcd, which must store an ejection that leaves one replica in quorum mode";
}

void Membership::StoreState() {
  pb::MirrorState state;
  state.set_generation(context_.attach.fence().generation());
  state.set_incarnation(context_.attach.fence().incarnation());
  if (committed_record_) *state.mutable_record() = AddMode(*committed_record_);
  state.set_may_be_copy(may_be_copy_);
  *state.mutable_layout() = context_.layout();
  context_.environment.state_file.StoreState(state);
}

pb::MembershipRecord Membership::GetCommittedRecord() const {
  pb::MembershipRecord record = AddMode(*committed_record_);
  record.set_size_bytes(context_.layout().size_bytes());
  *record.mutable_marks() = context_.replicas.GetMarks(kAllReplicasMask);
  return record;
}

void Membership::Propose(ProposalKind kind, ReplicaMask mask, RecordKind record_kind) {
  const ReplicaSet& replicas = context_.replicas;
  pb::MembershipRecord record;
  record.set_generation(context_.attach.fence().generation());
  record.set_incarnation(context_.attach.fence().incarnation());
  record.set_proposal_number(++last_proposal_number_);
  proposed_size_bytes_ = context_.layout().size_bytes();
  record.set_size_bytes(proposed_size_bytes_);
  record.set_complete_write_sequence(complete_sequence_);
  for (const Replica* replica : replicas.Select(mask)) record.add_in_sync_replica_ids(replica->id());
  const ReplicaMask ejected_mask = replicas.GetInSyncMask() & ~mask & ~replicas.GetSurplusMask();
  record.set_ejection_count(ejection_count_ + std::popcount(ejected_mask));
  if (record_kind == RecordKind::kTentative) {
    for (const Replica* replica : replicas.Select(ejected_mask))
      record.add_suspect_replica_ids(replica->id());
  }
  *record.mutable_marks() = context_.replicas.GetMarks(kAllReplicasMask);
  if (kind == ProposalKind::kRejoin) unreported_record_ = AddMode(record);
  if (kind == ProposalKind::kDisableQuorum) unreported_record_ = record;
  proposal_ = {.kind = kind,
               .mask = mask,
               .record = std::move(record),
               .first_proposal_number = last_proposal_number_,
               .start_time = context_.clock.GetTime()};
}

void Membership::PrepareReduction(ReplicaMask mask, RecordKind record_kind) {
  SW_CHECK(mask != 0 && (mask & ~context_.replicas.GetInSyncMask()) == 0 && !is_awaiting_etcd_);
  if (IsProposed(ProposalKind::kReduction) && proposal_->mask == mask) {
    if (record_kind == RecordKind::kFinal && IsTentative()) FinalizeReduction();
    return;
  }
  CountRareBranch("mirror.reduction_prepared");
  if (context_.attach.is_serving()) ++context_.counters.prepared_ejection_count;
  // Replicas that all fail the record become the survivor in turn, each for less than kRecordFailureTimeout.
  const bool continues_failure =
      context_.attach.is_serving() && HasReduction() && proposal_->stored_mask == 0;
  const MonotonicTime failure_time = continues_failure ? proposal_->first_failure_time : MonotonicTime::max();
  Propose(ProposalKind::kReduction, mask, record_kind);
  proposal_->first_failure_time = failure_time;
  needs_controller_reply_ = context_.attach.is_quorum_mode() && std::has_single_bit(mask);
}

void Membership::FinalizeReduction() {
  CountRareBranch("mirror.reduction_finalized");
  if (GetUnpreparedMask() == 0)
    proposal_->start_time =
        std::max(proposal_->start_time, context_.clock.GetTime() - kMaxFinalizedProposalAge);
  proposal_->record.clear_suspect_replica_ids();
  proposal_->record.set_proposal_number(++last_proposal_number_);
  proposal_->sent_mask = proposal_->received_mask = 0;
}

void Membership::WithdrawReduction() {
  if (!IsProposed(ProposalKind::kReduction)) return;
  CountRareBranch("mirror.ejection_withdrawn");
  Propose(ProposalKind::kRefresh, context_.replicas.GetInSyncMask());
}

void Membership::ProposeRejoin(const Replica& replica) {
  if (IsProposed(ProposalKind::kReduction) || IsProposed(ProposalKind::kRejoin) || is_awaiting_etcd_) return;
  // etcd may hold an earlier rejoin, and must not lose a replica that is still required.
  rejoining_mask_ |= replica.mask();
  complete_sequence_ = write_path_.GetCompletedSequence();
  Propose(ProposalKind::kRejoin, context_.replicas.GetInSyncMask() | rejoining_mask_);
}

void Membership::CommitProposal() {
  SW_CHECK_THAT((GetUnpreparedMask() == 0 || HaveSourcesFailedRejoin() ||
                 (!context_.attach.is_serving() && HaveFailedProposal(proposal_->mask))) &&
                    (!committed_record_ || GetVersion(proposal_->record) > GetVersion(*committed_record_)),
                fmt::format("unprepared_mask={:b} record={{{}}}", GetUnpreparedMask(),
                            proposal_->record.ShortDebugString()));
  has_stored_record_ |= GetUnpreparedMask() != proposal_->mask;
  if (IsProposed(ProposalKind::kEnableQuorum) || IsProposed(ProposalKind::kDisableQuorum)) {
    CountRareBranch("mirror.fencing_mode_switched");
    context_.attach.SetQuorumMode(IsProposed(ProposalKind::kEnableQuorum));
    context_.clock.WakeNow();
  }
  committed_record_ = std::move(proposal_->record);
  may_be_copy_ = is_disabling_quorum_ = false;
  proposal_.reset();
  ejection_count_ = committed_record_->ejection_count();
  StoreState();
}

void Membership::ReportCommit() {
  unreported_record_ = AddMode(*committed_record_);
  is_awaiting_etcd_ = context_.attach.is_quorum_mode() && committed_record_->in_sync_replica_ids_size() == 1;
}

void Membership::CommitReduction(const EjectionEvidence& evidence) {
  SW_CHECK(IsProposed(ProposalKind::kReduction) && !IsTentative());
  const ReplicaSet& replicas = context_.replicas;
  const ReplicaMask excluded_mask = ~proposal_->mask;
  const ReplicaMask surplus_mask = replicas.GetSurplusMask();
  const MonotonicTime current_time = context_.clock.GetTime();
  CommitProposal();
  ReportCommit();
  rejoining_mask_ = 0;

  for (Replica* replica : replicas.Select(excluded_mask & replicas.GetRequiredMask())) {
    const bool was_in_sync = replica->IsInSync();
    SetRole(*replica, ReplicaRole::kLeaving);
    replica->ejections.RecordEjection(was_in_sync, current_time);
    if (!was_in_sync) continue;
    replica->difference.ResetCopiedBytes();
    const bool is_surplus = (surplus_mask & replica->mask()) != 0;
    context_.EmitEvent(is_surplus ? MirrorEvent::Kind::kRetired : MirrorEvent::Kind::kEjected, replica,
                       evidence[replica->slot_index]);
  }
  if (!is_awaiting_etcd_) ExcludeLeavingReplicas();
}

void Membership::ExcludeLeavingReplicas() {
  for (Replica* replica : context_.replicas.Select()) {
    if (replica->role() == ReplicaRole::kLeaving) MakeStale(*replica);
  }
}

bool Membership::HaveSourcesFailedRejoin() const {
  if (!IsProposed(ProposalKind::kRejoin)) return false;
  const ReplicaMask source_mask = context_.replicas.GetInSyncMask();
  const ReplicaMask unavailable_mask = context_.replicas.GetMask(
      [](const Replica& replica) { return replica.HasLostData() || replica.link.IsStalled(); });
  return GetUnpreparedMask() == source_mask &&
         (source_mask & ~proposal_->failed_mask & ~unavailable_mask) == 0;
}

void Membership::CommitRejoin() {
  for (Replica* replica : context_.replicas.Select(GetUnpreparedMask())) {
    CountRareBranch("mirror.rejoin_without_source");
    replica->has_failed_rejoin_record_ = true;
  }
  context_.divergence.DistrustUnsettledRanges();
  CommitProposal();
  context_.writes.RecordIntent();
  for (Replica* replica : context_.replicas.Select(std::exchange(rejoining_mask_, 0))) {
    SetRole(*replica, ReplicaRole::kInSync);
    context_.divergence.HandleRejoin(*replica);
    replica->ejections.RecordRejoin(context_.clock.GetTime());
    context_.EmitEvent(MirrorEvent::Kind::kRejoined, replica,
                       fmt::format("resync copied {} bytes", replica->difference.copied_bytes()));
  }
  context_.clock.WakeNow();
}

// This is no proposal, since a rejoin that waits for etcd must not keep guests from a disk that has
// recovered.
void Membership::RetryAttachRecord() {
  const ReplicaSet& replicas = context_.replicas;
  for (Replica* member : replicas.Select(replicas.GetInSyncMask() & ~attach_retry_mask_)) {
    if (!member->IsUsable() || member->is_failing_writes()) continue;
    attach_retry_mask_ |= member->mask();
    pb::StoreRecordRequest request;
    *request.mutable_record() = *committed_record_;
    member->link.StoreRecord(std::move(request), [this, member](const FrameHeader&, const Frame& reply) {
      if (IsSuccessful(reply)) return RecordStoredAttachRecord(*member);
      attach_retry_mask_ &= ~member->mask();
      if (!IsDisconnected(reply)) member->RecordWriteFailure();
    });
  }
}

// Writes may start only once every member has the record, so the others are ejected unless they follow.
void Membership::RecordStoredAttachRecord(const Replica& member) {
  if (has_stored_record_) return;
  attach_stored_mask_ |= member.mask();
  const ReplicaMask in_sync_mask = context_.replicas.GetInSyncMask();
  has_stored_record_ = (in_sync_mask & ~attach_stored_mask_) == 0;
  for (Replica* replica : context_.replicas.Select(in_sync_mask))
    replica->has_failed_rejoin_record_ = (replica->mask() & attach_stored_mask_) == 0;
}

void Membership::Advance() {
  if (context_.attach.is_serving() && !has_stored_record_) RetryAttachRecord();
  if (context_.attach.is_serving()) CheckInvariants();
  if (context_.attach.is_serving() && !unreported_record_ && rejoining_mask_ == 0 && !is_disabling_quorum_ &&
      !is_awaiting_etcd_ && needs_repeated_report_) {
    needs_repeated_report_ = false;
    unreported_record_ = GetCommittedRecord();
  }
  if (!unreported_record_ && std::exchange(is_awaiting_etcd_, false)) {
    ExcludeLeavingReplicas();
    context_.clock.WakeNow();
  }
  if (context_.attach.is_serving() && !proposal_) ProposeIdleChange();
  if (needs_controller_reply_ && (HasReduction() || is_awaiting_etcd_)) ProbeController();
  if (unreported_record_) {
    ReportToEtcd();
    if (IsProposed(ProposalKind::kRejoin) || IsProposed(ProposalKind::kDisableQuorum)) return;
  }
  if (!proposal_) return;
  if (context_.attach.is_serving() && HasReduction() && HaveFailedProposal(proposal_->mask))
    write_path_.FailWritesWithoutSpace();
  if (GetUnpreparedMask() != 0 && !HaveSourcesFailedRejoin()) return StoreOnReplicas();
  if (IsProposed(ProposalKind::kRejoin)) return CommitRejoin();
  if (IsProposed(ProposalKind::kRefresh)) {
    proposal_.reset();
    return ProposeIdleChange();
  }
  if (HasReduction()) return;
  CommitProposal();
  if (context_.attach.is_quorum_mode()) ReportCommit();
}

void Membership::ProposeIdleChange() {
  const ReplicaMask in_sync_mask = context_.replicas.GetInSyncMask();
  const bool is_quorum_mode = context_.attach.is_quorum_mode();
  if ((is_quorum_mode != context_.layout().is_quorum_requested() || is_disabling_quorum_) &&
      rejoining_mask_ == 0 && !is_awaiting_etcd_ && has_stored_record_) {
    is_disabling_quorum_ = is_quorum_mode;
    Propose(is_quorum_mode ? ProposalKind::kDisableQuorum : ProposalKind::kEnableQuorum, in_sync_mask);
  } else if (proposed_size_bytes_ < context_.layout().size_bytes()) {
    // After a restore of etcd, a single label can be the source of a larger size.
    Propose(ProposalKind::kRefresh, in_sync_mask);
  }
  if (proposal_) context_.clock.WakeNow();
}

void Membership::StoreOnReplicas() {
  if (!context_.clock.CheckDeadline(proposal_->retry_time)) return;
  for (Replica* replica : context_.replicas.Select(proposal_->mask & ~proposal_->sent_mask)) {
    if (replica->IsUsable()) SendRecord(*replica);
  }
}

void Membership::SendRecord(Replica& replica) {
  const ReplicaMask mask = replica.mask();
  const uint64_t proposal_number = last_proposal_number_;
  proposal_->sent_mask |= mask;
  pb::StoreRecordRequest request;
  *request.mutable_record() = proposal_->record;
  replica.link.StoreRecord(
      std::move(request), [this, mask, proposal_number, send_time = context_.clock.GetTime()](
                              const FrameHeader&, const Frame& reply) {
        if (!proposal_ || proposal_number < proposal_->first_proposal_number) return;
        if (IsSuccessful(reply)) {
          context_.replicas.Select(mask).front()->has_failed_rejoin_record_ = false;
          proposal_->stored_mask |= mask;
          proposal_->store_latency = std::min(proposal_->store_latency, context_.clock.GetTime() - send_time);
        }
        if (proposal_number != last_proposal_number_) return;
        if (IsSuccessful(reply)) {
          proposal_->received_mask |= mask;
        } else {
          if (!IsDisconnected(reply)) {
            context_.replicas.Select(mask).front()->RecordWriteFailure();
            if (reply.header.status == FrameStatus::kIoError)
              context_.replicas.Select(mask).front()->RecordIoError(context_.clock.GetTime());
            proposal_->first_failure_time = std::min(proposal_->first_failure_time, context_.clock.GetTime());
            if (send_time >= proposal_->first_failure_time + kRecordFailureTimeout)
              proposal_->failed_mask |= mask;
          }
          proposal_->sent_mask &= ~mask;
          proposal_->retry_time = context_.clock.GetTime() + kRecordRetryInterval;
          // On an idle volume no write exposes a failed disk. Without a stream, it is ejected as unavailable.
          const ReplicaMask working_mask = context_.replicas.GetMask(&Replica::IsWorking);
          if (IsProposed(ProposalKind::kRejoin) && (proposal_->stored_mask & working_mask & ~mask) != 0)
            context_.replicas.Select(mask).front()->link.Disconnect(GetReplyStatus(reply));
        }
      });
  if (proposal_number == proposal_->first_proposal_number) return;
  replica.link.AwaitRecordReceipt([this, mask, proposal_number](const FrameHeader&, const Frame& reply) {
    if (!proposal_ || proposal_number != last_proposal_number_ || !IsSuccessful(reply)) return;
    proposal_->received_mask |= mask;
  });
}

bool Membership::HasUsableMember() const {
  return context_.replicas.GetMask([](const Replica& replica) {
    return replica.IsInSync() && replica.IsUsable() && !replica.link.IsStalled();
  }) != 0;
}

// It shares `report_call_`, so no report is sent until it has succeeded.
void Membership::ProbeController() {
  if (!report_call_.IsDue()) return;
  context_.environment.control_plane.FetchRecord(
      context_.attach.fence().generation(),
      report_call_.StartAttempt([this](const auto&) { needs_controller_reply_ = false; }));
}

void Membership::ReportToEtcd() {
  // Until etcd stores the record, the ejected replica has every acknowledged write. So the next attach can
  // still use it if the survivor never returns.
  if (is_awaiting_etcd_ && !HasUsableMember()) return context_.clock.WakeAfter(ReplicaLink::kOverdueAge);
  if (!report_call_.IsDue()) return;
  unreported_record_->set_verification_id(context_.layout().verification_id());
  context_.environment.control_plane.ReportRecord(
      *unreported_record_,
      report_call_.StartAttempt(
          [this, proposal_number = unreported_record_->proposal_number()](const absl::Status&) {
            has_reported_record_ = true;
            if (unreported_record_->proposal_number() == proposal_number) unreported_record_.reset();
          }));
}

}  // namespace sidewinder
