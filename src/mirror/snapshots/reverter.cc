#include "mirror/snapshots/reverter.h"

#include "base/coverage.h"
#include "fmt/format.h"

namespace sidewinder {
namespace {

constexpr Duration kRevertRetryDelay = 200ms;
constexpr Duration kRevertReadErrorTimeout = 30s;

}  // namespace

void Reverter::StartRevert(const pb::RevertAttachmentRequest& request, StatusCallback callback) {
  const SnapshotId snapshot_id = request.snapshot_id();
  lost_replica_ids_.assign(request.lost_replica_ids().begin(), request.lost_replica_ids().end());
  const absl::Status error = absl::AbortedError("a later call has replaced this one");
  if (snapshot_id != snapshot_id_ || context_.layout().revert_sequence() != sequence_) FinishRevert(error);
  snapshot_id_ = snapshot_id;
  sequence_ = context_.layout().revert_sequence();
  if (StatusCallback previous = std::exchange(callback_, std::move(callback))) previous(error);
  context_.clock.WakeNow();
}

void Reverter::FinishRevert(const absl::Status& status) {
  transfer_.reset();
  result_.reset();
  offset_ = 0;
  read_error_times_.clear();
  if (callback_) std::exchange(callback_, nullptr)(status);
}

void Reverter::StoreResult(const absl::Status& result) {
  FinishRevert(result);
  result_ = result;
}

void Reverter::Advance() {
  if (IsIdle() && !result_) return;
  if (context_.layout().revert_snapshot_id() != snapshot_id_ ||
      context_.layout().revert_sequence() != sequence_)
    return CancelRevert();
  if (result_) return StoreResult(absl::Status(*result_));
  if (!transfer_ && context_.clock.CheckDeadline(retry_time_)) StartTransfer();
  if (!transfer_) return;
  transfer_->Advance();
  const absl::Status error = transfer_->error();
  if (absl::IsDataLoss(error) || absl::IsResourceExhausted(error)) return StoreResult(error);
  if (error.ok() && !transfer_->IsComplete()) return;
  if (error.ok() && !is_reconciling_) return StoreResult(error);
  CountRareBranch("snapshot.revert_resumed");
  offset_ = GetCompletedOffset();
  transfer_.reset();
  inventory_.RequestRefresh();
  retry_time_ = context_.clock.GetTime() + (error.ok() ? 0ms : kRevertRetryDelay);
}

bool Reverter::AreAllCopiesListed() const {
  return inventory_.AreAllListed(context_.replicas.GetMask(
      [this](const Replica& replica) { return std::ranges::count(lost_replica_ids_, replica.id()) > 0; }));
}

void Reverter::StartTransfer() {
  retry_time_ = context_.clock.GetTime() + ReplicaLink::kOverdueAge;
  context_.clock.WakeAt(retry_time_);
  const ReplicaMask holder_mask = inventory_.GetHolderMask(snapshot_id_);
  if (holder_mask == 0 && AreAllCopiesListed())
    return StoreResult(absl::DataLossError("no replica has a copy of the snapshot"));
  // One replica's changes cover another's only where the replicas are equal.
  const VolumeDivergence& divergence = context_.divergence;
  if (context_.layout().has_mismatch() || !divergence.disputed_blocks().IsEmpty())
    return StoreResult(absl::DataLossError("the volume's replicas differ; scrub it with --keep first"));
  // If only a stale replica has the snapshot, a backfill comes first.
  const auto sources = context_.replicas.Select(holder_mask & context_.replicas.GetMask(&Replica::IsWorking));
  if (sources.empty() || !write_path_.pending_writes().empty()) return;
  const Replica& source = *sources[context_.environment.loop.GenerateRandom() % sources.size()];
  auto write_part = std::bind_front(&Reverter::WritePart, this);
  // Read errors keep these blocks from being reconciled.
  const std::optional<ByteRange> unverifiable_range =
      divergence.IsReconciliationIdle() ? divergence.unreconciled_blocks().FindRun(0, kMaxDataLength)
                                        : std::nullopt;
  is_reconciling_ = unverifiable_range && context_.attach.is_serving_guests();
  if (is_reconciling_) {
    transfer_.emplace(context_, inventory_, source, snapshot_id_, std::vector{*unverifiable_range},
                      write_part);
  } else if (CanSubmitToEqualReplicas(context_)) {
    pb::GetChangesRequest query;
    query.set_snapshot_id(snapshot_id_);
    query.set_is_base_head(true);
    query.set_offset(offset_);
    transfer_.emplace(context_, inventory_, source, std::move(query), context_.layout().size_bytes(),
                      write_part);
  }
}

absl::Status Reverter::CheckPartIsLost(const SnapshotPart& part) {
  const std::string message = fmt::format("no replica can read offset={} length={} of the snapshot",
                                          part.range.offset, part.range.length);
  if (!AreAllCopiesListed() || !write_path_.FindOverlappingWrites(part.range).empty())
    return absl::UnavailableError(message);
  if (!part.may_be_temporary) return absl::OkStatus();
  const MonotonicTime current_time = context_.clock.GetTime();
  const MonotonicTime start_time = read_error_times_.emplace(part.range.offset, current_time).first->second;
  return current_time - start_time < kRevertReadErrorTimeout ? absl::UnavailableError(message)
                                                             : absl::DataLossError(message);
}

void Reverter::WritePart(SnapshotPart part, StatusCallback callback) {
  if (const absl::Status status = part.is_unreadable ? CheckPartIsLost(part) : absl::OkStatus(); !status.ok())
    return callback(status);
  write_path_.Submit(part.range, std::move(part.data), context_.clock.GetTime(), std::move(callback),
                     WriteOrigin::kGuest, part.is_unreadable);
}

}  // namespace sidewinder
