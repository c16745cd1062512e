#include "mirror/membership/recovery.h"

#include "absl/algorithm/container.h"
#include "absl/strings/str_join.h"
#include "base/coverage.h"
#include "fmt/format.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

// Exceeds the number of writes that the previous owner can have sent to an unseen replica only.
constexpr uint64_t kSequenceGap = 1 << 24;
// A restarted host performs the TLS handshakes of all its volumes at once, so early silence is weak evidence.
constexpr Duration kIdleHandshakeTimeout = 3s;
// While no guest waits, an attach waits this long for the peer of a replica without checksums.
constexpr Duration kIdlePeerTimeout = 5s;
// A delayed request of a crashed daemon can take a later grant without a change of the assignment.
constexpr Duration kGenerationCheckInterval = 30s;
// A late report of the previous daemon can remove a replica that a restart awaits from etcd's set.
constexpr Duration kRecordRefreshInterval = 1s;

// A tentative record counts as withdrawn, since the fence keeps its final record out. But a disk that was
// mounted again may have lost the final record, so the result then still lists the suspects as such.
pb::MembershipRecord GetEffectiveRecord(const Replica& replica, const ReplicaSet& replicas) {
  pb::MembershipRecord record = replica.open_state.reply().record();
  if (record.suspect_replica_ids().empty()) return record;
  for (const ReplicaId replica_id : record.suspect_replica_ids()) {
    if (replicas.Find(replica_id) == nullptr) continue;  // A restore of etcd removed it from the layout.
    record.add_in_sync_replica_ids(replica_id);
    record.set_ejection_count(record.ejection_count() - 1);
  }
  if (replica.open_state.NamesCurrentMount(record.marks())) {
    CountRareBranch("mirror.tentative_record_discarded");
    record.clear_suspect_replica_ids();
  }
  return record;
}

// A grant lists the controller's mark of a disk after the last owner's mark of the replica. If the owner used
// a later mount, it has already checked that the replica lacks none of its writes.
// etcd may not know of that mount, but a write or a record on it shows the same.
bool IsMarkSuperseded(WriteMark disk_mark, WriteMark owner_mark, const Replica& replica) {
  if (disk_mark == owner_mark) return false;
  if (IsInSyncOnLaterMount(replica.open_state.reply().record(), replica.id(), disk_mark,
                           replica.open_state.mount_history()))
    return true;
  if (replica.open_state.reply().is_written_since_mount())
    owner_mark = replica.open_state.mount_history().back();
  // A mark without a record may be of a read-only mount, whose count a later mount repeats.
  return disk_mark.mount_id != owner_mark.mount_id && owner_mark.sequence != 0 &&
         (owner_mark.mount_id == replica.open_state.mount_history().back().mount_id ||
          GetMountCount(owner_mark.mount_id) >= GetMountCount(disk_mark.mount_id));
}

bool IsStrictSuperset(const pb::MembershipRecord& superset, const pb::MembershipRecord& subset) {
  return superset.in_sync_replica_ids_size() > subset.in_sync_replica_ids_size() &&
         absl::c_all_of(subset.in_sync_replica_ids(),
                        [&](ReplicaId replica_id) { return IsInSync(superset, replica_id); });
}

// True if `etcd_record` shows that the state file is an old copy. Only a file of an earlier release can be
// one.
bool RefutesWitness(const pb::MembershipRecord& etcd_record, const pb::MembershipRecord& witness_record) {
  // A record that was rebuilt after a restore has no version, but its set still contains the true one.
  if (!IsFromOwner(etcd_record))
    return absl::c_none_of(witness_record.in_sync_replica_ids(),
                           [&](ReplicaId replica_id) { return IsInSync(etcd_record, replica_id); });
  // Only a rejoin and the end of quorum mode reach etcd before the state file. No earlier release has that
  // mode.
  const bool is_rejoin = IsStrictSuperset(etcd_record, witness_record) &&
                         etcd_record.ejection_count() == witness_record.ejection_count();
  return GetVersion(etcd_record) > GetVersion(witness_record) && !is_rejoin &&
         witness_record.quorum_generation() == 0;
}

}  // namespace

