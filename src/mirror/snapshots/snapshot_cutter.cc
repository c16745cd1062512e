#include "mirror/snapshots/snapshot_cutter.h"

#include "base/coverage.h"
#include "fmt/format.h"
#include "protocol/messages.h"
#include "protocol/snapshot_order.h"

namespace sidewinder {
namespace {

constexpr Duration kCutTimeout = 30s;
// After the first confirmation, the reply waits this long for the other replicas.
constexpr Duration kLastCopyTimeout = 1s;
// A write's reply does not wake the mirror.
constexpr Duration kCutPollInterval = 5ms;

absl::Status MakeUnequalReplicasError() {
  return absl::UnavailableError("the volume's replicas are being reconciled, or none accepts writes");
}

absl::Status MakeInterruptedCutError() {
  return absl::UnavailableError("a write or a connection failed during the snapshot");
}

}  // namespace

void SnapshotCutter::CreateSnapshot(pb::SnapshotDescription description,
                                    ResultCallback<pb::CreateSnapshotReply> callback) {
  constexpr size_t kMaxCutCount = 64;
  if (cuts_.size() >= kMaxCutCount)
    return callback(
        absl::UnavailableError(fmt::format("{} snapshots of the volume are waiting", kMaxCutCount)));
  cuts_.push_back({std::move(description), std::move(callback), context_.clock.GetTime() + kCutTimeout});
  context_.clock.WakeNow();
}

bool SnapshotCutter::IsCutting(SnapshotId snapshot_id) const {
  return std::ranges::any_of(cuts_,
                             [=](const Cut& cut) { return cut.description.snapshot_id() == snapshot_id; });
}

void SnapshotCutter::Advance() {
  for (auto cut = cuts_.begin(); cut != cuts_.end();) {
    const bool is_finished = cut->copies.empty() ? TryStartCut(*cut) : AdvanceCopies(*cut);
    cut = is_finished ? cuts_.erase(cut) : std::next(cut);
  }
}

void SnapshotCutter::FailCuts(const absl::Status& error) {
  scope_.Reset();
  for (Cut& cut : std::exchange(cuts_, {})) {
    if (cut.callback) cut.callback(error);
  }
}

absl::Status SnapshotCutter::CheckPreconditions(const pb::SnapshotDescription& description) const {
  if (context_.layout().has_mismatch() || !context_.divergence.disputed_blocks().IsEmpty())
    return absl::FailedPreconditionError("the volume's replicas differ; scrub it with a replica to keep");
  if (context_.layout().revert_snapshot_id() != 0 && !description.is_backfill_base())
    return absl::FailedPreconditionError("the volume is being reverted");
  if (description.size_bytes() != 0 && description.size_bytes() != context_.layout().size_bytes()) {
    return absl::UnavailableError(fmt::format("the volume has size_bytes={}, but the snapshot's order has {}",
                                              context_.layout().size_bytes(), description.size_bytes()));
  }
  for (const Replica* replica : context_.replicas.Select(context_.replicas.GetMask(&Replica::IsReadable) &
                                                         ~inventory_.GetListedMask())) {
    return absl::FailedPreconditionError(
        fmt::format("{} runs a release without snapshots", replica->location().server()));
  }
  return absl::OkStatus();
}

ReplicaMask SnapshotCutter::SelectRecipients() const {
  if (!CanSubmitToEqualReplicas(context_)) return 0;
  ReplicaMask mask = context_.replicas.GetMask(&Replica::IsReadable) &
                     ~context_.replicas.GetMask(&Replica::is_failing_writes);
  for (const auto& [sequence, write] : write_path_.pending_writes()) mask &= ~write->failed_mask;
  return mask;
}

bool SnapshotCutter::AnswerRepeatedRequest(Cut& cut) {
  for (const auto& [snapshot_id, description] : inventory_.ListSnapshots()) {
    if (cut.description.is_backfill_base() || description->request_id() != cut.description.request_id() ||
        description->generation() != context_.attach.fence().generation())
      continue;
    CountRareBranch("snapshot.request_repeated");
    pb::CreateSnapshotReply reply;
    *reply.mutable_description() = *description;
    for (const Replica* replica : context_.replicas.Select(inventory_.GetHolderMask(snapshot_id)))
      reply.add_confirmed_replica_ids(replica->id());
    cut.callback(std::move(reply));
    return true;
  }
  return false;
}

bool SnapshotCutter::TryStartCut(Cut& cut) {
  if (AnswerRepeatedRequest(cut)) return true;
  const bool has_running_twin = std::ranges::any_of(cuts_, [&](const Cut& other) {
    return !other.copies.empty() && other.callback &&
           other.description.request_id() == cut.description.request_id();
  });
  const ReplicaMask recipient_mask = has_running_twin ? 0 : SelectRecipients();
  absl::Status error = CheckPreconditions(cut.description);
  if (recipient_mask == 0 && context_.clock.CheckDeadline(cut.deadline))
    error.Update(MakeUnequalReplicasError());
  if (!error.ok()) {
    cut.callback(error);
    return true;
  }
  if (recipient_mask == 0) {
    CountRareBranch("snapshot.cut_waits");
    context_.clock.WakeAfter(ReplicaLink::kOverdueAge);
    return false;
  }
  StartCut(cut, recipient_mask);
  return false;
}

absl::Status SnapshotCutter::CheckImmediateCut() const {
  if (SelectRecipients() == 0) return MakeUnequalReplicasError();
  return CheckPreconditions(pb::SnapshotDescription());
}

void SnapshotCutter::StartTentativeCut(pb::SnapshotDescription description,
                                       ResultCallback<pb::CreateSnapshotReply> callback) {
  if (const absl::Status status = CheckPreconditions(description); !status.ok()) return callback(status);
  cuts_.push_back({.description = std::move(description),
                   .callback = std::move(callback),
                   .deadline = context_.environment.loop.GetTime() + kCutTimeout,
                   .decision = Decision::kTentative});
  StartCut(cuts_.back(), SelectRecipients());
  context_.clock.WakeNow();
}

absl::StatusOr<bool> SnapshotCutter::IsCutSealed(uint64_t request_id) const {
  const auto cut = std::ranges::find_if(cuts_, [=](const Cut& other) {
    return other.decision == Decision::kTentative && other.description.request_id() == request_id;
  });
  if (cut == cuts_.end()) return absl::AbortedError("the volume was resized or detached during the snapshot");
  bool may_succeed = false;
  for (const Copy& copy : cut->copies) {
    const Replica* replica = FindIntactReplica(copy);
    if (replica == nullptr) continue;
    if (copy.state == CopyState::kSealed && !HasOutstandingWrites(*cut, *replica)) return true;
    may_succeed = true;
  }
  if (may_succeed) return false;
  return cut->error.ok() ? MakeInterruptedCutError() : cut->error;
}

void SnapshotCutter::DecideCut(uint64_t request_id, bool is_accepted) {
  for (Cut& cut : cuts_) {
    if (cut.decision != Decision::kTentative || cut.description.request_id() != request_id) continue;
    cut.decision = is_accepted ? Decision::kAccepted : Decision::kRejected;
    if (!is_accepted) cut.callback = nullptr;
    context_.clock.WakeNow();
  }
}

void SnapshotCutter::StartCut(Cut& cut, ReplicaMask recipient_mask) {
  // A controller before 3.1.0 sets no prefix.
  const SnapshotId prefix = GetSnapshotIdPrefix(cut.description.snapshot_id());
  const SnapshotId random_id = std::max<SnapshotId>(context_.environment.loop.GenerateRandom(), 1);
  cut.description.set_snapshot_id(prefix == 0 ? random_id : prefix | (random_id & ~kSnapshotIdPrefixMask));
  cut.signed_order = cut.description.signed_order();
  cut.description.clear_signed_order();
  cut.description.set_size_bytes(context_.layout().size_bytes());
  cut.description.set_generation(context_.attach.fence().generation());
  cut.description.set_write_sequence(context_.writes.last_sequence());
  for (Replica* replica : context_.replicas.Select(recipient_mask)) SendSeal(cut, *replica);
}

void SnapshotCutter::SendSeal(Cut& cut, Replica& replica) {
  Copy& copy = cut.copies.emplace_back(Copy{StreamHandle(replica), replica.write_failure_count()});
  pb::SnapshotDescription request = cut.description;
  if (replica.open_state.reply().requires_snapshot_orders()) request.set_signed_order(cut.signed_order);
  // It has the sequence of the next write, whose wait a server's report about it explains.
  replica.link.Send({.type = FrameType::kSeal, .sequence = context_.writes.last_sequence() + 1},
                    SerializeMessage(request),
                    scope_.Bind([this, &cut, &copy, &replica](const FrameHeader&, const Frame& reply) {
                      copy.state = IsSuccessful(reply) ? CopyState::kSealed : CopyState::kRejected;
                      cut.error.Update(GetSnapshotReplyStatus(replica.location().server(), reply));
                      context_.clock.WakeNow();
                    }));
}

Replica* SnapshotCutter::FindIntactReplica(const Copy& copy) const {
  Replica* replica = copy.stream.FindReplica(context_.replicas);
  const bool is_intact = replica != nullptr && copy.state != CopyState::kRejected &&
                         replica->write_failure_count() == copy.write_failure_count;
  return is_intact ? replica : nullptr;
}

// An earlier write may still fail on `replica`, or a crash may remove it from the volume.
bool SnapshotCutter::HasOutstandingWrites(const Cut& cut, const Replica& replica) const {
  return write_path_.GetCompletedSequence() < cut.description.write_sequence() ||
         replica.difference.trailing_write_count() > 0;
}

void SnapshotCutter::AdvanceCopy(Cut& cut, Copy& copy) {
  if (copy.state != CopyState::kSealed && copy.state != CopyState::kRejected) return;
  if (cut.decision == Decision::kTentative) return;
  const SnapshotId snapshot_id = cut.description.snapshot_id();
  Replica* replica = FindIntactReplica(copy);
  if (replica == nullptr || cut.decision == Decision::kRejected) {
    CountRareBranch("snapshot.copy_abandoned");
    copy.state = CopyState::kFailed;
    cut.error.Update(MakeInterruptedCutError());
    return inventory_.RequestRefresh();  // Backfiller deletes the copy.
  }
  if (HasOutstandingWrites(cut, *replica)) return context_.clock.WakeAfter(kCutPollInterval);
  copy.state = CopyState::kConfirming;
  inventory_.SendRequest(*replica, MakeSnapshotRequest(pb::SetSnapshotRequest::CONFIRM, snapshot_id),
                         scope_.Bind([this, &cut, &copy](const absl::Status& status) {
                           copy.state = status.ok() ? CopyState::kConfirmed : CopyState::kFailed;
                           cut.error.Update(status);
                           if (!status.ok()) return inventory_.RequestRefresh();
                           cut.deadline = std::min(cut.deadline, context_.clock.GetTime() + kLastCopyTimeout);
                         }));
}

bool SnapshotCutter::AdvanceCopies(Cut& cut) {
  bool is_finished = true;
  pb::CreateSnapshotReply reply;
  for (Copy& copy : cut.copies) {
    AdvanceCopy(cut, copy);
    if (copy.state == CopyState::kConfirmed) reply.add_confirmed_replica_ids(copy.stream.replica_id());
    is_finished &= copy.state == CopyState::kConfirmed || copy.state == CopyState::kFailed;
  }
  if (!cut.callback || (!is_finished && !context_.clock.CheckDeadline(cut.deadline))) return is_finished;
  if (reply.confirmed_replica_ids().empty()) {
    std::exchange(cut.callback,
                  nullptr)(is_finished ? cut.error : absl::UnavailableError("no replica has answered"));
  } else {
    *reply.mutable_description() = cut.description;
    std::exchange(cut.callback, nullptr)(std::move(reply));
  }
  return is_finished;
}

}  // namespace sidewinder
