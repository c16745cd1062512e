#pragma once

#include <deque>

#include "mirror/snapshots/snapshot_inventory.h"

namespace sidewinder {

// Hashes every copy of every snapshot as background traffic, compares the copies, and records their damage
// for SnapshotRepairer. Each snapshot is read only where some copy may differ from the previous snapshot.
class SnapshotScrubber {
 public:
  SnapshotScrubber(MirrorContext& context, SnapshotInventory& inventory)
      : context_(context), inventory_(inventory) {}

  // Adds the snapshots' figures to `result`, which is that of the volume. Requires IsIdle().
  void StartScrub(ScrubResult result, ResultCallback<ScrubResult> callback);
  void Advance();
  // Reports the remaining snapshots as skipped. Has no effect if idle.
  void FinishScrub();

  bool IsIdle() const { return !callback_; }
  // An estimate, which is not 0 unless idle.
  uint64_t GetRemainingByteCount() const;

 private:
  struct HashedRange {
    ByteRange range;
    size_t missing_reply_count = 0;
    std::vector<Buffer> hashes;                 // Of the copies that are intact.
    std::optional<RangeSet> unreadable_ranges;  // The intersection of the copies' damage.
  };

  void StartSnapshot();
  void FinishSnapshot();
  // Returns false if a holder's stream has ended.
  bool ContinueSnapshot();
  void ListChanges(Replica& holder);
  void HashRange(const ReplicaSet::List& holders, ByteRange range);
  void RecordHashReply(HashedRange& hashed, const Replica& holder, const Frame& reply);

  MirrorContext& context_;
  SnapshotInventory& inventory_;
  ScrubResult result_;
  ResultCallback<ScrubResult> callback_;
  std::deque<pb::SnapshotCopy> snapshots_;  // The remaining ones, oldest first.
  SnapshotId base_snapshot_id_ = 0;         // The last one that was scrubbed in full.

  // Of the first of `snapshots_`.
  std::vector<StreamHandle> holders_;  // Empty until it has started.
  uint64_t listed_offset_ = 0;
  RangeSet listed_ranges_;
  std::deque<ByteRange> unhashed_ranges_;
  size_t outstanding_list_count_ = 0;
  size_t outstanding_range_count_ = 0;
  bool has_failed_ = false;
  CallbackScope scope_;
};

}  // namespace sidewinder
