#include "mirror/repair/scrubber.h"

#include "protocol/messages.h"

namespace sidewinder {
namespace {

constexpr int kMaxScrubRetryCount = 8;
constexpr Duration kScrubRepairTimeout = 30s;
constexpr int kMaxProtectionRequestCount = 16;
// Stores protect whole extents, so a mismatch keeps this much around it unprotected.
constexpr uint64_t kProtectionAlignment = kMiB;

}  // namespace

absl::Status Scrubber::CheckPreconditions(ReplicaId kept_replica_id) const {
  if (run_) return absl::FailedPreconditionError("a scrub of the volume is already running");
  if (!context_.attach.is_serving() || std::popcount(context_.replicas.GetInSyncMask()) < 2) {
    return absl::FailedPreconditionError("a scrub needs two in-sync replicas");
  }
  const Replica* kept_replica = context_.replicas.Find(kept_replica_id);
  if (kept_replica_id != 0 && (kept_replica == nullptr || !kept_replica->IsInSync()))
    return absl::FailedPreconditionError("the replica to keep is not in sync");
  return absl::OkStatus();
}

void Scrubber::Start(ReplicaId kept_replica_id, ResultCallback<ScrubResult> callback) {
  run_ = std::make_unique<Run>();
  run_->callback = std::move(callback);
  run_->replica_mask = context_.replicas.GetInSyncMask();
  if (kept_replica_id != 0) run_->kept_mask = context_.replicas.Find(kept_replica_id)->mask();
  run_->follows_in_sync_set = kept_replica_id != 0;
  // The replica that differs may be stale, and then gets the kept version through its resync.
  if (kept_replica_id != 0 &&
      context_.replicas.GetInSyncMask() != context_.replicas.GetMask(&Replica::CanRejoin)) {
    for (const auto& range : context_.layout().mismatched().ranges())
      run_->rewritten_blocks.Add({range.offset(), range.length()});
  }
  run_->initial_repaired_bytes = context_.counters.repaired_bytes;
  run_->remaining_blocks.Add(context_.GetVolumeRange());
  context_.clock.WakeNow();
}

uint64_t Scrubber::GetRemainingByteCount() const {
  if (!run_) return 0;
  const uint64_t byte_count = run_->remaining_blocks.GetUnionByteCount(run_->retried_blocks);
  return byte_count > 0 ? byte_count : std::max(run_->equal_blocks.GetByteCount(), kBlockSize);
}

void Scrubber::Advance() {
  if (!run_) return;
  if (const ReplicaMask in_sync_mask = context_.replicas.GetInSyncMask();
      in_sync_mask != run_->replica_mask) {
    const ReplicaMask ejected_mask = context_.replicas.GetMask(
        [](const Replica& replica) { return !replica.IsInSync() && !replica.location().retiring(); });
    if (!run_->follows_in_sync_set || (run_->replica_mask & ejected_mask) != 0 ||
        std::popcount(in_sync_mask) < 2)
      return Finish(absl::AbortedError("the in-sync set changed during the scrub"));
    // A replica that has joined was not compared in the earlier blocks.
    if ((in_sync_mask & ~run_->replica_mask) != 0) run_->remaining_blocks.Add(context_.GetVolumeRange());
    run_->replica_mask = in_sync_mask;
    run_->kept_mask &= in_sync_mask;
    run_->comparison.reset();
  }
  if (!run_->remaining_blocks.IsEmpty()) return AdvanceComparison();
  if (run_->outstanding_count > 0) return;
  if (!run_->rewritten_blocks.IsEmpty()) return RewriteNextRange();
  if (!run_->retried_blocks.IsEmpty()) return StartNextPass();
  if (!run_->equal_blocks.IsEmpty()) return ProtectNextRanges();
  for (Replica* replica : context_.replicas.Select(run_->replica_mask & ~run_->unprotected_mask)) {
    if (run_->mismatched_blocks.IsEmpty() && replica->damage.damaged_ranges().IsEmpty())
      replica->open_state.RecordProtection();
  }
  Finish(ScrubResult{.compared_bytes = run_->compared_bytes,
                     .mismatch_bytes = run_->mismatched_blocks.GetByteCount(),
                     .repaired_bytes = context_.counters.repaired_bytes - run_->initial_repaired_bytes,
                     .mismatched_ranges = run_->mismatched_blocks.GetRuns(context_.GetVolumeRange()),
                     .unreadable_ranges = FindUnreadableRanges(context_.replicas).GetRuns()});
}

void Scrubber::AdvanceComparison() {
  std::optional<Comparison>& comparison = run_->comparison;
  if (comparison && comparison->IsInterrupted()) comparison.reset();
  // Unreconciled blocks may differ legitimately.
  if (!comparison && context_.divergence.IsReconciliationIdle() &&
      context_.replicas.GetMask(&Replica::IsReadable) == run_->replica_mask) {
    comparison.emplace(
        context_, write_path_, run_->replica_mask, run_->remaining_blocks.Clone(),
        [this](const BlockSet& blocks) { run_->remaining_blocks.Remove(blocks); },
        [this](ByteRange range, Comparison::Outcome outcome) { HandleOutcome(range, outcome); });
  }
  if (comparison && comparison->HasAllocation()) comparison->StartHashing();
}

void Scrubber::HandleOutcome(ByteRange range, Comparison::Outcome outcome) {
  using enum Comparison::Outcome;
  run_->remaining_blocks.Remove(range);
  if (outcome == kDifferent && context_.divergence.unreconciled_blocks().Overlaps(range))
    outcome = kUnreadable;
  const bool needs_rewrite = outcome == kDifferent && run_->kept_mask != 0;
  if (needs_rewrite) run_->rewritten_blocks.Add(range);
  if (needs_rewrite || outcome == kUnreadable) return run_->retried_blocks.Add(range);
  run_->compared_bytes += range.length;
  if (outcome != kDifferent) context_.divergence.EndDispute(range);
  (outcome == kDifferent ? run_->mismatched_blocks : run_->equal_blocks).Add(range);
  if (run_->kept_mask != 0 || !context_.divergence.HasUnresolvedMismatchIn(range) ||
      !context_.divergence.MayHoldOneVersion(run_->replica_mask))
    return;
  for (ByteRange block{range.offset, kBlockSize}; block.offset < range.end(); block.offset += kBlockSize) {
    if (!context_.divergence.HasUnresolvedMismatchIn(block)) continue;
    run_->equal_blocks.Remove(block);
    run_->mismatched_blocks.Add(block);
  }
}

void Scrubber::RewriteNextRange() {
  const ByteRange range = *run_->rewritten_blocks.FindRun(0, kMaxWriteBackLength);
  run_->rewritten_blocks.Remove(range);
  ++run_->outstanding_count;
  read_path_.RewriteRange(range, ~run_->kept_mask,
                          run_->scope.Bind([this](const absl::Status&) { FinishRequest(); }));
}

void Scrubber::StartNextPass() {
  if (!run_->repair_deadline) run_->repair_deadline = context_.clock.GetTime() + kScrubRepairTimeout;
  if (!repairer_.IsIdle() && !context_.clock.CheckDeadline(*run_->repair_deadline)) return;
  if (run_->retry_count == kMaxScrubRetryCount) {
    const std::vector<ByteRange> ranges = run_->retried_blocks.GetRuns(context_.GetVolumeRange());
    return Finish(
        absl::DataLossError("disk errors prevent the scrub of " + DescribeRanges(SummarizeRanges(ranges))));
  }
  ++run_->retry_count;
  run_->repair_deadline.reset();
  run_->comparison.reset();
  std::swap(run_->remaining_blocks, run_->retried_blocks);
  context_.clock.WakeNow();
}

// After an error the server keeps reporting unprotected data, and the controller repeats the scrub.
void Scrubber::ProtectNextRanges() {
  const ReplicaMask mask = context_.replicas.GetMask([](const Replica& replica) {
    return replica.IsReadable() && replica.open_state.reply().has_unprotected_data();
  });
  run_->unprotected_mask |= ~mask;
  if (mask == 0) run_->equal_blocks.Clear();
  while (!run_->equal_blocks.IsEmpty() && run_->outstanding_count < kMaxProtectionRequestCount) {
    const uint64_t first_offset = run_->equal_blocks.FindRun(0, kBlockSize)->offset;
    const ByteRange range{AlignDown(first_offset, kProtectionAlignment), kProtectionAlignment};
    run_->equal_blocks.Remove(range);
    if (run_->mismatched_blocks.Overlaps(range)) continue;
    for (Replica* replica : context_.replicas.Select(mask)) {
      for (uint64_t offset = range.offset; offset < range.end(); offset += kMaxDataLength) {
        ++run_->outstanding_count;
        replica->link.Send(
            {.type = FrameType::kHash,
             .flags = kBackgroundFlag | kChecksumFlag,
             .offset = offset,
             .length = kMaxDataLength},
            {}, run_->scope.Bind([this, mask = replica->mask()](const FrameHeader&, const Frame& reply) {
              if (!IsSuccessful(reply)) run_->unprotected_mask |= mask;
              FinishRequest();
            }));
      }
    }
  }
  context_.clock.WakeNow();
}

void Scrubber::FinishRequest() {
  --run_->outstanding_count;
  if (run_->outstanding_count == 0) context_.clock.WakeNow();
}

void Scrubber::Finish(absl::StatusOr<ScrubResult> result) {
  if (run_) std::exchange(run_, nullptr)->callback(std::move(result));
}

}  // namespace sidewinder
