#include "policy/ownership.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "policy/guest_hosts.h"
#include "policy/layout_changes.h"
#include "policy/owner_suspension.h"
#include "policy/snapshot_catalog.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

absl::Status CheckAttach(const pb::VolumeRecord& volume, const std::string& host, AttachKind kind) {
  const auto refuse = [&](const std::string& reason) {
    return absl::FailedPreconditionError(fmt::format("volume {} {}", volume.layout().name(), reason));
  };
  if (kind != AttachKind::kRepair) SW_RETURN_IF_ERROR(CheckNotReverting(volume));
  const std::string& owner = volume.owner_host();
  const bool has_guest = !owner.empty() && !volume.is_repair();
  const std::string holder = kind == AttachKind::kRepair ? owner : GetGuestHost(volume);
  if ((kind == AttachKind::kGuest || kind == AttachKind::kRepair) && !holder.empty()) {
    return refuse(fmt::format("is already attached to {}; detach it first, or use --takeover", holder));
  }
  if (kind != AttachKind::kStandby) return absl::OkStatus();
  if (!has_guest && !holder.empty())
    return refuse(fmt::format("is attached to {}, which is down; use --takeover", holder));
  if (!has_guest || volume.transition() == pb::VolumeRecord::DETACH) {
    return refuse("is not attached, so it cannot have a standby");
  }
  if (owner == host) return refuse(fmt::format("is already attached to {}", owner));
  if (!volume.standby_host().empty()) return refuse("already has a standby on " + volume.standby_host());
  return absl::OkStatus();
}

// Keeps the fields that change only with the volume's health or its progress.
pb::AttachmentStatus SummarizeStatus(const pb::AttachmentStatus& status) {
  pb::AttachmentStatus summary;
  summary.set_state(status.state());
  summary.set_wait_reason(status.wait_reason());
  summary.set_ejection_count(status.ejection_count());
  summary.set_unreconciled_bytes(status.unreconciled_bytes());
  summary.set_scrub_remaining_bytes(status.scrub_remaining_bytes());
  summary.set_has_snapshot_work(status.has_snapshot_work() &&
                                status.assignment().mode() == pb::ATTACHMENT_MODE_REPAIR);
  summary.set_snapshot_error(status.snapshot_error());
  *summary.mutable_refused_process_ids() = status.refused_process_ids();
  if (status.has_unreadable()) *summary.mutable_unreadable() = status.unreadable();
  if (status.has_disputed()) *summary.mutable_disputed() = status.disputed();
  *summary.mutable_replicas() = status.replicas();
  for (auto& replica : *summary.mutable_replicas()) {
    replica.set_is_unreachable(replica.is_resync_stuck() && !replica.is_connected());
    replica.clear_is_connected();
    replica.clear_is_required();
    replica.clear_missing_snapshot_count();
  }
  return summary;
}

// Guest writes change the progress of every stale replica between any two heartbeats, so small changes would
// cost one etcd write per heartbeat and degraded volume.
bool IsStoredStatusOutdated(const pb::AttachmentStatus& stored, const pb::AttachmentStatus& status) {
  constexpr uint64_t kProgressResolution = kMiB;
  const auto select_value = [](uint64_t stored_value, uint64_t value) {
    const uint64_t difference = std::max(stored_value, value) - std::min(stored_value, value);
    return difference < kProgressResolution ? stored_value : value;
  };
  pb::AttachmentStatus summary = SummarizeStatus(status);
  for (int index = 0; index < std::min(summary.replicas_size(), stored.replicas_size()); ++index) {
    const pb::AttachmentStatus::Replica& stored_replica = stored.replicas(index);
    pb::AttachmentStatus::Replica& replica = *summary.mutable_replicas(index);
    replica.set_resync_remaining_bytes(
        select_value(stored_replica.resync_remaining_bytes(), replica.resync_remaining_bytes()));
    replica.set_resync_copied_bytes(
        select_value(stored_replica.resync_copied_bytes(), replica.resync_copied_bytes()));
  }
  return summary.SerializeAsString() != stored.SerializeAsString();
}

bool IsCurrentStatus(const pb::VolumeRecord& volume, const std::string& host,
                     const pb::AttachmentStatus& status) {
  if (host != volume.owner_host()) return false;
  // An owner that waits for its grant has no generation, and its guest waits too.
  if (status.state() == pb::AttachmentStatus::OPENING &&
      status.assignment().sequence() == volume.assignment_sequence())
    return true;
  return status.generation() == volume.generation() && !volume.clean() &&
         status.state() != pb::AttachmentStatus::STOPPED && status.state() != pb::AttachmentStatus::STANDBY;
}

// The delayed request of a crashed daemon can take a grant after the one under which its successor serves.
bool IsOwnerOutdated(const pb::VolumeRecord& volume, const std::string& host,
                     const pb::AttachmentStatus& status) {
  return host == volume.owner_host() && status.generation() != 0 &&
         status.generation() < volume.generation() && status.state() != pb::AttachmentStatus::OPENING &&
         status.state() != pb::AttachmentStatus::STOPPED;
}

