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
  *moves.Add() = MakeMoveRecord(step, unix_milliseconds);
}

pb::VolumeRecord::Move MakeMoveRecord(const RepairStep& step, uint64_t unix_milliseconds) {
  pb::VolumeRecord::Move move;
  move.set_replica_id(step.replica.replica_id());
  move.set_old_replica_id(step.old_replica_id);
  move.set_cause(step.cause);
  move.set_reason(step.reason);
  move.set_start_unix_milliseconds(unix_milliseconds);
  return move;
}

pb::admin::Move DescribeMove(const pb::VolumeRecord& volume, const pb::VolumeRecord::Move& move,
                             const pb::ReplicaLocation& target) {
  pb::admin::Move description;
  description.set_volume(volume.layout().name());
  if (const pb::ReplicaLocation* old_replica = FindReplica(volume, move.old_replica_id())) {
    description.set_from_server(old_replica->server());
    description.set_from_disk(old_replica->disk_index());
  }
  description.set_to_server(target.server());
  description.set_to_disk(target.disk_index());
  description.set_cause(move.cause());
  description.set_reason(move.reason());
  return description;
}

std::vector<pb::admin::Move> ListActiveMoves(const pb::VolumeRecord& volume, const VolumeHealth& health,
                                             const Topology& topology) {
  std::vector<pb::admin::Move> descriptions;
  for (const ReplicaAssessment& replica : health.replicas) {
    const ReplicaId replica_id = replica.location->replica_id();
    const pb::VolumeRecord::Move* found_move = FindMoveTo(volume, replica_id);
    const auto& move = found_move != nullptr ? *found_move : pb::VolumeRecord::Move::default_instance();
    const pb::ReplicaLocation* old_replica = FindReplica(volume, move.old_replica_id());
    const bool is_active = ContainsId(volume.incomplete_replica_ids(), replica_id) ||
                           (old_replica != nullptr && old_replica->retiring());
    if (replica.location->retiring() || !is_active) continue;
    descriptions.push_back(DescribeMove(volume, move, *replica.location));
    const bool has_copy_started = replica.IsInSync() || replica.report->resync_remaining_bytes() > 0 ||
                                  replica.state == pb::admin::Replica::RESYNCING;
    descriptions.back().set_remaining_bytes(
        has_copy_started ? replica.report->resync_remaining_bytes()
                         : topology.GetAllocatedBytes(GetCopySource(volume, move.old_replica_id())));
  }
  return descriptions;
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
