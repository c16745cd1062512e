#include "policy/replica_loss.h"

#include "policy/layout_changes.h"
#include "policy/server_record.h"
#include "protocol/messages.h"

namespace sidewinder {

bool IsServingOwner(const pb::VolumeRecord& volume, const pb::AttachmentStatus& status) {
  using Status = pb::AttachmentStatus;
  return status.generation() == volume.generation() && status.state() != Status::OPENING &&
         status.state() != Status::STOPPED && status.state() != Status::STANDBY;
}

LossRisk AssessReplicaLoss(const pb::VolumeRecord& volume, const VolumeHealth& health,
                           ReplicaId lost_replica_id, bool owner_is_serving) {
  if (!IsInSync(volume.membership(), lost_replica_id) ||
      ContainsId(volume.layout().lost_replica_ids(), lost_replica_id))
    return LossRisk::kNone;
  const auto is_survivor = [&](const ReplicaAssessment& replica) {
    return replica.IsInSync() && replica.location->replica_id() != lost_replica_id;
  };
  if (std::ranges::none_of(health.replicas, is_survivor)) return LossRisk::kLost;
  return volume.clean() || owner_is_serving ? LossRisk::kNone : LossRisk::kUncertain;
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

const pb::ReplicaLocation* FindReturnedReplica(const pb::VolumeRecord& volume, const Topology& topology) {
  const pb::ReplicaLocation* returned_replica = nullptr;
  for (const auto* replicas : {&volume.removed_lost_replicas(), &volume.layout().replicas()}) {
    for (const pb::ReplicaLocation& replica : *replicas) {
      const pb::ServerRecord* server = topology.FindServer(replica.server());
      if (!ContainsId(volume.layout().lost_replica_ids(), replica.replica_id()) || server == nullptr ||
          !topology.IsServerUp(replica.server()))
        continue;
      const pb::DiskReport* disk = FindDiskById(server->report(), replica.disk_id());
      if (disk != nullptr && disk->state() == pb::DiskReport::UP) returned_replica = &replica;
    }
  }
  return returned_replica;
}

}  // namespace sidewinder
