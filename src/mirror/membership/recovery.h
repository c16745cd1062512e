#pragma once

#include <optional>
#include <string>

#include "mirror/detection/stall_detector.h"
#include "mirror/membership/membership.h"
#include "mirror/membership/recent_write_merger.h"

namespace sidewinder {

// Takes a volume from an attach or a daemon restart to its first committed record.
//
// It fences the replicas, passes what they and the witnesses hold to DecideAttach, and stores the chosen set.
// A missing or rolled-back replica is not fenced.
class Recovery {
 public:
  // Restarts from the state file if it holds a state, and attaches otherwise.
  Recovery(MirrorContext& context, const StallDetector& detector, Membership& membership);

  // Starts serving when it is done. `arrival_time` is that of the oldest waiting guest request.
  void Advance(std::optional<MonotonicTime> arrival_time);

  void RequestGenerationCheck();

  // True once the fence is in the state file, so that replicas may be opened.
  bool HasFence() const { return context_.attach.HasFence(); }
  // True once guest requests may start, in parallel with the record. Their results count only after the
  // commit, and a read's only if no replica whose data may remain has become readable since its start.
  // Without a witness, a write would raise the sequence that exposes an unverifiable replica to the next
  // attach.
  bool CanStartRequests() const {
    return (kept_mask_ & ~context_.replicas.GetMask(&Replica::is_failing_writes)) != 0 &&
           (witness_record_ || unverifiable_mask_ == 0);
  }
  // True if the state file has a committed record of this generation, and so the latest marks. A detach can
  // then hand both to etcd without having served.
  bool HasOwnRecord() const {
    return witness_record_ && !may_witness_be_copy_ &&
           witness_record_->generation() == context_.attach.fence().generation();
  }
  // True if the grant was clean, and no record has been committed since. No request can then have completed.
  bool IsCleanGrantUnused() const {
    return witness_record_ && !may_witness_be_copy_ && !is_committed_ &&
           witness_record_->generation() < context_.attach.fence().generation();
  }
  // Sets the wait reason, and which replicas are excluded.
  void AddToStatus(MirrorStatus& status) const;

 private:
  bool HasDecided() const { return kept_mask_ != 0; }
  bool IsRestart() const { return context_.attach.fence().incarnation() > 1; }
  void Restart(const pb::MirrorState& state);
  void HandleGrant(const pb::Grant& grant);
  void FetchEtcdRecord();
  // A later grant may never reach a replica, and etcd takes no status from an outdated generation.
  // A restart that has not decided also adopts etcd's current record.
  void CheckGeneration();

