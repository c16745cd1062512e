#include "mirror/snapshots/snapshot_manager.h"

#include "protocol/messages.h"

namespace sidewinder {

void SnapshotManager::Advance() {
  cutter_.Advance();
  reverter_.Advance();
  if (inventory_.IsUnused()) return;
  backfiller_.Advance();
  scrubber_.Advance();
  repairer_.Advance();
  inventory_.Advance();
}

absl::Status SnapshotManager::CheckScrubPreconditions() const {
  return scrubber_.IsIdle() ? absl::OkStatus() : absl::FailedPreconditionError("a scrub is already running");
}

ResultCallback<ScrubResult> SnapshotManager::AppendScrub(ResultCallback<ScrubResult> callback) {
  return [this, callback = std::move(callback)](absl::StatusOr<ScrubResult> result) mutable {
    result.ok() ? scrubber_.StartScrub(*std::move(result), std::move(callback)) : callback(std::move(result));
  };
}

void SnapshotManager::FailRequests(const absl::Status& error) {
  cutter_.FailCuts(error);
  reverter_.FinishRevert(error);
  scrubber_.FinishScrub();
}

void SnapshotManager::AddToStatus(MirrorStatus& status) const {
  status.has_snapshot_work = !cutter_.IsIdle() || !reverter_.IsIdle();
  status.revert_offset = reverter_.GetCompletedOffset();
  if (inventory_.IsUnused()) return;
  status.has_snapshot_work |= backfiller_.HasWork() || repairer_.HasWork() || inventory_.IsRefreshDue();
  status.scrub_remaining_bytes += scrubber_.GetRemainingByteCount();
  status.snapshot_error = std::string(backfiller_.error().message());
  const auto snapshots = inventory_.ListSnapshots();
  const auto snapshot_count = std::ranges::count_if(
      snapshots, [](const auto& snapshot) { return !snapshot.second->is_backfill_base(); });
  for (ReplicaStatus& entry : status.replicas) {
    const auto& copies = inventory_.GetList(*context_.replicas.Find(entry.replica_id)).copies();
    entry.missing_snapshot_count =
        snapshot_count - std::ranges::count_if(copies, [&](const auto& copy) {
          return IsCompleteCopy(copy) && snapshots.contains(copy.description().snapshot_id());
        });
  }
}

}  // namespace sidewinder