Recovery::Recovery(MirrorContext& context, const StallDetector& detector, Membership& membership)
    : context_(context),
      detector_(detector),
      membership_(membership),
      control_call_(context),
      generation_check_time_(context.clock.GetTime() + kGenerationCheckInterval) {
  context_.attach.StartSession(context_.environment.loop.GenerateRandom() | 1);
  // An attach without a record starts again, since only a grant carries the controller's marks of the disks.
  if (const auto state = context_.environment.state_file.LoadState(); state && state->has_record())
    Restart(*state);
  context_.replicas.ApplyLayout(context_);
  context_.clock.WakeNow();
}

void Recovery::Restart(const pb::MirrorState& state) {
  open_time_ = context_.clock.GetTime();
  context_.attach.SetFence(state.generation(), state.incarnation() + 1);
  context_.attach.SetQuorumMode(HasQuorumMode(state.record(), state.generation()));
  context_.AdoptLayout(state.layout());
  witness_record_ = state.record();
  for (Replica* replica : context_.replicas.Select()) {
    replica->expected_mark.Initialize(context_.environment.state_file.LoadMark(replica->id()));
    replica->expected_mark.SetLatest(!state.may_be_copy());
  }
  AdoptMissingMarks(state.record());
  // Replicas may now have other slots, so the record keeps the marks and the slots are emptied.
  *witness_record_->mutable_marks() = context_.replicas.GetMarks(kAllReplicasMask);
  membership_.SetEjectionCount(state.record().ejection_count());
  may_witness_be_copy_ = state.may_be_copy();
  membership_.SetWitnessRecord(witness_record_, may_witness_be_copy_);
  membership_.StoreState();
  // The next restart could otherwise load an outdated mark from a replica's previous slot.
  for (int slot_index = 0; slot_index < kMaxReplicaCount; ++slot_index)
    context_.environment.state_file.StoreMark(slot_index, 0, {});
}

void Recovery::HandleGrant(const pb::Grant& grant) {
  if (grant.has_conflicting_generation()) {
    previous_generation_ = grant.conflicting_generation();  // The next attempt is due at once.
    return;
  }
  open_time_ = context_.clock.GetTime();
  context_.attach.SetFence(grant.generation(), /*incarnation=*/1);
  context_.attach.SetQuorumMode(HasQuorumMode(grant.record(), grant.generation()));
  context_.AdoptLayout(grant.layout());
  previous_generation_ = grant.previous_generation();
  etcd_record_ = grant.record();
  if (grant.clean()) witness_record_ = grant.record();
  for (Replica* replica : context_.replicas.Select()) replica->expected_mark.SetLatest(grant.clean());
  membership_.SetEjectionCount(grant.record().ejection_count());
  membership_.SetWitnessRecord(witness_record_);
  membership_.StoreState();
}

void Recovery::FetchEtcdRecord() {
  if (etcd_record_ || !control_call_.IsDue()) return;
  ControlPlane& control_plane = context_.environment.control_plane;
  if (IsRestart()) {
    control_plane.FetchRecord(
        context_.attach.fence().generation(),
        control_call_.StartAttempt([this](const auto& record) { HandleFetchedRecord(*record); }));
  } else {
    control_plane.AcquireVolume(
        context_.attach.fence().session_id(), previous_generation_,
        control_call_.StartAttempt([this](const auto& grant) { HandleGrant(*grant); }));
  }
}

void Recovery::RequestGenerationCheck() {
  generation_check_time_ = context_.clock.GetTime();
  context_.clock.WakeNow();
}

void Recovery::CheckGeneration() {
  if (!etcd_record_ || !context_.clock.CheckDeadline(generation_check_time_) || !control_call_.IsDue())
    return;
  context_.environment.control_plane.FetchRecord(
      context_.attach.fence().generation(),
      control_call_.StartAttempt([this, check_time = generation_check_time_](const auto& record) {
        // A request that arrived during the call needs another one.
        if (generation_check_time_ == check_time)
          generation_check_time_ = context_.clock.GetTime() + kGenerationCheckInterval;
        if (IsRestart() && !HasDecided()) HandleFetchedRecord(*record);
      }));
}

void Recovery::Advance(std::optional<MonotonicTime> arrival_time) {
  if (!HasDecided()) FetchEtcdRecord();
  if (!HasDecided() && HasFence()) DecideInSyncSet(arrival_time);
  if (HasDecided() && !is_committed_ && PrepareInSyncSet(arrival_time)) CommitInSyncSet();
  if (!is_committed_) CheckGeneration();
  if (is_committed_ && !membership_.IsAwaitingEtcd()) context_.attach.StartServing();
}

