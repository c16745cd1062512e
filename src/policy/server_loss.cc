#include "policy/server_loss.h"

#include <fmt/format.h>

#include "policy/replica_loss.h"
#include "policy/restore_progress.h"
#include "protocol/messages.h"

namespace sidewinder {

void UncertainReplica::AcceptLoss(pb::VolumeRecord& current, uint64_t unix_milliseconds) const {
  if (FindReplica(current, replica_id) != nullptr && (!current.clean() || has_read_only_peers) &&
      GetVersion(current.membership()) == GetVersion(volume->membership()))
    AcceptReplicaLoss(current, replica_id, unix_milliseconds);
}

ServerLoss::ServerLoss(const Topology& topology, std::string server)
    : topology_(topology), server_(std::move(server)), is_up_(topology.IsServerUp(server_)) {
  const bool is_unknown = topology.FindServer(server_) == nullptr && topology.cluster.restore_id() != 0;
  report_.set_may_hold_unknown_volumes(
      !is_up_ && (is_unknown || std::ranges::count(ListUnsearchedServers(topology), server_) > 0));
}

void ServerLoss::AddVolume(const SharedVolume& volume, const pb::AttachmentStatus* owner_status) {
  const std::string& name = volume->layout().name();
  if (!topology_.IsVerified(*volume)) {
    if (!MayAwaitServer(*volume, topology_, server_) && (is_up_ || !HasStoredReplicaOn(*volume, server_)))
      return;
    report_.set_volume_count(report_.volume_count() + 1);
    report_.add_uncertain_volumes(name);
    return unverified_volumes_.push_back(volume);
  }
  if (!HasStoredReplicaOn(*volume, server_)) return;
  const VolumeHealth health = AssessQueriedVolume(*volume, topology_, owner_status);
  IdList replica_ids;
  std::vector<DiskId> failed_disk_ids;
  for (const ReplicaAssessment& replica : health.replicas) {
    const bool is_intact = replica.condition == ReplicaCondition::kAvailable ||
                           replica.condition == ReplicaCondition::kUnreachable;
    if (replica.location->server() != server_ || (is_up_ && is_intact)) continue;
    replica_ids.Add(replica.location->replica_id());
    if (replica.condition == ReplicaCondition::kDiskFailed)
      failed_disk_ids.push_back(replica.location->disk_id());
  }
  for (const pb::ReplicaLocation& replica : volume->removed_stale_replicas()) {
    if (replica.server() == server_ && !is_up_) replica_ids.Add(replica.replica_id());
  }
  if (replica_ids.empty()) return;
  report_.set_volume_count(report_.volume_count() + 1);
  const LossRisk risk = AssessReplicaLoss(*volume, health, topology_, replica_ids);
  if (risk == LossRisk::kLost) return report_.add_lost_volumes(name);
  if (risk == LossRisk::kUncertain) report_.add_uncertain_volumes(name);
  if (risk == LossRisk::kUnreliable) report_.add_lost_volumes(name);
  const bool has_read_only_peers =
      std::ranges::all_of(health.replicas, [&](const ReplicaAssessment& replica) {
        return !replica.IsInSync() || replica.is_read_only ||
               ContainsId(replica_ids, replica.location->replica_id());
      });
  if (risk == LossRisk::kUncertain || (risk == LossRisk::kUnreliable && has_read_only_peers)) {
    for (const ReplicaId replica_id : replica_ids) {
      if (IsInSync(volume->membership(), replica_id))
        uncertain_replicas_.push_back({volume, replica_id, has_read_only_peers});
    }
  }
  std::ranges::copy(failed_disk_ids, std::back_inserter(failed_disk_ids_));
}

absl::Status ServerLoss::CheckApplicable() const {
  if (!is_up_ || report_.volume_count() > 0) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("server {} is up and has all of its replicas; drain it, or stop it first", server_));
}

std::vector<pb::SkippedServer> ServerLoss::ListSkippedServers(uint64_t unix_milliseconds) const {
  if (uncertain_replicas_.empty() && unverified_volumes_.empty()) return {};
  uint64_t generation = unix_milliseconds;  // An unverified record can lack the latest generation.
  for (const UncertainReplica& replica : uncertain_replicas_)
    generation = std::max(generation, replica.volume->generation());
  return {MakeSkippedServer(server_, generation)};
}

void ServerLoss::ApplyToServer(pb::ServerRecord& server) const {
  server.mutable_registration()->set_name(server_);
  if (!is_up_) {
    server.set_lost(true);
    server.clear_lost_disk_ids();
    server.set_lost_restore_id(topology_.cluster.restore_id());
  }
  // A drain replaces the replicas of a failed disk without waiting for failed_disk_rebuild_delay.
  for (const DiskId disk_id : failed_disk_ids_)
    SetIdPresent(*server.mutable_draining_disk_ids(), disk_id, true);
}

}  // namespace sidewinder
