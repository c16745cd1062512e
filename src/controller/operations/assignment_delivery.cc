#include "controller/operations/assignment_delivery.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "policy/etcd_restart.h"
#include "policy/ownership.h"
#include "policy/volume_health.h"
#include "service/parallel.h"

namespace sidewinder {
namespace {

constexpr Duration kForcedStopTimeout = 500ms;

absl::Status RemoveOwnerAssignment(const ControllerContext& context, const pb::VolumeRecord& volume,
                                   Duration timeout) {
  return context.nodes.RemoveAssignment(volume.owner_host(), volume.layout().volume_id(),
                                        volume.assignment_sequence(), timeout);
}

absl::Status StopOwner(const ControllerContext& context, const pb::VolumeRecord& volume) {
  const std::string& owner = volume.owner_host();
  const std::optional<pb::Assignment> assignment = MakeAssignment(volume, owner);
  if (!assignment) return RemoveOwnerAssignment(context, volume, kHostWaitTime);
  SW_ASSIGN_OR_RETURN(const auto status, context.nodes.ApplyAssignment(owner, *assignment, kHostWaitTime));
  if (status.state() == pb::AttachmentStatus::STANDBY) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("host {} has not yet released volume {}", owner, volume.layout().name()));
}

absl::Status CommitTransition(const ControllerContext& context, pb::VolumeRecord& volume,
                              bool has_owner_stopped = true) {
  const auto finish = [&](pb::VolumeRecord& current, Transaction&) {
    // A mirror that never served reports no detach.
    if (has_owner_stopped && current.is_repair() && IsUnwrittenSinceDetach(current) &&
        current.assignment_sequence() == volume.assignment_sequence())
      current.set_clean(true);
    FinishTransition(current, volume.assignment_sequence(), GetUnixMilliseconds());
    return absl::OkStatus();
  };
  SW_ASSIGN_OR_RETURN(volume, context.store.UpdateVolume(volume.layout(), finish));
  // After a handover a guest waits, and the new owner's open revokes the earlier grant.
  if (volume.owner_host().empty()) SendGrants(context, volume);
  return absl::OkStatus();
}

// A guest keeps the size that it gets first. So while etcd's may be old, only a host that already has the
// volume gets `assignment`.
absl::StatusOr<pb::AttachmentStatus> SendAssignment(const ControllerContext& context,
                                                    const pb::VolumeRecord& volume, const std::string& host,
                                                    const pb::Assignment& assignment, Duration wait_time) {
  const auto supports_exports = [&](const FleetIndex& index) {
    const pb::HostRegistration* registration = index.topology().FindHost(host);
    return registration == nullptr || registration->supports_snapshots();
  };
  // Such a host would serve the export's hidden volume as a writable one.
  if (volume.layout().has_export_source() && !context.cache.ReadIndex(supports_exports)) {
    return absl::FailedPreconditionError(
        fmt::format("host {} runs a release without snapshots; upgrade it", host));
  }
  if (const absl::Status size_status = CheckSizeCurrent(context, volume); !size_status.ok()) {
    const VolumeId volume_id = volume.layout().volume_id();
    SW_ASSIGN_OR_RETURN(const pb::HostStatus host_status, context.nodes.GetHostStatus(host, {volume_id}));
    const auto get_volume_id = [](const auto& entry) { return entry.assignment().layout().volume_id(); };
    if (std::ranges::count(host_status.attachments(), volume_id, get_volume_id) == 0) return size_status;
  }
  return context.nodes.ApplyAssignment(host, assignment, wait_time);
}

}  // namespace

absl::Status CheckSizeCurrent(const ControllerContext& context, const pb::VolumeRecord& volume) {
  return context.cache.ReadIndex([&](const FleetIndex& index) {
    // The record of a restore ends the unconfirmed restart, and may be later than `volume`.
    if (volume.restore_id() < index.topology().cluster.restore_id())
      return absl::UnavailableError(
          fmt::format("etcd was restored, and volume {} is being verified", volume.layout().name()));
    return CheckSizeCurrent(volume, index.topology());
  });
}

absl::StatusOr<pb::AttachmentStatus> DeliverAssignments(const ControllerContext& context,
                                                        pb::VolumeRecord& volume, Duration wait_time) {
  while (volume.transition() != pb::VolumeRecord::NONE) {
    SW_RETURN_IF_ERROR(StopOwner(context, volume));
    SW_RETURN_IF_ERROR(CommitTransition(context, volume));
  }
  absl::StatusOr<pb::AttachmentStatus> owner_status = pb::AttachmentStatus();
  if (const auto assignment = MakeAssignment(volume, volume.owner_host())) {
    owner_status = SendAssignment(context, volume, volume.owner_host(), *assignment, wait_time);
  }
  if (const auto assignment = MakeAssignment(volume, volume.standby_host())) {
    SW_RETURN_IF_ERROR(SendAssignment(context, volume, volume.standby_host(), *assignment, 0s).status());
  }
  return owner_status;
}

void SendGrants(const ControllerContext& context, const pb::VolumeRecord& volume) {
  const auto& replicas = volume.layout().replicas();
  RunInParallel(replicas.size(), kMaxReplicaCount, [&](size_t index) {
    context.nodes.SendGrant(replicas[static_cast<int>(index)].server(), volume);
  });
}

absl::Status ForceDetach(const ControllerContext& context, pb::VolumeRecord& volume) {
  if (volume.transition() != pb::VolumeRecord::DETACH) return absl::OkStatus();
  return CommitTransition(context, volume, RemoveOwnerAssignment(context, volume, kForcedStopTimeout).ok());
}

pb::admin::Volume DescribeUpdatedVolume(const ControllerContext& context, const pb::VolumeRecord& volume,
                                        const pb::AttachmentStatus* live_status) {
  pb::admin::Volume description = context.cache.ReadIndex(
      [&](const FleetIndex& index) { return DescribeVolume(volume, index.topology(), live_status); });
  description.set_refreshed(true);
  return description;
}

}  // namespace sidewinder
