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
#include "controller/operations/volume_operations.h"
#include "policy/clone_parents.h"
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

int CountCloneReplicas(const FleetIndex& index, SnapshotId content_id, const pb::ReplicaLocation& location) {
  return std::ranges::count_if(index.ListServerVolumes(location.server()), [&](const SharedVolume& volume) {
    return volume->origin_snapshot_id() == content_id &&
           std::ranges::count(ListKeptReplicas(*volume), location.disk_id(), &pb::ReplicaLocation::disk_id) >
               0;
  });
}

bool IsDiskTooFull(const pb::DiskReport& disk) {
  return disk.allocated_bytes() > kMaxPlacementAllocatedFraction * disk.capacity_bytes();
}

// Returns the available sources, best first. Only a random sample is ordered by its clones, which bounds the
// time, and keeps concurrent requests from all choosing one disk.
std::vector<CloneParent> RankCloneParents(const ControllerContext& context, const FleetIndex& index,
                                          const pb::VolumeRecord& volume, const pb::SnapshotRecord& snapshot,
                                          uint64_t size_bytes) {
  constexpr size_t kSampleSize = 12;
  const Topology& topology = index.topology();
  const Placer placer(topology, context.policy.overcommit_ratio, GetThreadRandom());
  const SnapshotId content_id = GetContentId(volume, snapshot);
  std::vector<CloneParent> sources = ListCloneParents(
      volume, snapshot, index.ListVolumesByPrefix(MakeCopyVolumePrefix(content_id)), topology);
  if (sources.size() > kMaxReplicaCount) std::ranges::shuffle(sources, GetThreadRandom());
  absl::flat_hash_map<DiskId, std::array<int, 6>> ranks;
  for (const CloneParent& source : sources) {
    const pb::ReplicaLocation& replica = source.replica;
    const pb::ServerRecord& server = *topology.FindServer(replica.server());
    const pb::DiskReport& disk = topology.GetDiskReport(replica);
    const int clone_count =
        ranks.size() < kSampleSize ? CountCloneReplicas(index, content_id, replica) : INT_MAX;
    ranks[replica.disk_id()] = {IsDiskTooFull(disk),
                                IsDiskDraining(server, replica.disk_id()),
                                replica.retiring(),
                                IsDiskSuspect(server, disk) || topology.GetSnapshotReport(replica).has_damage,
                                !placer.CheckSpace(replica, size_bytes).ok(),
                                clone_count};
  }
  std::ranges::stable_sort(sources, {},
                           [&](const CloneParent& source) { return ranks.at(source.replica.disk_id()); });
  return sources;
}

absl::Status CheckParents(const std::vector<CloneParent>& parents, const pb::VolumeRecord& source,
                          const pb::SnapshotRecord& snapshot, const Topology& topology) {
  for (const CloneParent& parent : parents) {
    const pb::DiskReport& disk = topology.GetDiskReport(parent.replica);
    if (!IsDiskTooFull(disk)) continue;
    return absl::ResourceExhaustedError(fmt::format(
        "disk {} of server {} has the snapshot, and is over {:.0f}% full; first move volume {} off it",
        disk.index(), parent.replica.server(), kMaxPlacementAllocatedFraction * 100, source.layout().name()));
  }
  if (!parents.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("no available server has snapshot {}@{}", source.layout().name(), snapshot.name()));
}

// A clone cannot choose its disk, so it may pass the overcommit limit until the leader has moved it.
absl::StatusOr<Reservation> ReserveCloneReplica(const ControllerContext& context,
                                                const pb::VolumeLayout& layout,
                                                const pb::ReplicaLocation& replica) {
  absl::StatusOr<Reservation> reservation = context.reserver.ReserveLocation(layout, replica, /*source=*/{});
  if (reservation.ok() || !context.cache.ReadIndex([&](const FleetIndex& index) {
        return CanRelieveOvercommit(index.topology(), context.policy.overcommit_ratio, layout.size_bytes());
      }))
    return reservation;
  return context.reserver.ReserveLocation(layout, replica, /*source=*/{}, /*ignores_overcommit_limit=*/true);
}

// Adds to `layout` a replica on each of `parents` whose server creates it. Fails if none does.
absl::StatusOr<std::vector<Reservation>> CreateCloneReplicas(const ControllerContext& context,
                                                             const std::vector<CloneParent>& parents,
                                                             pb::VolumeLayout& layout,
                                                             Duration timeout = NodeClient::kCommandTimeout) {
  pb::VolumeLayout planned = layout;
  std::vector<Reservation> reservations;
  for (const CloneParent& parent : parents) {
    pb::ReplicaLocation& replica = *planned.add_replicas() = parent.replica;
    replica.set_replica_id(GenerateId(GetThreadRandom()));
    replica.clear_retiring();
    replica.clear_is_replaced_for_outage();
    if (layout.has_export_source()) continue;
    SW_ASSIGN_OR_RETURN(reservations.emplace_back(), ReserveCloneReplica(context, planned, replica));
  }
  std::vector<absl::Status> statuses(parents.size());
  RunInParallel(parents.size(), kMaxReplicaCount, [&](size_t index) {
    statuses[index] = context.nodes.CreateReplica(planned, planned.replicas(static_cast<int>(index)),
                                                  /*is_replacement=*/false, parents[index], timeout);
  });
  for (int index = 0; index < planned.replicas_size(); ++index) {
    if (statuses[index].ok()) {
      *layout.add_replicas() = planned.replicas(index);
    } else {
      DiscardReplica(context, layout.volume_id(), planned.replicas(index));
    }
  }
  if (layout.replicas().empty()) return statuses.front();
  return reservations;
}

