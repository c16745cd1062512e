#include "policy/replica_loss.h"

#include "policy/fencing.h"
#include "policy/layout_changes.h"
#include "policy/redundancy.h"
#include "policy/server_record.h"
#include "policy/snapshot_health.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

// True if the next attach needs no permission to do without `replica_ids`. A running owner that does not know
// its set may be waiting for that permission.
bool IsLossSkippable(const pb::VolumeRecord& volume, const VolumeHealth& health, const Topology& topology,
                     const IdList& replica_ids) {
  if (topology.IsHostUp(volume.owner_host())) return false;
  const auto is_reliable_survivor = [&](const ReplicaAssessment& replica) {
    return !ContainsId(replica_ids, replica.location->replica_id()) && IsReplicaReliable(replica, topology);
  };
  const auto can_skip = [&](ReplicaId replica_id) {
    return CanAttachSkipReplica(volume, replica_id, topology);
  };
  return std::ranges::any_of(replica_ids, can_skip) &&
         std::ranges::count_if(health.replicas, is_reliable_survivor) ==
             volume.membership().in_sync_replica_ids_size() - 1;
}

}  // namespace

LossRisk AssessReplicaLoss(const pb::VolumeRecord& volume, const VolumeHealth& health,
                           const Topology& topology, const IdList& replica_ids) {
  const auto is_accepted = [&](ReplicaId replica_id) {
    return ContainsId(volume.layout().lost_replica_ids(), replica_id);
  };
  if (std::ranges::all_of(replica_ids, is_accepted)) return LossRisk::kNone;
  const bool loses_member = std::ranges::any_of(replica_ids, [&](ReplicaId replica_id) {
    return IsInSync(volume.membership(), replica_id) && !is_accepted(replica_id);
  });
  bool has_survivor = false;
  bool has_reliable_survivor = false;
  for (const ReplicaAssessment& replica : health.replicas) {
    if (ContainsId(replica_ids, replica.location->replica_id())) continue;
    has_survivor |= replica.IsInSync();
    has_reliable_survivor |= IsReplicaReliable(replica, topology);
  }
  if (!has_survivor) return LossRisk::kLost;
  if (loses_member && !health.is_in_sync_set_known && !IsLossSkippable(volume, health, topology, replica_ids))
    return LossRisk::kUncertain;
  // A sector that no in-sync replica can read may be intact on a stale one, or behind a temporary error.
  const bool may_differ = health.has_damage || (loses_member && HasMismatch(volume));
  const bool loses_snapshot = HoldsLastSnapshotCopy(
      volume, topology,
      [&](const pb::ReplicaLocation& replica) { return ContainsId(replica_ids, replica.replica_id()); },
      /*is_permanent=*/true);
  return has_reliable_survivor && !may_differ && !loses_snapshot ? LossRisk::kNone : LossRisk::kUnreliable;
}

bool AcceptReplicaLoss(pb::VolumeRecord& volume, ReplicaId replica_id, uint64_t unix_milliseconds) {
  const IdList& lost_ids = volume.layout().lost_replica_ids();
  if (ContainsId(lost_ids, replica_id)) return true;
  const auto is_survivor = [&](ReplicaId other_id) {
    return other_id != replica_id && !ContainsId(lost_ids, other_id);
  };
  if (std::ranges::none_of(volume.membership().in_sync_replica_ids(), is_survivor)) return false;
  volume.mutable_layout()->add_lost_replica_ids(replica_id);
  RaiseLayoutRevision(volume, unix_milliseconds);
  return true;
}

}  // namespace sidewinder
