#include "mirror/snapshots/backfiller.h"

#include "base/coverage.h"
#include "protocol/snapshot_order.h"

namespace sidewinder {
namespace {

constexpr Duration kMinBackfillRetryDelay = 100ms;
constexpr Duration kMaxBackfillRetryDelay = 5s;
constexpr Duration kDeletionRetryDelay = 1s;
// After this many bases that did not reach both replicas, a backfill starts from zeroes.
constexpr int kMaxBaseCount = 3;
// Once one read error has lasted this long, the missing copies store all read errors as damage. Their servers
// report that, so the source stays, and repairs them if its errors end.
constexpr Duration kReadErrorTimeout = 60s;

}  // namespace

Backfiller::State Backfiller::GetState() const {
  const ReplicaSet& replicas = context_.replicas;
  return {inventory_.version(),     context_.layout().revision(), inventory_.GetListedMask(),
          replicas.GetInSyncMask(), inventory_.GetBusyMask(),     cutter_.IsIdle()};
}

void Backfiller::Advance() {
  if (backfill_) {
    const std::optional<absl::Status> result = backfill_->Advance();
    if (!result) return;
    if (result->ok() || backfill_->HasStoredProgress()) {
      failure_count_ = base_count_ = 0;
      if (!backfill_->accepts_read_errors()) first_read_error_time_.reset();  // That error has ended.
    }
    backfill_.reset();
    RecordResult(*result);
  }
  if (is_awaiting_result_ || planned_state_ == GetState() || !context_.clock.CheckDeadline(retry_time_))
    return;
  planned_state_ = StartStep() ? std::nullopt : std::optional(GetState());
}

// Nothing waits for these, so a disk that freezes or fails holds up only its own backfills.
void Backfiller::DeleteObsoleteCopies(const BackfillPlanner& planner) {
  for (Replica* replica : context_.replicas.Select(inventory_.GetListedMask() & ~inventory_.GetBusyMask())) {
    const SnapshotId snapshot_id = planner.FindObsoleteCopy(*replica);
    if (snapshot_id == 0) continue;
    CountRareBranch("snapshot.obsolete_copy_deleted");
    inventory_.SendRequest(*replica, MakeSnapshotRequest(pb::SetSnapshotRequest::DELETE, snapshot_id),
                           scope_.Bind([this](const absl::Status& status) {
                             if (!status.ok()) retry_time_ = context_.clock.GetTime() + kDeletionRetryDelay;
                           }));
  }
}

bool Backfiller::StartStep() {
  const BackfillPlanner planner(context_.replicas, inventory_, cutter_);
  DeleteObsoleteCopies(planner);
  std::vector<BackfillPlan> plans = planner.plans();
  if (plans.empty()) {
    failure_count_ = base_count_ = 0;
    first_read_error_time_.reset();
    error_ = absl::OkStatus();
  }
  std::erase_if(plans, [this](const BackfillPlan& plan) {
    return (context_.replicas.Find(plan.target_id)->mask() & inventory_.GetBusyMask()) != 0;
  });
  if (plans.empty()) return false;
  // Failures rotate through the sources and targets.
  BackfillPlan& plan = plans[failure_count_ % plans.size()];
  if (!plan.fill_offset && !EnsureOrder(plan)) return true;
  if (context_.replicas.Find(plan.target_id)->open_state.reply().requires_snapshot_orders())
    plan.description.set_signed_order(signed_order_);
  const bool needs_base = plan.base_snapshot_id == 0 && !plan.fill_offset && base_count_ < kMaxBaseCount &&
                          context_.replicas.Find(plan.source_id)->IsReadable();
  if (needs_base) {
    if (cutter_.IsIdle()) CutBase();  // Any running cut may provide a base.
  } else {
    if (plan.base_snapshot_id == 0) CountRareBranch("snapshot.backfill_without_base");
    backfill_.emplace(context_, inventory_, plan,
                      /*accepts_read_errors=*/first_read_error_time_ &&
                          context_.clock.GetTime() >= *first_read_error_time_ + kReadErrorTimeout);
    context_.clock.WakeNow();
  }
  return true;
}

bool Backfiller::EnsureOrder(const BackfillPlan& plan) {
  const SnapshotId snapshot_id = plan.description.snapshot_id();
  const auto requires_order = [](const Replica& replica) {
    return replica.open_state.reply().requires_snapshot_orders();
  };
  if (snapshot_id == ordered_snapshot_id_ || context_.replicas.GetMask(requires_order) == 0) return true;
  is_awaiting_result_ = true;
  context_.environment.control_plane.FetchBackfillOrder(
      plan.description, scope_.Bind([this, snapshot_id](const absl::StatusOr<pb::BackfillOrder>& order) {
        if (absl::IsNotFound(order.status())) {
          inventory_.PostponeBackfills(snapshot_id);
          return RecordResult(absl::OkStatus());
        }
        if (!order.ok()) return RecordResult(order.status());
        ordered_snapshot_id_ = snapshot_id;
        signed_order_ = order->signed_order();
        is_awaiting_result_ = false;
        context_.clock.WakeNow();
      }));
  return false;
}

// The target then shares the data of its head with its snapshots, instead of storing it twice.
void Backfiller::CutBase() {
  CountRareBranch("snapshot.base_cut");
  ++base_count_;
  is_awaiting_result_ = true;
  pb::SnapshotDescription description;
  description.set_snapshot_id(kBackfillBaseIdPrefix);
  description.set_is_backfill_base(true);
  description.set_signed_order(signed_order_);
  cutter_.CreateSnapshot(std::move(description),
                         scope_.Bind([this](const absl::StatusOr<pb::CreateSnapshotReply>& reply) {
                           RecordResult(reply.status());
                         }));
}

void Backfiller::RecordResult(const absl::Status& status) {
  is_awaiting_result_ = false;
  context_.clock.WakeNow();
  error_ = status;
  if (status.ok()) return;
  ordered_snapshot_id_ = 0;  // Its signer may have been revoked.
  if (absl::IsDataLoss(status) && !first_read_error_time_) first_read_error_time_ = context_.clock.GetTime();
  inventory_.RequestRefresh();
  retry_time_ =
      context_.clock.GetTime() +
      context_.AddJitter(GetBackoffDelay(kMinBackfillRetryDelay, failure_count_++, kMaxBackfillRetryDelay));
}

}  // namespace sidewinder
