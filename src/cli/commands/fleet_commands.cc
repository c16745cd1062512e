// Commands about the cluster as a whole: status, events, hosts and controllers.
#include <fmt/format.h>

#include <set>
#include <thread>

#include "absl/strings/ascii.h"
#include "base/status_macros.h"
#include "base/units.h"
#include "cli/admin_client.h"
#include "cli/commands/commands.h"
#include "cli/output.h"
#include "cli/progress.h"

namespace sidewinder {
namespace {

namespace admin = pb::admin;
using enum ValueType;

constexpr Duration kEventPollInterval = 250ms;

std::vector<TableRow> FormatHealthRows(const Arguments& arguments, const admin::ClusterStatus& status) {
  std::vector<TableRow> rows = {
      {"health:", FormatState(arguments, admin::HealthCheck::Severity_Name(status.health())) +
                      (!status.refreshed()                   ? " (not refreshed)"
                       : status.unconfirmed_node_count() > 0 ? " (uncertain)"
                                                             : "")}};
  for (const admin::HealthCheck& check : status.checks()) {
    rows.push_back({"", fmt::format("{}: {}", check.code(), check.message())});
    if (!check.action().empty()) rows.push_back({"", "  action: " + check.action()});
  }
  return rows;
}

std::string FormatControllers(const admin::ClusterStatus& status) {
  const std::set<std::string> versions(status.controller_versions().begin(),
                                       status.controller_versions().end());
  std::vector<std::string> labels;
  std::ranges::transform(versions, std::back_inserter(labels), FormatOptionalText);
  return fmt::format("{} running, leader {}, version {}", status.controllers_size(),
                     FormatOptionalText(status.leader()), fmt::join(labels, " and "));
}

std::vector<TableRow> FormatMoveRows(const admin::ClusterStatus& status) {
  constexpr int kMaxShownMoveCount = 5;
  std::vector<TableRow> rows = {
      {"moves:", status.automatic_moves_paused() ? "automatic moves are paused" : "automatic moves are on"}};
  for (int index = 0; index < std::min(status.moves_size(), kMaxShownMoveCount); ++index) {
    const admin::Move& move = status.moves(index);
    const std::string source =
        move.from_server().empty() ? "" : fmt::format(" from {}/{}", move.from_server(), move.from_disk());
    rows.push_back({"", fmt::format("{}{} to {}/{}, {} remaining: {}", move.volume(), source,
                                    move.to_server(), move.to_disk(), FormatSize(move.remaining_bytes()),
                                    FormatOptionalText(move.reason()))});
  }
  if (status.moves_size() > kMaxShownMoveCount) rows.push_back({"", "--json lists more"});
  return rows;
}

std::string FormatClusterStatus(const Arguments& arguments, const admin::ClusterStatus& status) {
  const admin::Traffic& traffic = status.traffic();
  std::vector<TableRow> rows = FormatHealthRows(arguments, status);
  rows.insert(
      rows.end(),
      {
          {},
          {"cluster id:", FormatOptionalText(status.cluster_id())},
          {"controllers:", FormatControllers(status)},
          {"servers:", fmt::format("{} up, {} stalled, {} down", status.up_server_count(),
                                   status.stalled_server_count(), status.down_server_count())},
          {"disks:", fmt::format("{} of {} up, {} failed", status.up_disk_count(), status.disk_count(),
                                 status.failed_disk_count())},
          {"hosts:", fmt::format("{} of {} up", status.up_host_count(), status.host_count())},
          {"volumes:", fmt::format("{} healthy, {} degraded, {} resyncing, {} stalled",
                                   status.healthy_volume_count(), status.degraded_volume_count(),
                                   status.resyncing_volume_count(), status.stalled_volume_count())},
          {"", fmt::format("{} of {} attached, {} moving", status.attached_volume_count(),
                           status.volume_count(), status.moving_volume_count())},
          {"snapshots:", fmt::format("{} ready, {} degraded, {} allocated",
                                     status.snapshot_count() - status.degraded_snapshot_count(),
                                     status.degraded_snapshot_count(), FormatSize(status.snapshot_bytes()))},
          {"capacity:",
           fmt::format("{} allocated and {} provisioned of {}", FormatSize(status.allocated_bytes()),
                       FormatSize(status.provisioned_bytes()), FormatSize(status.capacity_bytes()))},
          {},
          {"guest I/O:", fmt::format("{} reads/s, {} writes/s, {}", traffic.read_iops(), traffic.write_iops(),
                                     FormatRate(traffic.guest_bytes_per_second()))},
          {"latency:", traffic.max_latency_microseconds() == 0
                           ? "-"
                           : fmt::format("median <= {}, p99 <= {}, maximum <= {}",
                                         FormatDuration(traffic.median_latency_microseconds() * 1us),
                                         FormatDuration(traffic.p99_latency_microseconds() * 1us),
                                         FormatDuration(traffic.max_latency_microseconds() * 1us))},
          {"oldest request:", traffic.oldest_wait_microseconds() == 0
                                  ? "-"
                                  : FormatDuration(traffic.oldest_wait_microseconds() * 1us)},
          {"resync:", fmt::format("{}, {} remaining", FormatRate(traffic.resync_bytes_per_second()),
                                  FormatSize(status.resync_remaining_bytes()))},
      });
  std::ranges::move(FormatMoveRows(status), std::back_inserter(rows));
  return FormatTable(rows);
}

absl::StatusOr<Progress> GetResyncProgress(AdminClient& client) {
  SW_ASSIGN_OR_RETURN(const auto status, client.Call(&AdminStub::GetStatus, {}));
  if (status.is_search_pending())
    return Progress{false, 0, "etcd was restored, and not every server is searched"};
  if (status.unconfirmed_node_count() > 0)
    return Progress{false, 0, fmt::format("{} nodes are unconfirmed", status.unconfirmed_node_count())};
  const uint32_t unhealthy_count =
      status.volume_count() - status.healthy_volume_count() - status.damaged_volume_count();
  return Progress{status.refreshed() && unhealthy_count == 0 && status.moving_volume_count() == 0,
                  status.resync_remaining_bytes(),
                  fmt::format("{} volumes not healthy, {} moving, {} remaining", unhealthy_count,
                              status.moving_volume_count(), FormatSize(status.resync_remaining_bytes()))};
}

absl::Status ShowStatus(const Arguments& arguments, AdminClient& client) {
  if (arguments.IsGiven("--wait")) {
    SW_RETURN_IF_ERROR(WaitForCompletion(arguments, [&] { return GetResyncProgress(client); }));
  }
  SW_ASSIGN_OR_RETURN(const auto status, client.Call(&AdminStub::GetStatus, {}));
  return PrintMessage(arguments, status, FormatClusterStatus(arguments, status));
}

std::string FormatEvent(const pb::Event& event) {
  std::string line = FormatUnixTime(event.unix_microseconds() * 1us) + " " + event.kind();
  const std::pair<const char*, std::string> fields[] = {{"volume", event.volume()},
                                                        {"server", event.server()},
                                                        {"host", event.host()},
                                                        {"actor", event.actor()}};
  for (const auto& [name, value] : fields) {
    if (!value.empty()) line += fmt::format(" {}={}", name, value);
  }
  if (!event.detail().empty()) line += fmt::format(" detail={:?}", event.detail());
  std::ranges::replace_if(line, absl::ascii_iscntrl, '?');
  return line;
}

// Returns the events since `previous`. After a restore of etcd, those are the ones after `last_time`.
absl::StatusOr<admin::ListEventsReply> ListNextEvents(AdminClient& client, admin::ListEventsRequest request,
                                                      const admin::ListEventsReply& previous,
                                                      uint64_t last_time) {
  request.set_after_sequence(previous.last_sequence());
  SW_ASSIGN_OR_RETURN(admin::ListEventsReply reply, client.Call(&AdminStub::ListEvents, request));
  if (reply.last_sequence() >= previous.last_sequence() && reply.restore_id() == previous.restore_id())
    return reply;
  request.clear_after_sequence();
  SW_ASSIGN_OR_RETURN(reply, client.Call(&AdminStub::ListEvents, request));
  const auto is_old = [&](const pb::Event& event) {
    return event.unix_microseconds() <= last_time && event.sequence() <= previous.last_sequence();
  };
  auto& events = *reply.mutable_events();
  events.erase(std::remove_if(events.begin(), events.end(), is_old), events.end());
  return reply;
}

absl::Status ListEvents(const Arguments& arguments, AdminClient& client) {
  admin::ListEventsRequest request;
  request.set_limit(arguments.GetInteger("--limit"));
  request.set_kind(arguments.GetText("--kind"));
  request.set_volume(arguments.GetText("--volume"));
  request.set_server(arguments.GetText("--server"));
  request.set_host(arguments.GetText("--host"));
  SW_ASSIGN_OR_RETURN(auto reply, client.Call(&AdminStub::ListEvents, request));
  if (arguments.IsGiven("--json") && !arguments.IsGiven("--follow")) return PrintFieldJson(reply, "events");
  request.clear_limit();
  uint64_t last_time = 0;
  while (true) {
    for (const pb::Event& event : reply.events()) {
      last_time = std::max(last_time, event.unix_microseconds());
      SW_RETURN_IF_ERROR(PrintMessage(arguments, event, FormatEvent(event)));
    }
    if (!arguments.IsGiven("--follow")) return absl::OkStatus();
    std::fflush(stdout);
    std::this_thread::sleep_for(kEventPollInterval);
    reply.clear_events();
    const absl::StatusOr<admin::ListEventsReply> next_reply =
        ListNextEvents(client, request, reply, last_time);
    if (next_reply.ok()) {
      reply = *next_reply;
    } else if (!IsOutcomeUnknown(next_reply.status())) {
      return next_reply.status();
    }
  }
}

absl::Status ListHosts(const Arguments& arguments, AdminClient& client) {
  SW_ASSIGN_OR_RETURN(auto reply, client.Call(&AdminStub::ListHosts, {}));
  auto& hosts = *reply.mutable_hosts();
  if (arguments.IsGiven("--unhealthy")) {
    hosts.erase(std::remove_if(hosts.begin(), hosts.end(), std::mem_fn(&admin::Host::up)), hosts.end());
  }
  if (arguments.IsGiven("--json")) return PrintFieldJson(reply, "hosts");
  std::vector<TableRow> rows = {{"NAME", "STATE", "VOLUMES", "VERSION", "ADDRESS", "DOMAIN"}};
  for (const admin::Host& host : hosts) {
    rows.push_back({host.name(), FormatState(arguments, host.up() ? "up" : "down"),
                    std::to_string(host.volume_count()), FormatOptionalText(host.version()),
                    host.control_address(), FormatOptionalText(host.failure_domain())});
  }
  return PrintLine(FormatTable(rows));
}

absl::Status AllowHost(const Arguments& arguments, AdminClient& client) {
  admin::AllowNodeRequest request;
  request.set_name(arguments.GetText("HOST"));
  SW_RETURN_IF_ERROR(client.Call(&AdminStub::AllowHost, request).status());
  return PrintConfirmation(arguments, fmt::format("Host {} may register.", request.name()));
}

absl::Status RemoveHost(const Arguments& arguments, AdminClient& client) {
  admin::RemoveNodeRequest request;
  request.set_name(arguments.GetText("HOST"));
  SW_RETURN_IF_ERROR(client.Call(&AdminStub::RemoveHost, request).status());
  return PrintConfirmation(arguments, fmt::format("Removed host {}.", request.name()));
}

absl::Status DeclareRestore(const Arguments& arguments, AdminClient& client) {
  SW_RETURN_IF_ERROR(client.Call(&AdminStub::DeclareRestore, {}).status());
  return PrintConfirmation(arguments, "Recorded that etcd was restored from a snapshot.");
}

absl::Status ConfirmServers(const Arguments& arguments, AdminClient& client) {
  SW_RETURN_IF_ERROR(client.Call(&AdminStub::ConfirmServers, {}).status());
  return PrintConfirmation(arguments, "Recorded that `server list` shows every server.");
}

absl::Status ConfirmEtcd(const Arguments& arguments, AdminClient& client) {
  SW_RETURN_IF_ERROR(client.Call(&AdminStub::ConfirmEtcd, {}).status());
  return PrintConfirmation(arguments, "Recorded that etcd's data was not replaced by a copy.");
}

}  // namespace

Command DefineStatusCommand() {
  return {"status",
          "Show the cluster's health on one screen",
          BindAdminClient(ShowStatus),
          {MakeFlag("--wait", "First wait until every volume is healthy and none is moving"),
           MakeTimeoutOption()}};
}

Command DefineEventsCommand() {
  return {"events",
          "List ejections with their evidence, rejoins and admin actions",
          BindAdminClient(ListEvents),
          {
              MakeOption("--kind", kText, "Only events of this kind, such as replica_ejected"),
              MakeOption("--volume", kText, "Only events of this volume"),
              MakeOption("--server", kText, "Only events of this server"),
              MakeOption("--host", kText, "Only events of this host"),
              MakeOption("--limit", kInteger, "Only this many of the newest; 0 means all").SetDefault("0"),
              MakeFlag("--follow", "Keep printing new events; with --json, one document per event"),
          }};
}

std::vector<Command> DefineHostSubcommands() {
  return {
      {"list",
       "List hosts",
       BindAdminClient(ListHosts),
       {MakeFlag("--unhealthy", "Only hosts that are down")}},
      {"remove",
       "Unregister a host that is down and holds no volume",
       BindAdminClient(RemoveHost),
       {MakePositional("HOST", "Name of the host")}},
      {"allow",
       "Let a removed host register again",
       BindAdminClient(AllowHost),
       {MakePositional("HOST", "Name of the host")}},
  };
}

std::vector<Command> DefineControllerSubcommands() {
  return {
      {"declare-restore", "State that etcd was restored from a snapshot", BindAdminClient(DeclareRestore)},
      {"confirm-servers", "After a restore of etcd, state that no server is missing from the list",
       BindAdminClient(ConfirmServers)},
      {"confirm-etcd", "After a restart of etcd, state that its data was not replaced by a copy",
       BindAdminClient(ConfirmEtcd)}};
}

}  // namespace sidewinder
