#pragma once

#include "mirror/io/write_path.h"
#include "mirror/snapshots/snapshot_transfer.h"

namespace sidewinder {

// Gives the volume the contents of a snapshot, by ordinary writes of the ranges in which one in-sync replica
// differs from it. That needs no state on disk: after a crash, the same ranges are written again.
// Requires that no guest writes meanwhile.
class Reverter {
 public:
  Reverter(MirrorContext& context, WritePath& write_path, SnapshotInventory& inventory)
      : context_(context), write_path_(write_path), inventory_(inventory) {}

  // Aborts a revert to another snapshot. For the same one, it only replaces the callback, and aborts that.
  void StartRevert(SnapshotId snapshot_id, StatusCallback callback);
  void Advance();
  // These two have no effect if idle. No further write is submitted.
  void CancelRevert() { FinishRevert(absl::AbortedError("the revert was cancelled")); }
  void FinishRevert(const absl::Status& status);

  bool IsIdle() const { return !callback_; }
  uint64_t GetCompletedOffset() const { return transfer_ ? transfer_->GetCompletedOffset() : offset_; }

 private:
  bool AreReplicasEqual() const;
  void StartTransfer();
  void WritePart(SnapshotPart part, StatusCallback callback);

  MirrorContext& context_;
  WritePath& write_path_;
  SnapshotInventory& inventory_;
  SnapshotId snapshot_id_ = 0;
  StatusCallback callback_;
  uint64_t offset_ = 0;  // Where the next transfer starts.
  std::optional<SnapshotTransfer> transfer_;
  MonotonicTime retry_time_;
};

}  // namespace sidewinder
