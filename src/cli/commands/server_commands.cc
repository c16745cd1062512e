#include <fmt/format.h>

#include "base/status_macros.h"
#include "base/units.h"
#include "cli/admin_client.h"
#include "cli/commands/commands.h"
#include "cli/output.h"
#include "cli/progress.h"

namespace sidewinder {
namespace {

namespace admin = pb::admin;
using admin::Server;
using enum ValueType;

constexpr char kRestoreInProgressText[] = "etcd was restored, and may not know every replica yet";

std::string FormatServerTable(const Arguments& arguments, const admin::ListServersReply& reply) {
  std::vector<TableRow> rows = {{"NAME", "STATE", "DOMAIN", "DISKS", "REPLICAS", "ALLOCATED", "PROVISIONED",
                                 "CAPACITY", "BANDWIDTH", "GUEST", "RESYNC", "VERSION"}};
  for (const Server& server : reply.servers()) {
    const std::string state = FormatState(arguments, Server::State_Name(server.state())) +
                              (server.lost() ? ",lost" : "") + (server.draining() ? ",draining" : "") +
                              (server.maintenance_end_unix_milliseconds() != 0 ? ",maintenance" : "") +
                              (server.unreachable_from_hosts() ? ",unreachable" : "") +
                              (server.refreshed() ? "" : " (not refreshed)");
    rows.push_back({server.name(), state, FormatOptionalText(server.failure_domain()),
                    std::to_string(server.disks_size()), std::to_string(server.replica_count()),
                    FormatSize(server.allocated_bytes()), FormatSize(server.provisioned_bytes()),
                    FormatSize(server.capacity_bytes()), FormatRate(server.bandwidth_bytes_per_second()),
                    FormatSize(server.guest_bytes_total()), FormatSize(server.resync_bytes_total()),
                    FormatOptionalText(server.version())});
  }
  return FormatTable(rows);
}

std::string FormatDiskTable(const Arguments& arguments, const Server& server) {
  std::vector<TableRow> rows = {
      {"DISK", "STATE", "REPLICAS", "ALLOCATED", "PROVISIONED", "CAPACITY", "PATH", "ERROR"}};
  for (const admin::Disk& disk : server.disks()) {
    const pb::DiskReport& report = disk.report();
    std::string state = report.is_being_checked() ? "checking" : pb::DiskReport::State_Name(report.state());
    if (!server.refreshed()) state = "unknown";
    rows.push_back({std::to_string(report.index()),
                    FormatState(arguments, state) + (disk.draining() ? ",draining" : "") +
                        (disk.flapping() ? ",flapping" : "") +
                        (report.trend().hot_seconds() > 0 ? ",hot" : ""),
                    std::to_string(disk.replica_count()), FormatSize(report.allocated_bytes()),
                    FormatSize(disk.provisioned_bytes()), FormatSize(report.capacity_bytes()), report.path(),
                    FormatOptionalText(report.error())});
  }
  return FormatTable(rows);
}

std::string FormatOrphanTable(const Server& server) {
  std::vector<TableRow> rows = {{"ORPHANED REPLICA", "FORMER VOLUME"}};
  for (const pb::OrphanedReplica& orphan : server.orphaned_replicas())
    rows.push_back({fmt::format("{:016x}", orphan.replica_id()), FormatOptionalText(orphan.volume_name())});
  return FormatTable(rows);
}

// The reply holds exactly one server.
absl::StatusOr<admin::ListServersReply> FetchServer(const Arguments& arguments, AdminClient& client) {
  admin::ListServersRequest request;
  request.set_name(arguments.GetText("SERVER"));
  SW_ASSIGN_OR_RETURN(auto reply, client.Call(&AdminStub::ListServers, request));
  if (reply.servers_size() == 1) return reply;
  return absl::NotFoundError(
      fmt::format("server \"{}\" does not exist; see `sidewinder server list`", request.name()));
}

absl::Status ListServers(const Arguments& arguments, AdminClient& client) {
  SW_ASSIGN_OR_RETURN(auto reply, client.Call(&AdminStub::ListServers, {}));
  auto& servers = *reply.mutable_servers();
  if (arguments.IsGiven("--unhealthy")) {
    const auto is_healthy = [](const Server& server) {
      return server.state() == Server::UP && std::ranges::all_of(server.disks(), [](const admin::Disk& disk) {
               return disk.report().state() == pb::DiskReport::UP;
             });
    };
    servers.erase(std::remove_if(servers.begin(), servers.end(), is_healthy), servers.end());
  }
  const auto get_sort_key = [order = arguments.GetText("--sort")](const Server* server) -> uint64_t {
    if (order == "state") return Server::UP - server->state();
    if (order == "allocated") return server->allocated_bytes();
    return order == "replicas" ? server->replica_count() : 0;
  };
  std::stable_sort(
      servers.pointer_begin(), servers.pointer_end(),
      [&](const Server* left, const Server* right) { return get_sort_key(left) > get_sort_key(right); });
  if (arguments.IsGiven("--json")) return PrintFieldJson(reply, "servers");
  return PrintLine(FormatServerTable(arguments, reply));
}

absl::Status ShowServer(const Arguments& arguments, AdminClient& client) {
  SW_ASSIGN_OR_RETURN(const auto reply, FetchServer(arguments, client));
  const Server& server = reply.servers(0);
  std::string text = FormatServerTable(arguments, reply) + "\n\n" + FormatDiskTable(arguments, server);
  if (const uint64_t end_time = server.maintenance_end_unix_milliseconds())
    text += "\n\nIn maintenance until " + FormatUnixTime(end_time * 1ms);
  if (!server.orphaned_replicas().empty()) text += "\n\n" + FormatOrphanTable(server);
  return PrintMessage(arguments, server, text);
}

absl::Status DeleteOrphans(const Arguments& arguments, AdminClient& client) {
  admin::DeleteOrphansRequest request;
  request.set_server(arguments.GetText("SERVER"));
  request.set_allow_data_loss(arguments.IsGiven("--allow-data-loss"));
  SW_ASSIGN_OR_RETURN(const auto reply, client.Call(&AdminStub::DeleteOrphans, request));
  return PrintMessage(
      arguments, reply,
      fmt::format("Deleting {} orphaned replicas on {}.", reply.replicas_size(), request.server()));
}

absl::StatusOr<Progress> GetDrainProgress(const Server& server, const admin::DrainServerRequest& request) {
  uint32_t replica_count = server.replica_count();
  bool is_draining = server.draining();
  for (const admin::Disk& disk : server.disks()) {
    if (!request.has_disk() || disk.report().index() != request.disk()) continue;
    replica_count = disk.replica_count();
    is_draining = disk.draining();
  }
  if (!is_draining) {
    return absl::AbortedError(fmt::format("the drain of {} was cancelled{}", server.name(),
                                          request.has_disk() ? ", or its disks have changed" : ""));
  }
  if (server.may_have_unknown_replicas()) return Progress{false, replica_count, kRestoreInProgressText};
  return Progress{replica_count == 0, replica_count, fmt::format("{} replicas remaining", replica_count)};
}

absl::Status DrainServer(const Arguments& arguments, AdminClient& client) {
  admin::DrainServerRequest request;
  request.set_server(arguments.GetText("SERVER"));
  if (arguments.IsGiven("--disk")) request.set_disk(arguments.GetInteger("--disk"));
  request.set_cancel(arguments.IsGiven("--cancel"));
  SW_ASSIGN_OR_RETURN(Server server, client.Call(&AdminStub::DrainServer, request));
  const std::string target =
      request.has_disk() ? fmt::format("disk {} of {}", request.disk(), server.name()) : server.name();
  if (request.cancel()) return PrintMessage(arguments, server, fmt::format("Stopped draining {}.", target));
  if (!arguments.IsGiven("--wait"))
    return PrintMessage(arguments, server, fmt::format("Draining {}.", target));
  SW_RETURN_IF_ERROR(WaitForCompletion(arguments, [&]() -> absl::StatusOr<Progress> {
    SW_ASSIGN_OR_RETURN(const auto reply, FetchServer(arguments, client));
    server = reply.servers(0);
    return GetDrainProgress(server, request);
  }));
  if (!server.kept_lost_volumes().empty()) {
    fmt::print(
        stderr,
        "warning: {} keeps a lost replica of {}, which only `volume salvage --from-lost-replica` copies\n",
        server.name(), fmt::join(server.kept_lost_volumes(), ", "));
  }
  return PrintMessage(arguments, server, fmt::format("Drained {}.", target));
}

absl::Status SetMaintenance(const Arguments& arguments, AdminClient& client) {
  if (arguments.IsGiven("--duration") == arguments.IsGiven("--end"))
    return absl::InvalidArgumentError("exactly one of --duration and --end is required");
  admin::SetMaintenanceRequest request;
  for (const std::string& server : arguments.GetCommaSeparated("SERVER")) request.add_servers(server);
  request.set_end(arguments.IsGiven("--end"));
  const Duration duration = request.end() ? 0s : arguments.GetDuration("--duration");
  request.set_duration_milliseconds(duration / 1ms);
  SW_RETURN_IF_ERROR(client.Call(&AdminStub::SetMaintenance, request).status());
  const auto servers = fmt::format("{}", fmt::join(request.servers(), ", "));
  return PrintConfirmation(arguments, request.end() ? fmt::format("Ended the maintenance of {}.", servers)
                                                    : fmt::format("Postponed the rebuilds of {} for {}.",
                                                                  servers, FormatDuration(duration)));
}

Command DefineMaintenanceCommand() {
  return {
      "maintenance",
      "Postpone the rebuilds that an outage of servers would start",
      BindAdminClient(SetMaintenance),
      {MakePositional("SERVER", "Names of the servers").SetRepeated(),
       MakeOption("--duration", kDuration, "For this long, from 1s to 7d"), MakeFlag("--end", "End it now")}};
}

absl::Status CheckOkToStop(const Arguments& arguments, AdminClient& client) {
  admin::CheckOkToStopRequest request;
  for (const std::string& server : arguments.GetCommaSeparated("SERVER")) request.add_servers(server);
  SW_ASSIGN_OR_RETURN(auto reply, client.Call(&AdminStub::CheckOkToStop, request));
  if (!reply.ok() && arguments.IsGiven("--wait")) {
    SW_RETURN_IF_ERROR(WaitForCompletion(arguments, [&]() -> absl::StatusOr<Progress> {
      SW_ASSIGN_OR_RETURN(reply, client.Call(&AdminStub::CheckOkToStop, request));
      const uint64_t volume_count = reply.blocking_volumes_size();
      if (reply.is_restore_in_progress()) return Progress{false, volume_count, kRestoreInProgressText};
      return Progress{reply.ok(), volume_count, fmt::format("{} blocking volumes", volume_count)};
    }));
  }
  const std::string servers = fmt::format("{}", fmt::join(request.servers(), ", "));
  if (reply.ok()) return PrintMessage(arguments, reply, fmt::format("It is safe to stop {}.", servers));
  SW_RETURN_IF_ERROR(
      PrintMessage(arguments, reply, fmt::format("{}", fmt::join(reply.blocking_volumes(), "\n"))));
  if (reply.is_restore_in_progress())
    return absl::FailedPreconditionError(
        fmt::format("{}; pass --wait to wait for that", kRestoreInProgressText));
  if (reply.unconfirmed_volume_count() > 0) {
    return absl::FailedPreconditionError(fmt::format(
        "stopping {} might leave {} volumes without an in-sync replica; no host confirms the replicas "
        "of {} of them, so start their hosts or attach them elsewhere",
        servers, reply.blocking_volumes_size(), reply.unconfirmed_volume_count()));
  }
  return absl::FailedPreconditionError(
      fmt::format("stopping {} would leave {} volumes without an in-sync replica on a usable server; pass "
                  "--wait to wait for resync, "
                  "and check the other servers' disks, free space and certificates",
                  servers, reply.blocking_volumes_size()));
}

absl::Status DeclareServerLost(const Arguments& arguments, AdminClient& client) {
  admin::DeclareServerLostRequest request;
  request.set_server(arguments.GetText("SERVER"));
  request.set_allow_data_loss(arguments.IsGiven("--allow-data-loss") && !arguments.IsGiven("--dry-run"));
  request.set_apply_if_safe(!arguments.IsGiven("--dry-run"));
  SW_ASSIGN_OR_RETURN(const auto reply, client.Call(&AdminStub::DeclareServerLost, request));
  std::string text = fmt::format("{} holds replicas of {} volumes.", request.server(), reply.volume_count());
  if (!reply.lost_volumes().empty()) {
    text += fmt::format(
        "\nThese have no other in-sync replica that is available and intact; see `sidewinder volume "
        "salvage`:\n  {}",
        fmt::join(reply.lost_volumes(), "\n  "));
  }
  if (!reply.uncertain_volumes().empty()) {
    text += fmt::format(
        "\nNo host has proven these to be current, so they may lack their latest writes. Stop "
        "their old hosts first:\n  {}",
        fmt::join(reply.uncertain_volumes(), "\n  "));
  }
  if (reply.may_hold_unknown_volumes()) {
    text += "\nIt has not answered since etcd was restored, so it may hold volumes that etcd lacks.";
  } else if (reply.lost_volumes().empty() && reply.uncertain_volumes().empty()) {
    text += " No data is at risk.";
  }
  if (reply.applied()) text += fmt::format("\nDeclared {} lost.", request.server());
  SW_RETURN_IF_ERROR(PrintMessage(arguments, reply, text));
  if (reply.applied() || arguments.IsGiven("--dry-run")) return absl::OkStatus();
  return absl::FailedPreconditionError("nothing was changed; pass --allow-data-loss to accept that risk");
}

absl::Status AllowServer(const Arguments& arguments, AdminClient& client) {
  admin::AllowNodeRequest request;
  request.set_name(arguments.GetText("SERVER"));
  SW_RETURN_IF_ERROR(client.Call(&AdminStub::AllowServer, request).status());
  return PrintConfirmation(arguments, fmt::format("Server {} may register.", request.name()));
}

absl::Status RemoveServer(const Arguments& arguments, AdminClient& client) {
  admin::RemoveNodeRequest request;
  request.set_name(arguments.GetText("SERVER"));
  SW_RETURN_IF_ERROR(client.Call(&AdminStub::RemoveServer, request).status());
  return PrintConfirmation(arguments, fmt::format("Removed server {}.", request.name()));
}

absl::Status RebalanceServers(const Arguments& arguments, AdminClient& client) {
  admin::RebalanceRequest request;
  request.set_max_move_count(arguments.GetInteger("--max-moves"));
  request.set_dry_run(arguments.IsGiven("--dry-run"));
  SW_ASSIGN_OR_RETURN(const auto reply, client.Call(&AdminStub::Rebalance, request));
  if (arguments.IsGiven("--wait") && !request.dry_run()) {
    SW_RETURN_IF_ERROR(WaitForCompletion(arguments, [&]() -> absl::StatusOr<Progress> {
      SW_ASSIGN_OR_RETURN(const auto status, client.Call(&AdminStub::GetStatus, {}));
      const uint32_t move_count = status.moving_volume_count();
      return Progress{status.refreshed() && move_count == 0, move_count,
                      fmt::format("{} moves remaining", move_count)};
    }));
  }
  std::vector<TableRow> rows = {{"VOLUME", "FROM", "TO"}};
  for (const admin::Move& move : reply.moves()) {
    rows.push_back({move.volume(), fmt::format("{}/{}", move.from_server(), move.from_disk()),
                    fmt::format("{}/{}", move.to_server(), move.to_disk())});
  }
  return PrintMessage(arguments, reply,
                      reply.moves().empty() ? "No move improves the balance." : FormatTable(rows));
}

absl::Status SetAutomaticMoves(bool is_paused, const Arguments& arguments, AdminClient& client) {
  admin::SetAutomaticMovesRequest request;
  request.set_paused(is_paused);
  SW_RETURN_IF_ERROR(client.Call(&AdminStub::SetAutomaticMoves, request).status());
  return PrintConfirmation(arguments, is_paused ? "Paused automatic moves. Those in progress continue."
                                                : "Resumed automatic moves.");
}

absl::Status SetBackgroundLimit(const Arguments& arguments, AdminClient& client) {
  if (arguments.IsGiven("--fraction") == arguments.IsGiven("--reset")) {
    return absl::InvalidArgumentError("exactly one of --fraction and --reset is required");
  }
  admin::SetBackgroundLimitRequest request;
  request.set_server(arguments.GetText("SERVER"));
  if (arguments.IsGiven("--fraction")) request.set_background_fraction(arguments.GetFraction("--fraction"));
  SW_RETURN_IF_ERROR(client.Call(&AdminStub::SetBackgroundLimit, request).status());
  return PrintConfirmation(arguments,
                           fmt::format("Set the background limit of {}.",
                                       request.server().empty() ? "every server" : request.server()));
}

}  // namespace

std::vector<Command> DefineServerSubcommands() {
  const Parameter server = MakePositional("SERVER", "Name of the server");
  const Parameter dry_run = MakeFlag("--dry-run", "Only print what would happen");
  return {
      {"list",
       "List storage servers",
       BindAdminClient(ListServers),
       {MakeFlag("--unhealthy", "Only servers that are not up, or have a disk that is not"),
        MakeOption("--sort", kText, "Order; worst or largest first")
            .SetChoices({"name", "state", "allocated", "replicas"})
            .SetDefault("name")}},
      {"show", "Show a server and its disks", BindAdminClient(ShowServer), {server}},
      {"drain",
       "Move every replica off a server or disk",
       BindAdminClient(DrainServer),
       {server, MakeOption("--disk", kInteger, "Index of one disk; default: all"),
        MakeFlag("--cancel", "Allow placement on it again"),
        MakeFlag("--wait", "Return when it holds no replica"), MakeTimeoutOption()}},
      DefineMaintenanceCommand(),
      {"ok-to-stop",
       "Fail, and list them, if volumes would lose their last in-sync replica",
       BindAdminClient(CheckOkToStop),
       {MakePositional("SERVER", "Servers to stop together").SetRepeated(),
        MakeFlag("--wait", "Return when it is safe"), MakeTimeoutOption()}},
      {"declare-lost",
       "Declare that a server will not return with its data",
       BindAdminClient(DeclareServerLost),
       {server, MakeFlag("--allow-data-loss", "Accept the loss of the writes that only it holds"), dry_run}},
      {"remove",
       "Unregister a server that is down and holds no replica",
       BindAdminClient(RemoveServer),
       {server}},
      {"allow", "Let a removed server register again", BindAdminClient(AllowServer), {server}},
      {"delete-orphans",
       "Delete the replicas on a server that belong to no volume",
       BindAdminClient(DeleteOrphans),
       {server, MakeFlag("--allow-data-loss", "Accept that their data is destroyed")}},
      {"rebalance",
       "Move replicas from the fullest disks to the emptiest",
       BindAdminClient(RebalanceServers),
       {MakeOption("--max-moves", kInteger, "Maximum move count").RejectZero().SetDefault("100"), dry_run,
        MakeFlag("--wait", "Return when the moves have ended"), MakeTimeoutOption()}},
      {"pause-moves", "Start no more moves off full, hot and flapping disks",
       BindAdminClient(std::bind_front(SetAutomaticMoves, /*is_paused=*/true))},
      {"resume-moves", "Undo pause-moves",
       BindAdminClient(std::bind_front(SetAutomaticMoves, /*is_paused=*/false))},
      {"background-limit",
       "Set the bandwidth share of resync, rebuild and scrub until the next restart",
       BindAdminClient(SetBackgroundLimit),
       {MakeOption("SERVER", kText, "Name of the server; default: every server that is up"),
        MakeOption("--fraction", kFraction, "Share of the bandwidth, such as 0.5"),
        MakeFlag("--reset", "Restore the configured share")}},
  };
}

}  // namespace sidewinder
