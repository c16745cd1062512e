#include "policy/volume_health.h"
#include "policy/guest_hosts.h"

#include <fmt/format.h>

#include "absl/strings/ascii.h"
#include "policy/fencing.h"
#include "policy/grants.h"
#include "policy/owner_suspension.h"
#include "policy/snapshot_catalog.h"
#include "protocol/disk_serial.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

using pb::admin::Replica;
using pb::admin::Volume;
using Attachment = pb::AttachmentStatus;

const Attachment* SelectStatus(const pb::VolumeRecord& volume, const Attachment* live_status) {
  if (live_status == nullptr) return volume.has_status() ? &volume.status() : nullptr;
  const bool has_mirror =
      live_status->state() != Attachment::STANDBY && live_status->state() != Attachment::STOPPED;
  return has_mirror ? live_status : nullptr;
}

ReplicaAssessment AssessReplica(const pb::VolumeRecord& volume, const pb::ReplicaLocation& location,
                                const Topology& topology, const Attachment* status) {
  ReplicaAssessment replica{.location = &location,
                            .report = &Attachment::Replica::default_instance(),
                            .condition = topology.GetReplicaCondition(volume, location)};
  if (status != nullptr) {
    const auto report =
        std::ranges::find(status->replicas(), location.replica_id(), &Attachment::Replica::replica_id);
    if (report != status->replicas().end()) replica.report = &*report;
  }
  if (replica.condition == ReplicaCondition::kAvailable) {
    if (replica.report->is_rolled_back()) replica.condition = ReplicaCondition::kRolledBack;
    if (replica.report->is_missing()) replica.condition = ReplicaCondition::kMissing;
  }
  replica.is_read_only = replica.condition == ReplicaCondition::kDiskFailed &&
                         topology.IsReplicaReadOnly(volume, location) && !replica.report->is_rolled_back();
  replica.is_path_lost = topology.GetDiskReport(location).is_path_lost();
  const bool has_data = replica.condition != ReplicaCondition::kRolledBack &&
                        replica.condition != ReplicaCondition::kMissing &&
                        replica.condition != ReplicaCondition::kLost && !replica.report->is_missing();
  const bool has_owner_decided = status != nullptr && status->state() != Attachment::OPENING;
  const bool is_denied =
      replica.report->is_excluded() ||
      (has_owner_decided ? replica.report->state() != Attachment::Replica::IN_SYNC
                         : IsStaleBeforeRestore(volume, location.replica_id()) ||
                               ContainsId(volume.incomplete_replica_ids(), location.replica_id()));
  if (replica.report->state() == Attachment::Replica::RESYNCING) {
    replica.state = Replica::RESYNCING;
  } else if (has_data && !is_denied && IsInSync(volume.membership(), location.replica_id())) {
    replica.state = Replica::IN_SYNC;
  }
  return replica;
}

bool IsGuestHostDown(const pb::VolumeRecord& volume, const Topology& topology,
                     const Attachment* live_status) {
  return live_status == nullptr && !volume.owner_host().empty() && !volume.is_repair() &&
         !topology.IsHostUp(volume.owner_host());
}

// An idle owner does not notice that its servers have stopped. One that completes requests knows better than
// the controller, which may be cut off from those servers.
bool IsCompletingRequests(const Attachment* status) {
  return status != nullptr && status->activity().p99_latency_microseconds() > 0;
}

// A stored status is of the last generation, since each grant clears it.
bool IsInSyncSetKnown(const pb::VolumeRecord& volume, const Topology& topology,
                      const Attachment* live_status) {
  if (!topology.IsVerified(volume)) return false;
  if (IsUnwrittenSinceDetach(volume)) return true;
  const Attachment* status = SelectStatus(volume, live_status);
  if (status == nullptr || status->state() == Attachment::OPENING) return false;
  return live_status != nullptr ? status->generation() == volume.generation()
                                : topology.IsHostUp(volume.owner_host());
}

// Damage is beyond repair only if each in-sync peer is known to have the same. A server before 3.1.0 cannot
// show that, and must still be able to stop for its upgrade.
bool AwaitsRepair(const ReplicaAssessment& replica, const VolumeHealth& health, const Topology& topology) {
  const pb::ReplicaLocation& location = *replica.location;
  const bool is_suspect =
      ContainsId(topology.GetDiskReport(location).damaged_replica_ids(), location.replica_id());
  const uint64_t digest = topology.GetDamageSummary(location).head_digest();
  if (!is_suspect && digest == 0) return false;
  if (is_suspect && !health.has_damage) return true;
  return std::ranges::any_of(health.replicas, [&](const ReplicaAssessment& peer) {
    const bool is_comparable = topology.GetDiskReport(location).tracks_damage() &&
                               topology.GetDiskReport(*peer.location).tracks_damage();
    return &peer != &replica && peer.IsInSync() && (is_comparable || !health.has_damage) &&
           (digest == 0 || topology.GetDamageSummary(*peer.location).head_digest() != digest);
  });
}

