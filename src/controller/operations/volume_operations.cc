#include "controller/operations/volume_operations.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "base/units.h"
#include "controller/operations/assignment_delivery.h"
#include "controller/operations/attachment_operations.h"
#include "controller/operations/host_sizes.h"
#include "controller/operations/repair_execution.h"
#include "controller/operations/request_history.h"
#include "controller/operations/restore_operations.h"
#include "controller/operations/snapshot_exports.h"
#include "policy/clone_parents.h"
#include "policy/etcd_restart.h"
#include "policy/layout_changes.h"
#include "policy/maintenance.h"
#include "policy/owner_suspension.h"
#include "policy/ownership.h"
#include "policy/restore_progress.h"
#include "policy/snapshot_catalog.h"
#include "policy/snapshot_copies.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

namespace admin = pb::admin;

// Long enough for the host to open the volume and to report the scrub's progress.
constexpr uint64_t kScrubHoldMilliseconds = 60'000;

absl::StatusOr<pb::VolumeRecord> StartMove(const ControllerContext& context, const pb::VolumeRecord& volume,
                                           const admin::MoveVolumeRequest& request) {
  const auto kept_replicas = ListKeptReplicas(volume);
  const auto old_replica =
      std::ranges::find(kept_replicas, request.from_server(), &pb::ReplicaLocation::server);
  if (old_replica == kept_replicas.end()) {
    return absl::FailedPreconditionError(fmt::format(
        "volume {} {} server {}", request.name(),
        HasReplicaOn(volume, request.from_server()) ? "is already moving from" : "has no replica on",
        request.from_server()));
  }
  PlacementRequest placement = MakeReplacementRequest(volume, (*old_replica)->replica_id());
  placement.excluded_servers = {request.from_server()};
  placement.required_server = request.to_server();
  SW_ASSIGN_OR_RETURN(const auto reservations,
                      context.reserver.ReserveReplicas(volume.layout().volume_id(), {placement}));
  const RepairStep step{.kind = RepairStep::Kind::kReplace,
                        .volume = std::make_shared<pb::VolumeRecord>(volume),
                        .replica = reservations.front()->location,
                        .old_replica_id = (*old_replica)->replica_id(),
                        .reason = "requested"};
  return ExecuteRepairStep(context, step, request.request_id());
}

// Only a label that was written after the commit shows that an old copy of etcd's data lacks the resize.
absl::StatusOr<admin::Volume> ConfirmResize(const ControllerContext& context,
                                            const pb::VolumeRecord& volume) {
  const absl::Status status =
      LabelReplicas(context, volume).empty()
          ? absl::UnavailableError("none of its servers has stored that it is committed")
          : CheckHostSizes(context, volume, volume.layout().size_bytes());
  if (status.ok()) return DescribeUpdatedVolume(context, volume);
  return absl::UnavailableError(fmt::format("volume {} has size_bytes={}, but {}", volume.layout().name(),
                                            volume.layout().size_bytes(), std::string(status.message())));
}

// Attaches a detached volume for repair. The leader detaches it once it is idle and not held.
absl::Status HoldForScrub(const ControllerContext& context, pb::VolumeRecord& volume, Transaction&) {
  if (!volume.owner_host().empty() && !volume.is_repair()) return absl::OkStatus();
  const Topology topology = context.cache.CopyTopology();
  if (std::ranges::count_if(AssessVolume(volume, topology).replicas, &ReplicaAssessment::IsSource) < 2) {
    return absl::FailedPreconditionError(
        fmt::format("volume {} has fewer than two available in-sync replicas", volume.layout().name()));
  }
  volume.set_hold_until_unix_milliseconds(GetUnixMilliseconds() + kScrubHoldMilliseconds);
  if (volume.is_repair()) return absl::OkStatus();
  const auto host =
      Placer(topology, context.policy.overcommit_ratio, GetThreadRandom()).ChooseRepairHost(volume);
  if (!host) return absl::FailedPreconditionError("no host is up to run the scrub");
  return AssignHost(volume, *host, AttachKind::kRepair, GetUnixMilliseconds());
}