pb::MembershipRecord Recovery::GetHighestRecord() const {
  pb::MembershipRecord highest = witness_record_.value_or(etcd_record_.value_or(pb::MembershipRecord()));
  const auto observe_record = [&](const pb::MembershipRecord& record) {
    if (GetVersion(record) > GetVersion(highest)) highest = record;
  };
  if (etcd_record_) observe_record(*etcd_record_);
  for (const Replica* replica : context_.replicas.Select())
    observe_record(GetEffectiveRecord(*replica, context_.replicas));
  return highest;
}

// A record that a release before 2.0.1 has stored in etcd lacks the field.
uint64_t Recovery::FindCompleteSequence(const pb::MembershipRecord& highest_record) const {
  if (!IsFromOwner(highest_record)) return 0;
  uint64_t sequence = highest_record.complete_write_sequence();
  for (const Replica* replica : context_.replicas.Select()) {
    const pb::MembershipRecord& record = replica->open_state.reply().record();
    if (GetVersion(record) == GetVersion(highest_record))
      sequence = std::max(sequence, record.complete_write_sequence());
  }
  return sequence;
}

void Recovery::AdoptMissingMarks(const pb::MembershipRecord& record) {
  for (Replica* replica : context_.replicas.Select())
    replica->expected_mark.Initialize(FindMark(record.marks(), replica->id()).value_or(WriteMark{}));
}

void Recovery::CheckMarks(const pb::MembershipRecord& record) {
  for (const pb::ReplicaMark& entry : record.marks()) {
    Replica* replica = context_.replicas.Find(entry.replica_id());
    if (replica == nullptr) continue;
    const WriteMark mark = DecodeMark(entry.mark());
    if (replica->link.IsFenced() &&
        !IsMarkSuperseded(mark, *FindMark(record.marks(), replica->id()), *replica))
      replica->expected_mark.Require(mark, replica->open_state.mount_history());
  }
}

void Recovery::HandleFetchedRecord(const pb::MembershipRecord& record) {
  if (witness_record_ && !HasDecided() && RefutesWitness(record, *witness_record_))
    return context_.observer.HandleLaterOwner(context_.attach.fence().generation());
  etcd_record_ = record;
  if (may_witness_be_copy_)
    generation_check_time_ =
        std::min(generation_check_time_, context_.clock.GetTime() + kRecordRefreshInterval);
}

void Recovery::DetectOutdatedGrant() {
  // This attach overwrites the fence, but the record remains for the next one.
  const auto has_later_history = [&](const Replica& replica) {
    return replica.open_state.reply().previous_fence().generation() > previous_generation_ ||
           FollowsUnknownRejoin(replica.open_state.reply().record(), *etcd_record_);
  };
  if (IsRestart() || is_etcd_outdated_ || context_.replicas.GetMask(has_later_history) == 0) return;
  CountRareBranch("mirror.grant_outdated");
  is_etcd_outdated_ = true;
  witness_record_.reset();
  for (Replica* replica : context_.replicas.Select()) replica->expected_mark.SetLatest(false);
  membership_.SetWitnessRecord(std::nullopt);
  membership_.StoreState();
}

RecordSummary Recovery::SummarizeRecord(const pb::MembershipRecord& record) const {
  RecordSummary summary{GetVersion(record), context_.replicas.GetRecordMask(record)};
  for (const ReplicaId replica_id : record.in_sync_replica_ids()) {
    if (context_.replicas.Find(replica_id) == nullptr &&
        !absl::c_linear_search(context_.layout().lost_replica_ids(), replica_id))
      summary.member_mask |= kUnknownReplicaMask;
  }
  summary.suspect_mask = context_.replicas.GetMask([&](const Replica& replica) {
    return absl::c_linear_search(record.suspect_replica_ids(), replica.id());
  });
  return summary;
}

