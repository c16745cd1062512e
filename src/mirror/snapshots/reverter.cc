#include "mirror/snapshots/reverter.h"

#include "base/coverage.h"
#include "fmt/format.h"

namespace sidewinder {
namespace {

constexpr Duration kRevertRetryDelay = 200ms;

}  // namespace

void Reverter::StartRevert(SnapshotId snapshot_id, StatusCallback callback) {
  const absl::Status error = absl::AbortedError("a later call has replaced this one");
  if (snapshot_id != snapshot_id_) FinishRevert(error);
  snapshot_id_ = snapshot_id;
  if (StatusCallback previous = std::exchange(callback_, std::move(callback))) previous(error);
  context_.clock.WakeNow();
}

void Reverter::FinishRevert(const absl::Status& status) {
  transfer_.reset();
  offset_ = 0;
  if (callback_) std::exchange(callback_, nullptr)(status);
}

void Reverter::Advance() {
  if (IsIdle()) return;
  if (context_.layout().revert_snapshot_id() != snapshot_id_) return CancelRevert();
  if (!transfer_ && context_.clock.CheckDeadline(retry_time_)) StartTransfer();
  if (!transfer_) return;
  transfer_->Advance();
  const absl::Status error = transfer_->error();
  if (transfer_->IsComplete() || absl::IsDataLoss(error) || absl::IsResourceExhausted(error))
    return FinishRevert(error);
  if (error.ok()) return;
  CountRareBranch("snapshot.revert_resumed");
  offset_ = transfer_->GetCompletedOffset();
  transfer_.reset();
  inventory_.RequestRefresh();
  retry_time_ = context_.clock.GetTime() + kRevertRetryDelay;
}

// Otherwise one replica's changes need not cover another's.
bool Reverter::AreReplicasEqual() const {
  return CanSubmitToEqualReplicas(context_) && write_path_.pending_writes().empty();
}

void Reverter::StartTransfer() {
  retry_time_ = context_.clock.GetTime() + ReplicaLink::kOverdueAge;
  context_.clock.WakeAt(retry_time_);
  const ReplicaMask holder_mask = inventory_.GetHolderMask(snapshot_id_);
  if (holder_mask == 0 && inventory_.AreAllListed())
    return FinishRevert(absl::NotFoundError(fmt::format("no replica has snapshot_id={:016x}", snapshot_id_)));
  // If only a stale replica has the snapshot, a backfill comes first.
  const auto sources = context_.replicas.Select(holder_mask & context_.replicas.GetMask(&Replica::IsWorking));
  if (sources.empty() || !AreReplicasEqual()) return;
  pb::GetChangesRequest query;
  query.set_snapshot_id(snapshot_id_);
  query.set_is_base_head(true);
  query.set_offset(offset_);
  transfer_.emplace(context_, inventory_,
                    *sources[context_.environment.loop.GenerateRandom() % sources.size()], std::move(query),
                    context_.layout().size_bytes(), std::bind_front(&Reverter::WritePart, this));
}

void Reverter::WritePart(SnapshotPart part, StatusCallback callback) {
  if (!part.is_unreadable)
    return write_path_.Submit(part.range, std::move(part.data), context_.clock.GetTime(),
                              std::move(callback));
  const std::string message = fmt::format("no replica can read offset={} length={} of the snapshot",
                                          part.range.offset, part.range.length);
  callback(inventory_.AreAllListed() ? absl::DataLossError(message) : absl::UnavailableError(message));
}

}  // namespace sidewinder
