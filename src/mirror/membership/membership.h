#pragma once

#include <array>
#include <optional>
#include <string>

#include "mirror/io/write_path.h"
#include "mirror/membership/retrying_call.h"

namespace sidewinder {

// Why each replica leaves the in-sync set, by slot.
using EjectionEvidence = std::array<std::string, kMaxReplicaCount>;

enum class RecordKind { kTentative, kFinal };

// Stores membership records on their holders, in the only safe orders:
//
//   reduction (attach, ejection):  the remaining replicas, then the state file (the commit), then etcd
//   rejoin:                        etcd, then all replicas, then the state file (the commit)
//
// Quorum mode is enabled in the order of a reduction, and disabled in that of a rejoin, so etcd has it only
// while the owner does. In that mode, a record with one member takes effect only once etcd has it.
//
// etcd's set always contains the true in-sync set. Other components decide when a change is due. If every
// in-sync replica is stalled or keeps failing a rejoin record, the rejoin is committed without them, and they
// are ejected. An attach is committed without them too, so that a resync can start. Writes then wait until
// the members of a record have stored it, and reads until they or etcd have.
//
// A reduction may start with a tentative record, which names the replicas that it would eject. Its commit
// then needs either record on each member's disk, and the final one in the memory of each member's server. So
// a server that still holds the tentative record, and has not restarted, proves that the commit did not
// happen.
//
// It also owns the replicas' roles:
//
//   attach:    kStale -> kInSync
//   resync:    kStale -> kTarget -> kJoining -> kInSync, or back to kStale until the rejoin starts
//   ejection:  kInSync or kJoining -> kLeaving -> kStale
class Membership {
 public:
  Membership(MirrorContext& context, WritePath& write_path)
      : context_(context), write_path_(write_path), report_call_(context) {}

  // Writes the fence, the layout and the committed record to the state file.
  void StoreState();
  // Sets the record that the state file holds until the first commit. It must be the last committed one, or
  // absent, unless `may_be_copy`.
  void SetWitnessRecord(std::optional<pb::MembershipRecord> record, bool may_be_copy = false) {
    committed_record_ = std::move(record);
    may_be_copy_ = may_be_copy;
  }
  void SetEjectionCount(uint64_t ejection_count) { ejection_count_ = ejection_count; }
  // See MembershipRecord.complete_write_sequence.
  void SetCompleteSequence(uint64_t sequence) { complete_sequence_ = sequence; }

  // Starts storing `mask`, a non-empty subset of the in-sync replicas, on its members. Commits nothing, and
  // replaces any other proposal. If that reduction is already proposed, it can only become final.
  void PrepareReduction(ReplicaMask mask, RecordKind record_kind = RecordKind::kFinal);
  bool HasReduction() const { return IsProposed(ProposalKind::kReduction); }
  // Returns the members that have not stored the proposed reduction, or have not received its latest record.
  ReplicaMask GetUnpreparedMask() const {
    // An attach ignores a lost replica, so a record that only such replicas hold must not be committed.
    const ReplicaMask lost_mask = context_.replicas.GetMask(&Replica::is_lost);
    return proposal_->mask & ~(proposal_->stored_mask & proposal_->received_mask & ~lost_mask);
  }
  MonotonicTime GetProposalTime() const { return proposal_->start_time; }
  // Returns how long the fastest member took to store the proposal. Requires that one has.
  Duration GetStoreLatency() const { return proposal_->store_latency; }
  // True if exactly the members in `mask` are unprepared, and they keep failing the record.
  bool HaveFailedProposal(ReplicaMask mask) const {
    return GetUnpreparedMask() == mask && (mask & ~proposal_->failed_mask) == 0;
  }
  // True once a replica has stored a committed record of this mirror.
  bool HasStoredRecord() const { return has_stored_record_; }
  // True once etcd has stored one, which likewise keeps a later attach from choosing another replica.
  bool HasReportedRecord() const { return has_reported_record_; }
  // Requires a final record, and GetUnpreparedMask() == 0 unless the members have failed an attach's record.
  void CommitReduction(const EjectionEvidence& evidence);
  // Supersedes a proposed reduction, so that a later attach does not act on it.
  void WithdrawReduction();

  // Makes the members of an attach's decision in sync. The attach's reduction ejects those that it omits.
  void AdoptMembers(ReplicaMask member_mask);
  // Returns true once the stale `replica` durably holds the committed record. That record omits it, which
  // flags it as inconsistent until a rejoin. Otherwise starts storing it. Requires an open stream.
  bool FlagInconsistent(Replica& replica);
  // Lets `replica` receive writes. Requires that FlagInconsistent has returned true.
  void StartResync(Replica& replica);
  // Makes writes wait for the target `replica`.
  static void StartJoining(Replica& replica) { SetRole(replica, ReplicaRole::kJoining); }
  // Makes a target stale, or a joining replica whose rejoin has not started. Has no effect on others.
  void CancelResync(Replica& replica);

