#include "mirror/snapshots/snapshot_repairer.h"

#include "base/coverage.h"

namespace sidewinder {
namespace {

// Limits the attempts on damage that persists although its repair succeeds.
constexpr Duration kMinSnapshotRepairInterval = 500ms;

}  // namespace

void SnapshotRepairer::Advance() {
  for (const Replica* replica : context_.replicas.Select(inventory_.GetListedMask())) {
    if (!transfer_ && inventory_.GetList(*replica).has_damaged_ranges() &&
        context_.clock.CheckDeadline(next_start_time_))
      StartRepair(*replica);
  }
  if (!transfer_) return;
  transfer_->Advance();
  if (!transfer_->IsComplete() && transfer_->error().ok()) return;
  if (transfer_->IsComplete() && !has_skipped_part_) inventory_.RequestRefresh();
  transfer_.reset();
  next_start_time_ = context_.clock.GetTime() + kMinSnapshotRepairInterval;
  context_.clock.WakeAt(next_start_time_);
}

void SnapshotRepairer::StartRepair(const Replica& target) {
  const auto [snapshot_id, ranges] = inventory_.TakeDamage(target);
  const auto sources = context_.replicas.Select(inventory_.GetHolderMask(snapshot_id) & ~target.mask());
  if (sources.empty() || ranges.empty()) return;
  CountRareBranch("snapshot.repair_started");
  target_ = StreamHandle(target);
  has_skipped_part_ = false;
  transfer_.emplace(context_, inventory_,
                    *sources[context_.environment.loop.GenerateRandom() % sources.size()], snapshot_id,
                    ranges, std::bind_front(&SnapshotRepairer::WritePart, this, snapshot_id));
}

void SnapshotRepairer::WritePart(SnapshotId snapshot_id, SnapshotPart part, StatusCallback callback) {
  Replica* target = target_.FindReplica(context_.replicas);
  if (target == nullptr) return callback(absl::UnavailableError("the connection to the target has ended"));
  has_skipped_part_ |= part.is_unreadable;
  if (part.is_unreadable) return callback(absl::OkStatus());
  target->link.Send(MakeSnapshotHeader(FrameType::kWrite, snapshot_id, part.range, kChecksumFlag),
                    part.data.empty() ? Buffer::AllocateZeroed(part.range.length) : std::move(part.data),
                    [callback = std::move(callback)](const FrameHeader&, const Frame& reply) mutable {
                      callback(GetReplyStatus(reply));
                    });
}

}  // namespace sidewinder
