#include "mirror/repair/reconciler.h"

#include "base/coverage.h"

namespace sidewinder {
namespace {

constexpr Duration kMinPassInterval = 250ms;

}  // namespace

void Reconciler::Advance() {
  const ReplicaMask required_mask = context_.replicas.GetRequiredMask();
  if (comparison_ && (comparison_->IsInterrupted() || comparison_->IsFinished() ||
                      comparison_->replica_mask() != required_mask)) {
    comparison_.reset();
  }
  if (announced_range_ && unanswered_announcement_count_ == 0) {
    const ByteRange range = *announced_range_;
    announced_range_.reset();
    WriteBack(range);
  }
  if (context_.divergence.unreconciled_blocks().IsEmpty()) return;
  // Hashes use the whole limit, which leaves no room for the store's batches of writes in place.
  if (!comparison_) RepairNextRange();
  if (comparison_ && comparison_->HasAllocation()) comparison_->StartHashing();
  if (comparison_ || is_repairing_ || (required_mask & ~context_.replicas.GetMask(&Replica::IsUsable)) != 0)
    return;
  if (!context_.clock.CheckDeadline(next_pass_time_)) return;
  next_pass_time_ = context_.clock.GetTime() + kMinPassInterval;
  comparison_.emplace(
      context_, write_path_, required_mask, context_.divergence.unreconciled_blocks().Clone(),
      [this](const BlockSet& blocks) { context_.divergence.RecordReconciledBlocks(blocks); },
      [this](ByteRange range, Comparison::Outcome outcome) {
        if (outcome == Comparison::Outcome::kEqual) return context_.divergence.RecordReconciledRange(range);
        different_blocks_.Add(range);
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
  announced_range_ = range;
  const FrameHeader announcement{.type = FrameType::kRead,
                                 .flags = kBackgroundFlag,
                                 .offset = range->offset,
                                 .length = kSectorSize,
                                 .sequence = range->length};
  for (Replica* replica : context_.replicas.Select(context_.replicas.GetRequiredMask())) {
    if (!replica->IsUsable()) continue;
    ++unanswered_announcement_count_;
    replica->link.Send(announcement, {}, scope_.Bind([this](const FrameHeader&, const Frame&) {
      --unanswered_announcement_count_;
      context_.clock.WakeNow();
    }));
  }
  if (unanswered_announcement_count_ == 0) context_.clock.WakeNow();
}

void Reconciler::WriteBack(ByteRange range) {
  read_path_.RewriteRange(range, /*excluded_mask=*/0, [this](const absl::Status&) { is_repairing_ = false; });
}

}  // namespace sidewinder
