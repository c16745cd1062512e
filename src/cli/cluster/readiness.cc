#include "cli/cluster/readiness.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/revocation_list.h"
#include "base/status_macros.h"
#include "base/units.h"
#include "cli/admin_client.h"
#include "cli/polling.h"

namespace sidewinder {
namespace {

constexpr Duration kReadyTimeout = 100s;
constexpr Duration kCallTimeout = 5s;

bool IsServerReady(const pb::admin::Server& server) {
  return server.refreshed() && server.state() != pb::admin::Server::DOWN && !server.disks().empty() &&
         std::ranges::none_of(server.disks(), [](const pb::admin::Disk& disk) {
           return disk.report().state() == pb::DiskReport::MOUNTING;
         });
}

absl::StatusOr<std::set<std::string>> ListReadyNodes(AdminClient& client) {
  SW_ASSIGN_OR_RETURN(const auto status, client.Call(&AdminStub::GetStatus, {}, kCallTimeout));
  if (!status.refreshed()) return absl::UnavailableError("etcd does not answer");
  std::set<std::string> names(status.controllers().begin(), status.controllers().end());
  SW_ASSIGN_OR_RETURN(const auto hosts, client.Call(&AdminStub::ListHosts, {}, kCallTimeout));
  for (const pb::admin::Host& host : hosts.hosts()) {
    if (host.up()) names.insert(host.name());
  }
  SW_ASSIGN_OR_RETURN(const auto servers, client.Call(&AdminStub::ListServers, {}, kCallTimeout));
  uint32_t up_disk_count = 0;
  for (const pb::admin::Server& server : servers.servers()) {
    if (!IsServerReady(server)) continue;
    names.insert(server.name());
    for (const pb::admin::Disk& disk : server.disks())
      up_disk_count += disk.report().state() == pb::DiskReport::UP;
  }
  // ListServers asks the servers, whereas placement uses what they have registered.
  if (status.up_disk_count() < up_disk_count) return absl::UnavailableError("some disks are not registered");
  return names;
}

bool IsNodeRemoved(AdminClient& client, const ClusterNode& node) {
  const auto reply = client.Call(&AdminStub::ListRevocations, {}, kCallTimeout);
  return reply.ok() &&
         std::ranges::count(reply->subjects(), MakeNodeSubject(GetRoleName(node.role), node.name)) > 0;
}

// Returns Unavailable while waiting can help.
absl::Status CheckNodesReady(const LocalCluster& cluster, const std::vector<ClusterNode>& nodes) {
  // A new client has no reconnect back-off.
  SW_ASSIGN_OR_RETURN(AdminClient client, AdminClient::Open(cluster.paths().GetAdminConfigFile()));
  const absl::StatusOr<std::set<std::string>> ready_names = ListReadyNodes(client);
  for (const ClusterNode& node : nodes) SW_RETURN_IF_ERROR(cluster.RequireRunning(node));
  if (!cluster.IsAnyRunning(cluster.manifest().GetNodesWithRole(Role::kController))) return absl::OkStatus();
  if (!ready_names.ok()) return absl::UnavailableError(ready_names.status().message());
  for (const ClusterNode& node : nodes) {
    if (node.role != Role::kEtcd && !ready_names->contains(node.name) && !IsNodeRemoved(client, node)) {
      return absl::UnavailableError(node.name + " is not up");
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status WaitUntilNodesReady(const LocalCluster& cluster, const std::vector<ClusterNode>& nodes) {
  absl::Status status;
  const bool has_result = WaitUntil(kReadyTimeout, 25ms, [&] {
    status = CheckNodesReady(cluster, nodes);
    return !absl::IsUnavailable(status);
  });
  if (has_result) return status;
  return absl::DeadlineExceededError(fmt::format(
      "the cluster is not ready after {}: {}; see the logs in {}, and stop it with `sidewinder cluster down`",
      FormatDuration(kReadyTimeout), std::string(status.message()), cluster.paths().root().string()));
}

absl::Status WarnAboutFailedDisks(const LocalCluster& cluster) {
  SW_ASSIGN_OR_RETURN(AdminClient client, AdminClient::Open(cluster.paths().GetAdminConfigFile()));
  SW_ASSIGN_OR_RETURN(const auto servers, client.Call(&AdminStub::ListServers, {}));
  for (const pb::admin::Server& server : servers.servers()) {
    for (const pb::admin::Disk& disk : server.disks()) {
      if (disk.report().state() != pb::DiskReport::FAILED) continue;
      fmt::print(stderr, "warning: disk {} of {} ({}) is unusable: {}\n", disk.report().index(),
                 server.name(), disk.report().path(), disk.report().error());
    }
  }
  return absl::OkStatus();
}

}  // namespace sidewinder
