#include "controller/operations/volume_creation.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "base/units.h"
#include "controller/fleet_view.h"
#include "controller/operations/assignment_delivery.h"
#include "controller/operations/fencing_operations.h"
#include "controller/operations/repair_execution.h"
#include "controller/operations/replica_count_operations.h"
#include "controller/operations/request_history.h"
#include "policy/clone_parents.h"
#include "policy/etcd_restart.h"
#include "policy/replica_count.h"
#include "policy/replica_loss.h"
#include "policy/salvage.h"
#include "policy/serial_assignment.h"
#include "policy/server_record.h"
#include "policy/snapshot_catalog.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

namespace admin = pb::admin;

constexpr size_t kMaxFailedServerCount = 3;

absl::Status MakeExistsError(const std::string& name) {
  return absl::AlreadyExistsError(fmt::format("volume {} already exists", name));
}

// After a restore of etcd, only such a label tells the volume from the remains of a failed creation.
absl::Status LabelCommittedVolume(const ControllerContext& context, const pb::VolumeRecord& volume) {
  const auto& replicas = volume.layout().replicas();
  if (volume.generation() != 0 ||
      (context.cache.FindVolumeById(volume.layout().volume_id()) &&
       !WriteLabels(context, {volume.layout(), {replicas.begin(), replicas.end()}}).empty()))
    return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("volume {} exists, but none of its servers has stored that", volume.layout().name()));
}

// After a restart, etcd's data may be an old copy that lacks a volume, until the nodes have reported.
// Returns Unavailable if too few have.
absl::Status WaitForRestoreDetection(const ControllerContext& context) {
  constexpr Duration kAuditTimeout = 6s;
  const MonotonicTime deadline = GetMonotonicTime() + context.policy.startup_delay + kAuditTimeout;
  for (;; SleepFor(50ms)) {
    const bool is_starting = !context.restore_detector.CheckStartupDelay(/*create_revision=*/0).ok();
    absl::Status status = context.cache.ReadIndex([&](const FleetIndex& index) {
      return is_starting && index.topology().cluster.has_unconfirmed_restart()
                 ? absl::UnavailableError("the controller waits for the nodes' heartbeats")
                 : CheckNamesCurrent(index.topology());
    });
    if (status.ok() || GetMonotonicTime() >= deadline) return status;
  }
}

void DiscardReplicas(const ControllerContext& context, const pb::VolumeLayout& layout) {
  for (const auto& replica : layout.replicas()) DiscardReplica(context, layout.volume_id(), replica);
}

absl::StatusOr<int> GetRequestedReplicaCount(const admin::CreateVolumeRequest& request) {
  const std::set<std::string> servers(request.servers().begin(), request.servers().end());
  const uint32_t implied_count = servers.empty() ? kDefaultReplicaCount : request.servers_size();
  const uint32_t replica_count = request.replica_count() != 0 ? request.replica_count() : implied_count;
  if (request.replica_count() != 0) SW_RETURN_IF_ERROR(ValidateReplicaCount(replica_count));
  if (servers.empty() || (servers.size() == implied_count && implied_count == replica_count &&
                          ValidateReplicaCount(replica_count).ok()))
    return replica_count;
  return absl::InvalidArgumentError(fmt::format(
      "servers={} must name {} different servers", fmt::join(request.servers(), ","),
      request.replica_count() != 0 ? fmt::format("replica_count={}", replica_count) : "three or two"));
}

// A server may have failed since its last heartbeat, so automatic placement tries others.
absl::StatusOr<pb::VolumeLayout> CreateReplicas(const ControllerContext& context,
                                                const admin::CreateVolumeRequest& request, int replica_count,
                                                bool is_quorum, std::vector<Reservation>& reservations) {
  std::vector<std::string> failed_servers;
  while (true) {
    std::vector placements(replica_count, PlacementRequest{.size_bytes = request.size_bytes(),
                                                           .excluded_servers = failed_servers,
                                                           .uses_quorum = is_quorum});
    for (int index = 0; index < request.servers_size(); ++index)
      placements[index].required_server = request.servers(index);
    pb::VolumeLayout layout = MakeEmptyLayout(request.name(), request.size_bytes(), replica_count);
    SetExplicitDiskSerial(layout, request.disk_serial());
    layout.set_is_quorum_requested(is_quorum);
    reservations.clear();
    SW_ASSIGN_OR_RETURN(reservations, context.reserver.ReserveReplicas(layout.volume_id(), placements));
    for (const Reservation& reservation : reservations) *layout.add_replicas() = reservation->location;
    absl::Status status;
    for (const auto& replica : layout.replicas()) {
      status = context.nodes.CreateReplica(layout, replica);
      if (status.ok()) continue;
      failed_servers.push_back(replica.server());
      break;
    }
    if (status.ok()) return layout;
    DiscardReplicas(context, layout);
    if (!request.servers().empty() || failed_servers.size() == kMaxFailedServerCount) return status;
  }
}