bool HaveStandbyRefusalsChanged(const pb::VolumeRecord& volume, const std::string& host,
                                const pb::AttachmentStatus& status) {
  return host == volume.standby_host() &&
         !std::ranges::equal(volume.standby_refused_process_ids(), status.refused_process_ids());
}

}  // namespace

void RaiseAssignmentSequence(pb::VolumeRecord& volume, uint64_t unix_milliseconds) {
  const uint64_t sequence = AdvanceCounter(volume.assignment_sequence(), unix_milliseconds);
  const bool has_guest = !volume.owner_host().empty() && !volume.is_repair();
  // The mirror of the last grant would serve a guest without another grant.
  const std::string& grantee = volume.session().host();
  const bool may_write = has_guest && (grantee == volume.owner_host() || grantee == volume.standby_host());
  if (IsVolumeUnused(volume) && !has_guest) volume.set_unused_assignment_sequence(sequence);
  if (IsUnwrittenSinceDetach(volume) && !volume.clean() && !may_write)
    volume.mutable_session()->set_unwritten_assignment_sequence(sequence);
  volume.set_assignment_sequence(sequence);
  volume.clear_standby_refused_process_ids();
}

absl::Status AssignHost(pb::VolumeRecord& volume, const std::string& host, AttachKind kind,
                        uint64_t unix_milliseconds) {
  SW_RETURN_IF_ERROR(CheckAttach(volume, host, kind));
  RetainGuestHosts(volume);
  const bool has_open_sockets = MakeAssignment(volume, host).has_value() && !volume.is_repair();
  if (kind == AttachKind::kStandby) {
    volume.set_standby_host(host);
  } else {
    if (host != volume.owner_host()) {
      volume.clear_status();
      // A mirror left on `host` from an earlier ownership then repeats its report, and learns that it is
      // outdated.
      RaiseLayoutRevision(volume, unix_milliseconds);
    }
    volume.set_owner_host(host);
    volume.set_is_repair(kind == AttachKind::kRepair);
    if (kind != AttachKind::kRepair) volume.clear_suspended_host();
    volume.clear_standby_host();
    volume.clear_transition();
  }
  RaiseAssignmentSequence(volume, unix_milliseconds);
  if (kind == AttachKind::kStandby) {
    AddStandbyGuestHost(volume, host);
  } else if (kind != AttachKind::kRepair) {
    DisplaceGuestHosts(volume, host);
    if (!has_open_sockets) RecordReturn(volume, host);
  }
  return absl::OkStatus();
}

void RemoveStandby(pb::VolumeRecord& volume, uint64_t unix_milliseconds) {
  if (volume.standby_host().empty()) return;
  volume.clear_standby_host();
  if (volume.transition() == pb::VolumeRecord::HANDOVER) volume.clear_transition();
  RaiseAssignmentSequence(volume, unix_milliseconds);
}

void BeginDetach(pb::VolumeRecord& volume, uint64_t unix_milliseconds) {
  if (volume.owner_host().empty() || volume.transition() == pb::VolumeRecord::DETACH) return;
  RetainGuestHosts(volume);
  volume.set_transition(pb::VolumeRecord::DETACH);
  RaiseAssignmentSequence(volume, unix_milliseconds);
}

std::vector<std::string> ApplyDetachRequest(pb::VolumeRecord& volume, const std::string& host,
                                            uint64_t request_id, uint64_t unix_milliseconds) {
  std::vector<std::string> detached_hosts;
  if (WasRequestApplied(volume, request_id)) return detached_hosts;
  const std::string suspended_host = GetSuspendedHost(volume);
  if (host.empty() || host == volume.suspended_host()) {
    if (!suspended_host.empty()) {
      detached_hosts.push_back(suspended_host);
      RaiseAssignmentSequence(volume, unix_milliseconds);  // So that the servers store the grant without it.
    }
    volume.clear_suspended_host();
  }
  if (volume.is_repair()) return detached_hosts;
  RememberRequest(volume, request_id);
  RetainGuestHosts(volume);
  const auto guest_hosts = volume.guest_hosts();
  const auto is_selected = [&](const std::string& name) {
    return !name.empty() && (host.empty() || host == name);
  };
  if (is_selected(volume.standby_host())) {
    detached_hosts.push_back(volume.standby_host());
    RemoveStandby(volume, unix_milliseconds);
  }
  if (is_selected(volume.owner_host()) && volume.transition() != pb::VolumeRecord::DETACH) {
    detached_hosts.push_back(volume.owner_host());
    BeginDetach(volume, unix_milliseconds);
  }
  // If both hosts are detached, the guest may be running on either.
  if (host.empty()) *volume.mutable_guest_hosts() = guest_hosts;
  return detached_hosts;
}

