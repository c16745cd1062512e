#pragma once

#include "mirror/io/write_path.h"
#include "mirror/snapshots/snapshot_transfer.h"
#include "proto/host.pb.h"

namespace sidewinder {

// Gives the volume the contents of a snapshot, by ordinary writes of the ranges in which one in-sync replica
// differs from it. That needs no state on disk: after a crash, the same ranges are written again.
// A sector that is damaged in every copy becomes unreadable in the volume. Requires that no guest writes
// meanwhile.
class Reverter {
 public:
  Reverter(MirrorContext& context, WritePath& write_path, SnapshotInventory& inventory)
      : context_(context), write_path_(write_path), inventory_(inventory) {}

  // Aborts a revert to another snapshot. For the same one, it only replaces the callback, and aborts that. A
  // finished revert repeats its result, since the call that got it may have expired.
  void StartRevert(const pb::RevertAttachmentRequest& request, StatusCallback callback);
  void Advance();
  // These two have no effect if idle. No further write is submitted.
  void CancelRevert() { FinishRevert(absl::AbortedError("the revert was cancelled")); }
  void FinishRevert(const absl::Status& status);

  bool IsIdle() const { return !callback_; }
  uint64_t GetCompletedOffset() const {
    return transfer_ && !is_reconciling_ ? transfer_->GetCompletedOffset() : offset_;
  }

 private:
  void StoreResult(const absl::Status& result);
  bool AreAllCopiesListed() const;
  void StartTransfer();
  void WritePart(SnapshotPart part, StatusCallback callback);
  // Returns an error unless the sectors of `part` are lost permanently.
  absl::Status CheckPartIsLost(const SnapshotPart& part);

  MirrorContext& context_;
  WritePath& write_path_;
  SnapshotInventory& inventory_;
  SnapshotId snapshot_id_ = 0;
  uint64_t sequence_ = 0;  // VolumeLayout.revert_sequence.
  std::vector<ReplicaId> lost_replica_ids_;
  StatusCallback callback_;
  std::optional<absl::Status> result_;
  uint64_t offset_ = 0;  // Where the next transfer of changes starts.
  std::optional<SnapshotTransfer> transfer_;
  bool is_reconciling_ = false;  // `transfer_` overwrites blocks in which the replicas may differ.
  std::map<uint64_t, MonotonicTime> read_error_times_;  // The first, by offset.
  MonotonicTime retry_time_;
};

}  // namespace sidewinder
