#include "mirror/snapshots/snapshot_repairer.h"

#include "base/coverage.h"

namespace sidewinder {

void SnapshotRepairer::Advance() {
  for (auto& damage = inventory_.damage(); !transfer_ && !damage.empty();) {
    const auto entry = damage.extract(damage.begin());
    StartRepair(entry.key(), entry.mapped());
  }
  if (!transfer_) return;
  transfer_->Advance();
  if (!transfer_->IsComplete() && transfer_->error().ok()) return;
  transfer_.reset();
  context_.clock.WakeNow();
}

void SnapshotRepairer::StartRepair(SnapshotKey key, const RangeSet& ranges) {
  const ReplicaMask holder_mask = inventory_.GetHolderMask(key.snapshot_id);
  const Replica* target = context_.replicas.Find(key.replica_id);
  if (target == nullptr || (holder_mask & target->mask()) == 0 || holder_mask == target->mask()) return;
  CountRareBranch("snapshot.repair_started");
  const auto sources = context_.replicas.Select(holder_mask & ~target->mask());
  target_ = StreamHandle(*target);
  transfer_.emplace(context_, inventory_,
                    *sources[context_.environment.loop.GenerateRandom() % sources.size()], key.snapshot_id,
                    ranges.GetRuns(), std::bind_front(&SnapshotRepairer::WritePart, this, key.snapshot_id));
}

void SnapshotRepairer::WritePart(SnapshotId snapshot_id, SnapshotPart part, StatusCallback callback) {
  Replica* target = target_.FindReplica(context_.replicas);
  if (target == nullptr) return callback(absl::UnavailableError("the connection to the target has ended"));
  if (part.is_unreadable) return callback(absl::OkStatus());
  target->link.Send(MakeSnapshotHeader(FrameType::kWrite, snapshot_id, part.range, kChecksumFlag),
                    part.data.empty() ? Buffer::AllocateZeroed(part.range.length) : std::move(part.data),
                    [callback = std::move(callback)](const FrameHeader&, const Frame& reply) mutable {
                      callback(GetReplyStatus(reply));
                    });
}

}  // namespace sidewinder
