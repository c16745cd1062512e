#pragma once

#include "mirror/replica.h"

namespace sidewinder {

// Where the required replicas may differ from each other, through writes that no guest saw acknowledged. It
// also passes those ranges on to the ReplicaDifference of every other replica.
class VolumeDivergence {
 public:
  explicit VolumeDivergence(MirrorContext& context) : context_(context) {}

  // Blocks in which the required replicas may differ once their outstanding writes succeed.
  const BlockSet& unreconciled_blocks() const { return unreconciled_blocks_; }
  // A comparison that spans a change of this counter is void.
  uint64_t change_count() const { return change_count_; }
  // True if the last scrub found acknowledged data in `range` to differ.
  bool HasMismatchIn(ByteRange range) const;
  bool HasUnsettledRanges() const { return !unsettled_ranges_.IsEmpty(); }

  // `blocks` had writes in flight when the previous owner stopped. Those of a scrub mismatch are left to the
  // operator, since a reconciliation could overwrite the intact version.
  void AddIntentBlocks(BlockSet blocks);
  // The required replicas are equal in `range`, or a write to all of them has been submitted.
  void RecordReconciledRange(ByteRange range) { unreconciled_blocks_.Remove(range); }
  void RecordReconciledBlocks(const BlockSet& blocks) { unreconciled_blocks_.Remove(blocks); }
  // The replicas may hold different bytes in `range`, none of them acknowledged.
  void RecordFailedWrite(ByteRange range);
  // `replica` may lack a write to `range`, which does not wait for it.
  void RecordMissedWrite(Replica& replica, ByteRange range);
  // Call it when a replica has become stale.
  void HandleExclusion(bool was_required);

  // A copy of `range` included writes that its source had failed. The source completes them, unless it
  // crashes.
  void AddUnsettledRange(ByteRange range) { unsettled_ranges_.Add(range); }
  // Turns each unsettled range into a failed write.
  void DistrustUnsettledRanges();

 private:
  MirrorContext& context_;
  BlockSet unreconciled_blocks_;
  RangeSet unsettled_ranges_;
  uint64_t change_count_ = 0;
};

}  // namespace sidewinder