AttachEvidence Recovery::CollectEvidence() const {
  const ReplicaSet& replicas = context_.replicas;
  AttachEvidence evidence{.fenced_mask = replicas.GetMask(&Replica::IsFenced),
                          .lost_mask = replicas.GetMask(&Replica::is_lost),
                          .is_etcd_outdated = is_etcd_outdated_,
                          .may_witness_be_copy = may_witness_be_copy_,
                          .may_skip = context_.attach.is_quorum_mode()};
  if (etcd_record_) evidence.etcd_record = SummarizeRecord(*etcd_record_);
  if (witness_record_) evidence.witness_record = SummarizeRecord(*witness_record_);
  for (const Replica* replica : replicas.Select()) {
    evidence.layout_mask |= replica->mask();
    if (replica->open_state.reply().has_record())
      evidence.replica_records[replica->slot_index] = SummarizeRecord(GetEffectiveRecord(*replica, replicas));
  }
  return evidence;
}

std::string Recovery::DescribeWait(const AttachDecision& decision, ReplicaMask awaited_mask) const {
  if (!witness_record_ && !etcd_record_)
    return "waiting for a controller: the state file has no committed record";
  std::vector<std::string> reasons;
  for (const Replica* replica : context_.replicas.Select(awaited_mask))
    reasons.push_back(replica->DescribeUnavailability());
  if ((decision.unfenced_mask & kUnknownReplicaMask) != 0)
    reasons.emplace_back("an in-sync replica is not in the layout");
  std::string text = reasons.empty() ? "every in-sync replica was declared lost"
                                     : "waiting for a replica that may hold the only current copy: " +
                                           absl::StrJoin(reasons, "; ");
  for (const Replica* replica : context_.replicas.Select(decision.inconsistent_mask)) {
    // A replacement that no resync has started has nothing to salvage.
    if (IsFromOwner(replica->open_state.reply().record()))
      text += fmt::format("; the resync of {} did not finish", replica->location().server());
  }
  return text;
}

void Recovery::AddToStatus(MirrorStatus& status) const {
  status.wait_reason = wait_reason_;
  // The record is reported only while its member is open.
  for (const Replica* replica : context_.replicas.Select(is_committed_ ? kept_mask_ : 0)) {
    if (!replica->IsUsable()) status.wait_reason += "; " + replica->DescribeUnavailability();
  }
  status.has_unreportable_state = IsRestart() && !HasOwnRecord() && !IsCleanGrantUnused();
  const ReplicaMask member_mask =
      HasDecided() ? context_.replicas.GetInSyncMask() : DecideAttach(CollectEvidence()).member_mask;
  for (ReplicaStatus& replica : status.replicas)
    replica.is_excluded =
        replica.is_connected && (context_.replicas.Find(replica.replica_id)->mask() & member_mask) == 0;
}

bool Recovery::CanDecide(const AttachDecision& decision, ReplicaMask open_mask,
                         std::optional<MonotonicTime> arrival_time) {
  if (!first_fence_time_) first_fence_time_ = context_.clock.GetTime();

  // Until etcd confirms the state file, any replica may show that the file is an old one. A record that was
  // rebuilt after a restore confirms nothing.
  const bool is_confirmed = etcd_record_ && (!IsRestart() || IsFromOwner(*etcd_record_));
  const ReplicaSet::List awaited_replicas =
      context_.replicas.Select((is_confirmed ? decision.member_mask : kAllReplicasMask) &
                               ~context_.replicas.GetMask(&Replica::IsUsable));
  if (awaited_replicas.empty() && decision.unfenced_mask == 0) return true;
  wait_reason_ = "waiting briefly for the other replicas and etcd";
  const bool is_etcd_awaited = !etcd_record_ && !control_call_.HasFailed();
  MonotonicTime deadline = is_etcd_awaited ? open_time_ + context_.config.stall_timeout : open_time_;
  const Duration first_open_delay = *first_fence_time_ - open_time_;
  const bool lacks_checksums = (open_mask & context_.replicas.GetMask(&Replica::MayLackChecksums)) != 0;
  for (const Replica* replica : awaited_replicas) {
    deadline = std::max(deadline, detector_.GetReplyDeadline(*replica, open_time_, open_mask));
    // Only a peer can verify data without checksums, so it gets all the time that a guest can wait.
    if (lacks_checksums && (decision.member_mask & replica->mask()) != 0 && !replica->HasLostData())
      deadline =
          std::max(deadline, arrival_time ? *arrival_time + kHealthyLatency : open_time_ + kIdlePeerTimeout);
    if (first_open_delay <= kHealthyLatency || !replica->link.IsConnecting()) continue;
    // Even the first replica was late, so this one may wait behind the handshakes of other volumes.
    const Duration timeout = std::min(first_open_delay, kIdleHandshakeTimeout);
    deadline =
        std::max(deadline, std::min(replica->link.handshake_progress_time(), *first_fence_time_) + timeout);
  }
  return context_.clock.CheckDeadline(deadline);
}

