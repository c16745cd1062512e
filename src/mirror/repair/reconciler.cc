#include "mirror/repair/reconciler.h"

#include "base/coverage.h"

namespace sidewinder {
namespace {

constexpr Duration kMinPassInterval = 250ms;
constexpr Duration kUnverifiablePassInterval = 5s;

}  // namespace

void Reconciler::Advance() {
  const ReplicaMask required_mask = context_.replicas.GetRequiredMask();
  if (comparison_ && (comparison_->IsInterrupted() || comparison_->IsFinished() ||
                      comparison_->replica_mask() != required_mask)) {
    comparison_.reset();
  }
  if (context_.divergence.unreconciled_blocks().IsEmpty()) return CompareMismatch();
  mismatch_comparison_.reset();
  // Hashes use the whole limit, which leaves no room for the store's batches of writes in place.
  if (!comparison_) RepairNextRange();
  if (comparison_ && comparison_->HasAllocation()) comparison_->StartHashing();
  if (comparison_ || is_repairing_ || (required_mask & ~context_.replicas.GetMask(&Replica::IsUsable)) != 0)
    return;
  const Duration interval =
      context_.divergence.IsReconciliationIdle() ? kUnverifiablePassInterval : kMinPassInterval;
  if (!context_.clock.CheckDeadline(last_pass_time_ + interval)) return;
  last_pass_time_ = context_.clock.GetTime();
  comparison_.emplace(
      context_, write_path_, required_mask, context_.divergence.unreconciled_blocks().Clone(),
      [this](const BlockSet& blocks) { context_.divergence.RecordReconciledBlocks(blocks); },
      [this](ByteRange range, Comparison::Outcome outcome) {
        context_.divergence.SetUnverifiable(range, outcome == Comparison::Outcome::kUnverifiable);
        if (outcome == Comparison::Outcome::kEqual) return context_.divergence.RecordReconciledRange(range);
        if (outcome == Comparison::Outcome::kDifferent) context_.divergence.RecordDifference(range);
        if (outcome != Comparison::Outcome::kUnverifiable) different_blocks_.Add(range);
        context_.clock.WakeNow();
      });
}

void Reconciler::CompareMismatch() {
  VolumeDivergence& divergence = context_.divergence;
  if (!context_.layout().has_mismatched() || divergence.is_mismatch_compared())
    return mismatch_comparison_.reset();
  const ReplicaMask in_sync_mask = context_.replicas.GetInSyncMask();
  if (mismatch_comparison_ &&
      (mismatch_comparison_->IsInterrupted() || mismatch_comparison_->replica_mask() != in_sync_mask))
    mismatch_comparison_.reset();
  if (mismatch_comparison_) {
    if (mismatch_comparison_->HasAllocation()) mismatch_comparison_->StartHashing();
    if (mismatch_comparison_->IsFinished()) divergence.RecordMismatchComparison();
    return;
  }
  if (divergence.MayHoldOneVersion(in_sync_mask) ||
      context_.replicas.GetMask(&Replica::IsReadable) != in_sync_mask ||
      !context_.clock.CheckDeadline(last_pass_time_ + kMinPassInterval))
    return;
  last_pass_time_ = context_.clock.GetTime();
  BlockSet blocks;
  for (const auto& range : context_.layout().mismatched().ranges()) {
    if (const ByteRange run{range.offset(), range.length()}; run.FitsIn(context_.GetVolumeRange().length))
      blocks.Add(run);
  }
  mismatch_comparison_.emplace(
      context_, write_path_, in_sync_mask, std::move(blocks),
      [this](const BlockSet& holes) {
        for (const ByteRange run : holes.GetRuns(context_.GetVolumeRange()))
          context_.divergence.RecordOverwrite(run);
        context_.clock.WakeNow();
      },
      [this](ByteRange range, Comparison::Outcome outcome) {
        if (outcome == Comparison::Outcome::kEqual) context_.divergence.RecordOverwrite(range);
      });
}

void Reconciler::RepairNextRange() {
  if (is_repairing_) return;
  different_blocks_.Intersect(context_.divergence.unreconciled_blocks());
  const std::optional<ByteRange> range = different_blocks_.FindRun(0, kMaxWriteBackLength);
  if (!range) return;
  CountRareBranch("mirror.difference_reconciled");
  different_blocks_.Remove(*range);
  is_repairing_ = true;
  read_path_.RewriteRange(*range, /*excluded_mask=*/0,
                          [this](const absl::Status&) { is_repairing_ = false; });
}

}  // namespace sidewinder
