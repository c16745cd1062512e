#include "policy/etcd_restart.h"

#include <fmt/format.h>

#include "protocol/messages.h"

namespace sidewinder {
namespace {

absl::Status MakeUnconfirmedError(const std::string& subject) {
  return absl::UnavailableError(
      fmt::format("{} has not answered since etcd and most nodes restarted; start that server, or run "
                  "`sidewinder controller confirm-etcd` if etcd's data was not replaced by a copy",
                  subject));
}

absl::Status MakeUnconfirmedError(const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica) {
  return MakeUnconfirmedError(
      fmt::format("the replica of volume {} on {}", volume.layout().name(), replica.server()));
}

}  // namespace

void RecordRaftTerm(pb::ClusterRecord& cluster, uint64_t term_id, uint64_t raft_term) {
  if (cluster.raft_term() != raft_term && cluster.raft_term() != 0) {
    pb::ClusterRecord::UnconfirmedRestart restart;
    restart.set_term_id(std::max(term_id, cluster.unconfirmed_restart().term_id()));
    restart.set_is_repeated(cluster.has_unconfirmed_restart());
    *cluster.mutable_unconfirmed_restart() = restart;
    cluster.set_restart_term_id(std::max(term_id, cluster.restart_term_id()));
  }
  cluster.set_raft_term(raft_term);
}

bool IsRestartWitness(const pb::EtcdPosition& position, const pb::ClusterRecord& cluster) {
  const pb::ClusterRecord::UnconfirmedRestart& restart = cluster.unconfirmed_restart();
  return position.revision() != 0 && position.term_id() < restart.term_id() && !restart.is_repeated();
}

void AddRestartWitnesses(pb::ClusterRecord& cluster, uint64_t term_id, size_t witness_count,
                         size_t node_count) {
  if (cluster.unconfirmed_restart().term_id() != term_id) return;
  witness_count += cluster.unconfirmed_restart().witness_count();
  cluster.mutable_unconfirmed_restart()->set_witness_count(witness_count);
  // One witness is not enough, since it may have been cut off during the lost history.
  if (2 * witness_count > node_count) cluster.clear_unconfirmed_restart();
}

bool IsAuditPending(const Topology& topology, const pb::ReplicaLocation& replica) {
  const pb::ServerRecord* record = topology.FindServer(replica.server());
  if (!topology.cluster.has_unconfirmed_restart() || record == nullptr) return false;
  const uint64_t term_id = topology.cluster.unconfirmed_restart().term_id();
  const pb::ServerRecord::PartialAudit& audit = record->partial_audit();
  return record->audited_term_id() != term_id &&
         (audit.term_id() != term_id || !ContainsId(audit.disk_ids(), replica.disk_id()));
}

absl::Status CheckCleanFlagCurrent(const pb::VolumeRecord& volume, const Topology& topology) {
  if (!topology.cluster.has_unconfirmed_restart() || !IsUnwrittenSinceDetach(volume)) return absl::OkStatus();
  for (const pb::ReplicaLocation& replica : volume.layout().replicas()) {
    const pb::ServerRecord* server = topology.FindServer(replica.server());
    if (!IsInSync(volume.membership(), replica.replica_id()) || server == nullptr ||
        (server->audited_term_id() == topology.cluster.unconfirmed_restart().term_id() &&
         topology.GetDiskReport(replica).state() != pb::DiskReport::FAILED))
      continue;
    return MakeUnconfirmedError(volume, replica);
  }
  return absl::OkStatus();
}

absl::Status CheckSizeCurrent(const pb::VolumeRecord& volume, const Topology& topology) {
  if (volume.is_repair()) return absl::OkStatus();
  for (const pb::ReplicaLocation& replica : volume.layout().replicas()) {
    if (IsAuditPending(topology, replica) && IsInSync(volume.membership(), replica.replica_id()) &&
        topology.GetReplicaCondition(volume, replica) != ReplicaCondition::kLost)
      return MakeUnconfirmedError(volume, replica);
  }
  return absl::OkStatus();
}

absl::Status CheckNamesCurrent(const Topology& topology) {
  if (!topology.cluster.has_unconfirmed_restart()) return absl::OkStatus();
  int pending_count = 0;
  for (const auto& [name, server] : topology.servers) {
    if (server->audited_term_id() != topology.cluster.unconfirmed_restart().term_id() && !server->lost() &&
        ++pending_count == 2)
      return MakeUnconfirmedError(fmt::format("{}, which may hold a volume that etcd lacks,", name));
  }
  return absl::OkStatus();
}

bool DependsOnRestart(const pb::VolumeRecord& volume, const Topology& topology) {
  const auto may_be_skipped = [&](const pb::ReplicaLocation& replica) {
    return IsInSync(volume.membership(), replica.replica_id()) && IsAuditPending(topology, replica);
  };
  return !CheckCleanFlagCurrent(volume, topology).ok() || !CheckSizeCurrent(volume, topology).ok() ||
         (HasQuorumMode(volume.membership(), volume.generation()) &&
          std::ranges::any_of(volume.layout().replicas(), may_be_skipped));
}

bool IsRestartResolved(const FleetSnapshot& fleet) {
  return fleet.topology.cluster.has_unconfirmed_restart() && CheckNamesCurrent(fleet.topology).ok() &&
         std::ranges::none_of(fleet.volumes, [&](const SharedVolume& volume) {
           return DependsOnRestart(*volume, fleet.topology);
         });
}

bool AreRunningServersAudited(const Topology& topology) {
  return topology.cluster.has_unconfirmed_restart() &&
         std::ranges::all_of(topology.servers, [&](const auto& entry) {
           const uint64_t term_id = topology.cluster.unconfirmed_restart().term_id();
           return !topology.IsServerUp(entry.first) || entry.second->audited_term_id() == term_id ||
                  entry.second->partial_audit().term_id() == term_id;
         });
}

}  // namespace sidewinder