bool IsLaterScrub(const pb::ScrubAttachmentReply& result, const pb::VolumeRecord& volume) {
  return result.request().sequence() > volume.last_scrub().sequence();
}

absl::StatusOr<pb::VolumeRecord> CommitScrubResult(const ControllerContext& context,
                                                   const pb::VolumeLayout& layout,
                                                   const pb::ScrubAttachmentReply& result) {
  const auto store_result = [&](pb::VolumeRecord& volume, Transaction& transaction) {
    if (!IsLaterScrub(result, volume)) return absl::OkStatus();
    volume.clear_hold_until_unix_milliseconds();
    StoreScrubResult(volume, result, GetUnixMilliseconds());
    const std::string detail = fmt::format(
        "compared_bytes={} repaired_bytes={} unreadable_bytes={} mismatch_bytes={}", result.compared_bytes(),
        result.repaired_bytes(), result.unreadable().total_bytes(), result.mismatch_bytes());
    transaction.events.push_back(MakeEvent(
        {.kind = "volume_scrubbed", .volume = layout.name(), .detail = detail, .actor = context.actor}));
    return absl::OkStatus();
  };
  SW_ASSIGN_OR_RETURN(pb::VolumeRecord volume, context.store.UpdateVolume(layout, store_result));
  // The host's next heartbeat causes a retry.
  if (layout.has_mismatch() || volume.layout().has_mismatch())
    DeliverAssignments(context, volume).IgnoreError();
  return volume;
}

absl::Status DeleteVolumeIf(const ControllerContext& context, const admin::DeleteVolumeRequest& request,
                            VolumeCheck check) {
  SW_ASSIGN_OR_RETURN(const bool is_deleted,
                      DeleteUnverifiedVolume(context, request.name(), request.volume_id(), check));
  if (is_deleted) return absl::OkStatus();
  const auto is_selected = [&](const pb::VolumeRecord& volume) {
    return (request.volume_id() == 0 || request.volume_id() == volume.layout().volume_id()) &&
           !WasRequestApplied(volume, request.request_id());
  };
  const auto erase_record = [&](pb::VolumeRecord& volume, Transaction& transaction) {
    if (!is_selected(volume)) return absl::OkStatus();
    if (const std::string host = GetGuestHost(volume); !host.empty()) {
      return absl::FailedPreconditionError(
          fmt::format("volume {} is attached to {}; detach it first", request.name(), host));
    }
    SW_RETURN_IF_ERROR(check(volume));
    for (const pb::ReplicaLocation* replica : ListStoredReplicas(volume))
      transaction.tombstones.push_back(MakeTombstone(volume.layout().volume_id(), *replica));
    for (pb::Tombstone& tombstone : transaction.tombstones) tombstone.set_is_volume_deleted(true);
    transaction.events.push_back(MakeEvent({.kind = "volume_deleted",
                                            .volume = request.name(),
                                            .detail = DescribeDeletedVolume(volume.layout().volume_id()),
                                            .actor = context.actor}));
    transaction.value.clear_record();
    return absl::OkStatus();
  };
  const auto delete_volume = [&]() -> absl::Status {
    SW_ASSIGN_OR_RETURN(pb::VolumeRecord volume, context.store.ReadVolume(request.name()));
    // A search may still find the requested volume, and give it this name or another.
    if (request.volume_id() != 0 && request.volume_id() != volume.layout().volume_id())
      return context.cache.ReadIndex(
          [](const FleetIndex& index) { return CheckSearchEnded(index.topology()); });
    if (!is_selected(volume)) return absl::OkStatus();
    SW_RETURN_IF_ERROR(check(volume));
    RememberRequest(volume, request.request_id());
    SW_RETURN_IF_ERROR(EndRepairAttachment(context, request.name()));
    SW_RETURN_IF_ERROR(LogDeletion(context, volume));
    return context.store.UpdateVolume(volume.layout(), erase_record).status();
  };
  const absl::Status status = delete_volume();
  return absl::IsNotFound(status) && request.volume_id() != 0 ? absl::OkStatus() : status;
}

