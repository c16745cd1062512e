#include "controller/operations/node_operations.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "base/units.h"
#include "controller/fleet_view.h"
#include "controller/operations/access_operations.h"
#include "controller/operations/assignment_delivery.h"
#include "controller/operations/repair_execution.h"
#include "policy/cluster_health.h"
#include "policy/maintenance.h"
#include "policy/rebalance.h"
#include "policy/server_loss.h"
#include "policy/server_record.h"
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
  return absl::OkStatus();
}

bool AreVolumesVerified(const FleetSnapshot& fleet) {
  return std::ranges::all_of(fleet.volumes,
                             [&](const SharedVolume& volume) { return fleet.topology.IsVerified(*volume); });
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
  SW_ASSIGN_OR_RETURN(const pb::ServerRecord server,
                      context.store.UpdateServer(request.server(), set_draining));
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
  std::erase_if(fleet.volumes, [&](const SharedVolume& volume) {
    return std::ranges::none_of(servers,
                                [&](const std::string& server) { return HasReplicaOn(*volume, server); });
  });
  const FleetView view(context);
  view.ProbeServers(fleet.topology);
  admin::CheckOkToStopReply reply;
  for (const auto& [volume, status] : view.QueryOwners(fleet.volumes, fleet.topology)) {
    if (DependsOnServers(AssessVolume(*volume, fleet.topology, status.get()), fleet.topology, servers)) {
      reply.add_blocking_volumes(volume->layout().name());
    }
  }
  reply.set_ok(reply.blocking_volumes().empty());
  return reply;
}

absl::StatusOr<admin::DeclareServerLostReply> DeclareServerLost(
    const ControllerContext& context, const admin::DeclareServerLostRequest& request) {
  SW_ASSIGN_OR_RETURN(FleetSnapshot fleet, TakeCurrentSnapshot(context));
  // A restore of etcd can lose the registration of a server that unverified volumes wait for.
  if (fleet.topology.FindServer(request.server()) == nullptr && AreVolumesVerified(fleet))
    return MakeNotFoundError("server", request.server());
  SW_RETURN_IF_ERROR(ValidateName("server", request.server()));
  const FleetView view(context);
  view.ProbeServers(fleet.topology);
  ServerLoss loss(fleet.topology, request.server());
  std::erase_if(fleet.volumes, [&](const SharedVolume& volume) {
    if (HasReplicaOn(*volume, request.server())) return false;
    loss.AddVolume(volume, nullptr);
    return true;
  });
  for (const auto& [volume, status] : view.QueryOwners(fleet.volumes, fleet.topology))
    loss.AddVolume(volume, status.get());
  SW_RETURN_IF_ERROR(loss.CheckApplicable());
  admin::DeclareServerLostReply reply = loss.report();
  if (!request.allow_data_loss() && !(loss.IsSafe() && request.apply_if_safe())) return reply;

  const auto store_loss = [&](Transaction& transaction) {
    loss.ApplyToServer(*transaction.value.mutable_server());
    return absl::OkStatus();
  };
  SW_RETURN_IF_ERROR(context.store.UpdateValue(MakeServerKey(request.server()), store_loss).status());
  const std::string detail = fmt::format("{} volumes, {} lost, {} uncertain", reply.volume_count(),
                                         reply.lost_volumes_size(), reply.uncertain_volumes_size());
  context.store.RecordEvent(MakeEvent({.kind = "server_declared_lost",
                                       .server = request.server(),
                                       .detail = detail,
                                       .actor = context.actor}));
  const absl::Status status =
      RunForEach(loss.uncertain_replicas(), NodeClient::kFanOut, std::bind_front(CommitReplicaLoss, context));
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
  SW_ASSIGN_OR_RETURN(const FleetSnapshot fleet, TakeCurrentSnapshot(context));
  const int64_t volume_count = is_server ? fleet.topology.GetServerProvisioning(node.name).replica_count
                                         : fleet.topology.GetHostVolumeCount(node.name);
  if (volume_count > 0) {
    return absl::FailedPreconditionError(fmt::format("{} {} holds {} volumes; {} first", role, node.name,
                                                     volume_count, is_server ? "drain it" : "detach them"));
  }
  const pb::ServerRecord* server = is_server ? fleet.topology.FindServer(node.name) : nullptr;
  if (server != nullptr && !fleet.topology.IsLossCurrent(*server) && !AreVolumesVerified(fleet)) {
    return absl::FailedPreconditionError(
        fmt::format("etcd was restored, and server {} may hold unknown replicas; start it or declare it lost",
                    node.name));
  }
  if (is_server ? context.nodes.GetServerReport(node.name).ok()
                : context.nodes.GetHostStatus(node.name, {}).ok()) {
    return absl::FailedPreconditionError(fmt::format("{} {} is up; stop it first", role, node.name));
  }
  if (server != nullptr || (!is_server && fleet.topology.hosts.contains(node.name))) {
    SW_RETURN_IF_ERROR(RevokeNode(context, node));
  }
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
  for (const RepairStep& step : steps) {
    const pb::ReplicaLocation& old_replica = *FindReplica(*step.volume, step.old_replica_id);
    admin::Move& move = *reply.add_moves();
    move.set_volume(step.volume->layout().name());
    move.set_from_server(old_replica.server());
    move.set_from_disk(old_replica.disk_index());
    move.set_to_server(step.replica.server());
    move.set_to_disk(step.replica.disk_index());
  }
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
