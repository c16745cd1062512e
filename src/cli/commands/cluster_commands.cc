#include <fmt/format.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "base/status_macros.h"
#include "cli/cluster/provisioning.h"
#include "cli/cluster/readiness.h"
#include "cli/cluster/relay.h"
#include "cli/cluster_selection.h"
#include "cli/commands/commands.h"
#include "cli/output.h"

namespace sidewinder {
namespace {

using Nodes = std::vector<ClusterNode>;
using enum ValueType;

auto BindLocalCluster(std::function<absl::Status(const Arguments&, const LocalCluster&)> run) {
  return [run = std::move(run)](const Arguments& arguments) -> absl::Status {
    SW_ASSIGN_OR_RETURN(const std::filesystem::path directory, SelectClusterDirectory(arguments));
    SW_ASSIGN_OR_RETURN(const LocalCluster cluster, LocalCluster::Open(ClusterPaths(directory)));
    return run(arguments, cluster);
  };
}

// Calls `visit` with each option of `cluster up`, its field of ClusterOptions and its value.
void VisitClusterOptions(const Arguments& arguments, auto visit) {
  visit("--servers", &ClusterOptions::server_count, arguments.GetInteger("--servers"));
  visit("--hosts", &ClusterOptions::host_count, arguments.GetInteger("--hosts"));
  visit("--controllers", &ClusterOptions::controller_count, arguments.GetInteger("--controllers"));
  visit("--etcd-members", &ClusterOptions::etcd_member_count, arguments.GetInteger("--etcd-members"));
  visit("--disks-per-server", &ClusterOptions::disks_per_server, arguments.GetInteger("--disks-per-server"));
  visit("--disk-size", &ClusterOptions::disk_size, arguments.GetBytes("--disk-size"));
  visit("--transport", &ClusterOptions::use_tls, arguments.GetText("--transport") == "tls");
  visit("--enable-partitions", &ClusterOptions::enable_partitions, arguments.IsGiven("--enable-partitions"));
  visit("--enable-power-loss", &ClusterOptions::enable_power_loss, arguments.IsGiven("--enable-power-loss"));
  if (arguments.IsGiven("--server-bandwidth")) {
    visit("--server-bandwidth", &ClusterOptions::server_bandwidth, arguments.GetRate("--server-bandwidth"));
  }
}

absl::Status CheckExistingOptions(const Arguments& arguments, const ClusterOptions& existing_options) {
  absl::Status status;
  VisitClusterOptions(arguments, [&](const std::string& name, auto field, auto value) {
    if (!arguments.IsGiven(name) || existing_options.*field == value) return;
    status.Update(absl::FailedPreconditionError(
        name + " differs from how this cluster was created; omit it, or use another --cluster"));
  });
  return status;
}

absl::Status RunClusterUp(const Arguments& arguments) {
  SW_ASSIGN_OR_RETURN(const std::filesystem::path directory, SelectClusterDirectory(arguments));
  ClusterOptions options;
  VisitClusterOptions(arguments, [&](const std::string&, auto field, auto value) { options.*field = value; });
  SW_ASSIGN_OR_RETURN(const LocalCluster cluster,
                      StartCluster(ClusterPaths(directory), options, arguments.GetValues("--set"),
                                   std::bind_front(CheckExistingOptions, arguments)));
  SW_RETURN_IF_ERROR(WarnAboutFailedDisks(cluster));
  const ClusterManifest& manifest = cluster.manifest();
  const std::string root = cluster.paths().root();
  const std::string dashboard_url =
      "http://" +
      manifest.GetListenAddress(manifest.GetNodesWithRole(Role::kController).front(), "dashboard");
  if (arguments.IsGiven("--json")) return PrintJson({{"directory", root}, {"dashboard_url", dashboard_url}});
  return PrintLine(
      fmt::format("{} nodes are ready in {}.\nDashboard: {}", manifest.nodes.size(), root, dashboard_url));
}

absl::Status RunClusterDown(const Arguments& arguments, const LocalCluster& cluster) {
  SW_RETURN_IF_ERROR(cluster.StopAllProcesses());
  return PrintConfirmation(
      arguments, fmt::format("Stopped the cluster. Its data stays in {}.", cluster.paths().root().string()));
}

absl::Status ListNodes(const Arguments& arguments, const LocalCluster& cluster) {
  Json nodes = Json::array();
  std::vector<TableRow> rows = {{"NAME", "ROLE", "STATE", "PID", "METRICS", "LOG"}};
  for (const ClusterNode& node : cluster.manifest().nodes) {
    const std::optional<DaemonProcess> process = cluster.FindProcess(node);
    const bool is_paused = process && process->IsPaused();
    const std::string log_file = cluster.paths().GetNodeFile(node, ".log");
    nodes.push_back({{"name", node.name},
                     {"role", GetRoleName(node.role)},
                     {"pid", process ? Json(process->pid()) : Json()},
                     {"running", process.has_value()},
                     {"paused", is_paused},
                     {"data_directory", cluster.paths().GetDataDirectory(node).string()},
                     {"run_directory", cluster.paths().GetRunDirectory(node).string()},
                     {"config_file", cluster.paths().GetNodeFile(node, ".toml").string()},
                     {"log_file", log_file}});
    for (const auto& [service, port] : node.ports) {
      nodes.back()[service + "_address"] = cluster.manifest().GetListenAddress(node, service);
    }
    const std::string running_state = is_paused ? "paused" : "running";
    rows.push_back({node.name, GetRoleName(node.role),
                    FormatState(arguments, process ? running_state : "stopped"),
                    process ? std::to_string(process->pid()) : "-",
                    cluster.manifest().GetListenAddress(node, "metrics"), log_file});
  }
  return arguments.IsGiven("--json") ? PrintJson(nodes) : PrintLine(FormatTable(rows));
}

absl::Status RequireRelay(const LocalCluster& cluster) {
  if (cluster.manifest().options.enable_partitions) return absl::OkStatus();
  return absl::FailedPreconditionError(
      "this cluster's traffic passes no relay; create it with `cluster up --enable-partitions`");
}

absl::Status PartitionNodes(const Arguments& arguments, const LocalCluster& cluster) {
  SW_ASSIGN_OR_RETURN(const Nodes sources,
                      cluster.manifest().FindNodes(arguments.GetCommaSeparated("NODES")));
  SW_ASSIGN_OR_RETURN(const Nodes destinations,
                      cluster.manifest().FindNodes(arguments.GetCommaSeparated("OTHER_NODES")));
  SW_RETURN_IF_ERROR(RequireRelay(cluster));
  for (const ClusterNode& source : sources) {
    if (std::ranges::count(destinations, source.name, &ClusterNode::name) > 0) {
      return absl::InvalidArgumentError(source.name +
                                        " is on both sides of the partition; list it only once");
    }
  }
  for (const ClusterNode& source : sources) {
    for (const ClusterNode& destination : destinations) {
      BlockTraffic(cluster.paths(), source, destination);
      if (!arguments.IsGiven("--one-way")) BlockTraffic(cluster.paths(), destination, source);
    }
  }
  return PrintConfirmation(
      arguments,
      fmt::format("Blocked traffic from {} to {}{}.", arguments.GetText("NODES"),
                  arguments.GetText("OTHER_NODES"), arguments.IsGiven("--one-way") ? "" : " and back"));
}

absl::Status LimitLinks(const Arguments& arguments, const LocalCluster& cluster) {
  SW_ASSIGN_OR_RETURN(const Nodes nodes, cluster.manifest().FindNodes(arguments.GetCommaSeparated("NODES")));
  SW_RETURN_IF_ERROR(RequireRelay(cluster));
  for (const ClusterNode& node : nodes)
    SW_RETURN_IF_ERROR(LimitLink(cluster.paths(), node, arguments.GetRate("--bandwidth")));
  return PrintConfirmation(arguments, fmt::format("Limited the link of {}.", arguments.GetText("NODES")));
}

absl::Status RunClusterHeal(const Arguments& arguments, const LocalCluster& cluster) {
  HealNetwork(cluster.paths());
  return PrintConfirmation(arguments, "Ended every partition and link limit.");
}

absl::Status AddNode(const Arguments& arguments, const LocalCluster& cluster) {
  SW_ASSIGN_OR_RETURN(const std::string name,
                      AddClusterNode(cluster.paths(), *ParseRole(arguments.GetText("ROLE"))));
  return arguments.IsGiven("--json") ? PrintJson({{"name", name}})
                                     : PrintLine(fmt::format("Added {}.", name));
}

absl::Status AddDisk(const Arguments& arguments, const LocalCluster& cluster) {
  SW_ASSIGN_OR_RETURN(const Nodes servers, cluster.manifest().FindNodes(arguments.GetValues("SERVER")));
  SW_ASSIGN_OR_RETURN(const size_t disk_index, AddClusterDisk(cluster, servers.front()));
  if (arguments.IsGiven("--json")) return PrintJson({{"disk", disk_index}});
  return PrintLine(fmt::format("Added disk {} to {}.", disk_index, servers.front().name));
}

Command DefineNodeCommand(const std::string& name, const std::string& help, const std::string& confirmation,
                          std::function<absl::Status(const LocalCluster&, const Nodes&)> apply) {
  const auto run = [=](const Arguments& arguments, const LocalCluster& cluster) -> absl::Status {
    const std::vector<std::string> names = arguments.GetCommaSeparated("NODE");
    SW_ASSIGN_OR_RETURN(const Nodes nodes, cluster.manifest().FindNodes(names));
    SW_RETURN_IF_ERROR(apply(cluster, nodes));
    return PrintConfirmation(arguments, fmt::format("{} {}.", confirmation, fmt::join(names, ", ")));
  };
  return {name, help, BindLocalCluster(run), {MakePositional("NODE", "Names of the nodes").SetRepeated()}};
}

Command DefineUpCommand() {
  return {
      "up",
      "Create the cluster unless it exists, start it, and wait until it is ready",
      RunClusterUp,
      {
          MakeOption("--servers", kInteger, "Storage server count").SetRange(1, 1000).SetDefault("3"),
          MakeOption("--disks-per-server", kInteger, "Disk count of each server")
              .SetRange(1, 256)
              .SetDefault("2"),
          MakeOption("--disk-size", kSize, "Size of each sparse disk file").RejectZero().SetDefault("1T"),
          MakeOption("--hosts", kInteger, "Host count").SetRange(0, 4000).SetDefault("1"),
          MakeOption("--controllers", kInteger, "Controller count").SetRange(1, 9).SetDefault("1"),
          MakeOption("--etcd-members", kText, "etcd member count")
              .SetChoices({"1", "3", "5"})
              .SetDefault("1"),
          MakeOption("--server-bandwidth", kRate, "Base of the background limit; default: 500M per disk")
              .RejectZero(),
          MakeOption("--transport", kText, "Between all nodes")
              .SetChoices({"tls", "plaintext"})
              .SetDefault("tls"),
          // Both enable fault tests, and are off because they slow guest I/O; see journal/local-cluster.md.
          MakeFlag("--enable-partitions", "Pass all traffic through a relay, for `cluster partition`"),
          MakeFlag("--enable-power-loss",
                   "Keep servers' unsynced writes in memory, for `cluster power-loss`"),
          MakeOption("--set", kText,
                     "Configuration key, as ROLE.KEY=VALUE or NODE.KEY=VALUE; may be repeated")
              .SetRepeated(),
      }};
}

}  // namespace

Command DefineClusterCommand() {
  const auto stop_with = [](int signal_number) {
    return [=](const LocalCluster& cluster, const Nodes& nodes) {
      return cluster.StopNodes(nodes, signal_number);
    };
  };
  const auto run_relay = [](const Arguments&, const LocalCluster& cluster) {
    return RunRelay(cluster.paths());
  };
  return {
      .name = "cluster",
      .help = "Run a cluster on this machine",
      .subcommands = {
          DefineUpCommand(),
          {"down", "Stop every process and keep the data", BindLocalCluster(RunClusterDown)},
          {"nodes", "List the processes", BindLocalCluster(ListNodes)},
          DefineNodeCommand("kill", "Send SIGKILL", "Killed", stop_with(SIGKILL)),
          DefineNodeCommand("stop", "Send SIGTERM", "Stopped", stop_with(SIGTERM)),
          DefineNodeCommand("pause", "Send SIGSTOP", "Paused", &LocalCluster::PauseNodes),
          DefineNodeCommand("resume", "Send SIGCONT", "Resumed", &LocalCluster::ResumeNodes),
          DefineNodeCommand("start", "Start stopped nodes", "Started", &LocalCluster::StartNodes),
          DefineNodeCommand("power-loss",
                            "Kill, drop or tear unsynced disk writes, and empty the run directory",
                            "Simulated a power loss of", &LocalCluster::SimulatePowerLoss),
          {"partition",
           "Block the traffic between two sets of nodes silently",
           BindLocalCluster(PartitionNodes),
           {MakePositional("NODES", "Comma-separated names"),
            MakePositional("OTHER_NODES", "Comma-separated names"),
            MakeFlag("--one-way", "Block only what NODES send to OTHER_NODES")}},
          {"limit-link",
           "Limit the bandwidth of nodes' network links",
           BindLocalCluster(LimitLinks),
           {MakePositional("NODES", "Comma-separated names"),
            MakeOption("--bandwidth", kRate, "Bytes per second of each node, in each direction")
                .SetRequired()
                .RejectZero()}},
          {"heal", "End every partition and link limit", BindLocalCluster(RunClusterHeal)},
          {"add-node",
           "Add and start a server or a host",
           BindLocalCluster(AddNode),
           {MakePositional("ROLE", "Role of the node").SetChoices({"server", "host"})}},
          {"add-disk",
           "Add a disk to a server, which restarts",
           BindLocalCluster(AddDisk),
           {MakePositional("SERVER", "Name of the server")}},
          {"relay", "Run the relay; `cluster up --enable-partitions` does this", BindLocalCluster(run_relay)},
      }};
}

}  // namespace sidewinder
