#include "policy/server_loss.h"

#include <fmt/format.h>

#include "policy/replica_loss.h"
#include "protocol/messages.h"

namespace sidewinder {

void UncertainReplica::AcceptLoss(pb::VolumeRecord& current, uint64_t unix_milliseconds) const {
  if (FindReplica(current, replica_id) != nullptr && !current.clean() &&
      GetVersion(current.membership()) == GetVersion(volume->membership()))
    AcceptReplicaLoss(current, replica_id, unix_milliseconds);
}

void ServerLoss::AddVolume(const SharedVolume& volume, const pb::AttachmentStatus* owner_status) {
  const std::string& name = volume->layout().name();
  const bool is_verified = topology_.IsVerified(*volume);
  if (!HasReplicaOn(*volume, server_)) {
    // An unverified volume may have a replica there that etcd does not know.
    if (!is_verified && !is_up_) report_.add_uncertain_volumes(name);
    return;
  }
  const VolumeHealth health = AssessVolume(*volume, topology_, owner_status);
  const bool owner_is_serving = owner_status != nullptr && IsServingOwner(*volume, *owner_status);
  for (const ReplicaAssessment& replica : health.replicas) {
    const bool is_intact = replica.condition == ReplicaCondition::kAvailable ||
                           replica.condition == ReplicaCondition::kUnreachable;
    if (replica.location->server() != server_ || (is_up_ && is_intact)) continue;
    report_.set_volume_count(report_.volume_count() + 1);
    const ReplicaId replica_id = replica.location->replica_id();
    const LossRisk risk = AssessReplicaLoss(*volume, health, replica_id, owner_is_serving);
    if (risk == LossRisk::kLost) {
      report_.add_lost_volumes(name);
      continue;
    }
    if (risk == LossRisk::kUncertain || !is_verified) {
      report_.add_uncertain_volumes(name);
      uncertain_replicas_.push_back({volume, replica_id});
    }
    if (replica.condition == ReplicaCondition::kDiskFailed)
      failed_disk_ids_.push_back(replica.location->disk_id());
  }
}

absl::Status ServerLoss::CheckApplicable() const {
  if (!is_up_ || report_.volume_count() > 0) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("server {} is up and has all of its replicas; drain it, or stop it first", server_));
}

void ServerLoss::ApplyToServer(pb::ServerRecord& server) const {
  server.mutable_registration()->set_name(server_);
  if (!is_up_) {
    server.set_lost(true);
    server.set_lost_restore_id(topology_.cluster.restore_id());
  }
  // A drain replaces the replicas of a failed disk without waiting for failed_disk_rebuild_delay.
  for (const DiskId disk_id : failed_disk_ids_)
    SetIdPresent(*server.mutable_draining_disk_ids(), disk_id, true);
}

}  // namespace sidewinder
