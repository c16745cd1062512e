#include "mirror/repair/volume_divergence.h"

#include <bit>

#include "base/coverage.h"
#include "mirror/mirror_context.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

bool HasDeferral(const Replica& replica) {
  return replica.CanRejoin() && replica.difference.deferred_sectors();
}

}  // namespace

bool VolumeDivergence::HasMismatchIn(ByteRange range) const {
  return disputed_blocks_.Overlaps(range) ||
         std::ranges::any_of(context_.layout().mismatched().ranges(), [&](const auto& mismatch) {
           return range.Overlaps({mismatch.offset(), mismatch.length()});
         });
}

bool VolumeDivergence::HasUnresolvedMismatchIn(ByteRange range) const {
  RangeSet ranges;
  for (const auto& mismatch : context_.layout().mismatched().ranges())
    ranges.Add({mismatch.offset(), mismatch.length()});
  ranges.Remove(overwritten_mismatch_);
  return ranges.Overlaps(range);
}

bool VolumeDivergence::MayHoldOneVersion(ReplicaMask compared_mask) const {
  const ReplicaMask unprotected_mask =
      context_.replicas.GetMask([](const Replica& replica) { return replica.open_state.MayLackChecksums(); });
  return std::popcount(unprotected_mask == 0 ? compared_mask : compared_mask & unprotected_mask) < 2;
}

void VolumeDivergence::RecordOverwrite(ByteRange range) {
  for (const auto& mismatch : context_.layout().mismatched().ranges()) {
    const ByteRange mismatched_range{mismatch.offset(), mismatch.length()};
    if (range.Overlaps(mismatched_range)) overwritten_mismatch_.Add(range.Intersect(mismatched_range));
  }
}

std::vector<ByteRange> VolumeDivergence::GetUnreconciledRuns(ByteRange range) const {
  if (!unreconciled_blocks_.Overlaps(range)) return {};
  const ReplicaMask unprotected_mask = context_.replicas.GetMask([](const Replica& replica) {
    return replica.IsInSync() && replica.IsDifferenceKnown() && replica.open_state.MayLackChecksums();
  });
  return unprotected_mask != 0 || HasMismatchIn(range) || HasAmbiguousSectorIn(range)
             ? unreconciled_sectors_.GetRuns(range)
             : unreconciled_blocks_.GetRuns(range);
}

RangeSet VolumeDivergence::FindUnwrittenMismatch(const pb::OpenReply& reply) const {
  if (!reply.has_recent_write_ranges() || !context_.layout().has_mismatched()) return {};
  const auto written_ranges = DecodeRanges(reply.recent_write_ranges());
  if (!written_ranges.ok()) return {};
  RangeSet ranges;
  for (const auto& mismatch : context_.layout().mismatched().ranges())
    ranges.Add({mismatch.offset(), mismatch.length()});
  ranges.Remove(RangeSet(*written_ranges));
  return ranges;
}

void VolumeDivergence::AddIntent(const SectorSet& sectors, const SectorSet& ambiguous_sectors) {
  unreconciled_sectors_.Add(sectors);
  ambiguous_sectors_.Add(ambiguous_sectors);
  unreconciled_blocks_.Add(sectors.GetBlocks());
  unreconciled_blocks_.Add(ambiguous_sectors.GetBlocks());
}

bool VolumeDivergence::AllowWriteBack(ByteRange range) {
  if (!HasAmbiguousSectorIn(range)) return false;
  for (const ByteRange run : ambiguous_sectors_.GetRuns(range)) unreconciled_sectors_.Add(run);
  ambiguous_sectors_.Remove(range);
  if (!std::exchange(has_reported_write_back_, true)) ReportUnverifiedCopy(/*target=*/nullptr);
  return true;
}

bool VolumeDivergence::HasDeferredSectorIn(ByteRange range) const {
  return context_.replicas.GetMask([range](const Replica& replica) {
    return HasDeferral(replica) && !replica.difference.deferred_sectors()->GetRuns(range).empty();
  }) != 0;
}

bool VolumeDivergence::EndDeferral(ByteRange range) {
  bool needs_write_back = false;
  for (Replica* replica : context_.replicas.Select(context_.replicas.GetMask(HasDeferral))) {
    for (const ByteRange run : replica->difference.TakeDeferredRuns(range)) {
      if (!std::exchange(has_reported_write_back_, true)) ReportUnverifiedCopy(/*target=*/nullptr);
      if (replica->IsRequired() && replica->IsDifferenceKnown()) {
        RecordFailedWrite(run);
        needs_write_back = true;
        continue;
      }
      SectorSet sectors;
      sectors.Add(run);
      replica->difference.AddMissedSectors(sectors);
      context_.clock.WakeNow();
    }
  }
  return needs_write_back;
}

