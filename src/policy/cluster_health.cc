#include "policy/cluster_health.h"

#include <fmt/format.h>

#include <array>
#include <numeric>

#include "base/cluster_id.h"
#include "policy/clone_parents.h"
#include "policy/etcd_restart.h"
#include "policy/failure_domains.h"
#include "policy/move_history.h"
#include "policy/outage_tracker.h"
#include "policy/owner_suspension.h"
#include "policy/placement.h"
#include "policy/restore_progress.h"
#include "policy/server_record.h"
#include "policy/snapshot_health.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

using pb::admin::ClusterStatus;
using pb::admin::HealthCheck;
using pb::admin::Server;
using pb::admin::Volume;

constexpr double kNearlyFullFraction = 0.75;
constexpr double kOvercommitWarningFraction = 0.8;
constexpr size_t kMaxExampleCount = 3;
constexpr int kMaxListedMoveCount = 1000;
constexpr uint64_t kMaxGuestWaitMicroseconds = 2'000'000;

enum Check {
  kEtcdFull,
  kVolumeStalled,
  kGuestIoDelayed,
  kDataUnreadable,
  kScrubMismatch,
  kSnapshotDamaged,
  kRevertFailed,
  kDiskFull,
  kBackingStoreFull,
  kDiskPathLost,
  kRebuildsSuspended,
  kRestoreUnverified,
  kRestoreSearchPending,
  kEtcdRestartUnconfirmed,
  kEtcdUnavailable,
  kNodesUnconfirmed,
  kForeignEtcdMember,
  kForeignNode,
  kForeignDisk,
  kVolumeDegraded,
  kThirdCopyMissing,
  kSnapshotDegraded,
  kServerDown,
  kServerStalled,
  kServerMaintenance,
  kServerUnreachable,
  kServerFlapping,
  kDiskFailed,
  kDiskBeingChecked,
  kDiskBadBlocks,
  kDiskDamaged,
  kDiskUnprotected,
  kResyncStuck,
  kReplicasShareDomain,
  kReplicaInHostDomain,
  kHostDown,
  kClientRefused,
  kReplicasOrphaned,
  kDiskNearlyFull,
  kDiskHot,
  kOvercommitHigh,
  kCheckCount
};

struct CheckDefinition {
  const char* code;
  HealthCheck::Severity severity;
  const char* subject;
  const char* action;
};

