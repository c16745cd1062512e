#include "controller/operations/host_reconciliation.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "controller/operations/assignment_delivery.h"
#include "controller/operations/restore_operations.h"
#include "policy/etcd_history.h"
#include "policy/ownership.h"
#include "policy/restore_progress.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

bool NeedsReconciliation(const pb::VolumeRecord& volume, const std::string& host,
                         const pb::AttachmentStatus& status) {
  const AttachmentAction action = CompareAttachment(volume, host, status);
  // A stored status of OPENING means that the attach waits, which raises VOLUME_STALLED.
  if (action == AttachmentAction::kStoreStatus) return !status.has_just_started();
  return action != AttachmentAction::kNone;
}

// `status` is ahead of `volume`. Only a controller's signature makes that a restore for the whole cluster.
absl::Status HandleLaterAttachment(const ControllerContext& context, const std::string& host,
                                   const pb::VolumeRecord& volume, const pb::AttachmentStatus& status) {
  const pb::VolumeLayout& layout = volume.layout();
  bool is_proven = !context.access.UsesGrants();
  if (!is_proven) {
    SW_ASSIGN_OR_RETURN(const pb::HostStatus claims, context.nodes.GetHostStatusWithGrants(host));
    SW_ASSIGN_OR_RETURN(const pb::VolumeRecord current, context.store.ReadVolume(layout.name()));
    is_proven =
        std::ranges::any_of(context.access.VerifyGrants(host, claims), [&](const pb::AccessGrant& grant) {
          return grant.volume_id() == current.layout().volume_id() &&
                 GetGrantVersion(grant) > GetGrantVersion(MakeAccessGrant(current));
        });
  }
  const uint64_t counter = std::max(
      {status.generation(), status.assignment().sequence(), status.assignment().layout().revision()});
  if (is_proven && PrecedesRestore(counter, volume.restore_id())) return RevokeVerification(context, layout);
  if (is_proven) {
    return context.restore_detector.RecordRestore(
        fmt::format("host {} holds a newer state of volume {}", host, layout.name()), volume.restore_id());
  }
  if (IsAssignedHost(volume, host)) return RevokeVerification(context, layout);
  SW_RETURN_IF_ERROR(context.restore_detector.CheckStartupDelay(/*create_revision=*/0));
  return context.nodes.RemoveAssignment(host, layout.volume_id(), status.assignment().sequence(),
                                        kHostWaitTime);
}

// The cache may lag the host, so this compares again with the current record.
absl::Status ReconcileAttachment(const ControllerContext& context, const std::string& host,
                                 const SharedVolume& cached, const pb::AttachmentStatus& status) {
  AttachmentAction action = AttachmentAction::kNone;
  const auto compare = [&](pb::VolumeRecord& volume, Transaction&) {
    action = CompareAttachment(volume, host, status);
    if (action == AttachmentAction::kStoreStatus) StoreStatus(volume, host, status);
    return absl::OkStatus();
  };
  SW_ASSIGN_OR_RETURN(pb::VolumeRecord volume, context.store.UpdateVolume(cached->layout(), compare));
  switch (action) {
    case AttachmentAction::kSendAssignment:
      return DeliverAssignments(context, volume).status();
    case AttachmentAction::kRemove:
      return context.nodes.RemoveAssignment(host, volume.layout().volume_id(), volume.assignment_sequence(),
                                            kHostWaitTime);
    case AttachmentAction::kDeclareRestore:
      return HandleLaterAttachment(context, host, volume, status);
    default:
      return absl::OkStatus();
  }
}

bool HasOutdatedPeerAddress(const ControllerContext& context, const pb::Assignment& assignment) {
  return !assignment.peer_host().empty() && context.cache.ReadIndex([&](const FleetIndex& index) {
    const pb::HostRegistration* peer = index.topology().FindHost(assignment.peer_host());
    return peer != nullptr && peer->control_address() != assignment.peer_address();
  });
}