// Returns what the servers that are up hold of `volume` on working disks.
absl::StatusOr<std::map<ReplicaId, pb::StoredReplica>> ListVolumeReplicas(const ControllerContext& context,
                                                                          const pb::VolumeRecord& volume,
                                                                          const Topology& topology) {
  std::map<ReplicaId, pb::StoredReplica> listing;
  for (const pb::ReplicaLocation* replica : ListStoredReplicas(volume)) {
    if (!topology.IsServerUp(replica->server())) continue;
    SW_ASSIGN_OR_RETURN(const ServerInventory inventory, context.nodes.ListReplicas(replica->server()));
    const pb::DiskReport* disk = FindDiskById(inventory.report, replica->disk_id());
    if (disk == nullptr || disk->state() != pb::DiskReport::UP) continue;
    for (const pb::StoredReplica& stored : inventory.replicas.replicas()) {
      if (stored.replica_id() == replica->replica_id() && stored.volume_id() == volume.layout().volume_id())
        listing[stored.replica_id()] = stored;
    }
  }
  return listing;
}

absl::StatusOr<SalvageSource> FindSalvageSource(const ControllerContext& context,
                                                const admin::SalvageVolumeRequest& request) {
  SW_ASSIGN_OR_RETURN(const pb::VolumeRecord volume, context.store.ReadVolume(request.name()));
  const FleetView view(context);
  Topology topology = context.cache.CopyTopology();
  view.ProbeServers(topology);
  if (request.from_lost_replica()) {
    SW_ASSIGN_OR_RETURN(const auto listing, ListVolumeReplicas(context, volume, topology));
    return ChooseLostSalvageSource(volume, listing);
  }
  const auto live_volumes = view.QueryOwners({std::make_shared<pb::VolumeRecord>(volume)}, topology);
  SW_ASSIGN_OR_RETURN(const auto listing, ListVolumeReplicas(context, volume, topology));
  return ChooseSalvageSource(volume, AssessVolume(volume, topology, live_volumes.front().status.get()),
                             listing);
}

// If another replica has returned, it may be a better source, or a resync may have changed this one.
absl::Status CheckSalvageSourceUnchanged(const ControllerContext& context,
                                         const admin::SalvageVolumeRequest& request,
                                         const SalvageSource& source) {
  SW_ASSIGN_OR_RETURN(const SalvageSource current, FindSalvageSource(context, request));
  if (current.location.replica_id() == source.location.replica_id() &&
      GetVersion(current.record) == GetVersion(source.record))
    return absl::OkStatus();
  return absl::AbortedError(
      fmt::format("the replicas of volume {} changed during the copy; repeat the command", request.name()));
}

bool MayHaveUnreadableSectors(const ControllerContext& context, const pb::ReplicaLocation& replica) {
  const absl::StatusOr<pb::ServerReport> report = context.nodes.GetServerReport(replica.server(), {});
  const pb::DiskReport* disk = report.ok() ? FindDiskById(*report, replica.disk_id()) : nullptr;
  return disk == nullptr || !disk->tracks_damage() ||
         std::ranges::count(disk->damage_summaries(), replica.replica_id(), &pb::DamageSummary::replica_id) >
             0;
}