// In the order of Check, which is worst first.
constexpr std::array<CheckDefinition, kCheckCount> kChecks = {{
    {"ETCD_FULL", HealthCheck::CRITICAL,
     "etcd is over its quota, so attaches, rejoins and repairs wait, and this status may be out of date",
     "compact and defragment etcd, then run `etcdctl alarm disarm`"},
    {"VOLUME_STALLED", HealthCheck::CRITICAL, "volumes that cannot serve I/O",
     "run `volume show` to see which node each needs"},
    {"GUEST_IO_DELAYED", HealthCheck::CRITICAL, "a guest request has been waiting for over 2 s",
     "run `volume list --sort latency --limit 20` to find the volumes"},
    {"DATA_UNREADABLE", HealthCheck::CRITICAL, "volumes with sectors that no in-sync replica can read",
     "`volume show` names them; overwrite them from a backup, then run `volume scrub`"},
    {"SCRUB_MISMATCH", HealthCheck::CRITICAL, "volumes whose replicas differ in data without checksums",
     "choose a replica with `volume scrub --keep SERVER`"},
    {"SNAPSHOT_DAMAGED", HealthCheck::CRITICAL,
     "volumes with a snapshot that is unreadable, or whose copies differ",
     "take a new snapshot, delete the earlier ones, then run `volume scrub`"},
    {"REVERT_FAILED", HealthCheck::CRITICAL, "volumes that are partly reverted, and cannot be attached",
     "`volume show` gives the cause; repeat the revert, choose another snapshot, or abandon it"},
    {"DISK_FULL", HealthCheck::CRITICAL, "disks over 95% full", "move or delete volumes"},
    {"BACKING_STORE_FULL", HealthCheck::CRITICAL, "disks whose file system or thin pool is out of space",
     "free or add space there; `server show` prints the disk's path"},
    {"DISK_PATH_LOST", HealthCheck::CRITICAL, "open disks that a restart of their server would not find",
     "keep the server running until the path is restored or the replicas have moved"},
    {"REBUILDS_SUSPENDED", HealthCheck::CRITICAL,
     "rebuilds are suspended because many servers are unavailable",
     "restore the servers, or declare them lost"},
    {"RESTORE_UNVERIFIED", HealthCheck::CRITICAL, "volumes not yet verified since etcd was restored",
     "run `volume show` to see what each waits for"},
    {"RESTORE_SEARCH_PENDING", HealthCheck::CRITICAL,
     "servers not yet searched for volumes since etcd was restored, so none can be created",
     "start every server, or declare it lost"},
    {"ETCD_RESTART_UNCONFIRMED", HealthCheck::WARNING,
     "creations or attaches wait, because a server has not answered since etcd restarted",
     "start the server, or run `controller confirm-etcd` if etcd's data was not replaced by a copy"},
    {"ETCD_UNAVAILABLE", HealthCheck::WARNING, "etcd does not answer, so attaches, rejoins and repairs wait",
     "restore a majority of the etcd members"},
    {"NODES_UNCONFIRMED", HealthCheck::WARNING,
     "nodes whose controller has stopped or paused, so that this status may be out of date",
     "wait up to 10 s, until each has reached a controller or counts as down"},
    {"FOREIGN_ETCD_MEMBER", HealthCheck::WARNING, "etcd endpoints of another cluster, which are not used",
     "add the member to this cluster's etcd again, or correct etcd_endpoints"},
    {"FOREIGN_NODE", HealthCheck::WARNING, "nodes of another cluster, which are refused",
     "correct `controllers` on those nodes; if etcd has lost its data, run `controller declare-restore`"},
    {"FOREIGN_DISK", HealthCheck::WARNING, "disks of another cluster, which are not used",
     "return the disk to its cluster, or erase it"},
    {"VOLUME_DEGRADED", HealthCheck::WARNING, "volumes with one in-sync replica",
     "restore the server, or wait for the resync or rebuild; `volume show` says if that cannot start"},
    {"THIRD_COPY_MISSING", HealthCheck::WARNING, "volumes with two in-sync replicas that should have three",
     "restore the server, or wait for the resync or rebuild, which needs a third failure domain"},
    {"SNAPSHOT_DEGRADED", HealthCheck::WARNING, "volumes with a snapshot that lacks a copy",
     "restore the server, or wait for the copy; `snapshot show` says if that cannot start"},
    {"SERVER_DOWN", HealthCheck::WARNING, "servers down", "start the server, or declare it lost"},
    {"SERVER_STALLED", HealthCheck::WARNING, "servers with a stalled disk",
     "check the disks and their controller"},
    {"SERVER_MAINTENANCE", HealthCheck::WARNING, "servers in maintenance, whose outage starts no rebuild",
     "`server show` prints when it expires; end it sooner with `server maintenance --end`"},
    {"SERVER_UNREACHABLE", HealthCheck::WARNING, "servers whose data port hosts cannot reach",
     "check `data_advertise_address` and the network; new replicas avoid the server"},
    {"SERVER_FLAPPING", HealthCheck::WARNING, "servers with a disk that keeps becoming unavailable",
     "check the disks, their controller and the network; automatic moves empty these disks"},
    {"DISK_FAILED", HealthCheck::WARNING, "failed disks", "replace the disk"},
    {"DISK_BEING_CHECKED", HealthCheck::WARNING, "new disks that are read in full before they are formatted",
     "wait; the server's log shows the progress"},
    {"DISK_BAD_BLOCKS", HealthCheck::WARNING, "disks with remapped bad blocks", "drain and replace the disk"},
    {"DISK_DAMAGED", HealthCheck::WARNING, "disks with unreadable blocks or lost writes",
     "wait for the automatic scrub; drain the disk if this recurs"},
    {"DISK_UNPROTECTED", HealthCheck::WARNING, "disks with no room for checksums", "move or delete volumes"},
    {"RESYNC_STUCK", HealthCheck::WARNING, "volumes whose resync makes no progress",
     "the replica is replaced after rebuild_delay if another server has room"},
    {"REPLICAS_SHARE_DOMAIN", HealthCheck::WARNING, "volumes with two replicas in one failure domain",
     "wait for automatic moves, which need a disk with room in another domain"},
    {"REPLICA_IN_HOST_DOMAIN", HealthCheck::WARNING,
     "volumes with a replica in their host's failure domain, whose outage would block a takeover",
     "wait for automatic moves, which need a disk with room in another domain"},
    {"HOST_DOWN", HealthCheck::WARNING, "hosts down with volumes attached",
     "start the host, or attach its volumes elsewhere with --takeover"},
    {"CLIENT_REFUSED", HealthCheck::WARNING,
     "volumes whose host refuses a VM, because another guest may have written since it connected",
     "stop or restart the process that `volume show` names"},
    {"REPLICAS_ORPHANED", HealthCheck::WARNING, "servers with replicas that belong to no volume",
     "list them with `server show`, and free their space with `server delete-orphans`"},
    {"DISK_NEARLY_FULL", HealthCheck::WARNING, "disks over 75% full", "add disks, or move volumes"},
    {"DISK_HOT", HealthCheck::WARNING, "disks that have been overloaded for over 10 s",
     "wait for automatic moves, or limit the volumes that `volume list --sort iops` shows"},
    {"OVERCOMMIT_HIGH", HealthCheck::WARNING, "provisioned space is over 80% of the overcommit limit",
     "add disks, delete volumes, or raise overcommit_ratio"},
}};

