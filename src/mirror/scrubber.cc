#include "mirror/scrubber.h"

namespace sidewinder {

absl::Status Scrubber::CheckPreconditions() const {
  if (callback_) return absl::FailedPreconditionError("a scrub of the volume is already running");
  if (!context_.is_serving || std::popcount(context_.replicas.GetInSyncMask()) < 2) {
    return absl::FailedPreconditionError("a scrub needs two in-sync replicas");
  }
  return absl::OkStatus();
}

void Scrubber::Start(ResultCallback<ScrubResult> callback) {
  callback_ = std::move(callback);
  replica_mask_ = context_.replicas.GetInSyncMask();
  remaining_blocks_.Add(context_.GetVolumeRange());
  result_ = {};
  context_.clock.WakeNow();
}

void Scrubber::Advance() {
  if (!callback_) return;
  if (context_.replicas.GetInSyncMask() != replica_mask_)
    return Finish(absl::AbortedError("the in-sync set changed during the scrub"));
  if (remaining_blocks_.IsEmpty()) return Finish(result_);
  if (comparison_ && comparison_->IsInterrupted()) comparison_.reset();
  // Unreconciled blocks may differ legitimately.
  if (!comparison_ && context_.unreconciled_blocks.IsEmpty() &&
      context_.replicas.GetMask(&Replica::IsReadable) == replica_mask_) {
    comparison_.emplace(
        context_, write_path_, replica_mask_, remaining_blocks_.Clone(),
        [this](ByteRange range, Comparison::Outcome outcome) { HandleOutcome(range, outcome); });
  }
  if (comparison_ && comparison_->HasAllocation()) comparison_->StartHashing();
}

void Scrubber::HandleOutcome(ByteRange range, Comparison::Outcome outcome) {
  remaining_blocks_.Remove(range);
  if (outcome == Comparison::Outcome::kUnreadable) return context_.RecordDivergence(range);
  if (outcome != Comparison::Outcome::kUnallocated) result_.compared_bytes += range.length;
  if (outcome == Comparison::Outcome::kDifferent) result_.mismatch_bytes += range.length;
}

void Scrubber::Finish(absl::StatusOr<ScrubResult> result) {
  comparison_.reset();
  remaining_blocks_.Clear();
  if (callback_) std::exchange(callback_, nullptr)(std::move(result));
}

}  // namespace sidewinder
