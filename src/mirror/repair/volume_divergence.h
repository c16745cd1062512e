#pragma once

#include "mirror/replica.h"

namespace sidewinder {

// Where the required replicas may differ from each other, through writes that no guest saw acknowledged. It
// also passes those ranges on to the ReplicaDifference of every other replica.
//
// A sector is *ambiguous* if it has no checksum and only a widened intent names it. A difference there may be
// damage, so no version is chosen: its block becomes *disputed*, and waits for an overwrite or an operator.
// While a replica is out of sync, its ReplicaDifference holds those sectors as deferred ones.
class VolumeDivergence {
 public:
  explicit VolumeDivergence(MirrorContext& context) : context_(context) {}

  // Blocks in which the required replicas may differ once their outstanding writes succeed.
  const BlockSet& unreconciled_blocks() const { return unreconciled_blocks_; }
  // Returns their parts in `range`, which must fit in one frame. Where damage may go undetected, these are
  // only the sectors that a write may have changed, since a write-back could destroy the intact version of
  // another.
  std::vector<ByteRange> GetUnreconciledRuns(ByteRange range) const;
  // True if every unreconciled block waits for the end of a read error, which may never come.
  bool IsReconciliationIdle() const {
    return unverifiable_blocks_.GetUnionByteCount(unreconciled_blocks_) ==
           unverifiable_blocks_.GetByteCount();
  }
  // A comparison that spans a change of this counter is void.
  uint64_t change_count() const { return change_count_; }
  const BlockSet& disputed_blocks() const { return disputed_blocks_; }
  bool HasAmbiguousSectorIn(ByteRange range) const {
    return unreconciled_blocks_.Overlaps(range) && !ambiguous_sectors_.GetRuns(range).empty();
  }
  // True if the last scrub found acknowledged data in `range` to differ, or it has a disputed block.
  bool HasMismatchIn(ByteRange range) const;
  // True if `range` has a part of the last scrub's mismatch that no guest of this mirror has overwritten.
  bool HasUnresolvedMismatchIn(ByteRange range) const;
  // True if the replicas of `compared_mask` do not resolve a mismatch by being equal. A rebuilt replica has
  // checksums, so while any replica lacks them, only two such replicas hold independent versions.
  bool MayHoldOneVersion(ReplicaMask compared_mask) const;
  void RecordOverwrite(ByteRange range);
  // Call it when a scrub has changed the layout's mismatched ranges.
  void ForgetOverwrites() {
    overwritten_mismatch_ = {};
    is_mismatch_compared_ = false;
  }
  // True once the layout's mismatched ranges have been compared, which finds earlier mirrors' overwrites.
  bool is_mismatch_compared() const { return is_mismatch_compared_; }
  void RecordMismatchComparison() { is_mismatch_compared_ = true; }
  bool HasUnsettledRanges() const { return !unsettled_ranges_.IsEmpty(); }

  // Returns the sectors of the last scrub's mismatch that only the coarse units of a replica's intent can
  // include. A reconciliation could overwrite their intact version.
  RangeSet FindUnwrittenMismatch(const pb::OpenReply& reply) const;
  // `sectors` had writes in flight when the previous owner stopped.
  void AddIntent(const SectorSet& sectors, const SectorSet& ambiguous_sectors);
  // Lets a write-back replace the ambiguous sectors of `range`. Returns false if that changes nothing.
  bool AllowWriteBack(ByteRange range);
  // The guest is about to get `range` from the in-sync replicas, so each other replica must get that version
  // of its deferred sectors. Returns true if that needs a write-back first.
  bool EndDeferral(ByteRange range);
  bool HasDeferredSectorIn(ByteRange range) const;
  // Call it when `replica` has become in sync.
  void HandleRejoin(Replica& replica);
  // Emits the event for an overwrite of ambiguous sectors, by the resync of `target` or by a write-back.
  void ReportUnverifiedCopy(const Replica* target);
  // A comparison found each block of `range` to differ. Disputes those that have only ambiguous sectors.
  void RecordDifference(ByteRange range);
  void EndDispute(ByteRange range) { disputed_blocks_.Remove(range); }
  // The required replicas are equal in `range`, or a write to all of them has been submitted.
  void RecordReconciledRange(ByteRange range);
  void RecordReconciledBlocks(const BlockSet& blocks);
  // Whether read errors hide the versions of the unreconciled `range`.
  void SetUnverifiable(ByteRange range, bool is_unverifiable) {
    is_unverifiable ? unverifiable_blocks_.Add(range) : unverifiable_blocks_.Remove(range);
  }
  // The replicas may hold different bytes in `range`, none of them acknowledged.
  void RecordFailedWrite(ByteRange range);
  // `replica` may lack a write to `range`, which does not wait for it.
  void RecordMissedWrite(Replica& replica, ByteRange range);
  // Call it when `excluded_replica` has become stale.
  void HandleExclusion(Replica& excluded_replica, bool was_required);

  // A copy of `range` included writes that its source had failed. The source completes them, unless it
  // crashes.
  void AddUnsettledRange(ByteRange range) { unsettled_ranges_.Add(range); }
  // Turns each unsettled range into a failed write.
  void DistrustUnsettledRanges();

 private:
  MirrorContext& context_;
  BlockSet unreconciled_blocks_;  // Those of the next two sets.
  SectorSet unreconciled_sectors_;
  SectorSet ambiguous_sectors_;
  BlockSet disputed_blocks_;
  BlockSet unverifiable_blocks_;  // Meaningful only for unreconciled blocks.
  RangeSet unsettled_ranges_;
  RangeSet overwritten_mismatch_;
  uint64_t change_count_ = 0;
  bool is_mismatch_compared_ = false;
  bool has_reported_write_back_ = false;
};

}  // namespace sidewinder