class Findings {
 public:
  // `name` is empty for a finding about the whole cluster.
  void AddIf(bool has_failed, Check check, const std::string& name = "") {
    if (!has_failed) return;
    if (++counts_[check] <= kMaxExampleCount && !name.empty()) examples_[check].push_back(name);
  }

  bool HasFailed(Check check) const { return counts_[check] > 0; }

  void WriteChecks(ClusterStatus& status) const {
    for (int index = 0; index < kCheckCount; ++index) {
      if (counts_[index] == 0) continue;
      HealthCheck& check = *status.add_checks();
      check.set_code(kChecks[index].code);
      check.set_severity(kChecks[index].severity);
      check.set_action(kChecks[index].action);
      check.set_message(kChecks[index].subject);
      if (!examples_[index].empty()) {
        *check.mutable_message() +=
            fmt::format(": {} ({}{})", counts_[index], fmt::join(examples_[index], ", "),
                        counts_[index] > kMaxExampleCount ? ", ..." : "");
      }
      status.set_health(std::max(status.health(), check.severity()));
    }
  }

 private:
  std::array<size_t, kCheckCount> counts_{};
  std::array<std::vector<std::string>, kCheckCount> examples_;
};

Server DescribeReport(const pb::ServerRecord& server, const Topology& topology,
                      const pb::ServerReport& report, bool is_up) {
  const pb::ServerRegistration& registration = server.registration();
  const bool is_stalled =
      std::ranges::count(report.disks(), pb::DiskReport::STALLED, &pb::DiskReport::state) > 0;
  Server description;
  description.set_name(registration.name());
  description.set_state(!is_up ? Server::DOWN : is_stalled ? Server::STALLED : Server::UP);
  description.set_failure_domain(GetFailureDomain(server));
  description.set_control_address(registration.control_address());
  description.set_data_address(registration.data_address());
  description.set_bandwidth_bytes_per_second(report.bandwidth_bytes_per_second());
  description.set_background_fraction(report.background_fraction());
  description.set_guest_bytes_total(report.guest_bytes_total());
  description.set_resync_bytes_total(report.resync_bytes_total());
  description.set_provisioned_bytes(topology.GetServerProvisioning(registration.name()).bytes);
  description.set_replica_count(topology.GetServerProvisioning(registration.name()).replica_count);
  description.set_draining(server.draining());
  description.set_lost(server.lost());
  description.set_maintenance_end_unix_milliseconds(server.maintenance().end_unix_milliseconds());
  description.set_unreachable_from_hosts(server.is_unreachable_from_hosts());
  description.set_version(registration.version());
  description.set_start_unix_microseconds(registration.start_unix_microseconds());
  *description.mutable_orphaned_replicas() = server.orphaned_replicas();
  for (const auto& disk_report : report.disks()) {
    pb::admin::Disk& disk = *description.add_disks();
    *disk.mutable_report() = disk_report;
    const pb::DiskReport* last_mounted =
        disk_report.disk_id() == 0 ? FindLastMountedDisk(disk_report, report, server.report()) : nullptr;
    const DiskId disk_id = (last_mounted != nullptr ? *last_mounted : disk_report).disk_id();
    const uint64_t snapshot_bytes = disk_report.snapshots().snapshot_bytes();
    disk.set_provisioned_bytes(topology.GetDiskProvisioning(disk_id).bytes + snapshot_bytes);
    description.set_provisioned_bytes(description.provisioned_bytes() + snapshot_bytes);
    disk.set_replica_count(topology.GetDiskProvisioning(disk_id).replica_count);
    disk.set_draining(IsDiskDraining(server, disk_id));
    disk.set_flapping(ContainsId(server.flapping_disk_ids(), disk_id));
    description.set_capacity_bytes(description.capacity_bytes() + disk_report.capacity_bytes());
    description.set_allocated_bytes(description.allocated_bytes() + disk_report.allocated_bytes());
  }
  return description;
}

