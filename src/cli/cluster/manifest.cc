#include "cli/cluster/manifest.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <random>

#include "base/status_macros.h"
#include "cli/cluster/loopback_socket.h"
#include "service/files.h"

namespace sidewinder {

NLOHMANN_JSON_SERIALIZE_ENUM(Role, {{Role::kHost, "host"},
                                    {Role::kServer, "server"},
                                    {Role::kController, "controller"},
                                    {Role::kEtcd, "etcd"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterOptions, server_count, host_count, controller_count,
                                   etcd_member_count, disks_per_server, disk_size, server_bandwidth, use_tls,
                                   enable_partitions, enable_power_loss)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodePort, listen_port, advertised_port)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterNode, name, role, ports)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterManifest, options, ip_address, settings, nodes)

namespace {

constexpr int kFirstEphemeralPort = 32768;

int DrawInteger(int minimum, int maximum) {
  std::random_device device;
  return std::uniform_int_distribution(minimum, maximum)(device);
}

std::vector<std::string> ListServices(Role role) {
  if (role == Role::kServer) return {"rpc", "metrics", "data"};
  if (role == Role::kEtcd) return {"rpc", "metrics", "peer"};
  if (role == Role::kController) return {"rpc", "metrics", "dashboard"};
  return {"rpc", "metrics"};
}

int GetLastAssignedPort(const std::vector<ClusterNode>& nodes) {
  if (nodes.empty()) return DrawInteger(10'100, 20'000);
  int last_port = 0;
  for (const auto& [service, port] : nodes.back().ports)
    last_port = std::max<int>(last_port, port.advertised_port);
  return last_port;
}

// Skips the ports on which another program listens for every address.
absl::StatusOr<uint16_t> FindUnusedPortAbove(const std::string& ip_address, int port) {
  absl::Status status = absl::ResourceExhaustedError("no port is left for another node; use fewer nodes");
  while (++port < kFirstEphemeralPort) {
    status = BindTcpSocket(ip_address, port).status();
    if (status.ok()) return port;
  }
  return status;
}

}  // namespace

absl::StatusOr<ClusterNode> ClusterManifest::AddNode(Role role) {
  ClusterNode node{GetRoleName(role) + std::to_string(std::ranges::count(nodes, role, &ClusterNode::role)),
                   role};
  int port = GetLastAssignedPort(nodes);
  for (const std::string& service : ListServices(role)) {
    SW_ASSIGN_OR_RETURN(port, FindUnusedPortAbove(ip_address, port));
    node.ports[service].listen_port = port;
    if (options.enable_partitions && service != "metrics" && service != "dashboard") {
      SW_ASSIGN_OR_RETURN(port, FindUnusedPortAbove(ip_address, port));
    }
    node.ports[service].advertised_port = port;
  }
  nodes.push_back(node);
  return node;
}

absl::StatusOr<std::vector<ClusterNode>> ClusterManifest::FindNodes(
    const std::vector<std::string>& names) const {
  std::vector<ClusterNode> matches;
  for (const std::string& name : names) {
    const auto node = std::ranges::find(nodes, name, &ClusterNode::name);
    if (node == nodes.end()) {
      return absl::NotFoundError(
          fmt::format("node {:?} does not exist; see `sidewinder cluster nodes`", name));
    }
    matches.push_back(*node);
  }
  return matches;
}

std::vector<ClusterNode> ClusterManifest::GetNodesWithRole(Role role) const {
  std::vector<ClusterNode> matches;
  std::ranges::copy_if(nodes, std::back_inserter(matches),
                       [&](const ClusterNode& node) { return node.role == role; });
  return matches;
}

std::string ClusterManifest::GetListenAddress(const ClusterNode& node, const std::string& service) const {
  return fmt::format("{}:{}", ip_address, node.ports.at(service).listen_port);
}

std::string ClusterManifest::GetAdvertisedAddress(const ClusterNode& node, const std::string& service) const {
  return fmt::format("{}:{}", ip_address, node.ports.at(service).advertised_port);
}

ClusterPaths::ClusterPaths(const std::filesystem::path& directory)
    : root_(std::filesystem::weakly_canonical(std::filesystem::absolute(directory))) {
  if (!root_.has_filename()) root_ = root_.parent_path();
}

absl::StatusOr<ClusterManifest> CreateManifest(const ClusterOptions& options) {
  ClusterManifest manifest{
      options, fmt::format("127.{}.{}.{}", DrawInteger(1, 254), DrawInteger(0, 255), DrawInteger(1, 254))};
  const std::pair<Role, uint32_t> node_counts[] = {{Role::kEtcd, options.etcd_member_count},
                                                   {Role::kController, options.controller_count},
                                                   {Role::kServer, options.server_count},
                                                   {Role::kHost, options.host_count}};
  for (const auto& [role, node_count] : node_counts) {
    for (uint32_t index = 0; index < node_count; ++index) SW_RETURN_IF_ERROR(manifest.AddNode(role).status());
  }
  return manifest;
}

absl::Status RequireCluster(const ClusterPaths& paths) {
  if (std::filesystem::exists(paths.GetManifestFile())) return absl::OkStatus();
  return absl::NotFoundError(paths.root().string() +
                             " holds no local cluster; create one with `sidewinder cluster up`");
}

absl::StatusOr<ClusterManifest> LoadManifest(const ClusterPaths& paths) {
  SW_RETURN_IF_ERROR(RequireCluster(paths));
  SW_ASSIGN_OR_RETURN(const std::string text, ReadFile(paths.GetManifestFile()));
  try {
    return nlohmann::json::parse(text).get<ClusterManifest>();
  } catch (const nlohmann::json::exception& error) {
    return absl::InvalidArgumentError(fmt::format("{} does not describe a local cluster: {}",
                                                  paths.GetManifestFile().string(), error.what()));
  }
}

absl::Status SaveManifest(const ClusterPaths& paths, const ClusterManifest& manifest) {
  return ReplaceFile(paths.GetManifestFile(),
                     nlohmann::json(manifest).dump(1, ' ', false, nlohmann::json::error_handler_t::replace));
}

}  // namespace sidewinder