bool Recovery::CheckGrant(ReplicaMask fenced_mask, bool skips_replica) {
  const bool are_fences_checked = (fenced_mask & ~checked_fence_mask_) == 0;
  if (are_fences_checked && (!skips_replica || is_quorum_confirmed_)) return true;
  if (are_fences_checked) {
    CountRareBranch("mirror.skip_refused");
    wait_reason_ +=
        "; quorum mode skips it once etcd's data is known to be current, which after a restart of etcd may "
        "take `sidewinder controller confirm-etcd`";
    if (!context_.clock.CheckDeadline(grant_check_time_)) return false;
  } else {
    wait_reason_ = "waiting for a controller to confirm the grant";
  }
  if (!control_call_.IsDue()) return false;
  const uint64_t generation = context_.attach.fence().generation();
  context_.environment.control_plane.FetchRecord(
      generation, control_call_.StartAttempt([=, this](const auto& record) {
        checked_fence_mask_ |= fenced_mask;
        is_quorum_confirmed_ = HasQuorumMode(*record, generation);
        grant_check_time_ = context_.clock.GetTime() + kRecordRefreshInterval;
      }));
  return false;
}

void Recovery::DecideInSyncSet(std::optional<MonotonicTime> arrival_time) {
  DetectOutdatedGrant();
  const pb::MembershipRecord highest_record = GetHighestRecord();
  if (std::tuple(highest_record.generation(), highest_record.incarnation()) >=
      GetVersion(context_.attach.fence())) {
    return context_.observer.HandleLaterOwner(highest_record.generation());
  }
  if (etcd_record_) CheckMarks(*etcd_record_);
  if (etcd_record_ || witness_record_) CheckMarks(highest_record);
  complete_sequence_ = FindCompleteSequence(highest_record);
  const AttachDecision decision = DecideAttach(CollectEvidence());
  const ReplicaMask candidate_mask = decision.candidate_mask;
  const ReplicaMask open_mask = candidate_mask & context_.replicas.GetMask(&Replica::IsUsable);
  // If every candidate would be excluded, none is.
  const auto exclude_replicas = [&](ReplicaMask mask) {
    if ((candidate_mask & ~unverifiable_mask_ & ~mask) != 0) unverifiable_mask_ |= mask;
  };
  unverifiable_mask_ = 0;
  exclude_replicas(decision.suspect_mask);
  if (!witness_record_) exclude_replicas(FindUnverifiableReplicas(candidate_mask & ~unverifiable_mask_));
  if ((open_mask & ~unverifiable_mask_) == 0) {
    wait_reason_ = DescribeWait(decision, decision.unfenced_mask | (candidate_mask & ~open_mask));
    return;
  }
  if (!CanDecide(decision, open_mask, arrival_time)) return;
  if (decision.skipped_mask != 0) wait_reason_ = DescribeWait(decision, decision.skipped_mask);
  if (!witness_record_ &&
      !CheckGrant(context_.replicas.GetMask(&Replica::IsFenced), decision.skipped_mask != 0))
    return;
  kept_mask_ = open_mask & ~unverifiable_mask_;
  if (!witness_record_) kept_mask_ = MergeRecentWrites(kept_mask_, candidate_mask & ~decision.suspect_mask);
  if (HasDecided()) AdoptDecision(decision, highest_record);
}