Volume::State DeriveState(const VolumeHealth& health, const Attachment* status, int replica_count) {
  const auto& replicas = health.replicas;
  const auto in_sync_count = std::ranges::count_if(replicas, &ReplicaAssessment::IsInSync);
  const bool owner_waits =
      status != nullptr && (status->state() == Attachment::OPENING || status->state() == Attachment::STALLED);
  const bool has_source = health.HasSource() || IsCompletingRequests(status);
  if (owner_waits || !has_source || in_sync_count == 0) return Volume::STALLED;
  if (std::ranges::count(replicas, Replica::RESYNCING, &ReplicaAssessment::state) > 0)
    return Volume::RESYNCING;
  const auto is_settled = [](const auto& replica) {
    return replica.IsInSync() || replica.location->retiring();
  };
  const bool owner_agrees = status == nullptr || status->state() == Attachment::HEALTHY;
  return owner_agrees && health.available_copy_count >= replica_count &&
                 std::ranges::all_of(replicas, is_settled)
             ? Volume::HEALTHY
             : Volume::DEGRADED;
}

std::string DescribeWait(const pb::VolumeRecord& volume, const Topology& topology,
                         const Attachment* live_status) {
  if (!topology.IsVerified(volume)) {
    const std::string& reason = volume.recovery().wait_reason();
    return "etcd was restored, and " + (reason.empty() ? "the volume is being verified" : reason);
  }
  if (IsGuestHostDown(volume, topology, live_status) || !GetSuspendedHost(volume).empty())
    return fmt::format("its host {} is down", GetGuestHost(volume));
  const Attachment* status = SelectStatus(volume, live_status);
  if (status != nullptr && !status->wait_reason().empty()) return status->wait_reason();
  if (status != nullptr && status->state() == Attachment::OPENING) return "the host is opening the replicas";
  std::vector<std::string> servers;
  for (const auto& replica : volume.layout().replicas()) {
    if (IsInSync(volume.membership(), replica.replica_id())) servers.push_back(replica.server());
  }
  return fmt::format("no in-sync replica is available on {}", fmt::join(servers, " or "));
}

// Empty unless a detached volume cannot be opened.
std::string DescribeRepairWait(const pb::VolumeRecord& volume, const VolumeHealth& health) {
  const ReplicaAssessment* blocker =
      volume.owner_host().empty() ? FindAttachBlocker(volume, health) : nullptr;
  if (blocker == nullptr) return "";
  return fmt::format(
      "a rebuild or an attach needs the replica on {0}, which may have the latest writes; restore it, or run "
      "`server declare-lost {0}`",
      blocker->location->server());
}

std::string EncodeUriPath(const std::string& path) {
  std::string encoded;
  for (const unsigned char character : path) {
    const bool is_safe =
        absl::ascii_isalnum(character) || std::string_view("/-._~").find(character) != std::string::npos;
    encoded += is_safe ? std::string(1, character) : fmt::format("%{:02X}", character);
  }
  return encoded;
}

pb::admin::Endpoint DescribeEndpoint(const pb::VolumeRecord& volume, const std::string& host,
                                     const Topology& topology) {
  const pb::VolumeLayout& layout = volume.layout();
  pb::admin::Endpoint endpoint;
  endpoint.set_host(host);
  const pb::HostRegistration* registration = topology.FindHost(host);
  if (registration == nullptr) return endpoint;
  const std::string stem = fmt::format("{}/{:016x}", registration->socket_directory(), layout.volume_id());
  endpoint.set_nbd_socket_path(stem + ".nbd");
  endpoint.set_vhost_user_socket_path(stem + ".vhost");
  if (MapsDevice(volume, host)) endpoint.set_device_path(stem + ".device");
  endpoint.set_nbd_uri(
      fmt::format("nbd+unix:///{}?socket={}", layout.name(), EncodeUriPath(endpoint.nbd_socket_path())));
  return endpoint;
}