// Returns nullopt if a concurrent change of the layout has superseded its labels.
absl::StatusOr<std::optional<pb::VolumeRecord>> TryResizeVolume(const ControllerContext& context,
                                                                const admin::ResizeVolumeRequest& request) {
  SW_ASSIGN_OR_RETURN(pb::VolumeRecord grown, context.store.ReadVolume(request.name()));
  if (WasRequestApplied(grown, request.request_id())) return grown;
  pb::VolumeRecord original = grown;
  const uint64_t old_size_bytes = grown.layout().size_bytes();
  const uint64_t revision = grown.layout().revision();
  SW_RETURN_IF_ERROR(GrowVolume(grown, request.size_bytes(), GetUnixMilliseconds()));
  if (const absl::Status status = CheckHostSizes(context, grown, /*min_size_bytes=*/0); !status.ok())
    return absl::FailedPreconditionError(status.message());
  grown.mutable_layout()->set_revision(revision);  // A label names only a revision that etcd has committed.
  SW_ASSIGN_OR_RETURN(const std::vector<Reservation> reservations,
                      context.reserver.ReserveGrowth(grown, request.size_bytes() - old_size_bytes));
  // A label's size never falls, and a restore of etcd adopts it. So a check of etcd and a trial with the old
  // size come first.
  if (const absl::Status status = context.cache.CheckEtcdWritable(); !status.ok())
    return absl::UnavailableError(status.message());
  LabelUpdate trial = context.cache.ReadIndex(
      [&](const FleetIndex& index) { return PlanLabels(original, index.topology()); });
  const IdList tried_ids = WriteLabels(context, trial);
  SW_ASSIGN_OR_RETURN(original, context.store.ReadVolume(request.name()));
  if (original.layout().revision() != revision && tried_ids.size() < std::ssize(trial.replicas))
    return std::nullopt;
  SW_RETURN_IF_ERROR(CommitResize(original, request.size_bytes(), tried_ids, /*unix_milliseconds=*/0));
  std::erase_if(trial.replicas,
                [&](const auto& replica) { return !ContainsId(tried_ids, replica.replica_id()); });
  const IdList labelled_ids = WriteLabels(context, {grown.layout(), trial.replicas});
  if (labelled_ids.size() < tried_ids.size() && HasLaterLayout(context, grown.layout())) return std::nullopt;
  const auto commit = [&](pb::VolumeRecord& volume, Transaction& transaction) {
    const std::string detail = fmt::format("from {} to {}", FormatSize(volume.layout().size_bytes()),
                                           FormatSize(request.size_bytes()));
    transaction.events.push_back(MakeEvent(
        {.kind = "volume_resized", .volume = request.name(), .detail = detail, .actor = context.actor}));
    return CommitResize(volume, request.size_bytes(), labelled_ids, GetUnixMilliseconds());
  };
  SW_ASSIGN_OR_RETURN(grown, ChangeLayout(context, request.name(), request.request_id(), commit));
  return grown;
}

}  // namespace

void WaitForAudits(const ControllerContext& context, const std::string& name) {
  constexpr Duration kAuditTimeout = 3s;
  const auto has_pending_audit = [&](const FleetIndex& index) {
    const SharedVolume volume = index.FindVolumeByName(name);
    return volume && std::ranges::any_of(volume->layout().replicas(), [&](const auto& replica) {
             return index.topology().IsServerUp(replica.server()) &&
                    IsAuditPending(index.topology(), replica);
           });
  };
  const MonotonicTime deadline = GetMonotonicTime() + kAuditTimeout;
  while (context.cache.ReadIndex(has_pending_audit) && GetMonotonicTime() < deadline) SleepFor(50ms);
}