void Recovery::AdoptDecision(const AttachDecision& decision, const pb::MembershipRecord& highest_record) {
  // A prepared record already counts the ejection that the commit is about to count.
  membership_.SetEjectionCount(witness_record_.value_or(highest_record).ejection_count());
  membership_.SetCompleteSequence(complete_sequence_);
  // Only now, since a record that was the highest earlier may predate the repair of a replica that was not
  // yet open.
  if (witness_record_) AdoptMissingMarks(*witness_record_);
  AdoptMissingMarks(highest_record);
  context_.GrowVolume(highest_record.size_bytes());
  membership_.AdoptMembers(decision.member_mask);
  if (IsFromOwner(highest_record))
    SelectDeferringMembers(context_.replicas.GetRecordMask(highest_record) & decision.member_mask &
                           ~decision.suspect_mask);
  for (Replica* replica : context_.replicas.Select(kept_mask_))
    replica->RecordMark(replica->open_state.GetOpenMark());
  for (const Replica* replica : context_.replicas.Select(unverifiable_mask_)) {
    CountRareBranch("mirror.unverifiable_replica");
    evidence_[replica->slot_index] =
        (decision.suspect_mask & replica->mask()) != 0
            ? "its ejection was prepared before the host stopped"
            : "it restarted together with the previous host, and may lack the last writes";
  }
  // If it opens before the commit, nothing has shown that it has the last writes.
  skipped_mask_ = decision.skipped_mask;
  unverifiable_mask_ |= skipped_mask_;
  for (const Replica* replica : context_.replicas.Select(skipped_mask_)) {
    CountRareBranch("mirror.replica_skipped");
    evidence_[replica->slot_index] = "skipped in quorum mode: " + replica->DescribeUnavailability();
  }
  if (!witness_record_ && std::has_single_bit(decision.candidate_mask))
    ReportMissingMarks(*context_.replicas.Select(decision.candidate_mask).front());
  if (first_fence_time_) context_.attach.SetLag(context_.clock.GetTime() - *first_fence_time_);
  InitializeDataPath();
}

void Recovery::SelectDeferringMembers(ReplicaMask member_mask) {
  for (const Replica* source : context_.replicas.Select(witness_record_ ? 0 : kept_mask_)) {
    const pb::OpenReply& reply = source->open_state.reply();
    if (!reply.has_last_write_ranges()) continue;
    unlisted_sequence_ =
        std::max(unlisted_sequence_,
                 reply.has_last_writes_base_sequence() ? reply.last_writes_base_sequence() : UINT64_MAX);
  }
  // A write-back of this attach would raise a member's sequence, so its resync cannot check that alone.
  deferring_mask_ = member_mask;
  for (const Replica* member : context_.replicas.Select(member_mask & unverifiable_mask_)) {
    if (GetProvenSequence(*member) < unlisted_sequence_) deferring_mask_ &= ~member->mask();
  }
}

void Recovery::DeferIntent(ReplicaMask mask) {
  // An empty set still defers the member's own intent, if that is widened.
  const SectorSet& deferred_sectors = ambiguous_intent_.IsEmpty() ? ambiguous_intent_ : intent_;
  for (Replica* member : context_.replicas.Select(mask & deferring_mask_ & ~kept_mask_))
    member->difference.DeferSectors(deferred_sectors, unlisted_sequence_);
}

void Recovery::ReportMissingMarks(const Replica& replica) {
  if (IsMountVerified(replica) || replica.open_state.reply().has_server_mark()) return;
  context_.EmitEvent(
      MirrorEvent::Kind::kUnverified, &replica,
      "the host and this server both lost their marks, and no other replica is in sync; if the disk "
      "was restored from a copy, it may lack the writes since its last heartbeat");
}

ReplicaMask Recovery::MergeRecentWrites(ReplicaMask preferred_mask, ReplicaMask candidate_mask) {
  if (!merger_ || !merger_->IsFor(candidate_mask))
    merger_.emplace(context_, candidate_mask, complete_sequence_);
  const ReplicaMask merged_mask = merger_->Advance(preferred_mask);
  if (merged_mask == 0) {
    wait_reason_ = merger_->DescribeWait();
    return 0;
  }
  unverifiable_mask_ = (unverifiable_mask_ | merger_->GetIncompleteMask()) & ~merged_mask;
  merger_.reset();
  return merged_mask;
}

void Recovery::InitializeDataPath() {
  const MarkList& base_marks =
      context_.replicas.Select(kept_mask_).front()->open_state.reply().intent_base_marks();
  // A replica that enters the layout later may miss writes. It gets no base mark, and so is compared in full.
  for (Replica* replica : context_.replicas.Select()) {
    replica->difference.SetIntentBaseMark(base_marks.empty() ? WriteMark{}
                                                             : FindMark(base_marks, replica->id()));
    context_.writes.SkipSequencesUpTo(replica->open_state.reply().last_write_sequence() + kSequenceGap);
  }
  context_.writes.SkipSequencesUpTo(complete_sequence_ + kSequenceGap);
  initial_write_sequence_ = context_.writes.last_sequence();
}

