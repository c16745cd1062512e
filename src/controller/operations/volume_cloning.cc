#include "controller/operations/volume_cloning.h"

#include <fmt/format.h>

#include "absl/cleanup/cleanup.h"
#include "base/status_macros.h"
#include "base/units.h"
#include "controller/operations/assignment_delivery.h"
#include "controller/operations/fencing_operations.h"
#include "controller/operations/repair_execution.h"
#include "controller/operations/replica_count_operations.h"
#include "controller/operations/snapshot_operations.h"
#include "controller/operations/volume_creation.h"
#include "policy/fencing.h"
#include "policy/replica_count.h"
#include "policy/serial_assignment.h"
#include "policy/server_record.h"
#include "policy/snapshot_health.h"
#include "protocol/messages.h"
#include "service/parallel.h"

namespace sidewinder {
namespace {

using pb::admin::CloneVolumeRequest;

absl::Status CheckCloneSize(const CloneVolumeRequest& request, uint64_t source_size_bytes) {
  if (request.size_bytes() == 0 || request.size_bytes() >= source_size_bytes) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("size_bytes={} is below the source's {}; a clone cannot be smaller", request.size_bytes(),
                  source_size_bytes));
}

// Returns at most `count` copies on different servers. Those on disks that are being emptied come last.
absl::StatusOr<std::vector<pb::ReplicaLocation>> ChooseParents(const pb::VolumeRecord& source,
                                                               const pb::SnapshotRecord& snapshot,
                                                               const Topology& topology, int count) {
  std::vector<const pb::ReplicaLocation*> copies = ListAvailableCopies(source, snapshot, topology);
  std::ranges::stable_sort(copies, {}, [&](const pb::ReplicaLocation* replica) {
    return std::pair(IsDiskDraining(*topology.FindServer(replica->server()), replica->disk_id()),
                     replica->retiring());
  });
  std::vector<pb::ReplicaLocation> parents;
  for (const pb::ReplicaLocation* replica : copies) {
    if (std::ssize(parents) == count ||
        std::ranges::count(parents, replica->server(), &pb::ReplicaLocation::server) > 0)
      continue;
    const pb::DiskReport& disk = topology.GetDiskReport(*replica);
    if (disk.allocated_bytes() > kMaxPlacementAllocatedFraction * disk.capacity_bytes()) {
      return absl::ResourceExhaustedError(fmt::format(
          "disk {} of server {} has the snapshot, and is over {:.0f}% full; first move volume {} off it",
          disk.index(), replica->server(), kMaxPlacementAllocatedFraction * 100, source.layout().name()));
    }
    parents.push_back(*replica);
  }
  if (!parents.empty()) return parents;
  return absl::FailedPreconditionError(
      fmt::format("no available server has snapshot {}@{}", source.layout().name(), snapshot.name()));
}

// Leaves in `layout` the replicas that were created. Fails if there is none.
absl::Status CreateCloneReplicas(const ControllerContext& context,
                                 const std::vector<pb::ReplicaLocation>& parents, SnapshotId snapshot_id,
                                 pb::VolumeLayout& layout) {
  const pb::VolumeLayout planned = layout;
  std::vector<absl::Status> statuses(parents.size());
  RunInParallel(parents.size(), kMaxReplicaCount, [&](size_t index) {
    statuses[index] = context.nodes.CreateClone(planned, planned.replicas(static_cast<int>(index)),
                                                parents[index].replica_id(), snapshot_id);
  });
  layout.clear_replicas();
  for (int index = 0; index < planned.replicas_size(); ++index) {
    if (statuses[index].ok()) {
      *layout.add_replicas() = planned.replicas(index);
    } else {
      DiscardReplica(context, layout.volume_id(), planned.replicas(index));
    }
  }
  return layout.replicas().empty() ? statuses.front() : absl::OkStatus();
}

absl::StatusOr<pb::VolumeRecord> CloneSnapshot(const ControllerContext& context,
                                               const CloneVolumeRequest& request,
                                               const pb::VolumeRecord& source,
                                               const pb::SnapshotRecord& snapshot) {
  SW_RETURN_IF_ERROR(CheckCloneSize(request, snapshot.size_bytes()));
  const int replica_count =
      request.replica_count() != 0 ? request.replica_count() : GetReplicaCount(source.layout());
  SW_RETURN_IF_ERROR(CheckControllersSupportCount(context, replica_count));
  SW_ASSIGN_OR_RETURN(const auto parents, context.cache.ReadIndex([&](const FleetIndex& index) {
    return ChooseParents(source, snapshot, index.topology(), replica_count);
  }));
  pb::VolumeLayout layout =
      MakeEmptyLayout(request.name(), std::max(request.size_bytes(), snapshot.size_bytes()), replica_count);
  SetExplicitDiskSerial(layout, request.disk_serial());
  SW_ASSIGN_OR_RETURN(const bool is_quorum,
                      ResolveFencingMode(context, request.fencing(), source.layout().is_quorum_requested()));
  layout.set_is_quorum_requested(is_quorum);
  std::vector<Reservation> reservations;
  for (const pb::ReplicaLocation& parent : parents) {
    pb::ReplicaLocation& replica = *layout.add_replicas() = parent;
    replica.set_replica_id(GenerateId(GetThreadRandom()));
    replica.clear_retiring();
    replica.clear_is_replaced_for_outage();
    SW_ASSIGN_OR_RETURN(reservations.emplace_back(),
                        context.reserver.ReserveLocation(layout, replica, /*source=*/{}));
  }
  SW_RETURN_IF_ERROR(CreateCloneReplicas(context, parents, snapshot.snapshot_id(), layout));
  const std::string detail =
      fmt::format("{} from {}{}{}", FormatSize(layout.size_bytes()), request.source_volume(),
                  snapshot.name().empty() ? "" : "@", snapshot.name());
  return CommitVolume(
      context, layout, request.request_id(),
      {.kind = "volume_created", .volume = request.name(), .detail = detail, .actor = context.actor},
      /*has_data=*/true);
}

absl::StatusOr<pb::VolumeRecord> CloneSource(const ControllerContext& context,
                                             const CloneVolumeRequest& request) {
  SW_ASSIGN_OR_RETURN(pb::VolumeRecord source, context.store.ReadVolume(request.source_volume()));
  if (!request.source_snapshot().empty()) {
    SW_ASSIGN_OR_RETURN(const pb::SnapshotRecord* snapshot,
                        FindSnapshotByName(source, request.source_snapshot()));
    return CloneSnapshot(context, request, source, *snapshot);
  }
  SW_RETURN_IF_ERROR(CheckCloneSize(request, source.layout().size_bytes()));
  pb::admin::SnapshotRequest hidden;
  hidden.set_name(request.source_volume());
  hidden.set_request_id(GenerateId(GetThreadRandom()));  // Each attempt has its own.
  SW_ASSIGN_OR_RETURN(source, CutSnapshot(context, hidden));
  const absl::Cleanup remove_snapshot = [&] {
    RemoveTemporarySnapshot(context, source.layout(), hidden.request_id()).IgnoreError();  // It also expires.
  };
  return CloneSnapshot(context, request, source, *FindSnapshotByRequest(source, hidden.request_id()));
}

}  // namespace

absl::StatusOr<pb::admin::Volume> CloneVolume(const ControllerContext& context,
                                              const CloneVolumeRequest& request) {
  if (request.size_bytes() != 0) SW_RETURN_IF_ERROR(ValidateVolumeSize(request.size_bytes()));
  if (request.replica_count() != 0) SW_RETURN_IF_ERROR(ValidateReplicaCount(request.replica_count()));
  if (!request.fencing().empty()) SW_RETURN_IF_ERROR(ParseFencingMode(request.fencing()).status());
  if (!request.disk_serial().empty()) SW_RETURN_IF_ERROR(ValidateDiskSerial(request.disk_serial()));
  SW_ASSIGN_OR_RETURN(auto volume, FindCreatedVolume(context, request.name(), request.request_id()));
  if (!volume) {
    SW_ASSIGN_OR_RETURN(volume, CloneSource(context, request));
  }
  return DescribeUpdatedVolume(context, *volume);
}

}  // namespace sidewinder