  // `replica` must be joining and have every acknowledged write. Has no effect during a reduction or another
  // rejoin. Once it has started, dropping the replica takes a reduction.
  void ProposeRejoin(const Replica& replica);
  bool HasRejoinStarted(const Replica& replica) const { return (rejoining_mask_ & replica.mask()) != 0; }

  // Reports the committed record again once the mirror serves, since a restore of etcd replaces it with a
  // superset.
  void RepeatReport() { needs_repeated_report_ = true; }

  void Advance();

  // True between the commit of a record with one member in quorum mode, and etcd's confirmation. No change
  // may start meanwhile.
  bool IsAwaitingEtcd() const { return is_awaiting_etcd_; }
  void AddToStatus(MirrorStatus& status) const;
  // Returns the committed record with current marks.
  pb::MembershipRecord GetCommittedRecord() const;

 private:
  // kRefresh stores the current set again, and is never committed. The last two keep the set, and any other
  // proposal replaces them.
  enum class ProposalKind { kReduction, kRefresh, kRejoin, kEnableQuorum, kDisableQuorum };
  struct Proposal {
    ProposalKind kind;
    ReplicaMask mask;
    pb::MembershipRecord record;
    uint64_t first_proposal_number;  // Below the record's if it replaced a tentative one.
    MonotonicTime start_time;
    MonotonicTime retry_time;
    Duration store_latency = Duration::max();
    MonotonicTime first_failure_time = MonotonicTime::max();
    ReplicaMask failed_mask = 0;  // Still failed the record long after that.
    ReplicaMask sent_mask = 0;
    ReplicaMask received_mask = 0;
    ReplicaMask stored_mask = 0;  // Hold `record` or its tentative predecessor durably.
  };

  bool IsProposed(ProposalKind kind) const { return proposal_ && proposal_->kind == kind; }
  bool IsTentative() const { return !proposal_->record.suspect_replica_ids().empty(); }
  // Aborts on a transition that the diagram above lacks.
  static void SetRole(Replica& replica, ReplicaRole role);
  void CheckInvariants() const;
  void MakeStale(Replica& replica);
  bool HoldsCommittedRecord(const Replica& replica) const;
  void Propose(ProposalKind kind, ReplicaMask mask, RecordKind record_kind = RecordKind::kFinal);
  // Returns `record` as etcd and the state file store it.
  pb::MembershipRecord AddMode(pb::MembershipRecord record) const;
  void ProposeIdleChange();
  void ReportCommit();
  void FinalizeReduction();
  void RetryAttachRecord();
  void RecordStoredAttachRecord(const Replica& member);
  void StoreOnReplicas();
  void SendRecord(Replica& replica);
  void CommitProposal();
  bool HaveSourcesFailedRejoin() const;
  void CommitRejoin();
  void ExcludeLeavingReplicas();
  bool HasUsableMember() const;
  void ProbeController();
  void ReportToEtcd();

  MirrorContext& context_;
  WritePath& write_path_;
  std::optional<pb::MembershipRecord> committed_record_;
  std::optional<Proposal> proposal_;
  uint64_t last_proposal_number_ = 0;
  uint64_t ejection_count_ = 0;
  uint64_t complete_sequence_ = 0;
  uint64_t proposed_size_bytes_ = 0;
  ReplicaMask rejoining_mask_ = 0;
  ReplicaMask flagging_mask_ = 0;  // Stale replicas with an outstanding request of FlagInconsistent.
  // Of RetryAttachRecord: the members with an outstanding or successful request, and the latter alone.
  ReplicaMask attach_retry_mask_ = 0;
  ReplicaMask attach_stored_mask_ = 0;
  bool may_be_copy_ = false;  // See MirrorState.may_be_copy.
  bool has_stored_record_ = false;
  bool has_reported_record_ = false;
  bool is_awaiting_etcd_ = false;
  // No controller has answered since a reduction to one member was prepared in quorum mode. If this host's
  // rack can send but not receive, a report would leave a takeover only the replica in that rack.
  bool needs_controller_reply_ = false;
  bool is_disabling_quorum_ =
      false;  // Until the next commit, etcd may hold a higher record without the mode.
  std::optional<pb::MembershipRecord> unreported_record_;
  bool needs_repeated_report_ = false;
  RetryingCall report_call_;
};

}  // namespace sidewinder