void VolumeDivergence::HandleRejoin(Replica& replica) {
  if (const std::optional<SectorSet> sectors = replica.difference.TakeDeferredSectors())
    AddIntent({}, *sectors);
}

void VolumeDivergence::ReportUnverifiedCopy(const Replica* target) {
  context_.EmitEvent(MirrorEvent::Kind::kUnverifiedCopy, target,
                     "one replica's data without checksums replaces its peer's near writes that a host crash "
                     "left inexactly recorded; damage there would spread undetected");
}

void VolumeDivergence::RecordDifference(ByteRange range) {
  for (ByteRange block{range.offset, kBlockSize}; block.offset < range.end(); block.offset += kBlockSize) {
    if (!HasAmbiguousSectorIn(block) || !unreconciled_sectors_.GetRuns(block).empty()) continue;
    CountRareBranch("mirror.ambiguous_block_disputed");
    RecordReconciledRange(block);
    disputed_blocks_.Add(block);
  }
}

void VolumeDivergence::RecordReconciledRange(ByteRange range) {
  unreconciled_sectors_.Remove(range);
  ambiguous_sectors_.Remove(range);
  unreconciled_blocks_.Remove(range);
  for (const uint64_t offset : {range.offset, range.end() - 1}) {
    const ByteRange block{AlignDown(offset, kBlockSize), kBlockSize};
    if (unreconciled_sectors_.GetRuns(block).empty() && !HasAmbiguousSectorIn(block))
      unreconciled_blocks_.Remove(block);
  }
}

void VolumeDivergence::RecordReconciledBlocks(const BlockSet& blocks) {
  unreconciled_sectors_.Remove(blocks);
  ambiguous_sectors_.Remove(blocks);
  unreconciled_blocks_.Remove(blocks);
}

void VolumeDivergence::RecordMissedWrite(Replica& replica, ByteRange range) {
  if (range.length <= kMaxDataLength) return replica.difference.AddDirtyRange(range);
  // Only zeroing is this long. A comparison skips what neither replica has allocated; a copy would not.
  replica.difference.AddUnverifiedRange(range, context_.writes.last_sequence());
  if (replica.role() == ReplicaRole::kTarget) ++change_count_;
}

void VolumeDivergence::RecordFailedWrite(ByteRange range) {
  ++change_count_;
  const ReplicaMask required_mask = context_.replicas.GetRequiredMask();
  for (Replica* replica : context_.replicas.Select(~required_mask)) RecordMissedWrite(*replica, range);
  if (std::popcount(required_mask) > 1) {
    unreconciled_blocks_.Add(range);
    unreconciled_sectors_.Add(range);
    unverifiable_blocks_.Remove(BlockSet({&range, 1}));
    context_.observer.HandleDivergence(range);
  }
  context_.clock.WakeNow();
}

void VolumeDivergence::HandleExclusion(Replica& excluded_replica, bool was_required) {
  const ReplicaMask required_mask = context_.replicas.GetRequiredMask();
  for (Replica* replica : context_.replicas.Select(was_required ? ~required_mask : 0)) {
    ReplicaDifference& difference = replica->difference;
    // Two remaining replicas that agree prove nothing, since one may be a copy of the other.
    const bool starts_deferral =
        replica == &excluded_replica && difference.is_known() && !ambiguous_sectors_.IsEmpty();
    if (starts_deferral || (difference.deferred_sectors() && replica->role() == ReplicaRole::kStale)) {
      difference.DeferSectors(ambiguous_sectors_, /*required_sequence=*/0);
      difference.AddMissedSectors(unreconciled_sectors_);
    } else {
      // A resync target may have copied the excluded replica's version of an unreconciled block.
      difference.AddUnverifiedBlocks(unreconciled_blocks_);
    }
  }
  if (std::popcount(required_mask) >= 2) return;
  unreconciled_blocks_.Clear();
  unreconciled_sectors_ = {};
  ambiguous_sectors_ = {};
}

void VolumeDivergence::DistrustUnsettledRanges() {
  for (const ByteRange range : std::exchange(unsettled_ranges_, {}).GetRuns()) RecordFailedWrite(range);
}

}  // namespace sidewinder
