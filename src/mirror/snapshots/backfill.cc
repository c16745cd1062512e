#include "mirror/snapshots/backfill.h"

#include "base/coverage.h"
#include "fmt/format.h"

namespace sidewinder {
namespace {

constexpr Duration kFillOffsetInterval = 2s;
// Without a guest's write, nothing ejects a frozen target, and other replicas may need a backfill too.
constexpr Duration kFillProgressTimeout = 30s;

}  // namespace

Backfill::Backfill(MirrorContext& context, SnapshotInventory& inventory, BackfillPlan plan,
                   bool accepts_read_errors)
    : context_(context),
      inventory_(inventory),
      plan_(std::move(plan)),
      accepts_read_errors_(accepts_read_errors),
      target_(*context.replicas.Find(plan_.target_id)),
      admission_(context, *context.replicas.Find(plan_.target_id)),
      is_created_(plan_.fill_offset.has_value()),
      stored_offset_(plan_.fill_offset.value_or(0)),
      offset_store_time_(context.clock.GetTime()),
      progress_time_(offset_store_time_) {
  if (stored_offset_ > 0) CountRareBranch("snapshot.backfill_resumed");
  pb::GetChangesRequest query;
  query.set_snapshot_id(plan_.description.snapshot_id());
  query.set_base_snapshot_id(plan_.base_snapshot_id);
  query.set_offset(stored_offset_);
  // The base may be larger than the snapshot, and a larger clone must not inherit its data.
  uint64_t size = context.layout().size_bytes();
  for (const auto& [snapshot_id, description] : inventory.ListSnapshots())
    size = std::max(size, description->size_bytes());
  transfer_.emplace(context, inventory, *context.replicas.Find(plan_.source_id), std::move(query),
                    AlignUp(size, kBlockSize), std::bind_front(&Backfill::WritePart, this));
}

std::optional<absl::Status> Backfill::Advance() {
  Replica* target = target_.FindReplica(context_.replicas);
  if (target == nullptr) return absl::UnavailableError("the connection to the target has ended");
  const bool is_needed = !inventory_.IsDeleted(plan_.description.snapshot_id()) && target->IsInSync() &&
                         (context_.replicas.GetSurplusMask() & target->mask()) == 0;
  if (!result_ && is_needed) AdvanceSteps(*target);
  if (!result_ && !is_needed) result_ = absl::OkStatus();
  if (!result_ && context_.clock.CheckDeadline(progress_time_ + kFillProgressTimeout))
    result_ = absl::DeadlineExceededError(
        fmt::format("the backfill to {} makes no progress", target->location().server()));
  if (result_) admission_.ReleaseAdmission();
  return result_;
}

void Backfill::AdvanceSteps(Replica& target) {
  const SnapshotId snapshot_id = plan_.description.snapshot_id();
  const bool is_admitted = admission_.AcquireAdmission();
  if (is_created_) transfer_->Advance(/*may_read=*/is_admitted);
  const uint64_t offset = transfer_->GetCompletedOffset();
  if (std::exchange(progress_offset_, offset) != offset || !std::exchange(is_admitted_, is_admitted))
    progress_time_ = context_.clock.GetTime();
  if (is_request_outstanding_) return;
  if (!is_created_) {
    pb::SetSnapshotRequest request = MakeSnapshotRequest(pb::SetSnapshotRequest::START_FILL, snapshot_id);
    *request.mutable_description() = plan_.description;
    request.set_base_snapshot_id(plan_.base_snapshot_id);
    SendRequest(target, request, [this] { is_created_ = true; });
  } else if (transfer_->IsComplete()) {
    SendRequest(target, MakeSnapshotRequest(pb::SetSnapshotRequest::CONFIRM, snapshot_id), [this] {
      CountRareBranch("snapshot.backfilled");
      result_ = absl::OkStatus();
    });
  } else if (offset > stored_offset_ &&
             (!transfer_->error().ok() ||
              context_.clock.CheckDeadline(offset_store_time_ + kFillOffsetInterval))) {
    offset_store_time_ = context_.clock.GetTime();
    auto request = MakeSnapshotRequest(pb::SetSnapshotRequest::STORE_FILL_OFFSET, snapshot_id);
    request.set_fill_offset(offset);
    SendRequest(target, request, [this, offset] { stored_offset_ = offset; });
  } else if (!transfer_->error().ok()) {
    result_ = transfer_->error();
  }
}

void Backfill::SendRequest(Replica& target, const pb::SetSnapshotRequest& request, Task handle_success) {
  is_request_outstanding_ = true;
  inventory_.SendRequest(
      target, request,
      scope_.Bind([this, handle_success = std::move(handle_success)](const absl::Status& status) mutable {
        is_request_outstanding_ = false;
        if (status.ok()) return handle_success();
        result_ = status;
      }));
}

void Backfill::WritePart(SnapshotPart part, StatusCallback callback) {
  // A complete copy lets the controller delete a replaced replica, which may have the only intact sectors.
  if (part.is_unreadable && !inventory_.AreAllListed()) {
    return callback(absl::UnavailableError(
        fmt::format("offset={} length={} is damaged on every reachable replica; restore the other one, or "
                    "declare it lost",
                    part.range.offset, part.range.length)));
  }
  if (part.is_unreadable && part.may_be_temporary && !accepts_read_errors_) {
    return callback(absl::DataLossError(
        fmt::format("no replica can read offset={} length={}", part.range.offset, part.range.length)));
  }
  Replica& target = *target_.FindReplica(context_.replicas);
  const FrameHeader header =
      MakeSnapshotHeader(part.data.empty() ? FrameType::kWriteZeroes : FrameType::kWrite,
                         plan_.description.snapshot_id(), part.range, part.is_unreadable ? kChecksumFlag : 0);
  target.link.Send(header, std::move(part.data),
                   [&target, callback = std::move(callback)](const FrameHeader&, const Frame& reply) mutable {
                     callback(GetSnapshotReplyStatus(target.location().server(), reply));
                   });
}

}  // namespace sidewinder
