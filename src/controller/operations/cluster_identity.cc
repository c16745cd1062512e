#include "controller/operations/cluster_identity.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "policy/restore_progress.h"

namespace sidewinder {
namespace {

// Has no effect if etcd has an id, so that of several controllers the first one wins.
absl::Status StoreClusterId(const ControllerContext& context, ClusterId cluster_id, const char* event_kind) {
  const auto store = [&](Transaction& transaction) {
    if (transaction.value.cluster().cluster_id() != 0) return absl::OkStatus();
    transaction.value.mutable_cluster()->set_cluster_id(cluster_id);
    transaction.events.push_back(
        MakeEvent({.kind = event_kind, .detail = "cluster_id=" + FormatClusterId(cluster_id)}));
    return absl::OkStatus();
  };
  SW_ASSIGN_OR_RETURN(const pb::StoredValue value, context.store.UpdateValue(MakeClusterKey(), store));
  BindClusterId(value.cluster().cluster_id());
  return absl::OkStatus();
}

// Disk ids and volume ids are random, so a node that has one of etcd's belongs to its cluster.
bool HoldsKnownData(const FleetIndex& index, const ClusterClaim& claim) {
  if (claim.host_heartbeat != nullptr) {
    return std::ranges::any_of(claim.host_heartbeat->status().attachments(), [&](const auto& attachment) {
      return index.FindVolumeById(attachment.assignment().layout().volume_id()) != nullptr;
    });
  }
  const pb::ServerRecord* server = index.topology().FindServer(claim.server_heartbeat->registration().name());
  return server != nullptr && std::ranges::any_of(server->report().disks(), [&](const pb::DiskReport& disk) {
           return disk.disk_id() != 0 &&
                  std::ranges::count(claim.server_heartbeat->disk_ids(), disk.disk_id()) > 0;
         });
}

// Whether an etcd without an id has lost that of `claim`, as opposed to never having had one. A node without
// known data may be foreign, so its claim counts only if ForeignNodeLog reports it as undisputed.
bool IsLostClusterId(const ControllerContext& context, const ClusterClaim& claim, bool is_undisputed) {
  if (claim.cluster_ids.size() != 1 || (claim.host_heartbeat == nullptr && claim.server_heartbeat == nullptr))
    return false;
  return context.cache.ReadIndex([&](const FleetIndex& index) {
    const Topology& topology = index.topology();
    return HoldsKnownData(index, claim) ||
           (is_undisputed && (topology.servers.empty() || topology.cluster.restore_id() != 0));
  });
}

}  // namespace

ClusterId FindClusterId(const FleetCache& cache) {
  BindClusterId(cache.GetClusterId());
  return GetClusterId();
}

absl::Status CheckClusterClaim(const ControllerContext& context, const Identity& node,
                               const ClusterClaim& claim) {
  const auto is_accepted = [&] { return claim.cluster_ids.contains(FindClusterId(context.cache)); };
  if (claim.cluster_ids.empty() || is_accepted()) return absl::OkStatus();
  if (GetClusterId() == 0) {
    SW_RETURN_IF_ERROR(context.cache.CheckReady());
    if (!context.cache.SynchronizeWithEtcd()) return absl::UnavailableError("etcd does not answer");
    if (is_accepted()) return absl::OkStatus();
  }
  const ClusterId cluster_id = *claim.cluster_ids.begin();
  const bool is_undisputed = context.foreign_nodes.AddRefusal(
      fmt::format("{} {} with cluster_id={}", GetRoleName(node.role), node.name, FormatClusterId(cluster_id)),
      claim.cluster_ids.size() == 1 ? cluster_id : 0);
  if (GetClusterId() == 0 && IsLostClusterId(context, claim, is_undisputed))
    SW_RETURN_IF_ERROR(StoreClusterId(context, cluster_id, "cluster_id_recovered"));
  if (is_accepted()) return absl::OkStatus();
  // Any other code would keep the node from its other controllers, or make it give up a volume.
  return absl::UnavailableError(
      DescribeClusterMismatch("the node", cluster_id, "the controller") +
      (GetClusterId() == 0 ? "; if etcd has lost its data, stop the nodes of other clusters, and run "
                             "`sidewinder controller declare-restore`"
                           : "; correct `controllers` in the node's configuration"));
}

absl::Status CreateClusterIdIfDue(const ControllerContext& context, const std::string& server) {
  if (context.cache.GetClusterId() != 0) return absl::OkStatus();
  SW_RETURN_IF_ERROR(context.cache.CheckReady());
  if (GetClusterId() != 0) return StoreClusterId(context, GetClusterId(), "cluster_id_recovered");
  const bool has_refused_node = !context.foreign_nodes.ListNodes().empty();
  const int64_t create_revision = context.cache.ReadIndex([&](const FleetIndex& index) {
    const Topology& topology = index.topology();
    int64_t revision = 0;
    // Then etcd may be older than an id that nodes hold.
    if (IsSearchPending(topology) || topology.cluster.has_unconfirmed_restart() ||
        (topology.cluster.restore_id() != 0 && has_refused_node))
      return revision;
    // A restore waits only for servers, so one of them must store the id.
    const pb::ServerRecord* record = topology.FindServer(server);
    if (record == nullptr || !record->registration().stores_cluster_id()) return revision;
    for (const SharedVolume& volume : index.ListServerVolumes(server)) {
      if (topology.IsVerified(*volume))
        revision =
            std::max(revision, index.GetEntry(MakeVolumeKey(volume->layout().name())).create_revision());
    }
    return revision;
  });
  if (create_revision == 0 || !context.restore_detector.CheckStartupDelay(create_revision).ok())
    return absl::OkStatus();
  return StoreClusterId(context, std::max<ClusterId>(GetThreadRandom()(), 1), "cluster_id_created");
}

// After a failure, the next heartbeats do the same.
void BindFirstVolume(const ControllerContext& context, const std::string& volume_name) {
  if (context.cache.GetClusterId() != 0) return;
  const SharedVolume volume =
      context.cache.ReadIndex([&](const FleetIndex& index) { return index.FindVolumeByName(volume_name); });
  if (!volume) return;
  for (const pb::ReplicaLocation& replica : volume->layout().replicas()) {
    CreateClusterIdIfDue(context, replica.server()).IgnoreError();
    context.nodes.GetServerReport(replica.server()).IgnoreError();  // See RequireOwnController.
  }
}

}  // namespace sidewinder