// The new volume starts with one replica, on the disk of the source. The leader adds the others.
absl::StatusOr<pb::VolumeRecord> CopyStaleReplica(const ControllerContext& context,
                                                  const admin::SalvageVolumeRequest& request,
                                                  const SalvageSource& source) {
  SW_ASSIGN_OR_RETURN(const pb::VolumeRecord original, context.store.ReadVolume(request.name()));
  pb::VolumeLayout layout =
      MakeEmptyLayout(request.new_name(), original.layout().size_bytes(), GetReplicaCount(original.layout()));
  layout.set_is_quorum_requested(original.layout().is_quorum_requested());
  pb::ReplicaLocation& target = *layout.add_replicas() = source.location;
  target.set_replica_id(GenerateId(GetThreadRandom()));
  target.clear_retiring();
  target.clear_is_replaced_for_outage();
  SW_ASSIGN_OR_RETURN(const Reservation reservation,
                      context.reserver.ReserveLocation(layout, target, source.location));
  absl::Status status = context.nodes.CreateReplica(layout, target);
  if (status.ok()) status = context.nodes.CopyReplica(source.location.replica_id(), target);
  if (status.ok()) status = CheckSalvageSourceUnchanged(context, request, source);
  if (!status.ok()) {
    DiscardReplicas(context, layout);
    return status;
  }
  return CommitVolume(context, layout, request.request_id(),
                      {.kind = "volume_salvaged",
                       .volume = request.name(),
                       .server = source.location.server(),
                       .detail = "into " + request.new_name(),
                       .actor = context.actor},
                      /*has_data=*/true);
}

}  // namespace

absl::StatusOr<std::optional<pb::VolumeRecord>> FindCreatedVolume(const ControllerContext& context,
                                                                  const std::string& name,
                                                                  uint64_t request_id) {
  SW_RETURN_IF_ERROR(CheckNotCopyVolume(name));
  SW_RETURN_IF_ERROR(context.cache.CheckReady());
  // Runs first, since the record of a restore ends the wait, and then fails the read.
  const absl::Status name_status = WaitForRestoreDetection(context);
  const absl::StatusOr<pb::VolumeRecord> volume = context.store.ReadVolume(name);
  if (absl::IsNotFound(volume.status())) {
    SW_RETURN_IF_ERROR(name_status);
    return std::nullopt;
  }
  SW_RETURN_IF_ERROR(volume.status());
  if (!WasRequestApplied(*volume, request_id)) return MakeExistsError(name);
  SW_RETURN_IF_ERROR(LabelCommittedVolume(context, *volume));
  return std::optional(*volume);
}

pb::VolumeLayout MakeEmptyLayout(const std::string& name, uint64_t size_bytes, int replica_count) {
  pb::VolumeLayout layout;
  layout.set_volume_id(GenerateId(GetThreadRandom()));
  layout.set_name(name);
  layout.set_size_bytes(size_bytes);
  SetReplicaCount(layout, replica_count);
  InitializeDiskSerial(layout);
  return layout;
}

absl::StatusOr<pb::VolumeRecord> CommitVolume(const ControllerContext& context,
                                              const pb::VolumeLayout& layout, uint64_t request_id,
                                              const EventFields& event, bool has_data,
                                              SnapshotId origin_snapshot_id) {
  bool is_repeated = false;  // Then the cache may lack a deletion.
  const auto stored = context.store.UpdateValue(MakeVolumeKey(layout.name()), [&](Transaction& transaction) {
    if (transaction.value.has_volume()) {
      const pb::VolumeRecord& existing = transaction.value.volume();
      const bool is_own =
          existing.layout().volume_id() == layout.volume_id() || WasRequestApplied(existing, request_id);
      return is_own ? absl::OkStatus() : MakeExistsError(layout.name());
    }
    pb::VolumeRecord& volume = *transaction.value.mutable_volume() =
        MakeVolumeRecord(layout, GetUnixMilliseconds());
    volume.set_restore_id(context.cache.GetRestoreId());
    volume.set_origin_snapshot_id(origin_snapshot_id);
    if (has_data) volume.set_unused_assignment_sequence(1);
    if (std::exchange(is_repeated, true)) context.cache.SynchronizeWithEtcd();
    SW_RETURN_IF_ERROR(FollowDeletions(context, request_id, transaction));
    RememberRequest(volume, request_id);
    transaction.events.push_back(MakeEvent(event));
    return absl::OkStatus();
  });
  if (stored.ok() ? stored->volume().layout().volume_id() != layout.volume_id()
                  : !IsOutcomeUnknown(stored.status())) {
    DiscardReplicas(context, layout);
  }
  SW_RETURN_IF_ERROR(stored.status());
  SW_RETURN_IF_ERROR(LabelCommittedVolume(context, stored->volume()));
  return stored->volume();
}