  pb::MembershipRecord GetHighestRecord() const;
  // Returns the complete_write_sequence of `highest_record`, or of another holder's copy of it.
  uint64_t FindCompleteSequence(const pb::MembershipRecord& highest_record) const;
  void AdoptMissingMarks(const pb::MembershipRecord& record);
  void CheckMarks(const pb::MembershipRecord& record);
  void HandleFetchedRecord(const pb::MembershipRecord& record);
  void DetectOutdatedGrant();
  RecordSummary SummarizeRecord(const pb::MembershipRecord& record) const;
  AttachEvidence CollectEvidence() const;
  std::string DescribeWait(const AttachDecision& decision, ReplicaMask awaited_mask) const;
  // True if etcd and the replicas outside `open_mask`, which is not 0, have had their time to answer.
  bool CanDecide(const AttachDecision& decision, ReplicaMask open_mask,
                 std::optional<MonotonicTime> arrival_time);
  // Without a witness: returns true once etcd has confirmed the grant after the fences of `fenced_mask`, and
  // also quorum mode if `skips_replica`. A restore of etcd may have lost the grant, or a later one.
  bool CheckGrant(ReplicaMask fenced_mask, bool skips_replica);
  void DecideInSyncSet(std::optional<MonotonicTime> arrival_time);
  // Makes the members of `decision` in sync, once `kept_mask_` is set.
  void AdoptDecision(const AttachDecision& decision, const pb::MembershipRecord& highest_record);
  ReplicaMask FindUnverifiableReplicas(ReplicaMask candidate_mask) const;
  // Returns the replicas to keep once they have the last writes of all candidates, and until then 0.
  ReplicaMask MergeRecentWrites(ReplicaMask preferred_mask, ReplicaMask candidate_mask);
  // Adds members that have been fenced since the decision, and drops those that do not store the record.
  void ReviseInSyncSet(std::optional<MonotonicTime> arrival_time);
  // True if every kept replica keeps failing the record, and no other member could replace them.
  bool AreMembersReadOnly() const;
  // Returns true once the record may be committed.
  bool PrepareInSyncSet(std::optional<MonotonicTime> arrival_time);
  // True if `replica` must answer its outstanding writes before a record may name it.
  bool NeedsLaterMark(const Replica& replica) const;
  // Selects those of `member_mask` whose resync need not copy ambiguous sectors.
  void SelectDeferringMembers(ReplicaMask member_mask);
  // Defers the ambiguous sectors on those replicas of `mask` that are not kept.
  void DeferIntent(ReplicaMask mask);
  // Emits an event if nothing but the controller's mark vouches for the only candidate `replica`.
  void ReportMissingMarks(const Replica& replica);
  // Prepares the write sequence and the resync of every replica, so that guest requests can start.
  void InitializeDataPath();
  // True if the intent of `replica` still has its first resync, from a kept source without checksums. That
  // source's intent has every acknowledged write, and the rest could spread its damage to a third replica.
  bool HasUnverifiedCopies(const Replica& replica) const;
  // Makes the kept replicas readable.
  void LoadIntentBitmaps();
  void CommitInSyncSet();

  MirrorContext& context_;
  const StallDetector& detector_;
  Membership& membership_;
  RetryingCall control_call_;
  uint64_t previous_generation_ = 0;
  bool is_etcd_outdated_ = false;
  bool may_witness_be_copy_ = false;
  MonotonicTime open_time_;
  MonotonicTime generation_check_time_;
  std::optional<pb::MembershipRecord> etcd_record_;
  std::optional<pb::MembershipRecord> witness_record_;  // The last committed record, if it is known.
  ReplicaMask kept_mask_ = 0;                           // Non-zero once decided.
  ReplicaMask unverifiable_mask_ = 0;                   // Members that are kept only if no other one can be.
  ReplicaMask deferring_mask_ = 0;                      // Members whose resync may skip `ambiguous_intent_`.
  ReplicaMask unresponsive_mask_ = 0;                   // Dropped for not storing the record.
  ReplicaMask skipped_mask_ = 0;                        // See AttachDecision. It counts as unverifiable.
  ReplicaMask checked_fence_mask_ = 0;                  // Fenced before a successful grant check.
  bool is_quorum_confirmed_ = false;                    // By the last grant check.
  MonotonicTime grant_check_time_;                      // Of the next one that only waits for that.
  std::optional<MonotonicTime> first_fence_time_;       // Since when there are candidates.
  SectorSet intent_;                                    // Of every replica that has been kept.
  SectorSet unreconciled_intent_;  // The same without a known mismatch, which a resync must still compare.
  SectorSet ambiguous_intent_;     // Replaces that for a widened intent; see VolumeDivergence.
  // After the loss of the marks: the kept replicas list each later write exactly. Otherwise 0.
  uint64_t unlisted_sequence_ = 0;
  uint64_t complete_sequence_ = 0;       // Of the highest record.
  uint64_t initial_write_sequence_ = 0;  // Precedes this mirror's first write.
  std::optional<RecentWriteMerger> merger_;
  EjectionEvidence evidence_;
  bool is_committed_ = false;
  std::string wait_reason_ = "waiting for a controller to grant the volume";
};

}  // namespace sidewinder
