#include "mirror/snapshots/backfiller.h"

#include "base/coverage.h"

namespace sidewinder {
namespace {

constexpr Duration kMinBackfillRetryDelay = 100ms;
constexpr Duration kMaxBackfillRetryDelay = 5s;
// After this many bases that did not reach both replicas, a backfill starts from zeroes.
constexpr int kMaxBaseCount = 3;
// A read error counts as permanent after this many attempts, which take about a minute.
constexpr int kMaxReadErrorCount = 20;

}  // namespace

Backfiller::State Backfiller::GetState() const {
  const ReplicaSet& replicas = context_.replicas;
  return {inventory_.version(),
          context_.layout().revision(),
          inventory_.GetListedMask(),
          replicas.GetInSyncMask(),
          replicas.GetMask(&Replica::is_failing_writes),
          cutter_.IsIdle()};
}

void Backfiller::Advance() {
  if (backfill_) {
    const std::optional<absl::Status> result = backfill_->Advance();
    if (!result) return;
    if (result->ok() || backfill_->HasStoredProgress()) failure_count_ = base_count_ = 0;
    backfill_.reset();
    RecordResult(*result);
  }
  if (is_request_outstanding_ || !HasWork() || !context_.clock.CheckDeadline(retry_time_)) return;
  planned_state_.reset();
  if (StartStep()) return;
  planned_state_ = GetState();
  failure_count_ = base_count_ = 0;
  error_ = absl::OkStatus();
}

bool Backfiller::StartStep() {
  const BackfillPlanner planner(context_.replicas, inventory_, cutter_);
  const std::vector<BackfillPlan>& plans = planner.plans();
  const auto obsolete_copy = planner.FindObsoleteCopy();
  // A disk that fails a deletion must not hold up the backfills of the others.
  if (obsolete_copy && (!std::exchange(has_deletion_failed_, false) || plans.empty())) {
    CountRareBranch("snapshot.obsolete_copy_deleted");
    is_request_outstanding_ = true;
    inventory_.SendRequest(*obsolete_copy->first,
                           MakeSnapshotRequest(pb::SetSnapshotRequest::DELETE, obsolete_copy->second),
                           scope_.Bind([this](const absl::Status& status) {
                             has_deletion_failed_ = !status.ok();
                             RecordResult(status);
                           }));
    return true;
  }
  if (plans.empty()) return false;
  // Failures rotate through the sources and targets.
  const BackfillPlan& plan = plans[failure_count_ % plans.size()];
  const bool needs_base = plan.base_snapshot_id == 0 && !plan.fill_offset && base_count_ < kMaxBaseCount &&
                          context_.replicas.Find(plan.source_id)->IsReadable();
  if (needs_base) {
    if (cutter_.IsIdle()) CutBase();  // Any running cut may provide a base.
  } else {
    if (plan.base_snapshot_id == 0) CountRareBranch("snapshot.backfill_without_base");
    backfill_.emplace(context_, inventory_, plan,
                      /*accepts_read_errors=*/failure_count_ >= kMaxReadErrorCount);
    context_.clock.WakeNow();
  }
  return true;
}

// The target then shares the data of its head with its snapshots, instead of storing it twice.
void Backfiller::CutBase() {
  CountRareBranch("snapshot.base_cut");
  ++base_count_;
  is_request_outstanding_ = true;
  pb::SnapshotDescription description;
  description.set_is_backfill_base(true);
  cutter_.CreateSnapshot(std::move(description),
                         scope_.Bind([this](const absl::StatusOr<pb::CreateSnapshotReply>& reply) {
                           RecordResult(reply.status());
                         }));
}

void Backfiller::RecordResult(const absl::Status& status) {
  is_request_outstanding_ = false;
  context_.clock.WakeNow();
  error_ = status;
  if (status.ok()) return;
  inventory_.RequestRefresh();
  retry_time_ =
      context_.clock.GetTime() +
      context_.AddJitter(GetBackoffDelay(kMinBackfillRetryDelay, failure_count_++, kMaxBackfillRetryDelay));
}

}  // namespace sidewinder