absl::StatusOr<admin::Volume> CreateVolume(const ControllerContext& context,
                                           const admin::CreateVolumeRequest& request) {
  SW_RETURN_IF_ERROR(ValidateVolumeSize(request.size_bytes()));
  if (!request.disk_serial().empty()) SW_RETURN_IF_ERROR(ValidateDiskSerial(request.disk_serial()));
  SW_ASSIGN_OR_RETURN(const int replica_count, GetRequestedReplicaCount(request));
  SW_ASSIGN_OR_RETURN(auto volume, FindCreatedVolume(context, request.name(), request.request_id()));
  if (!volume) {
    SW_RETURN_IF_ERROR(CheckControllersSupportCount(context, replica_count));
    SW_ASSIGN_OR_RETURN(const bool is_quorum,
                        ResolveFencingMode(context, request.fencing(), context.policy.is_quorum_default));
    std::vector<Reservation> reservations;
    SW_ASSIGN_OR_RETURN(const pb::VolumeLayout layout,
                        CreateReplicas(context, request, replica_count, is_quorum, reservations));
    std::vector<std::string> servers;
    for (const pb::ReplicaLocation& replica : layout.replicas()) servers.push_back(replica.server());
    const std::string detail =
        fmt::format("{} on {}", FormatSize(layout.size_bytes()), fmt::join(servers, " and "));
    const EventFields event{
        .kind = "volume_created", .volume = request.name(), .detail = detail, .actor = context.actor};
    SW_ASSIGN_OR_RETURN(volume, CommitVolume(context, layout, request.request_id(), event));
  }
  return DescribeUpdatedVolume(context, *volume);
}

absl::StatusOr<admin::SalvageVolumeReply> SalvageVolume(const ControllerContext& context,
                                                        const admin::SalvageVolumeRequest& request) {
  admin::SalvageVolumeReply reply;
  reply.set_warning(fmt::format(
      "{} may lack any write made to {} since the replica was last in sync (see its replica_ejected "
      "event), and an interrupted resync leaves old and new blocks mixed, so check its file systems",
      request.new_name(), request.name()));
  SW_ASSIGN_OR_RETURN(auto volume, FindCreatedVolume(context, request.new_name(), request.request_id()));
  if (!volume) {
    SW_ASSIGN_OR_RETURN(const SalvageSource source, FindSalvageSource(context, request));
    *reply.mutable_warning() += fmt::format("; the source is the replica on {}", source.location.server());
    if (!source.unlisted_servers.empty()) {
      *reply.mutable_warning() += fmt::format("; a later copy may be on {}, so keep {} while that can return",
                                              fmt::join(source.unlisted_servers, " or "), request.name());
    }
    if (!source.consistent_servers.empty()) {
      *reply.mutable_warning() += fmt::format("; an earlier copy that no resync has changed is on {}",
                                              fmt::join(source.consistent_servers, " and "));
    }
    SW_ASSIGN_OR_RETURN(const pb::VolumeRecord original, context.store.ReadVolume(request.name()));
    if (UsesSnapshots(original))
      *reply.mutable_warning() +=
          fmt::format("; the snapshots stay with {}, and are not copied", request.name());
    if (IsBeingReverted(original)) *reply.mutable_warning() += "; it may be partly reverted";
    if (!request.allow_data_loss())
      return absl::FailedPreconditionError(reply.warning() + "; use --allow-data-loss to proceed");
    SW_ASSIGN_OR_RETURN(volume, CopyStaleReplica(context, request, source));
  }
  if (MayHaveUnreadableSectors(context, volume->layout().replicas(0))) {
    *reply.mutable_warning() +=
        fmt::format("; {0} may have unreadable sectors, so keep {1} until `volume scrub {0}` has listed them",
                    request.new_name(), request.name());
  }
  *reply.mutable_volume() = DescribeUpdatedVolume(context, *volume);
  return reply;
}

}  // namespace sidewinder
