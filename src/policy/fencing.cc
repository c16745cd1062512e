#include "policy/fencing.h"

#include <fmt/format.h>

#include "protocol/messages.h"

namespace sidewinder {

absl::StatusOr<bool> ParseFencingMode(const std::string& fencing) {
  for (const bool is_quorum : {false, true}) {
    if (fencing == FormatFencingMode(is_quorum)) return is_quorum;
  }
  return absl::InvalidArgumentError(fmt::format("fencing={:.64} must be all or quorum", fencing));
}

bool IsQuorumEffective(const pb::VolumeRecord& volume) {
  return volume.clean() ? volume.layout().is_quorum_requested()
                        : HasQuorumMode(volume.membership(), volume.generation());
}

bool CanAttachSkipReplica(const pb::VolumeRecord& volume, ReplicaId replica_id, const Topology& topology) {
  const pb::MembershipRecord& record = volume.membership();
  return HasQuorumMode(record, volume.generation()) && topology.IsVerified(volume) &&
         !topology.cluster.has_unconfirmed_restart() && record.in_sync_replica_ids_size() > 1 &&
         IsInSync(record, replica_id);
}

absl::Status CheckServersSupportQuorum(const pb::VolumeLayout& layout, const Topology& topology) {
  if (!layout.is_quorum_requested()) return absl::OkStatus();
  for (const pb::ReplicaLocation& replica : layout.replicas()) {
    const pb::ServerRecord* server = topology.FindServer(replica.server());
    if (server == nullptr || server->registration().supports_quorum()) continue;
    return absl::FailedPreconditionError(
        fmt::format("server {} runs a release before 3.0.0, and cannot serve volume {} with fencing=quorum; "
                    "upgrade that server first",
                    replica.server(), layout.name()));
  }
  return absl::OkStatus();
}

}  // namespace sidewinder