void CountServer(const Server& server, ClusterStatus& status, Findings& findings) {
  const bool is_down = server.state() == Server::DOWN;
  status.set_up_server_count(status.up_server_count() + (server.state() == Server::UP));
  status.set_stalled_server_count(status.stalled_server_count() + (server.state() == Server::STALLED));
  status.set_down_server_count(status.down_server_count() + is_down);
  status.set_disk_count(status.disk_count() + server.disks_size());
  if (server.lost() && is_down) return;
  status.set_capacity_bytes(status.capacity_bytes() + server.capacity_bytes());
  status.set_allocated_bytes(status.allocated_bytes() + server.allocated_bytes());
  status.set_provisioned_bytes(status.provisioned_bytes() + server.provisioned_bytes());
  findings.AddIf(is_down, kServerDown, server.name());
  findings.AddIf(server.maintenance_end_unix_milliseconds() != 0, kServerMaintenance, server.name());
  findings.AddIf(!server.orphaned_replicas().empty(), kReplicasOrphaned, server.name());
  findings.AddIf(server.state() == Server::STALLED, kServerStalled, server.name());
  findings.AddIf(server.unreachable_from_hosts(), kServerUnreachable, server.name());
  findings.AddIf(std::ranges::any_of(server.disks(), &pb::admin::Disk::flapping), kServerFlapping,
                 server.name());
  for (const auto& disk : server.disks()) {
    const pb::DiskReport& report = disk.report();
    const std::string name = fmt::format("{} disk {}", server.name(), report.index());
    const bool has_failed = report.state() == pb::DiskReport::FAILED && !report.is_being_checked();
    status.set_up_disk_count(status.up_disk_count() + (!is_down && report.state() == pb::DiskReport::UP));
    status.set_snapshot_bytes(status.snapshot_bytes() + report.snapshots().snapshot_bytes());
    status.set_failed_disk_count(status.failed_disk_count() + has_failed);
    findings.AddIf(report.is_path_lost() && !is_down, kDiskPathLost, name);
    findings.AddIf(report.is_being_checked(), kDiskBeingChecked, name);
    findings.AddIf(!is_down && IsDiskHot(report), kDiskHot, name);
    findings.AddIf(report.remapped_block_count() > 0, kDiskBadBlocks, name);
    findings.AddIf(!report.damaged_replica_ids().empty(), kDiskDamaged, name);
    findings.AddIf(report.lacks_checksum_space(), kDiskUnprotected, name);
    findings.AddIf(report.is_foreign(), kForeignDisk, name);
    findings.AddIf(has_failed && !report.is_foreign(),
                   report.is_out_of_space() ? kBackingStoreFull : kDiskFailed, name);
    findings.AddIf(report.allocated_bytes() > kNearlyFullFraction * report.capacity_bytes(), kDiskNearlyFull,
                   name);
    findings.AddIf(report.allocated_bytes() > kFullDiskFraction * report.capacity_bytes(), kDiskFull, name);
  }
}

void FindDomainConflicts(const FleetSnapshot& fleet, Findings& findings) {
  const DomainConflictFinder finder(fleet.topology);
  if (!finder.MayFindConflicts()) return;
  for (const SharedVolume& volume : fleet.volumes) {
    const auto has_replica = [&](auto has_conflict) {
      return std::ranges::any_of(volume->layout().replicas(), [&](const auto& replica) {
        return (finder.*has_conflict)(*volume, replica);
      });
    };
    const std::string& name = volume->layout().name();
    findings.AddIf(has_replica(&DomainConflictFinder::SharesPeerDomain), kReplicasShareDomain, name);
    findings.AddIf(has_replica(&DomainConflictFinder::SharesOwnerDomain), kReplicaInHostDomain, name);
  }
}

