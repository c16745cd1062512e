#include "policy/owner_suspension.h"

#include <fmt/format.h>

#include "base/coverage.h"
#include "base/status_macros.h"
#include "policy/fencing.h"
#include "policy/ownership.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

bool HasActiveGuestHost(const pb::VolumeRecord& volume) {
  return !volume.owner_host().empty() && !volume.is_repair();
}

bool IsOwnerDown(const pb::VolumeRecord& volume, const Topology& topology) {
  return HasActiveGuestHost(volume) && !topology.IsHostUp(volume.owner_host()) &&
         volume.standby_host().empty() && volume.transition() == pb::VolumeRecord::NONE;
}

bool IsReplicaAbandoned(const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica,
                        const Topology& topology) {
  return topology.GetReplicaCondition(volume, replica) == ReplicaCondition::kAvailable &&
         ContainsId(topology.GetDiskReport(replica).abandoned_replica_ids(), replica.replica_id());
}

bool IsOwnerAbsent(const pb::VolumeRecord& volume, const Topology& topology) {
  if (!IsOwnerDown(volume, topology)) return false;
  // It has had no grant, so it can serve nothing without a controller.
  if (IsUnwrittenSinceDetach(volume)) return true;
  // etcd's set contains every replica on which the owner could be serving.
  return std::ranges::all_of(volume.layout().replicas(), [&](const pb::ReplicaLocation& replica) {
    return !IsInSync(volume.membership(), replica.replica_id()) ||
           ContainsId(volume.layout().lost_replica_ids(), replica.replica_id()) ||
           IsReplicaAbandoned(volume, replica, topology) ||
           (topology.GetReplicaCondition(volume, replica) != ReplicaCondition::kAvailable &&
            IsReplicaSkippable(volume, replica.replica_id(), topology));
  });
}

}  // namespace

bool IsReplicaSkippable(const pb::VolumeRecord& volume, ReplicaId replica_id, const Topology& topology) {
  const auto is_abandoned_peer = [&](ReplicaId peer_id) {
    const pb::ReplicaLocation* peer = FindReplica(volume, peer_id);
    return peer_id != replica_id && peer != nullptr && IsReplicaAbandoned(volume, *peer, topology);
  };
  const IdList& member_ids = volume.membership().in_sync_replica_ids();
  return CanAttachSkipReplica(volume, replica_id, topology) && IsOwnerDown(volume, topology) &&
         std::ranges::count_if(member_ids, is_abandoned_peer) == member_ids.size() - 1;
}

// Without grants, a restore of etcd can bring back a suspension that a takeover has ended. It then replaces
// `guest_hosts`.
std::string GetSuspendedHost(const pb::VolumeRecord& volume) {
  const std::string& host = volume.suspended_host();
  if (host.empty() || HasActiveGuestHost(volume) || volume.guest_hosts_size() != 1) return "";
  const pb::VolumeRecord::GuestHost& entry = volume.guest_hosts(0);
  return entry.host() == host || entry.host_hash() == HashHostName(host) ? host : "";
}

std::string GetGuestHost(const pb::VolumeRecord& volume) {
  return HasActiveGuestHost(volume) ? volume.owner_host() : GetSuspendedHost(volume);
}

void SuspendOwner(pb::VolumeRecord& volume, uint64_t unix_milliseconds) {
  CountRareBranch("control.owner_suspended");
  const std::string host = volume.owner_host();
  BeginDetach(volume, unix_milliseconds);
  FinishTransition(volume, volume.assignment_sequence(), unix_milliseconds);
  volume.set_suspended_host(host);
}

absl::Status ResumeOwner(pb::VolumeRecord& volume, const std::string& host, uint64_t unix_milliseconds) {
  if (host.empty() || GetSuspendedHost(volume) != host) {
    return absl::AbortedError(
        fmt::format("host {} is not the suspended owner of volume {}", host, volume.layout().name()));
  }
  CountRareBranch("control.owner_resumed");
  // No other guest has had the volume, so the sequences that revoke clients stay as they are.
  const auto guest_hosts = volume.guest_hosts();
  SW_RETURN_IF_ERROR(AssignHost(volume, host, AttachKind::kTakeover, unix_milliseconds));
  *volume.mutable_guest_hosts() = guest_hosts;
  return absl::OkStatus();
}

void AbsentOwnerTracker::ObserveFleet(const FleetSnapshot& fleet, Duration delay,
                                      MonotonicTime current_time) {
  const auto previous_absences = std::exchange(absences_, {});
  for (const SharedVolume& volume : fleet.volumes) {
    if (!IsOwnerAbsent(*volume, fleet.topology)) continue;
    const VolumeId volume_id = volume->layout().volume_id();
    Absence absence{volume->assignment_sequence(), current_time};
    if (const auto previous = previous_absences.find(volume_id);
        previous != previous_absences.end() &&
        previous->second.assignment_sequence == absence.assignment_sequence)
      absence = previous->second;
    absence.is_due = current_time - absence.start_time >= delay;
    absences_[volume_id] = absence;
  }
}

}  // namespace sidewinder