absl::StatusOr<pb::VolumeRecord> CloneSnapshot(const ControllerContext& context,
                                               const CloneVolumeRequest& request,
                                               const pb::VolumeRecord& source,
                                               const pb::SnapshotRecord& snapshot) {
  SW_RETURN_IF_ERROR(ValidateVolumeSize(snapshot.size_bytes()));  // Release 3.0.0 recorded any size.
  SW_RETURN_IF_ERROR(CheckCloneSize(request, snapshot.size_bytes()));
  const int replica_count =
      request.replica_count() != 0 ? request.replica_count() : GetReplicaCount(source.layout());
  SW_RETURN_IF_ERROR(CheckControllersSupportCount(context, replica_count));
  pb::VolumeLayout layout =
      MakeEmptyLayout(request.name(), std::max(request.size_bytes(), snapshot.size_bytes()), replica_count);
  SetExplicitDiskSerial(layout, request.disk_serial());
  const bool is_quorum_default = request.uses_default_fencing() ? context.policy.is_quorum_default
                                                                : source.layout().is_quorum_requested();
  SW_ASSIGN_OR_RETURN(const bool is_quorum,
                      ResolveFencingMode(context, request.fencing(), is_quorum_default));
  layout.set_is_quorum_requested(is_quorum);
  std::vector<CloneParent> parents;
  SW_RETURN_IF_ERROR(context.cache.ReadIndex([&](const FleetIndex& index) {
    parents = SelectSeparateParents(RankCloneParents(context, index, source, snapshot, layout.size_bytes()),
                                    replica_count, index.topology());
    return CheckParents(parents, source, snapshot, index.topology());
  }));
  SW_ASSIGN_OR_RETURN(const std::vector<Reservation> reservations,
                      CreateCloneReplicas(context, parents, layout));
  const std::string detail =
      fmt::format("{} from {}{}{}", FormatSize(layout.size_bytes()), request.source_volume(),
                  snapshot.name().empty() ? "" : "@", snapshot.name());
  return CommitVolume(
      context, layout, request.request_id(),
      {.kind = "volume_created", .volume = request.name(), .detail = detail, .actor = context.actor},
      /*has_data=*/true, GetContentId(source, snapshot));
}

absl::StatusOr<pb::VolumeRecord> CloneRequestedSource(const ControllerContext& context,
                                                      const CloneVolumeRequest& request) {
  SW_RETURN_IF_ERROR(CheckNotCopyVolume(request.source_volume()));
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
    SW_ASSIGN_OR_RETURN(volume, CloneRequestedSource(context, request));
  }
  return DescribeUpdatedVolume(context, *volume);
}

absl::StatusOr<pb::VolumeRecord> CreateExportVolume(const ControllerContext& context, pb::VolumeLayout layout,
                                                    const pb::VolumeRecord& source,
                                                    const pb::SnapshotRecord& snapshot,
                                                    const EventFields& event) {
  std::vector<CloneParent> parents;
  SW_RETURN_IF_ERROR(context.cache.ReadIndex([&](const FleetIndex& index) {
    parents = SelectSeparateParents(RankCloneParents(context, index, source, snapshot, /*size_bytes=*/0),
                                    GetReplicaCount(layout), index.topology());
    return parents.empty() ? CheckParents(parents, source, snapshot, index.topology()) : absl::OkStatus();
  }));
  // One replica is enough, so a server that has just frozen is given up early, unless none is faster.
  constexpr Duration kFirstCreationTimeout = 1500ms;
  if (!CreateCloneReplicas(context, parents, layout, kFirstCreationTimeout).ok())
    SW_RETURN_IF_ERROR(CreateCloneReplicas(context, parents, layout).status());
  return CommitVolume(context, layout, /*request_id=*/0, event, /*has_data=*/true);
}

absl::Status ExecuteCopyVolumeStep(const ControllerContext& context, const CopyVolumeStep& step) {
  if (step.kind == CopyVolumeStep::Kind::kDelete) {
    pb::admin::DeleteVolumeRequest request;
    request.set_name(step.name);
    request.set_volume_id(step.volume_id);
    return DeleteVolumeAndSnapshots(context, request);
  }
  if (step.kind == CopyVolumeStep::Kind::kSnapshot) {
    pb::admin::SnapshotRequest request;
    request.set_name(step.name);
    request.set_snapshot(kCopySnapshotName);
    request.set_request_id(GenerateId(GetThreadRandom()));
    const absl::Status status = CutSnapshot(context, request).status();
    return absl::IsAlreadyExists(status) ? absl::OkStatus() : status;
  }
  const absl::Status status = context.store.ReadVolume(step.name).status();
  if (!absl::IsNotFound(status)) return status;
  pb::VolumeLayout layout = MakeEmptyLayout(step.name, step.size_bytes, kDefaultReplicaCount);
  SW_ASSIGN_OR_RETURN(const std::vector<Reservation> reservations,
                      CreateCloneReplicas(context, step.sources, layout));
  return CommitVolume(context, layout, /*request_id=*/0,
                      {.kind = "volume_created", .volume = step.name, .detail = "to spread clones"},
                      /*has_data=*/true)
      .status();
}

}  // namespace sidewinder
