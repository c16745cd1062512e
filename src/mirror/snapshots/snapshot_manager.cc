#include "mirror/snapshots/snapshot_manager.h"

#include "protocol/messages.h"

namespace sidewinder {

void SnapshotManager::Advance() {
  cutter_.Advance();
  reverter_.Advance();
  if (inventory_.IsUnused()) return;
  backfiller_.Advance();
  repairer_.Advance();
  inventory_.Advance();
}

void SnapshotManager::FailRequests(const absl::Status& error) {
  cutter_.FailCuts(error);
  reverter_.FinishRevert(error);
}

void SnapshotManager::AddToStatus(MirrorStatus& status) const {
  status.has_snapshot_work = !cutter_.IsIdle() || !reverter_.IsIdle();
  status.revert_offset = reverter_.GetCompletedOffset();
  if (inventory_.IsUnused()) return;
  status.has_snapshot_work |= backfiller_.HasWork() || !repairer_.IsIdle();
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