absl::StatusOr<pb::VolumeRecord> ChangeLayout(const ControllerContext& context, const std::string& name,
                                              uint64_t request_id,
                                              const RecordStore::VolumeMutation& mutate) {
  pb::VolumeRecord previous;
  const auto change = [&](pb::VolumeRecord& volume, Transaction& transaction) {
    previous = volume;
    return ApplyOnce(request_id, mutate)(volume, transaction);
  };
  SW_ASSIGN_OR_RETURN(pb::VolumeRecord volume, context.store.UpdateVolume(name, change));
  DeliverAssignments(context, volume).IgnoreError();  // The host's next heartbeat causes a retry.
  if (HasLabelChanged(previous, volume)) LabelReplicas(context, volume);
  return volume;
}

absl::Status DeleteVolume(const ControllerContext& context, const admin::DeleteVolumeRequest& request) {
  return DeleteVolumeIf(context, request, [&](const pb::VolumeRecord& volume) {
    SW_RETURN_IF_ERROR(CheckNoSnapshots(volume));
    return context.cache.ReadIndex(
        [&](const FleetIndex& index) { return CheckSnapshotsListed(volume, index.topology()); });
  });
}

absl::Status DeleteVolumeAndSnapshots(const ControllerContext& context,
                                      const admin::DeleteVolumeRequest& request) {
  return DeleteVolumeIf(context, request, [&](const pb::VolumeRecord&) {
    return CheckNotExported(context, request.name(), /*snapshot=*/"");
  });
}

absl::StatusOr<admin::Volume> MoveVolume(const ControllerContext& context,
                                         const admin::MoveVolumeRequest& request) {
  SW_RETURN_IF_ERROR(ValidateName("server", request.from_server()));
  if (request.to_server() == request.from_server()) {
    return absl::InvalidArgumentError(fmt::format("to_server={} equals from_server", request.to_server()));
  }
  WaitForAudits(context, request.name());
  while (true) {
    SW_ASSIGN_OR_RETURN(const pb::VolumeRecord volume, context.store.ReadVolume(request.name()));
    if (WasRequestApplied(volume, request.request_id())) return DescribeUpdatedVolume(context, volume);
    const absl::StatusOr<pb::VolumeRecord> moved = StartMove(context, volume, request);
    if (moved.ok()) return DescribeUpdatedVolume(context, *moved);
    if (!absl::IsAborted(moved.status())) return moved.status();
  }
}

absl::StatusOr<admin::Volume> ResizeVolume(const ControllerContext& context,
                                           const admin::ResizeVolumeRequest& request) {
  constexpr int kMaxAttemptCount = 8;
  SW_RETURN_IF_ERROR(CheckNotCopyVolume(request.name()));
  WaitForAudits(context, request.name());
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    SW_ASSIGN_OR_RETURN(const std::optional<pb::VolumeRecord> grown, TryResizeVolume(context, request));
    if (grown) return ConfirmResize(context, *grown);
  }
  return absl::UnavailableError(fmt::format("volume {} has changed during the resize", request.name()));
}

absl::StatusOr<admin::Volume> SetVolumeLimits(const ControllerContext& context,
                                              const admin::SetVolumeLimitsRequest& request) {
  WaitForAudits(context, request.name());
  const auto set_limits = [&](pb::VolumeRecord& volume, Transaction& transaction) {
    pb::VolumeLayout& layout = *volume.mutable_layout();
    const std::pair old_limits(layout.iops_limit(), layout.bytes_per_second_limit());
    if (request.has_iops_limit()) layout.set_iops_limit(request.iops_limit());
    if (request.has_bytes_per_second_limit())
      layout.set_bytes_per_second_limit(request.bytes_per_second_limit());
    if (old_limits == std::pair(layout.iops_limit(), layout.bytes_per_second_limit()))
      return absl::OkStatus();
    RaiseLayoutRevision(volume, GetUnixMilliseconds());
    const std::string detail = fmt::format("iops_limit={} bytes_per_second_limit={}", layout.iops_limit(),
                                           layout.bytes_per_second_limit());
    transaction.events.push_back(MakeEvent(
        {.kind = "volume_limits_set", .volume = request.name(), .detail = detail, .actor = context.actor}));
    return absl::OkStatus();
  };
  SW_ASSIGN_OR_RETURN(const pb::VolumeRecord volume,
                      ChangeLayout(context, request.name(), request.request_id(), set_limits));
  return DescribeUpdatedVolume(context, volume);
}

