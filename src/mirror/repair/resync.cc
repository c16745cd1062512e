#include "mirror/repair/resync.h"

#include "mirror/membership/recent_write_merger.h"

namespace sidewinder {
namespace {

constexpr Duration kWriteCheckInterval = 10ms;

bool IsAmbiguousSource(const Replica& replica) {
  return replica.IsInSync() && replica.open_state.MayLackChecksums() &&
         replica.open_state.reply().has_last_write_ranges();
}

}  // namespace

bool Resync::CanStart(const MirrorContext& context, const Replica& replica) {
  return replica.role() == ReplicaRole::kStale && replica.IsUsable() && replica.CanRejoin() &&
         (context.replicas.GetSurplusMask() & replica.mask()) == 0 &&
         context.replicas.GetMask(&Replica::IsReadable) != 0;
}

Resync::Resync(MirrorContext& context, WritePath& write_path, Membership& membership, Replica& target)
    : context_(context),
      write_path_(write_path),
      membership_(membership),
      target_(target),
      copier_(context, write_path, target),
      progress_recorder_(context, write_path, target) {
  const bool uses_intent =
      !target_.difference.is_known() || !target_.difference.unverified_blocks().IsEmpty();
  target_.difference.StartResync(target_.open_state, context_.GetVolumeRange(),
                                 context_.writes.last_sequence(), GetProvenSequence(target_));
  if (uses_intent && !target_.difference.deferred_sectors() && target_.open_state.reply().was_in_sync() &&
      context_.replicas.GetMask(IsAmbiguousSource) != 0)
    context_.divergence.ReportUnverifiedCopy(&target_);
  // A comparison skips a discarded range without reading it.
  for (const Replica* source : context_.replicas.Select()) {
    for (const ByteRange range : source->FindUnflushedRanges().GetRuns())
      context_.divergence.AddUnsettledRange(range);
  }
  target_.RecordMark(target_.open_state.GetOpenMark());
  membership_.StartResync(target_);
}

void Resync::Advance() {
  // A rejoin that a withdrawn reduction has replaced resumes unconditionally, as it would have continued.
  if (target_.role() == ReplicaRole::kJoining && membership_.HasRejoinStarted(target_))
    return membership_.ProposeRejoin(target_);
  if (target_.role() == ReplicaRole::kTarget) {
    if (!target_.CanRejoin() || (context_.replicas.GetSurplusMask() & target_.mask()) != 0)
      return membership_.CancelResync(target_);
    copier_.ResumeTargetReads();
    if (!PrepareComparison()) return;
    // Other resyncs of the disk must not wait for this one.
    if (!comparison_ && !target_.difference.dirty_blocks().IsEmpty() && copier_.IsBlocked())
      return admission_.ReleaseAdmission();
    if (comparison_ || !target_.difference.dirty_blocks().IsEmpty() || !copier_.IsIdle())
      return TransferBlocks();
    StartJoining();
  }
  // A single source may be unable to write or read those blocks, but as a target the replica gets copies of
  // them.
  if (std::has_single_bit(context_.replicas.GetInSyncMask()) &&
      !context_.divergence.unreconciled_blocks().IsEmpty())
    membership_.CancelResync(target_);
  // A guest write makes its blocks clean when it is sent, so the target is current only once those writes are
  // stored, or, if they failed, reconciled.
  if (target_.role() == ReplicaRole::kJoining && CheckWritesCompleted(join_sequence_) &&
      target_.difference.trailing_write_count() == 0 && context_.divergence.IsReconciliationIdle()) {
    membership_.ProposeRejoin(target_);
  }
}

bool Resync::CheckWritesCompleted(uint64_t sequence) {
  if (write_path_.GetCompletedSequence() >= sequence) return true;
  context_.clock.WakeAfter(kWriteCheckInterval);
  return false;
}

bool Resync::PrepareComparison() {
  if (comparison_ && (comparison_->IsInterrupted() || comparison_->IsFinished())) comparison_.reset();
  if (!comparison_) {
    if (target_.difference.unverified_blocks().IsEmpty()) return true;
    // A comparison could overtake an outdated copy on the target.
    if (!copier_.IsIdle()) return false;
    const Replica* source = copier_.SelectSource(kAllReplicasMask);
    if (source == nullptr || !CheckWritesCompleted(target_.difference.last_missed_sequence())) return false;
    is_comparison_prepared_ = false;
    comparison_.emplace(
        context_, write_path_, source->mask() | target_.mask(),
        target_.difference.unverified_blocks().Clone(),
        [this](const BlockSet& blocks) { target_.difference.RecordEqualBlocks(blocks); },
        [this](ByteRange range, Comparison::Outcome outcome) {
          const bool is_equal = outcome == Comparison::Outcome::kEqual;
          target_.difference.RecordComparison(range, is_equal);
          if (!is_equal) copier_.StartCopies();
        });
    comparison_->SkipInheritedBlocks();
  }
  if (!comparison_->HasAllocation()) return false;
  if (!std::exchange(is_comparison_prepared_, true)) {
    // Copying these at once reads them once, where hashing first would read them twice.
    BlockSet blocks = comparison_->ExtractPartlyAllocatedBlocks();
    target_.difference.SkipComparison(blocks);
    blocks.Intersect(comparison_->GetAllocatedBlocks(target_));
    target_.difference.AddDiscardedBlocks(blocks);
    context_.clock.WakeNow();
  }
  return true;
}

void Resync::TransferBlocks() {
  const bool is_admitted = admission_.AcquireAdmission();
  was_admitted_ |= is_admitted;
  // Other targets take guest writes at once, which would otherwise have to be copied within the resync's
  // limit.
  target_.difference.SetAwaitingAdmission(!was_admitted_ && target_.ejections.was_slow());
  copier_.SetPaused(!is_admitted);
  copier_.SetBackgroundFraction(admission_.background_fraction());
  if (comparison_) comparison_->SetPaused(!is_admitted);
  if (!is_admitted) return;
  if (comparison_) comparison_->StartHashing();
  copier_.StartCopies();
  // A checkpoint would tell the next owner that the deferred sectors are equal.
  if (!target_.difference.deferred_sectors()) progress_recorder_.Advance();
}

void Resync::StartJoining() {
  admission_.ReleaseAdmission();
  if (!context_.clock.CheckDeadline(target_.ejections.GetEarliestRejoinTime())) return;
  // Once the target is required, new writes wait behind the acknowledged ones that it has yet to store.
  if (write_path_.pacer().IsBehind(target_) || target_.link.IsStalled() ||
      target_.link.GetWriteServiceTime() > kHealthyLatency) {
    return context_.clock.WakeAfter(ReplicaLink::kOverdueAge);
  }
  Membership::StartJoining(target_);
  join_sequence_ = context_.writes.last_sequence();
}

}  // namespace sidewinder