absl::Status ResendAssignment(const ControllerContext& context, const std::string& host,
                              const SharedVolume& cached) {
  const int64_t create_revision = context.cache.GetCreateRevision(MakeVolumeKey(cached->layout().name()));
  if (!context.restore_detector.CheckStartupDelay(create_revision).ok()) return absl::OkStatus();
  SW_ASSIGN_OR_RETURN(pb::VolumeRecord volume, context.store.ReadVolume(cached->layout().name()));
  const absl::Status size_status = CheckSizeCurrent(context, volume);
  absl::Status delivery_status = DeliverAssignments(context, volume).status();
  if (delivery_status.ok() || host != volume.owner_host()) return delivery_status;
  // An owner without an attachment sends no status that would replace the stored one.
  pb::AttachmentStatus status;
  status.mutable_assignment()->set_sequence(cached->assignment_sequence());
  status.set_state(pb::AttachmentStatus::OPENING);
  status.set_wait_reason(fmt::format("host {} has not accepted the assignment: {}", host,
                                     absl::StatusCodeToString(delivery_status.code())));
  if (!size_status.ok()) status.set_wait_reason(std::string(size_status.message()));
  const auto store = [&](pb::VolumeRecord& record, Transaction&) {
    StoreStatus(record, host, status);
    return absl::OkStatus();
  };
  SW_RETURN_IF_ERROR(context.store.UpdateVolume(cached->layout(), store).status());
  return delivery_status;
}

}  // namespace

void ReconcileHost(const ControllerContext& context, const std::string& host, const pb::HostStatus& status,
                   WorkQueue& queue) {
  absl::flat_hash_map<VolumeId, SharedVolume> reported_volumes;
  for (const auto& attachment : status.attachments())
    reported_volumes[attachment.assignment().layout().volume_id()] = nullptr;
  uint64_t restore_id = 0;
  const std::vector<SharedVolume> assigned_volumes = context.cache.ReadIndex([&](const FleetIndex& index) {
    restore_id = index.topology().cluster.restore_id();
    for (auto& [volume_id, volume] : reported_volumes) volume = index.FindVolumeById(volume_id);
    return index.ListHostVolumes(host);
  });
  const auto submit = [&](VolumeId volume_id, WorkQueue::Job job) {
    queue.SubmitLatest(fmt::format("reconcile volume {:016x} on {}", volume_id, host), std::move(job));
  };

  std::optional<std::set<std::string>> deletion_details;
  for (const auto& attachment : status.attachments()) {
    const VolumeId volume_id = attachment.assignment().layout().volume_id();
    const SharedVolume& volume = reported_volumes[volume_id];
    if (volume == nullptr) {
      if (!deletion_details) deletion_details = context.cache.ReadIndex(ListDeletionDetails);
      if (!(IsAttachmentDefunct(attachment) ||
            deletion_details->contains(DescribeDeletedVolume(volume_id))) ||
          context.cache.ReadIndex([](const FleetIndex& index) { return IsSearchPending(index.topology()); }))
        continue;
      submit(volume_id, std::bind_front(&NodeClient::RemoveAssignment, &context.nodes, host, volume_id,
                                        attachment.assignment().sequence(), kHostWaitTime));
    } else if (IsVolumeVerified(*volume, restore_id) && NeedsReconciliation(*volume, host, attachment)) {
      submit(volume_id, std::bind_front(ReconcileAttachment, context, host, volume, attachment));
    } else if (IsVolumeVerified(*volume, restore_id) &&
               HasOutdatedPeerAddress(context, attachment.assignment())) {
      submit(volume_id, std::bind_front(ResendAssignment, context, host, volume));
    }
  }
  for (const SharedVolume& volume : assigned_volumes) {
    if (IsVolumeVerified(*volume, restore_id) && !reported_volumes.contains(volume->layout().volume_id())) {
      submit(volume->layout().volume_id(), std::bind_front(ResendAssignment, context, host, volume));
    }
  }
}

}  // namespace sidewinder
