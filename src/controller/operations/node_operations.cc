#include "controller/operations/node_operations.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "base/units.h"
#include "controller/fleet_view.h"
#include "controller/operations/access_operations.h"
#include "controller/operations/assignment_delivery.h"
#include "controller/operations/repair_execution.h"
#include "controller/operations/restore_operations.h"
#include "policy/cluster_health.h"
#include "policy/move_history.h"
#include "policy/rebalance.h"
#include "policy/redundancy.h"
#include "policy/restore_progress.h"
#include "policy/server_loss.h"
#include "policy/server_record.h"
#include "policy/snapshot_catalog.h"
#include "protocol/messages.h"
#include "service/parallel.h"

namespace sidewinder {
namespace {

namespace admin = pb::admin;

constexpr size_t kDefaultMaxMoveCount = 100;

absl::StatusOr<FleetSnapshot> TakeCurrentSnapshot(const ControllerContext& context) {
  if (!context.cache.SynchronizeWithEtcd()) return absl::UnavailableError("etcd does not answer");
  SW_RETURN_IF_ERROR(context.cache.CheckReady());
  return context.cache.TakeSnapshot();
}

absl::Status CommitReplicaLoss(const ControllerContext& context, const UncertainReplica& lost) {
  const auto store_loss = [&](pb::VolumeRecord& volume, Transaction&) {
    lost.AcceptLoss(volume, GetUnixMilliseconds());
    return absl::OkStatus();
  };
  SW_ASSIGN_OR_RETURN(pb::VolumeRecord volume, context.store.UpdateVolume(lost.volume->layout(), store_loss));
  DeliverAssignments(context, volume).IgnoreError();  // The owner may be down too.
  LabelReplicas(context, volume);
  return absl::OkStatus();
}

absl::Status CommitAbandonment(const ControllerContext& context, const std::string& server,
                               uint64_t restore_id, const SharedVolume& listed) {
  const auto abandon = [&](Transaction& transaction) {
    const pb::VolumeRecord& volume = transaction.value.volume();
    if (volume.layout().volume_id() != listed->layout().volume_id()) return absl::OkStatus();
    if (IsVolumeVerified(volume, restore_id) || context.cache.GetRestoreId() != restore_id)
      return absl::UnavailableError(
          fmt::format("the verification of volume {} has changed", volume.layout().name()));
    AbandonServer(*transaction.value.mutable_volume(), server, restore_id);
    return absl::OkStatus();
  };
  return context.store.UpdateValue(MakeVolumeKey(listed->layout().name()), abandon).status();
}

absl::Status CheckNodeUnused(FleetSnapshot fleet, const Identity& node) {
  const std::string role = GetRoleName(node.role);
  const pb::ServerRecord* server =
      node.role == Role::kServer ? fleet.topology.FindServer(node.name) : nullptr;
  if (server == nullptr && (node.role == Role::kServer || !fleet.topology.hosts.contains(node.name)))
    return MakeNotFoundError(role, node.name);
  CountNeededReplicas(fleet);
  const int64_t volume_count = server != nullptr
                                   ? fleet.topology.GetServerProvisioning(node.name).replica_count
                                   : fleet.topology.GetHostVolumeCount(node.name);
  if (volume_count > 0) {
    return absl::FailedPreconditionError(fmt::format("{} {} holds {} volumes; {} first", role, node.name,
                                                     volume_count,
                                                     server != nullptr ? "drain it" : "detach them"));
  }
  const bool has_returned = server != nullptr && !server->lost_disk_ids().empty();
  if (server != nullptr && fleet.topology.IsLossCurrent(*server) && !has_returned) return absl::OkStatus();
  if (IsRestoreInProgress(fleet)) {
    return absl::FailedPreconditionError(
        fmt::format("etcd was restored, and {} {} may hold unknown {}", role, node.name,
                    server != nullptr ? "replicas; start it or declare it lost"
                                      : "volumes; wait until the recovery has ended"));
  }
  for (const SharedVolume& volume : fleet.volumes) {
    if (server != nullptr &&
        std::ranges::count(volume->removed_lost_replicas(), node.name, &pb::ReplicaLocation::server) > 0) {
      return absl::FailedPreconditionError(
          fmt::format("server {} keeps a lost replica of volume {}; copy it with `volume salvage "
                      "--from-lost-replica` if you need it, and declare the server lost",
                      node.name, volume->layout().name()));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<admin::Server> DrainServer(const ControllerContext& context,
                                          const admin::DrainServerRequest& request) {
  const auto set_draining = [&](pb::ServerRecord& server, Transaction& transaction) {
    const std::string disk_name = request.has_disk() ? fmt::format("disk {}", request.disk()) : "";
    if (request.has_disk()) {
      const pb::DiskReport* disk = FindDiskByIndex(server.report(), request.disk());
      if (disk == nullptr || disk->disk_id() == 0)
        return MakeNotFoundError(disk_name, "of server " + request.server());
      SetIdPresent(*server.mutable_draining_disk_ids(), disk->disk_id(), !request.cancel());
    } else if (request.cancel()) {
      server.clear_draining();
      server.clear_draining_disk_ids();
      server.clear_lost();
    } else {
      server.set_draining(true);
    }
    transaction.events.push_back(MakeEvent({.kind = request.cancel() ? "drain_cancelled" : "drain_started",
                                            .server = request.server(),
                                            .detail = disk_name,
                                            .actor = context.actor}));
    return absl::OkStatus();
  };
  SW_ASSIGN_OR_RETURN(
      const pb::ServerRecord server,
      context.store.UpdateServer(request.server(), ApplyOnce(request.request_id(), set_draining)));
  return DescribeServer(server, context.cache.CopyTopology());
}

absl::StatusOr<admin::CheckOkToStopReply> CheckOkToStop(const ControllerContext& context,
                                                        const admin::CheckOkToStopRequest& request) {
  if (request.servers().empty()) return absl::InvalidArgumentError("servers is empty");
  SW_ASSIGN_OR_RETURN(FleetSnapshot fleet, TakeCurrentSnapshot(context));
  const std::set<std::string> servers(request.servers().begin(), request.servers().end());
  for (const std::string& server : servers) {
    if (fleet.topology.FindServer(server) == nullptr) return MakeNotFoundError("server", server);
  }
  admin::CheckOkToStopReply reply;
  reply.set_is_restore_in_progress(IsRestoreInProgress(fleet));
  std::erase_if(fleet.volumes, [&](const SharedVolume& volume) {
    return std::ranges::none_of(servers, [&](const std::string& server) {
      return (UsesSnapshots(*volume) ? HasStoredReplicaOn : HasReplicaOn)(*volume, server);
    });
  });
  const FleetView view(context);
  view.ProbeServers(fleet.topology, fleet.volumes);
  for (const auto& [volume, status] : view.QueryOwners(fleet.volumes, fleet.topology)) {
    const VolumeHealth health = AssessQueriedVolume(*volume, fleet.topology, status.get());
    if (!DependsOnServers(*volume, health, fleet.topology, servers)) continue;
    reply.add_blocking_volumes(volume->layout().name());
    reply.set_unconfirmed_volume_count(reply.unconfirmed_volume_count() + !health.is_in_sync_set_known);
  }
  reply.set_ok(reply.blocking_volumes().empty() && !reply.is_restore_in_progress());
  return reply;
}

absl::StatusOr<admin::DeclareServerLostReply> DeclareServerLost(
    const ControllerContext& context, const admin::DeclareServerLostRequest& request) {
  const FleetView view(context);
  SW_ASSIGN_OR_RETURN(const bool is_down, view.ConfirmNodeDown({request.server(), Role::kServer}));
  SW_ASSIGN_OR_RETURN(FleetSnapshot fleet, TakeCurrentSnapshot(context));
  // A restore of etcd can lose the registration of a server that holds replicas.
  if (fleet.topology.FindServer(request.server()) == nullptr &&
      fleet.topology.GetServerProvisioning(request.server()).replica_count == 0 &&
      !IsRestoreInProgress(fleet))
    return MakeNotFoundError("server", request.server());
  SW_RETURN_IF_ERROR(ValidateName("server", request.server()));
  view.ProbeServers(fleet.topology, context.cache.ReadIndex([&](const FleetIndex& index) {
    return index.ListServerVolumes(request.server());
  }));
  if (!is_down) fleet.topology.server_presence_counts[request.server()] = 1;
  ServerLoss loss(fleet.topology, request.server());
  std::erase_if(fleet.volumes, [&](const SharedVolume& volume) {
    if (HasStoredReplicaOn(*volume, request.server())) return false;
    loss.AddVolume(volume, nullptr);
    return true;
  });
  for (const auto& [volume, status] : view.QueryOwners(fleet.volumes, fleet.topology))
    loss.AddVolume(volume, status.get());
  SW_RETURN_IF_ERROR(loss.CheckApplicable());
  admin::DeclareServerLostReply reply = loss.report();
  if (!request.allow_data_loss() && !(loss.IsSafe() && request.apply_if_safe())) return reply;

  const auto store_loss = [&](Transaction& transaction) {
    pb::ServerRecord& server = *transaction.value.mutable_server();
    if (WasRequestApplied(server, request.request_id()) &&
        *server.recent_request_ids().rbegin() != request.request_id())
      return absl::AbortedError(fmt::format("a later request changed server {}", request.server()));
    RememberRequest(server, request.request_id());
    loss.ApplyToServer(server);
    return absl::OkStatus();
  };
  SW_RETURN_IF_ERROR(context.store.UpdateValue(MakeServerKey(request.server()), store_loss).status());
  const std::string detail = fmt::format("{} volumes, {} lost, {} uncertain", reply.volume_count(),
                                         reply.lost_volumes_size(), reply.uncertain_volumes_size());
  context.store.RecordEvent(MakeEvent({.kind = "server_declared_lost",
                                       .server = request.server(),
                                       .detail = detail,
                                       .actor = context.actor}));
  SW_RETURN_IF_ERROR(RecordSkippedServers(context, loss.ListSkippedServers(GetUnixMilliseconds())));
  absl::Status status =
      RunForEach(loss.uncertain_replicas(), NodeClient::kFanOut, std::bind_front(CommitReplicaLoss, context));
  status.Update(RunForEach(
      loss.unverified_volumes(), NodeClient::kFanOut,
      std::bind_front(CommitAbandonment, context, request.server(), fleet.topology.cluster.restore_id())));
  if (!status.ok()) {
    return absl::Status(status.code(), fmt::format("only some replicas of server {} were declared lost; "
                                                   "repeat this command: {}",
                                                   request.server(), std::string(status.message())));
  }
  reply.set_applied(true);
  return reply;
}

absl::Status RemoveNode(const ControllerContext& context, const Identity& node) {
  const std::string role = GetRoleName(node.role);
  const bool is_server = node.role == Role::kServer;
  SW_RETURN_IF_ERROR(ValidateName(role, node.name));
  SW_ASSIGN_OR_RETURN(FleetSnapshot fleet, TakeCurrentSnapshot(context));
  SW_RETURN_IF_ERROR(CheckNodeUnused(fleet, node));
  SW_ASSIGN_OR_RETURN(const bool is_down, FleetView(context).ConfirmNodeDown(node));
  if (!is_down)
    return absl::FailedPreconditionError(fmt::format("{} {} is up; stop it first", role, node.name));
  SW_ASSIGN_OR_RETURN(fleet, TakeCurrentSnapshot(context));
  SW_RETURN_IF_ERROR(
      CheckNodeUnused(fleet, node));  // It may have been given a volume while it counted as up.
  SW_RETURN_IF_ERROR(RevokeNode(context, node));
  const auto erase_record = [&](Transaction& transaction) {
    if (transaction.value.record_case() == pb::StoredValue::RECORD_NOT_SET)
      return MakeNotFoundError(role, node.name);
    transaction.value.clear_record();
    transaction.events.push_back(MakeNodeEvent(node, {.kind = role + "_removed", .actor = context.actor}));
    return absl::OkStatus();
  };
  return context.store
      .UpdateValue(is_server ? MakeServerKey(node.name) : MakeHostKey(node.name), erase_record)
      .status();
}

absl::StatusOr<admin::RebalanceReply> RebalanceDisks(const ControllerContext& context,
                                                     const admin::RebalanceRequest& request) {
  SW_ASSIGN_OR_RETURN(const FleetSnapshot fleet, TakeCurrentSnapshot(context));
  const size_t max_move_count =
      request.max_move_count() == 0 ? kDefaultMaxMoveCount : request.max_move_count();
  const auto steps = PlanRebalance(fleet, context.policy.overcommit_ratio, max_move_count, GetThreadRandom());
  admin::RebalanceReply reply;
  for (const RepairStep& step : steps)
    *reply.add_moves() =
        DescribeMove(*step.volume, MakeMoveRecord(step, /*unix_milliseconds=*/0), step.replica);
  if (request.dry_run()) return reply;
  SW_RETURN_IF_ERROR(RunForEach(steps, NodeClient::kFanOut, [&](const RepairStep& step) {
    return ExecuteRepairStep(context, step).status();
  }));
  return reply;
}

absl::Status SetBackgroundLimit(const ControllerContext& context,
                                const admin::SetBackgroundLimitRequest& request) {
  const double fraction = request.background_fraction();
  const std::string detail = fmt::format("background_fraction={}", fraction);
  if (!(fraction >= 0 && fraction <= 1))
    return absl::InvalidArgumentError(detail + " must be between 0 and 1");
  SW_RETURN_IF_ERROR(context.cache.CheckReady());
  std::vector<std::string> servers = {request.server()};
  if (request.server().empty()) {
    const Topology topology = context.cache.CopyTopology();
    servers.clear();
    for (const auto& [name, server] : topology.servers) {
      if (topology.IsServerUp(name)) servers.push_back(name);
    }
  }
  SW_RETURN_IF_ERROR(RunForEach(servers, NodeClient::kFanOut, [&](const std::string& server) {
    return context.nodes.SetBackgroundLimit(server, fraction);
  }));
  context.store.RecordEvent(MakeEvent({.kind = "background_limit_set",
                                       .server = request.server(),
                                       .detail = detail,
                                       .actor = context.actor}));
  return absl::OkStatus();
}

absl::Status SetFault(const ControllerContext& context, const admin::SetFaultRequest& request) {
  SW_RETURN_IF_ERROR(context.cache.CheckReady());
  SW_RETURN_IF_ERROR(context.nodes.SetDiskFault(request.server(), request.fault()));
  context.store.RecordEvent(
      MakeEvent({.kind = request.fault().has_clear_all() ? "fault_cleared" : "fault_set",
                 .server = request.server(),
                 .detail = request.fault().ShortDebugString(),
                 .actor = context.actor}));
  return absl::OkStatus();
}

}  // namespace sidewinder
