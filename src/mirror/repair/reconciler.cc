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
  if (context_.divergence.unreconciled_blocks().IsEmpty()) return;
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