absl::StatusOr<admin::ScrubReport> ScrubVolume(const ControllerContext& context,
                                               const admin::ScrubVolumeRequest& request) {
  ReplicaId kept_replica_id = 0;
  if (!request.kept_server().empty()) {
    SW_ASSIGN_OR_RETURN(const pb::VolumeRecord current, context.store.ReadVolume(request.name()));
    const auto& replicas = current.layout().replicas();
    const auto kept_replica =
        std::ranges::find(replicas, request.kept_server(), &pb::ReplicaLocation::server);
    if (kept_replica == replicas.end())
      return absl::InvalidArgumentError(
          fmt::format("volume {} has no replica on {}", request.name(), request.kept_server()));
    kept_replica_id = kept_replica->replica_id();
  }
  pb::VolumeRecord volume;
  while (volume.owner_host().empty()) {  // The delivery may finish a detach that was in progress.
    SW_ASSIGN_OR_RETURN(volume,
                        context.store.UpdateVolume(request.name(), std::bind_front(HoldForScrub, context)));
    const absl::Status status = DeliverAssignments(context, volume, kHostWaitTime).status();
    // A standby takes no part in a scrub, and the call below shows whether the owner answers.
    if (volume.standby_host().empty() || volume.transition() != pb::VolumeRecord::NONE)
      SW_RETURN_IF_ERROR(status);
  }
  pb::ScrubAttachmentRequest scrub;
  scrub.set_volume_id(volume.layout().volume_id());
  scrub.set_kept_replica_id(kept_replica_id);
  scrub.set_sequence(AdvanceCounter(volume.last_scrub().sequence(), GetUnixMilliseconds()));
  absl::StatusOr<pb::ScrubAttachmentReply> result = context.nodes.ScrubAttachment(volume.owner_host(), scrub);
  if (!result.ok()) {
    const auto release_hold = [](pb::VolumeRecord& current, Transaction&) {
      current.clear_hold_until_unix_milliseconds();
      return absl::OkStatus();
    };
    SW_RETURN_IF_ERROR(context.store.UpdateVolume(volume.layout(), release_hold).status());
    return result.status();
  }
  SW_ASSIGN_OR_RETURN(volume, CommitScrubResult(context, volume.layout(), *result));
  return DescribeUpdatedVolume(context, volume).last_scrub();
}

void CollectScrubResults(const ControllerContext& context, const std::string& host,
                         const pb::HostStatus& status, WorkQueue& queue) {
  for (const pb::AttachmentStatus& attachment : status.attachments()) {
    // A sequence from a later time would hide the results of all further scrubs.
    if (!attachment.has_last_scrub() || attachment.last_scrub().request().sequence() > GetUnixMilliseconds())
      continue;
    const SharedVolume volume = context.cache.FindVolumeById(attachment.assignment().layout().volume_id());
    if (!volume || volume->owner_host() != host || !IsLaterScrub(attachment.last_scrub(), *volume)) continue;
    queue.SubmitLatest("store the scrub of volume " + volume->layout().name(),
                       [context, volume, result = attachment.last_scrub()] {
                         return CommitScrubResult(context, volume->layout(), result).status();
                       });
  }
}

}  // namespace sidewinder