absl::Status BeginHandover(pb::VolumeRecord& volume, const std::string& host, uint64_t unix_milliseconds) {
  if (host.empty() || (host != volume.owner_host() && host != volume.standby_host())) {
    return absl::PermissionDeniedError(fmt::format(
        "host {} is neither the owner nor the standby of volume {}", host, volume.layout().name()));
  }
  if (host == volume.standby_host() && volume.transition() == pb::VolumeRecord::NONE) {
    volume.set_transition(pb::VolumeRecord::HANDOVER);
    RaiseAssignmentSequence(volume, unix_milliseconds);
  }
  return absl::OkStatus();
}

void FinishTransition(pb::VolumeRecord& volume, uint64_t assignment_sequence, uint64_t unix_milliseconds) {
  if (volume.transition() == pb::VolumeRecord::NONE || volume.assignment_sequence() != assignment_sequence)
    return;
  volume.mutable_owner_host()->swap(*volume.mutable_standby_host());
  if (volume.transition() == pb::VolumeRecord::DETACH) volume.clear_standby_host();
  volume.clear_transition();
  volume.clear_is_repair();
  volume.clear_status();
  RaiseAssignmentSequence(volume, unix_milliseconds);
  if (!volume.owner_host().empty() && volume.standby_host().empty())
    DisplaceGuestHosts(volume, volume.owner_host());
}

std::optional<pb::Assignment> MakeAssignment(const pb::VolumeRecord& volume, const std::string& host) {
  const bool is_owner = host == volume.owner_host() && volume.transition() != pb::VolumeRecord::DETACH;
  if (host.empty() || (!is_owner && host != volume.standby_host())) return std::nullopt;
  pb::Assignment assignment;
  *assignment.mutable_layout() = volume.layout();
  assignment.set_sequence(volume.assignment_sequence());
  AddClientSequences(volume, host, assignment);
  assignment.set_maps_device(MapsDevice(volume, host) && !(is_owner && volume.is_repair()));
  assignment.set_peer_host(is_owner ? volume.standby_host() : volume.owner_host());
  if (!is_owner || volume.transition() == pb::VolumeRecord::HANDOVER) {
    assignment.set_mode(pb::ATTACHMENT_MODE_STANDBY);
  } else {
    assignment.set_mode(volume.is_repair() ? pb::ATTACHMENT_MODE_REPAIR : pb::ATTACHMENT_MODE_GUEST);
  }
  return assignment;
}

AttachmentAction CompareAttachment(const pb::VolumeRecord& volume, const std::string& host,
                                   const pb::AttachmentStatus& status) {
  const uint64_t sequence = status.assignment().sequence();
  const uint64_t revision = status.assignment().layout().revision();
  if (sequence > volume.assignment_sequence() || revision > volume.layout().revision() ||
      status.generation() > volume.generation()) {
    return AttachmentAction::kDeclareRestore;
  }
  if (host != volume.owner_host() && host != volume.standby_host()) return AttachmentAction::kRemove;
  if (volume.transition() != pb::VolumeRecord::NONE || sequence < volume.assignment_sequence() ||
      revision < volume.layout().revision()) {
    return AttachmentAction::kSendAssignment;
  }
  if (IsCurrentStatus(volume, host, status) &&
      (!volume.has_status() || IsStoredStatusOutdated(volume.status(), status))) {
    return AttachmentAction::kStoreStatus;
  }
  return IsOwnerOutdated(volume, host, status) || HaveStandbyRefusalsChanged(volume, host, status)
             ? AttachmentAction::kStoreStatus
             : AttachmentAction::kNone;
}

void StoreStatus(pb::VolumeRecord& volume, const std::string& host, const pb::AttachmentStatus& status) {
  if (IsOwnerOutdated(volume, host, status)) RaiseLayoutRevision(volume, /*unix_milliseconds=*/0);
  if (HaveStandbyRefusalsChanged(volume, host, status))
    *volume.mutable_standby_refused_process_ids() = status.refused_process_ids();
  if (!IsCurrentStatus(volume, host, status)) return;
  *volume.mutable_status() = SummarizeStatus(status);
  if (status.has_unreadable())
    *volume.mutable_unreadable() = MergeSummaries(volume.unreadable(), status.unreadable());
}

bool IsAttachmentDefunct(const pb::AttachmentStatus& status) {
  using Replica = pb::AttachmentStatus::Replica;
  const auto is_open = [](const Replica& replica) { return replica.is_connected() && !replica.is_missing(); };
  return status.state() == pb::AttachmentStatus::STOPPED || status.state() == pb::AttachmentStatus::STANDBY ||
         (std::ranges::any_of(status.replicas(), &Replica::is_missing) &&
          std::ranges::none_of(status.replicas(), is_open));
}

}  // namespace sidewinder
