#include "controller/operations/attachment_operations.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "base/units.h"
#include "controller/operations/assignment_delivery.h"
#include "controller/operations/device_operations.h"
#include "controller/operations/restore_operations.h"
#include "policy/clone_parents.h"
#include "policy/etcd_restart.h"
#include "policy/guest_hosts.h"
#include "policy/owner_suspension.h"
#include "policy/ownership.h"
#include "policy/replica_count.h"
#include "policy/serial_assignment.h"
#include "policy/snapshot_health.h"

namespace sidewinder {
namespace {

namespace admin = pb::admin;

absl::Status RefuseIfUnanswered(const absl::Status& status, const char* advice) {
  if (!IsOutcomeUnknown(status)) return status;
  return absl::FailedPreconditionError(fmt::format("{}; {}", std::string(status.message()), advice));
}

// Runs before the transaction, so that a request for a host that is down changes nothing.
absl::Status RequireHostAnswers(const ControllerContext& context, const std::string& host,
                                const char* advice) {
  SW_RETURN_IF_ERROR(ValidateName("host", host));
  return RefuseIfUnanswered(context.nodes.GetHostStatus(host, {}).status(), advice);
}

bool HasConfirmedClient(const ControllerContext& context, const std::string& host, VolumeId volume_id) {
  const absl::StatusOr<pb::HostStatus> status = context.nodes.GetHostStatus(host, {volume_id});
  return status.ok() &&
         std::ranges::any_of(status->attachments(), [](const pb::AttachmentStatus& attachment) {
           return attachment.has_client() || attachment.has_lost_client();
         });
}

// For a detach without force. An empty `detached_host` means both hosts.
absl::Status CheckDetachedHosts(const ControllerContext& context, const pb::VolumeRecord& volume,
                                const std::string& detached_host) {
  const VolumeId volume_id = volume.layout().volume_id();
  const std::string owner = GetGuestHost(volume);
  const std::string& standby = volume.standby_host();
  const bool is_migration_end = !detached_host.empty() && !standby.empty();
  for (const std::string& host : {owner, standby}) {
    if (host.empty() || (!detached_host.empty() && host != detached_host)) continue;
    const absl::StatusOr<pb::HostStatus> status =
        context.nodes.PrepareDetach(host, volume_id, MapsDevice(volume, host));
    // A migration may end without its standby if the guest is on the owner.
    if (IsOutcomeUnknown(status.status()) && host == standby && is_migration_end &&
        !MapsDevice(volume, host) && HasConfirmedClient(context, owner, volume_id))
      continue;
    SW_RETURN_IF_ERROR(RefuseIfUnanswered(
        status.status(), host == standby ? "it may have a client, so use --force to detach without it"
                                         : "use --force to detach without it"));
    SW_RETURN_IF_ERROR(CheckDeviceUnused(*status, host, is_migration_end));
  }
  if (!is_migration_end || detached_host != owner) return absl::OkStatus();
  return RequireHostAnswers(context, standby, "it would become the owner, so start it, or use --force");
}

absl::Status CheckHostRelease(const ControllerContext& context, const std::string& host,
                              const pb::VolumeRecord& volume) {
  return context.cache.ReadIndex([&](const FleetIndex& index) {
    SW_RETURN_IF_ERROR(CheckHostServesSnapshots(host, volume, index.topology()));
    return CheckHostServesLayout(host, volume.layout(), index.topology());
  });
}

// An owner that answers detaches cleanly, after which the next owner needs only one replica.
absl::Status DetachOwnerIf(const ControllerContext& context, const std::string& name,
                           const std::function<bool(const pb::VolumeRecord&)>& should_detach) {
  bool is_detaching = false;
  const auto begin_detach = [&](pb::VolumeRecord& volume, Transaction&) {
    is_detaching = should_detach(volume);
    if (is_detaching) BeginDetach(volume, GetUnixMilliseconds());
    return absl::OkStatus();
  };
  SW_ASSIGN_OR_RETURN(pb::VolumeRecord volume, context.store.UpdateVolume(name, begin_detach));
  return is_detaching ? ForceDetach(context, volume) : absl::OkStatus();
}

absl::StatusOr<pb::VolumeRecord> RecordAttachment(const ControllerContext& context,
                                                  const admin::AttachVolumeRequest& request) {
  AttachKind kind = AttachKind::kGuest;
  EventFields event{
      .kind = "volume_attached", .volume = request.name(), .host = request.host(), .actor = context.actor};
  if (request.takeover()) {
    kind = AttachKind::kTakeover;
    event.detail = "takeover";
  } else if (request.standby()) {
    kind = AttachKind::kStandby;
    event.detail = "standby";
  }
  const std::vector<SharedVolume> host_volumes =
      context.cache.ReadIndex([&](const FleetIndex& index) { return index.ListHostVolumes(request.host()); });
  return context.store.UpdateVolume(request.name(), [&](pb::VolumeRecord& volume, Transaction& transaction) {
    if (WasRequestApplied(volume, request.request_id())) {
      if (MakeAssignment(volume, request.host())) return absl::OkStatus();
      return absl::AbortedError(
          fmt::format("a later request detached volume {} from {}", request.name(), request.host()));
    }
    SW_RETURN_IF_ERROR(CheckHostRelease(context, request.host(), volume));
    RecordDeviceRequest(volume, request.host(), request.maps_device());
    SW_RETURN_IF_ERROR(AssignHost(volume, request.host(), kind, GetUnixMilliseconds()));
    if (kind == AttachKind::kGuest) ResolveDiskSerialCollision(volume, host_volumes, GetUnixMilliseconds());
    RememberRequest(volume, request.request_id());
    transaction.events.push_back(MakeEvent(event));
    return absl::OkStatus();
  });
}

// After a forced detach, the host reports Unavailable until it has finished that attachment's requests.
absl::StatusOr<pb::AttachmentStatus> DeliverAttachment(const ControllerContext& context,
                                                       pb::VolumeRecord& volume) {
  constexpr Duration kRetryTimeout = 6s;
  constexpr Duration kRetryInterval = 100ms;
  const MonotonicTime deadline = GetMonotonicTime() + kRetryTimeout;
  while (true) {
    absl::StatusOr<pb::AttachmentStatus> status = DeliverAssignments(context, volume, kHostWaitTime);
    if (!absl::IsUnavailable(status.status()) || GetMonotonicTime() >= deadline) return status;
    SleepFor(kRetryInterval);
  }
}

absl::Status RecordDetach(const ControllerContext& context, const admin::DetachVolumeRequest& request,
                          std::string& removed_standby, pb::VolumeRecord& volume, Transaction& transaction) {
  removed_standby = volume.standby_host();
  for (const std::string& host :
       ApplyDetachRequest(volume, request.host(), request.request_id(), GetUnixMilliseconds())) {
    transaction.events.push_back(MakeEvent({.kind = "volume_detached",
                                            .volume = request.name(),
                                            .host = host,
                                            .detail = request.force() ? "forced" : "",
                                            .actor = context.actor}));
  }
  RememberRequest(volume, request.request_id());  // Also if there was nothing to detach.
  if (!volume.standby_host().empty()) removed_standby.clear();
  return absl::OkStatus();
}

// Detaches `host`, which has refused its assignment in `refused`, unless the volume has a later one.
absl::Status UndoAttachment(const ControllerContext& context, const pb::VolumeRecord& refused,
                            const std::string& host) {
  admin::DetachVolumeRequest request;
  request.set_name(refused.layout().name());
  request.set_host(host);
  const auto detach = [&](pb::VolumeRecord& current, Transaction& transaction) {
    if (current.assignment_sequence() != refused.assignment_sequence())
      return absl::AbortedError("the volume has a later assignment");
    std::string removed_standby;
    return RecordDetach(context, request, removed_standby, current, transaction);
  };
  SW_ASSIGN_OR_RETURN(pb::VolumeRecord volume, context.store.UpdateVolume(refused.layout(), detach));
  return DeliverAssignments(context, volume, kHostWaitTime).status();
}

}  // namespace

absl::StatusOr<admin::Volume> AttachVolume(const ControllerContext& context,
                                           const admin::AttachVolumeRequest& request) {
  SW_RETURN_IF_ERROR(CheckNotCopyVolume(request.name()));
  return AttachAnyVolume(context, request);
}

absl::StatusOr<admin::Volume> AttachAnyVolume(const ControllerContext& context,
                                              const admin::AttachVolumeRequest& request) {
  if (request.takeover() && request.standby())
    return absl::InvalidArgumentError("takeover and standby exclude each other");
  const auto check_host = [&] {
    SW_RETURN_IF_ERROR(RequireHostAnswers(context, request.host(), "start it, or choose another host"));
    return request.maps_device() ? CheckHostCanMapDevice(context, request.host(), request.name())
                                 : absl::OkStatus();
  };
  if (request.takeover())
    SW_RETURN_IF_ERROR(AbandonAwaitedOwner(context, request.name(), request.request_id(), check_host));
  SW_ASSIGN_OR_RETURN(pb::VolumeRecord volume, context.store.ReadVolume(request.name()));
  if (!WasRequestApplied(volume, request.request_id())) {
    SW_RETURN_IF_ERROR(CheckNotReverting(volume));
    SW_RETURN_IF_ERROR(check_host());
    SW_RETURN_IF_ERROR(CheckHostRelease(context, request.host(), volume));
  }
  SW_RETURN_IF_ERROR(context.cache.ReadIndex(
      [&](const FleetIndex& index) { return CheckCleanFlagCurrent(volume, index.topology()); }));
  const auto displaces_owner = [&](const pb::VolumeRecord& current) {
    return (request.takeover() ||
            (current.is_repair() && !request.standby() && GetGuestHost(current).empty())) &&
           current.owner_host() != request.host() && current.standby_host().empty() &&
           !WasRequestApplied(current, request.request_id());
  };
  if (displaces_owner(volume)) SW_RETURN_IF_ERROR(DetachOwnerIf(context, request.name(), displaces_owner));

  const bool was_attached = GetGuestHost(volume) == request.host() || volume.standby_host() == request.host();
  SW_ASSIGN_OR_RETURN(volume, RecordAttachment(context, request));
  if (request.standby()) SendGrants(context, volume);
  absl::StatusOr<pb::AttachmentStatus> status = DeliverAttachment(context, volume);
  if (status.ok() && request.maps_device()) {
    const absl::Status device_status = WaitForDevice(context, request.host(), volume.layout().volume_id());
    if (!device_status.ok() && was_attached) return device_status;
    if (!device_status.ok()) status = device_status;
  }
  if (status.ok()) return DescribeUpdatedVolume(context, volume, &*status);
  if (!IsOutcomeUnknown(status.status())) UndoAttachment(context, volume, request.host()).IgnoreError();
  return status.status();
}

absl::StatusOr<admin::Volume> DetachVolume(const ControllerContext& context,
                                           const admin::DetachVolumeRequest& request) {
  // An awaited owner has no known name, so it may be another host than the requested one.
  if (request.force() && request.host().empty())
    SW_RETURN_IF_ERROR(AbandonAwaitedOwner(context, request.name(), request.request_id(), absl::OkStatus));
  SW_ASSIGN_OR_RETURN(const pb::VolumeRecord original, context.store.ReadVolume(request.name()));
  const auto is_host_known = [&](const FleetIndex& index) {
    return index.topology().hosts.contains(request.host());
  };
  if (!request.host().empty() && !context.cache.ReadIndex(is_host_known))
    return MakeNotFoundError("host", request.host());
  if (!request.force() && !WasRequestApplied(original, request.request_id()))
    SW_RETURN_IF_ERROR(CheckDetachedHosts(context, original, request.host()));
  std::string removed_standby;  // A handover can change the standby until the transaction.
  SW_ASSIGN_OR_RETURN(
      pb::VolumeRecord volume,
      context.store.UpdateVolume(original.layout(),
                                 std::bind_front(RecordDetach, context, request, std::ref(removed_standby))));
  if (!removed_standby.empty() || GetSuspendedHost(original) != GetSuspendedHost(volume))
    SendGrants(context, volume);
  if (volume.is_repair()) return DescribeUpdatedVolume(context, volume);
  if (!removed_standby.empty()) {
    // A standby holds no state, so if this call is lost, its next heartbeat is soon enough.
    context.nodes
        .RemoveAssignment(removed_standby, volume.layout().volume_id(), volume.assignment_sequence(), 1s)
        .IgnoreError();
  }
  if (request.force()) SW_RETURN_IF_ERROR(ForceDetach(context, volume));
  SW_RETURN_IF_ERROR(DeliverAssignments(context, volume, kHostWaitTime).status());
  return DescribeUpdatedVolume(context, volume);
}

absl::Status RecordHandover(const ControllerContext& context, const std::string& host,
                            pb::VolumeRecord& volume, Transaction& transaction) {
  transaction.events.push_back(MakeEvent({.kind = "volume_handed_over",
                                          .volume = volume.layout().name(),
                                          .host = host,
                                          .detail = "from " + volume.owner_host(),
                                          .actor = context.actor}));
  return BeginHandover(volume, host, GetUnixMilliseconds());
}

absl::StatusOr<admin::Volume> HandOverVolume(const ControllerContext& context,
                                             const admin::HandOverVolumeRequest& request) {
  SW_ASSIGN_OR_RETURN(const pb::VolumeRecord original, context.store.ReadVolume(request.name()));
  if (!request.host().empty() && request.host() == original.standby_host() &&
      !WasRequestApplied(original, request.request_id()))
    SW_RETURN_IF_ERROR(RequireHostAnswers(context, request.host(), "start it first"));
  SW_ASSIGN_OR_RETURN(
      pb::VolumeRecord volume,
      context.store.UpdateVolume(
          request.name(),
          ApplyOnce(request.request_id(), std::bind_front(RecordHandover, context, request.host()))));
  SW_ASSIGN_OR_RETURN(const auto status, DeliverAssignments(context, volume, kHostWaitTime));
  return DescribeUpdatedVolume(context, volume, &status);
}

absl::Status EndRepairAttachment(const ControllerContext& context, const std::string& name) {
  return DetachOwnerIf(context, name, &pb::VolumeRecord::is_repair);
}

}  // namespace sidewinder
