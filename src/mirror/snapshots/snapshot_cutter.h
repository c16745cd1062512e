#pragma once

#include <list>

#include "mirror/io/write_path.h"
#include "mirror/snapshots/snapshot_inventory.h"

namespace sidewinder {

// Creates snapshots. The *cut* puts a kSeal at one position of the write order on every equal replica. A copy
// is confirmed only if that request and every earlier write succeeded on the same stream, so all confirmed
// copies are equal. Nothing waits for a cut, and nothing is resent. See journal/snapshot-cuts.md.
class SnapshotCutter {
 public:
  SnapshotCutter(MirrorContext& context, const WritePath& write_path, SnapshotInventory& inventory)
      : context_(context), write_path_(write_path), inventory_(inventory) {}

  // As HostService.CreateSnapshot. `description` has the prefix of the id, and the order. `callback` may run
  // inside the call.
  void CreateSnapshot(pb::SnapshotDescription description, ResultCallback<pb::CreateSnapshotReply> callback);
  // Returns Unavailable if a cut would have to wait, and FailedPrecondition if it would be refused.
  absl::Status CheckImmediateCut() const;
  // Cuts inside the call, and confirms no copy before DecideCut. Requires that CheckImmediateCut succeeds.
  void StartTentativeCut(pb::SnapshotDescription description,
                         ResultCallback<pb::CreateSnapshotReply> callback);
  // Returns whether only the confirmation of a copy remains, or why the tentative cut has failed.
  absl::StatusOr<bool> IsCutSealed(uint64_t request_id) const;
  // A rejection drops the cut's callback, and deletes its copies. Does nothing without such a tentative cut.
  void DecideCut(uint64_t request_id, bool is_accepted);
  void Advance();
  void FailCuts(const absl::Status& error);

  bool IsIdle() const { return cuts_.empty(); }
  // True while a replica may still get a confirmed copy from the snapshot's cut.
  bool IsCutting(SnapshotId snapshot_id) const;

 private:
  enum class CopyState { kSealing, kSealed, kRejected, kConfirming, kConfirmed, kFailed };
  enum class Decision { kAccepted, kTentative, kRejected };
  struct Copy {
    StreamHandle stream;
    uint64_t write_failure_count;  // The replica's, at the cut.
    CopyState state = CopyState::kSealing;
  };
  struct Cut {
    pb::SnapshotDescription description;
    ResultCallback<pb::CreateSnapshotReply> callback;  // Null once it has run.
    MonotonicTime deadline;
    std::list<Copy> copies;  // Empty until the cut.
    absl::Status error;      // Of the first copy that failed.
    Decision decision = Decision::kAccepted;
    std::string signed_order;
  };

  // These three return true once the cut is finished.
  bool TryStartCut(Cut& cut);
  bool AnswerRepeatedRequest(Cut& cut);
  bool AdvanceCopies(Cut& cut);
  absl::Status CheckPreconditions(const pb::SnapshotDescription& description) const;
  // Returns the replicas that are equal once the pending writes have succeeded.
  ReplicaMask SelectRecipients() const;
  void StartCut(Cut& cut, ReplicaMask recipient_mask);
  void SendSeal(Cut& cut, Replica& replica);
  // Returns null if the copy can no longer be confirmed.
  Replica* FindIntactReplica(const Copy& copy) const;
  bool HasOutstandingWrites(const Cut& cut, const Replica& replica) const;
  void AdvanceCopy(Cut& cut, Copy& copy);

  MirrorContext& context_;
  const WritePath& write_path_;
  SnapshotInventory& inventory_;
  std::list<Cut> cuts_;
  CallbackScope scope_;
};

}  // namespace sidewinder