void DescribeReplica(const ReplicaAssessment& health, Replica& replica) {
  replica.set_replica_id(health.location->replica_id());
  replica.set_server(health.location->server());
  replica.set_disk(health.location->disk_index());
  replica.set_state(health.state);
  replica.set_retiring(health.location->retiring());
  replica.set_missing(health.condition == ReplicaCondition::kMissing || health.report->is_missing());
  replica.set_rolled_back(health.condition == ReplicaCondition::kRolledBack);
  replica.set_lost(health.condition == ReplicaCondition::kLost);
  replica.set_unavailable(health.condition == ReplicaCondition::kUnreachable ||
                          health.condition == ReplicaCondition::kDiskFailed);
  if (health.IsInSync()) return;  // Its report still counts the bytes of its last resync.
  replica.set_resync_remaining_bytes(health.report->resync_remaining_bytes());
  replica.set_resync_copied_bytes(health.report->resync_copied_bytes());
}

void DescribeHosts(const pb::VolumeRecord& volume, const Topology& topology, Volume& description) {
  if (volume.is_repair()) description.set_repair_host(volume.owner_host());
  if (const std::string host = GetGuestHost(volume); !host.empty())
    *description.mutable_attachment() = DescribeEndpoint(volume, host, topology);
  if (!volume.standby_host().empty()) {
    *description.mutable_standby() = DescribeEndpoint(volume, volume.standby_host(), topology);
    *description.mutable_standby_refused_process_ids() = volume.standby_refused_process_ids();
  }
}

}  // namespace

int VolumeHealth::CountServers(absl::FunctionRef<bool(const ReplicaAssessment&)> matches) const {
  absl::InlinedVector<std::string_view, kMaxReplicaCount> servers;
  for (const ReplicaAssessment& replica : replicas) {
    if (matches(replica) && std::ranges::count(servers, replica.location->server()) == 0)
      servers.push_back(replica.location->server());
  }
  return static_cast<int>(servers.size());
}

VolumeHealth AssessVolume(const pb::VolumeRecord& volume, const Topology& topology,
                          const Attachment* live_status) {
  const Attachment* status = SelectStatus(volume, live_status);
  VolumeHealth health;
  for (const auto& location : volume.layout().replicas()) {
    health.replicas.push_back(AssessReplica(volume, location, topology, status));
    health.replicas.back().is_disconnected =
        status != nullptr && status == live_status && !health.replicas.back().report->is_connected();
  }
  const bool is_controller_cut_off = !health.HasSource() && IsCompletingRequests(status);
  health.available_copy_count = health.CountServers([&](const ReplicaAssessment& replica) {
    return (is_controller_cut_off ? replica.IsInSync() : replica.IsSource()) && !replica.is_path_lost;
  });
  health.is_in_sync_set_known = IsInSyncSetKnown(volume, topology, live_status);
  health.has_damage =
      volume.unreadable().total_bytes() > 0 || volume.last_scrub().mismatch_bytes() > 0 ||
      (status != nullptr && (status->unreadable().total_bytes() > 0 || status->has_disputed()));
  if (topology.IsVerified(volume) || live_status != nullptr)
    health.state = DeriveState(health, status, GetReplicaCount(volume.layout()));
  if (IsGuestHostDown(volume, topology, live_status)) health.state = Volume::STALLED;
  health.is_settled = health.state == Volume::HEALTHY;
  if (health.is_settled && health.has_damage) health.state = Volume::DEGRADED;
  if (!GetSuspendedHost(volume).empty()) health.state = Volume::STALLED;
  for (ReplicaAssessment& replica : health.replicas)
    replica.awaits_repair = AwaitsRepair(replica, health, topology);
  return health;
}

VolumeHealth AssessQueriedVolume(const pb::VolumeRecord& volume, const Topology& topology,
                                 const Attachment* live_status) {
  VolumeHealth health = AssessVolume(volume, topology, live_status);
  if (live_status == nullptr && !IsUnwrittenSinceDetach(volume)) health.is_in_sync_set_known = false;
  return health;
}

const ReplicaAssessment* FindAttachBlocker(const pb::VolumeRecord& volume, const VolumeHealth& health) {
  if (IsUnwrittenSinceDetach(volume)) return nullptr;
  const ReplicaAssessment* blocker = nullptr;
  int fenced_count = 0;
  for (const ReplicaAssessment& replica : health.replicas) {
    if (!IsInSync(volume.membership(), replica.location->replica_id()) ||
        replica.condition == ReplicaCondition::kLost)
      continue;
    if (replica.IsReachable() || replica.is_read_only) {
      ++fenced_count;
    } else if (blocker == nullptr) {
      blocker = &replica;
    }
  }
  const bool may_skip = IsQuorumEffective(volume) && fenced_count > 0 &&
                        fenced_count + 1 == volume.membership().in_sync_replica_ids_size();
  return may_skip ? nullptr : blocker;
}