void CountSnapshots(const FleetSnapshot& fleet, ClusterStatus& status, Findings& findings) {
  for (const SharedVolume& volume : fleet.volumes) {
    if (IsCopyVolume(*volume)) continue;
    const pb::SnapshotCatalog& catalog = volume->catalog();
    const int degraded_count = CountDegradedSnapshots(*volume, fleet.topology);
    status.set_snapshot_count(status.snapshot_count() +
                              std::ranges::count_if(catalog.snapshots(), IsSnapshotVisible));
    status.set_degraded_snapshot_count(status.degraded_snapshot_count() + degraded_count);
    findings.AddIf(degraded_count > 0, kSnapshotDegraded, volume->layout().name());
    const pb::SnapshotScrubResult& scrub = volume->last_scrub().snapshots();
    findings.AddIf(UsesSnapshots(*volume) && scrub.mismatch_bytes() + scrub.unreadable_bytes() > 0,
                   kSnapshotDamaged, volume->layout().name());
    findings.AddIf(!catalog.revert_error().empty(), kRevertFailed, volume->layout().name());
  }
}

// True if a move has ended in the stored set, and the owner's stored status is still from before that. Each
// then denies one replica, although the volume has all its copies.
bool IsStatusBehindMove(const pb::VolumeRecord& volume, const VolumeHealth& health) {
  const auto is_member = [&](const ReplicaAssessment& replica) {
    return IsInSync(volume.membership(), replica.location->replica_id());
  };
  const auto has_just_retired = [&](const ReplicaAssessment& replica) {
    return replica.location->retiring() && !is_member(replica) &&
           replica.report->state() == pb::AttachmentStatus::Replica::IN_SYNC;
  };
  const auto is_working_member = [&](const ReplicaAssessment& replica) {
    return is_member(replica) && replica.IsReachable() && !replica.is_path_lost;
  };
  return std::ranges::any_of(health.replicas, has_just_retired) &&
         health.CountServers(is_working_member) >= GetReplicaCount(volume.layout());
}

void CountVolumes(const FleetSnapshot& fleet, ClusterStatus& status, Findings& findings) {
  std::array<uint32_t, Volume::State_ARRAYSIZE> state_counts{};
  for (const SharedVolume& volume : fleet.volumes) {
    const VolumeHealth health = AssessVolume(*volume, fleet.topology);
    const std::string& name = volume->layout().name();
    if (!IsHiddenVolume(*volume)) ++state_counts[health.state];
    const bool is_attached = !GetGuestHost(*volume).empty() && !IsHiddenVolume(*volume);
    status.set_attached_volume_count(status.attached_volume_count() + is_attached);
    status.set_moving_volume_count(status.moving_volume_count() + HasRetiringReplica(*volume));
    status.set_damaged_volume_count(status.damaged_volume_count() +
                                    (health.is_settled && health.has_damage && !IsHiddenVolume(*volume)));
    for (const ReplicaAssessment& replica : health.replicas) {
      if (replica.location->retiring()) continue;
      status.set_resync_remaining_bytes(status.resync_remaining_bytes() +
                                        replica.report->resync_remaining_bytes());
    }
    for (pb::admin::Move& move : ListActiveMoves(*volume, health, fleet.topology)) {
      if (status.moves_size() < kMaxListedMoveCount) *status.add_moves() = std::move(move);
    }
    findings.AddIf(health.state == Volume::STALLED, kVolumeStalled, name);
    const auto has_copy_count = [&](int copy_count) {
      if (IsStatusBehindMove(*volume, health)) return false;
      return (health.available_copy_count == copy_count && health.state != Volume::STALLED) ||
             health.CountServers(std::mem_fn(&ReplicaAssessment::IsInSync)) == copy_count;
    };
    const bool needs_three = GetReplicaCount(volume->layout()) == 3;
    status.set_three_replica_volume_count(status.three_replica_volume_count() + needs_three);
    findings.AddIf(has_copy_count(1), kVolumeDegraded, name);
    findings.AddIf(needs_three && has_copy_count(2) && !has_copy_count(1), kThirdCopyMissing, name);
    findings.AddIf(volume->unreadable().total_bytes() > 0, kDataUnreadable, name);
    findings.AddIf(std::ranges::any_of(health.replicas, &ReplicaAssessment::IsStuck), kResyncStuck, name);
    findings.AddIf(volume->status().has_disputed() || volume->last_scrub().mismatch_bytes() > 0,
                   kScrubMismatch, name);
    findings.AddIf(!volume->status().refused_process_ids().empty() ||
                       (!volume->standby_host().empty() && !volume->standby_refused_process_ids().empty()),
                   kClientRefused, name);
    findings.AddIf(!fleet.topology.IsVerified(*volume), kRestoreUnverified, name);
    findings.AddIf(DependsOnRestart(*volume, fleet.topology), kEtcdRestartUnconfirmed, name);
  }
  status.set_volume_count(std::reduce(state_counts.begin(), state_counts.end()));
  status.set_healthy_volume_count(state_counts[Volume::HEALTHY]);
  status.set_degraded_volume_count(state_counts[Volume::DEGRADED]);
  status.set_resyncing_volume_count(state_counts[Volume::RESYNCING]);
  status.set_stalled_volume_count(state_counts[Volume::STALLED]);
}

}  // namespace

