#include "policy/replica_count.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "policy/failure_domains.h"
#include "policy/layout_changes.h"
#include "policy/placement.h"
#include "policy/redundancy.h"
#include "policy/server_record.h"
#include "policy/snapshot_health.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

// Of the replicas that are not retiring.
ReplicaId FindLeastUsefulReplica(const pb::VolumeRecord& volume, const Topology& topology) {
  const DomainConflictFinder conflict_finder(topology);
  const auto get_usefulness = [&](const ReplicaAssessment& replica) {
    const pb::ReplicaLocation& location = *replica.location;
    const pb::ServerRecord* server = topology.FindServer(location.server());
    const pb::DiskReport& disk = topology.GetDiskReport(location);
    const bool may_stay =
        server != nullptr && !IsDiskDraining(*server, location.disk_id()) && !IsDiskSuspect(*server, disk);
    const double allocated_fraction = disk.allocated_bytes() / std::max<double>(disk.capacity_bytes(), 1);
    const auto is_candidate = [&](const pb::ReplicaLocation& other) { return &other == &location; };
    return std::tuple(location.retiring(), replica.IsInSync(), IsReplicaReliable(replica, topology),
                      HoldsLastSnapshotCopy(volume, topology, is_candidate),
                      !ContainsId(volume.incomplete_replica_ids(), location.replica_id()), may_stay,
                      !conflict_finder.SharesPeerDomain(volume, location),
                      !conflict_finder.SharesOwnerDomain(volume, location), -allocated_fraction);
  };
  return std::ranges::min(AssessVolume(volume, topology).replicas, {}, get_usefulness).location->replica_id();
}

}  // namespace

absl::Status ValidateReplicaCount(uint32_t replica_count) {
  if (replica_count >= kDefaultReplicaCount && replica_count < kMaxReplicaCount) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("replica_count={} must be 2 or 3", replica_count));
}

bool CanServeLayout(const pb::HostRegistration& host, const pb::VolumeLayout& layout) {
  return (host.supports_replica_count() || GetReplicaCount(layout) == kDefaultReplicaCount) &&
         (host.supports_quorum() || !layout.is_quorum_requested());
}

absl::Status CheckHostServesLayout(const std::string& host, const pb::VolumeLayout& layout,
                                   const Topology& topology) {
  const pb::HostRegistration* registration = topology.FindHost(host);
  if (registration == nullptr || CanServeLayout(*registration, layout)) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("host {} runs a release before 3.0.0, and cannot serve volume {} with {}; "
                  "upgrade that host first",
                  host, layout.name(),
                  layout.is_quorum_requested() ? "fencing=quorum"
                                               : fmt::format("replica_count={}", GetReplicaCount(layout))));
}

absl::Status RaiseReplicaCount(pb::VolumeRecord& volume, int replica_count,
                               const pb::ReplicaLocation& replica, uint64_t unix_milliseconds) {
  pb::VolumeRecord raised = volume;
  SetReplicaCount(*raised.mutable_layout(), replica_count);
  SW_RETURN_IF_ERROR(AddReplacement(raised, /*old_replica_id=*/0, replica, unix_milliseconds));
  volume = std::move(raised);
  return absl::OkStatus();
}

void LowerReplicaCount(pb::VolumeRecord& volume, int replica_count, const Topology& topology,
                       uint64_t unix_milliseconds) {
  SetReplicaCount(*volume.mutable_layout(), replica_count);
  while (std::ssize(ListKeptReplicas(volume)) > replica_count) {
    const ReplicaId replica_id = FindLeastUsefulReplica(volume, topology);
    std::ranges::find(*volume.mutable_layout()->mutable_replicas(), replica_id,
                      &pb::ReplicaLocation::replica_id)
        ->set_retiring(true);
  }
  UpdateMismatchFlag(volume, unix_milliseconds);  // An earlier release may have stored the scrub.
  RaiseLayoutRevision(volume, unix_milliseconds);
}

}  // namespace sidewinder