bool Recovery::HasUnverifiedCopies(const Replica& replica) const {
  const ReplicaMask unprotected_mask = context_.replicas.GetMask(&Replica::MayLackChecksums);
  return replica.open_state.reply().intent_base_marks().empty() && (unprotected_mask & replica.mask()) == 0 &&
         (unprotected_mask & kept_mask_) != 0 && std::popcount(unprotected_mask) > 1;
}

void Recovery::LoadIntentBitmaps() {
  const ReplicaSet& replicas = context_.replicas;
  for (Replica* replica : replicas.Select(kept_mask_ & ~replicas.GetMask(&Replica::IsDifferenceKnown))) {
    SectorSet intent = replica->difference.AdoptAsSource();
    const bool has_unverified_copies = HasUnverifiedCopies(*replica);
    if (!has_unverified_copies) intent_.Add(intent);
    for (const ByteRange run :
         context_.divergence.FindUnwrittenMismatch(replica->open_state.reply()).GetRuns())
      intent.Remove(run);
    const pb::OpenReply& reply = replica->open_state.reply();
    const auto last_writes = DecodeRanges(reply.last_write_ranges());
    (reply.has_last_write_ranges() || has_unverified_copies ? ambiguous_intent_ : unreconciled_intent_)
        .Add(intent);
    for (const ByteRange range : last_writes.value_or(std::vector<ByteRange>()))
      unreconciled_intent_.Add(range);
    if (!intent_.GetBlocks().IsEmpty() || has_unverified_copies) context_.writes.RecordIntent();
    if (std::popcount(replicas.GetMask(&Replica::IsDifferenceKnown)) > 1)
      context_.divergence.AddIntent(unreconciled_intent_, ambiguous_intent_);
    if (replica->open_state.MayLackChecksums()) DeferIntent(~replicas.GetMask(&Replica::IsDifferenceKnown));
  }
}

// The marks of the last writes are lost with the previous host, so a disk that was mounted again since may be
// an older copy. Such a replica is kept only if nothing suggests that a peer has more.
ReplicaMask Recovery::FindUnverifiableReplicas(ReplicaMask candidate_mask) const {
  const ReplicaSet& replicas = context_.replicas;
  uint64_t highest_sequence = 0;
  ReplicaMask remounted_mask = 0;
  bool has_trusted_intent = false;
  for (const Replica* replica : replicas.Select(candidate_mask)) {
    highest_sequence = std::max(highest_sequence, GetIntactSequence(*replica, complete_sequence_));
    if (IsMountVerified(*replica)) {
      has_trusted_intent |= replica->difference.HasIntent();
    } else {
      remounted_mask |= replica->mask();
    }
  }
  return remounted_mask & replicas.GetMask([&](const Replica& replica) {
    return has_trusted_intent || GetIntactSequence(replica, complete_sequence_) < highest_sequence;
  });
}

// A replica that opens late can hold a higher sequence than the writes that have started. If it lost them,
// only its mark in the record would show that.
bool Recovery::NeedsLaterMark(const Replica& replica) const {
  return !replica.IsDifferenceKnown() &&
         replica.open_state.reply().last_write_sequence() > initial_write_sequence_ &&
         replica.link.IsWriteAwaited();
}

