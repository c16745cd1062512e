#include "controller/operations/revert_operations.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "controller/operations/repair_execution.h"
#include "controller/operations/snapshot_operations.h"
#include "controller/operations/volume_operations.h"
#include "policy/snapshot_health.h"

namespace sidewinder {

absl::StatusOr<pb::admin::Snapshot> RevertSnapshot(const ControllerContext& context,
                                                   const pb::admin::SnapshotRequest& request) {
  WaitForAudits(context, request.name());
  const auto begin_revert = [&](pb::VolumeRecord& volume, Transaction& transaction) -> absl::Status {
    SW_ASSIGN_OR_RETURN(const pb::SnapshotRecord* snapshot, FindSnapshotByName(volume, request.snapshot()));
    SW_RETURN_IF_ERROR(BeginRevert(volume, snapshot->snapshot_id(), GetUnixMilliseconds()));
    SW_RETURN_IF_ERROR(context.cache.ReadIndex([&](const FleetIndex& index) {
      SW_RETURN_IF_ERROR(CheckControllersSupportSnapshots(index));
      if (!AssessVolume(volume, index.topology()).HasSource()) {
        return absl::FailedPreconditionError(
            fmt::format("no in-sync replica of volume {} is available", request.name()));
      }
      const auto copies = ListAvailableCopies(volume, *snapshot, index.topology());
      if (!copies.empty() && FindReplica(volume, copies.front()->replica_id()) != nullptr)
        return absl::OkStatus();
      return absl::FailedPreconditionError(
          fmt::format("no available replica has snapshot {}@{}", request.name(), request.snapshot()));
    }));
    transaction.events.push_back(MakeEvent({.kind = "revert_started",
                                            .volume = request.name(),
                                            .detail = request.snapshot(),
                                            .actor = context.actor}));
    return AssignSnapshotOwner(context, volume);
  };
  SW_ASSIGN_OR_RETURN(const pb::VolumeRecord volume,
                      ChangeLayout(context, request.name(), request.request_id(), begin_revert));
  // Only a label keeps a restore of etcd from dropping the revert.
  if (IsBeingReverted(volume) && LabelReplicas(context, volume).empty()) {
    return absl::UnavailableError(
        fmt::format("volume {} is being reverted, but none of its servers has stored that", request.name()));
  }
  return DescribeNamedSnapshot(context, volume, request.snapshot());
}

absl::StatusOr<pb::admin::Snapshot> AbandonRevert(const ControllerContext& context,
                                                  const pb::admin::SnapshotRequest& request) {
  const auto abandon = [&](pb::VolumeRecord& volume, Transaction& transaction) -> absl::Status {
    SnapshotId snapshot_id = volume.catalog().revert_snapshot_id();
    // A restore of etcd loses the name of a target that has no copy left. Any unused name then selects it.
    const auto snapshot = FindSnapshotByName(volume, request.snapshot());
    if (snapshot.ok()) {
      snapshot_id = (*snapshot)->snapshot_id();
    } else if (!IsBeingReverted(volume) || std::ranges::count(volume.catalog().snapshots(), snapshot_id,
                                                              &pb::SnapshotRecord::snapshot_id) > 0) {
      return snapshot.status();
    }
    transaction.events.push_back(MakeEvent({.kind = "revert_abandoned",
                                            .volume = request.name(),
                                            .detail = request.snapshot(),
                                            .actor = context.actor}));
    return AbandonFailedRevert(volume, snapshot_id, GetUnixMilliseconds());
  };
  SW_ASSIGN_OR_RETURN(const pb::VolumeRecord volume,
                      ChangeLayout(context, request.name(), request.request_id(), abandon));
  if (FindSnapshotByName(volume, request.snapshot()).ok())
    return DescribeNamedSnapshot(context, volume, request.snapshot());
  pb::admin::Snapshot description;
  description.set_volume(request.name());
  description.set_name(request.snapshot());
  return description;
}

}  // namespace sidewinder
