#include "policy/move_history.h"

#include "protocol/messages.h"

namespace sidewinder {
namespace {

constexpr int kMaxFailedTargetCount = 8;

bool HasResyncFailed(const pb::VolumeRecord& volume, ReplicaId replica_id) {
  const auto is_stuck = [&](const pb::AttachmentStatus::Replica& report) {
    return report.replica_id() == replica_id && report.is_resync_stuck();
  };
  return !IsInSync(volume.membership(), replica_id) &&
         (ContainsId(volume.incomplete_replica_ids(), replica_id) ||
          std::ranges::any_of(volume.status().replicas(), is_stuck));
}

void AddFailedTarget(pb::VolumeRecord& volume, const std::string& server, uint64_t unix_milliseconds) {
  auto& targets = *volume.mutable_failed_targets();
  const auto earlier = std::ranges::find(targets, server, &pb::VolumeRecord::FailedTarget::server);
  if (earlier != targets.end()) targets.erase(earlier);
  if (targets.size() >= kMaxFailedTargetCount) targets.erase(targets.begin());
  pb::VolumeRecord::FailedTarget& target = *targets.Add();
  target.set_server(server);
  target.set_unix_milliseconds(unix_milliseconds);
}

}  // namespace

void UpdateMoveHistory(pb::VolumeRecord& volume, const pb::VolumeLayout& previous_layout,
                       const RepairStep& step, uint64_t unix_milliseconds) {
  for (const pb::ReplicaLocation& previous : previous_layout.replicas()) {
    const pb::ReplicaLocation* replica = FindReplica(volume, previous.replica_id());
    const bool is_given_up = !previous.retiring() && (replica == nullptr || replica->retiring());
    if (is_given_up && HasResyncFailed(volume, previous.replica_id()))
      AddFailedTarget(volume, previous.server(), unix_milliseconds);
  }
  if (step.kind != RepairStep::Kind::kReplace) return;
  auto& moves = *volume.mutable_moves();
  const auto is_obsolete = [&](const pb::VolumeRecord::Move& move) {
    return FindReplica(volume, move.replica_id()) == nullptr;
  };
  moves.erase(std::remove_if(moves.begin(), moves.end(), is_obsolete), moves.end());
  pb::VolumeRecord::Move& move = *moves.Add();
  move.set_replica_id(step.replica.replica_id());
  move.set_old_replica_id(step.old_replica_id);
  move.set_cause(step.cause);
  move.set_reason(step.reason);
  move.set_start_unix_milliseconds(unix_milliseconds);
}

const pb::VolumeRecord::Move* FindMoveTo(const pb::VolumeRecord& volume, ReplicaId replica_id) {
  const auto move = std::ranges::find(volume.moves(), replica_id, &pb::VolumeRecord::Move::replica_id);
  return move == volume.moves().end() ? nullptr : &*move;
}

const pb::VolumeRecord::Move* FindMoveFrom(const pb::VolumeRecord& volume, ReplicaId old_replica_id) {
  const pb::VolumeRecord::Move* latest_move = nullptr;
  for (const pb::VolumeRecord::Move& move : volume.moves()) {
    if (move.old_replica_id() == old_replica_id) latest_move = &move;
  }
  return latest_move;
}

}  // namespace sidewinder