void Recovery::ReviseInSyncSet(std::optional<MonotonicTime> arrival_time) {
  const ReplicaSet& replicas = context_.replicas;
  const MonotonicTime proposal_time = membership_.GetProposalTime();
  const ReplicaMask prepared_mask = kept_mask_ & ~membership_.GetUnpreparedMask();
  const StallDetector::RecordWait wait{proposal_time, prepared_mask, membership_.GetStoreLatency(),
                                       arrival_time};
  for (const Replica* replica : replicas.Select(prepared_mask == 0 ? 0 : kept_mask_ & ~prepared_mask)) {
    if (!context_.clock.CheckDeadline(detector_.GetRecordDeadline(*replica, wait))) continue;
    // A new connection adds a handshake and an open to the record.
    if (!arrival_time && replica->link.transition_time() > proposal_time &&
        !context_.clock.CheckDeadline(proposal_time + kIdleHandshakeTimeout))
      continue;
    CountRareBranch("mirror.attach_record_retried");
    unresponsive_mask_ |= replica->mask();
  }
  // Adding a member takes another record, for which a request that has waited this long has no time.
  bool can_add_members =
      !arrival_time || context_.clock.GetTime() < std::max(*arrival_time, open_time_) + kHealthyLatency;
  // If the kept replicas fail in turn, the dropped ones may replace them.
  if (prepared_mask == 0 &&
      context_.clock.CheckDeadline(detector_.GetFallbackTime(proposal_time, arrival_time))) {
    can_add_members = true;
    unresponsive_mask_ = 0;
    if (witness_record_) unverifiable_mask_ = 0;
    context_.clock.WakeAfter(ReplicaLink::kOverdueAge);
  }
  const ReplicaMask lost_mask = replicas.GetMask(&Replica::is_lost);
  if ((kept_mask_ & ~lost_mask) == 0) unverifiable_mask_ = 0;
  const auto can_keep = [this](const Replica& replica) {
    return replica.IsInSync() && replica.IsUsable() && !replica.link.IsStalled() && !NeedsLaterMark(replica);
  };
  const ReplicaMask candidate_mask = kept_mask_ | (can_add_members ? replicas.GetMask(can_keep) : 0);
  ReplicaMask revised_mask = candidate_mask & ~unverifiable_mask_ & ~unresponsive_mask_;
  // A rolled-back replica never stores the record, and a read-only peer starts no timeout against it.
  if (const ReplicaMask intact_mask = revised_mask & ~replicas.GetMask(&Replica::IsRolledBack))
    revised_mask = intact_mask;
  if (kept_mask_ == revised_mask) return;
  kept_mask_ = revised_mask;
  context_.attach.AddLag(context_.clock.GetTime() - proposal_time -
                         (prepared_mask != 0 ? wait.store_latency : Duration::zero()));
}

bool Recovery::AreMembersReadOnly() const {
  const ReplicaMask member_mask = context_.replicas.GetMask([](const Replica& replica) {
    return replica.IsInSync() && !replica.is_lost() && !replica.IsRolledBack();
  });
  // The write-backs of a reconciliation would raise the sequences that expose an unverifiable replica.
  const bool omits_unverifiable = !witness_record_ && std::has_single_bit(kept_mask_);
  return kept_mask_ == (member_mask & ~(omits_unverifiable ? unverifiable_mask_ : 0)) &&
         membership_.HaveFailedProposal(kept_mask_);
}

bool Recovery::PrepareInSyncSet(std::optional<MonotonicTime> arrival_time) {
  wait_reason_ = "waiting for the replicas to store the membership record";
  if (membership_.HasReduction()) ReviseInSyncSet(arrival_time);
  LoadIntentBitmaps();
  membership_.PrepareReduction(kept_mask_);
  if (membership_.GetUnpreparedMask() != 0 && !AreMembersReadOnly()) {
    for (const Replica* replica : context_.replicas.Select(membership_.GetUnpreparedMask())) {
      if (!replica->IsUsable()) wait_reason_ += "; " + replica->DescribeUnavailability();
    }
    return false;
  }
  const auto is_connecting = [](const Replica& replica) {
    return replica.IsInSync() && !replica.is_lost() && replica.link.IsConnecting();
  };
  return (context_.replicas.GetMask(is_connecting) & ~skipped_mask_) == 0 ||
         context_.clock.CheckDeadline(open_time_ + (arrival_time ? kHealthyLatency : kIdleHandshakeTimeout));
}

void Recovery::CommitInSyncSet() {
  // These were kept at first, and then did not store the record.
  if (!ambiguous_intent_.IsEmpty()) DeferIntent(context_.replicas.GetMask(&Replica::IsDifferenceKnown));
  for (Replica* replica : context_.replicas.Select(~kept_mask_)) {
    const bool is_deferred = replica->difference.deferred_sectors() && !ambiguous_intent_.IsEmpty();
    replica->difference.ExcludeAtAttach(is_deferred ? unreconciled_intent_ : intent_);
    for (const Replica* source : context_.replicas.Select(kept_mask_))
      replica->difference.AddSourceTrackers(source->open_state, initial_write_sequence_);
    std::string& evidence = evidence_[replica->slot_index];
    if (evidence.empty()) evidence = "at attach: " + replica->DescribeUnavailability();
  }
  membership_.CommitReduction(evidence_);
  if (!membership_.HasStoredRecord()) CountRareBranch("mirror.attach_without_stored_record");
  is_committed_ = true;
  wait_reason_ = "waiting for etcd to store the membership record";
}

}  // namespace sidewinder