SharedVolume AddOwnerProgress(SharedVolume volume, const Attachment& live_status) {
  if (live_status.generation() < volume->generation() || live_status.state() == Attachment::OPENING ||
      SelectStatus(*volume, &live_status) == nullptr) {
    return volume;
  }
  for (const auto& report : live_status.replicas()) {
    const ReplicaId replica_id = report.replica_id();
    if (report.state() != Attachment::Replica::IN_SYNC || IsInSync(volume->membership(), replica_id))
      continue;
    const auto copy = std::make_shared<pb::VolumeRecord>(*volume);
    copy->mutable_membership()->add_in_sync_replica_ids(replica_id);
    if (FindReplica(*copy, replica_id) == nullptr)
      *copy->mutable_layout()->mutable_replicas() = live_status.assignment().layout().replicas();
    volume = copy;
  }
  return volume;
}

Volume DescribeVolume(const pb::VolumeRecord& volume, const Topology& topology,
                      const Attachment* live_status) {
  const VolumeHealth health = AssessVolume(volume, topology, live_status);
  const Attachment* status = SelectStatus(volume, live_status);
  Volume description;
  description.set_name(volume.layout().name());
  description.set_disk_serial(GetDiskSerial(volume.layout()));
  description.set_volume_id(volume.layout().volume_id());
  description.set_size_bytes(volume.layout().size_bytes());
  description.set_replica_count(GetReplicaCount(volume.layout()));
  description.set_fencing(FormatFencingMode(volume.layout().is_quorum_requested()));
  description.set_effective_fencing(FormatFencingMode(IsQuorumEffective(volume)));
  description.set_iops_limit(volume.layout().iops_limit());
  description.set_bytes_per_second_limit(volume.layout().bytes_per_second_limit());
  description.set_generation(volume.generation());
  description.set_created_unix_milliseconds(volume.created_unix_milliseconds());
  description.set_ejection_count(volume.membership().ejection_count());
  description.set_state(health.state);
  description.set_wait_reason(health.state == Volume::STALLED || !topology.IsVerified(volume)
                                  ? DescribeWait(volume, topology, live_status)
                                  : DescribeRepairWait(volume, health));
  DescribeHosts(volume, topology, description);
  DescribeCatalog(volume, description);
  for (const ReplicaAssessment& replica : health.replicas) {
    Replica& entry = *description.add_replicas();
    DescribeReplica(replica, entry);
    entry.set_unconfirmed(replica.IsInSync() && health.state == Volume::STALLED &&
                          !health.is_in_sync_set_known);
  }
  // The record of an owner that serves may not have reached etcd yet.
  const bool is_serving = live_status != nullptr && status != nullptr &&
                          status->state() != Attachment::OPENING &&
                          status->generation() >= volume.generation();
  description.set_are_other_hosts_fenced(is_serving ||
                                         (topology.IsVerified(volume) && AreOtherHostsFenced(volume)));
  description.set_is_unused(IsVolumeUnused(volume));
  description.set_is_only_damaged(health.is_settled && health.has_damage);
  if (status != nullptr) {
    description.set_ejection_count(std::max(description.ejection_count(), status->ejection_count()));
    description.set_unreconciled_bytes(status->unreconciled_bytes());
    description.set_scrub_remaining_bytes(status->scrub_remaining_bytes());
    *description.mutable_refused_process_ids() = status->refused_process_ids();
  }
  if (live_status != nullptr && live_status->has_activity())
    *description.mutable_activity() = live_status->activity();
  const Attachment& report = status != nullptr ? *status : Attachment::default_instance();
  *description.mutable_unreadable() = MergeSummaries(volume.unreadable(), report.unreadable());
  *description.mutable_mismatched() = MergeSummaries(volume.last_scrub().mismatched(), report.disputed());
  if (volume.has_last_scrub()) {
    pb::admin::ScrubReport& scrub = *description.mutable_last_scrub();
    scrub.set_unix_milliseconds(volume.last_scrub().unix_milliseconds());
    scrub.set_compared_bytes(volume.last_scrub().compared_bytes());
    scrub.set_repaired_bytes(volume.last_scrub().repaired_bytes());
    *scrub.mutable_mismatched() = volume.last_scrub().mismatched();
    *scrub.mutable_unreadable() = volume.last_scrub().unreadable();
    scrub.set_mismatch_bytes(volume.last_scrub().mismatch_bytes());
    *scrub.mutable_snapshots() = volume.last_scrub().snapshots();
  }
  return description;
}

}  // namespace sidewinder
