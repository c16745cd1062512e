#include "controller/operations/replica_count_operations.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "controller/fleet_view.h"
#include "controller/operations/assignment_delivery.h"
#include "controller/operations/repair_execution.h"
#include "controller/operations/volume_operations.h"
#include "policy/owner_suspension.h"
#include "policy/replica_count.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

// The new count is committed with its first replica, so a refusal changes nothing.
absl::StatusOr<pb::VolumeRecord> CommitHigherCount(const ControllerContext& context,
                                                   const pb::VolumeRecord& volume,
                                                   const pb::admin::SetReplicaCountRequest& request) {
  pb::VolumeLayout layout = volume.layout();
  SetReplicaCount(layout, request.replica_count());
  SW_RETURN_IF_ERROR(CheckControllersSupportCount(context, request.replica_count()));
  for (const std::string& host : {volume.owner_host(), volume.standby_host(), GetSuspendedHost(volume)}) {
    SW_RETURN_IF_ERROR(context.cache.ReadIndex(
        [&](const FleetIndex& index) { return CheckHostServesLayout(host, layout, index.topology()); }));
  }
  const int missing_count = GetReplicaCount(layout) - std::ssize(ListKeptReplicas(volume));
  const std::vector placements(std::max(missing_count, 1),
                               MakeReplacementRequest(volume, /*old_replica_id=*/0));
  SW_ASSIGN_OR_RETURN(const auto reservations,
                      context.reserver.ReserveReplicas(layout.volume_id(), placements));
  const RepairStep step{.kind = RepairStep::Kind::kReplace,
                        .volume = std::make_shared<pb::VolumeRecord>(volume),
                        .replica = reservations.front()->location,
                        .reason = "the replica count was raised",
                        .replica_count = GetReplicaCount(layout)};
  return ExecuteRepairStep(context, step, request.request_id());
}

// Also records a request that changes nothing, so that its delayed attempt undoes no later one.
absl::StatusOr<pb::VolumeRecord> CommitLowerCount(const ControllerContext& context,
                                                  const pb::VolumeRecord& volume,
                                                  const pb::admin::SetReplicaCountRequest& request) {
  const Topology topology = FleetView(context).ProbeVolumeServers(std::make_shared<pb::VolumeRecord>(volume));
  const auto lower_count = [&](pb::VolumeRecord& current, Transaction& transaction) {
    const int replica_count = request.replica_count();
    if (GetReplicaCount(current.layout()) < replica_count)
      return absl::AbortedError(fmt::format("replica_count of volume {} has changed", request.name()));
    if (GetReplicaCount(current.layout()) == replica_count) return absl::OkStatus();
    LowerReplicaCount(current, replica_count, topology, GetUnixMilliseconds());
    transaction.events.push_back(MakeReplicaCountEvent(context, current));
    return absl::OkStatus();
  };
  return ChangeLayout(context, request.name(), request.request_id(), lower_count);
}

}  // namespace

absl::Status CheckControllersSupportCount(const ControllerContext& context, int replica_count) {
  if (replica_count == kDefaultReplicaCount) return absl::OkStatus();
  return context.cache.ReadIndex([&](const FleetIndex& index) {
    for (const auto& [name, controller] : index.controllers()) {
      if (controller.record.supports_replica_count()) continue;
      return absl::FailedPreconditionError(
          fmt::format("controller {} runs a release before 3.0.0, and cannot maintain replica_count={}; "
                      "upgrade every controller first",
                      name, replica_count));
    }
    return absl::OkStatus();
  });
}

absl::StatusOr<pb::admin::Volume> ChangeReplicaCount(const ControllerContext& context,
                                                     const pb::admin::SetReplicaCountRequest& request) {
  SW_RETURN_IF_ERROR(ValidateReplicaCount(request.replica_count()));
  WaitForAudits(context, request.name());
  while (true) {
    SW_ASSIGN_OR_RETURN(const pb::VolumeRecord volume, context.store.ReadVolume(request.name()));
    if (WasRequestApplied(volume, request.request_id())) return DescribeUpdatedVolume(context, volume);
    const bool is_higher = std::cmp_greater(request.replica_count(), GetReplicaCount(volume.layout()));
    const absl::StatusOr<pb::VolumeRecord> changed =
        (is_higher ? CommitHigherCount : CommitLowerCount)(context, volume, request);
    if (changed.ok()) return DescribeUpdatedVolume(context, *changed);
    if (!absl::IsAborted(changed.status())) return changed.status();
  }
}

}  // namespace sidewinder