Server DescribeServer(const pb::ServerRecord& server, const Topology& topology) {
  return DescribeReport(server, topology, server.report(), topology.IsServerUp(server.registration().name()));
}

Server DescribeServer(const pb::ServerRecord& server, const Topology& topology,
                      const pb::ServerReport& live_report) {
  Server description = DescribeReport(server, topology, live_report, /*is_up=*/true);
  description.set_refreshed(true);
  return description;
}

ClusterStatus SummarizeFleet(const FleetSnapshot& fleet, const ControlPolicy& policy,
                             const ControllerObservations& observations) {
  const Topology& topology = fleet.topology;
  ClusterStatus status;
  Findings findings;
  status.set_server_count(topology.servers.size());
  status.set_automatic_moves_paused(topology.cluster.are_automatic_moves_paused());
  status.set_host_count(topology.hosts.size());
  for (const auto& [name, server] : topology.servers)
    CountServer(DescribeServer(*server, topology), status, findings);
  for (const std::string& name : topology.ListUnregisteredServers()) findings.AddIf(true, kServerDown, name);
  for (const auto& [name, host] : topology.hosts) {
    status.set_up_host_count(status.up_host_count() + topology.IsHostUp(name));
    findings.AddIf(!topology.IsHostUp(name) && topology.GetHostVolumeCount(name) > 0, kHostDown, name);
  }
  CountVolumes(fleet, status, findings);
  CountSnapshots(fleet, status, findings);
  FindDomainConflicts(fleet, findings);
  const std::vector<std::string> unsearched_servers = ListUnsearchedServers(topology);
  status.set_is_search_pending(IsSearchPending(topology));
  for (const std::string& name : unsearched_servers) findings.AddIf(true, kRestoreSearchPending, name);
  findings.AddIf(status.is_search_pending() && unsearched_servers.empty(), kRestoreSearchPending);
  findings.AddIf(!findings.HasFailed(kEtcdRestartUnconfirmed) && !CheckNamesCurrent(topology).ok(),
                 kEtcdRestartUnconfirmed);
  findings.AddIf(AreRebuildsSuspended(topology, policy), kRebuildsSuspended);
  status.set_overcommit_ratio(policy.overcommit_ratio);
  const double provisioning_limit = policy.overcommit_ratio * status.capacity_bytes();
  findings.AddIf(status.provisioned_bytes() > kOvercommitWarningFraction * provisioning_limit,
                 kOvercommitHigh);
  findings.AddIf(!observations.etcd_status.ok(),
                 absl::IsResourceExhausted(observations.etcd_status) ? kEtcdFull : kEtcdUnavailable);
  findings.AddIf(observations.traffic.oldest_wait_microseconds() > kMaxGuestWaitMicroseconds,
                 kGuestIoDelayed);
  for (const std::string& member : observations.foreign_etcd_members)
    findings.AddIf(true, kForeignEtcdMember, member);
  for (const std::string& node : observations.unconfirmed_nodes)
    findings.AddIf(true, kNodesUnconfirmed, node);
  for (const std::string& node : observations.foreign_nodes) findings.AddIf(true, kForeignNode, node);
  if (topology.cluster.cluster_id() != 0)
    status.set_cluster_id(FormatClusterId(topology.cluster.cluster_id()));
  *status.mutable_traffic() = observations.traffic;
  findings.WriteChecks(status);
  return status;
}

}  // namespace sidewinder
