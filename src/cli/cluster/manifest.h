#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "service/identity.h"

namespace sidewinder {

// What `cluster up` fixes when it creates a local cluster.
struct ClusterOptions {
  uint32_t server_count = 0;
  uint32_t host_count = 0;
  uint32_t controller_count = 0;
  uint32_t etcd_member_count = 0;
  uint32_t disks_per_server = 0;
  uint64_t disk_size = 0;
  uint64_t server_bandwidth = 0;  // 0 means the sum over the disks.
  bool use_tls = true;
  // Lets `cluster partition` and `cluster limit-link` work. It is off because the relay raises the
  // latency 1.6 to 1.8 times. Turn it on to test network faults. See journal/local-cluster.md.
  bool enable_partitions = false;
  // Lets `cluster power-loss` drop a server's unsynced writes. It is off so that benchmarks use the
  // production disk path. Turn it on to test durability. See journal/local-cluster.md.
  bool enable_power_loss = false;
};

// The two ports differ if the relay forwards from the advertised one.
struct NodePort {
  uint16_t listen_port = 0;
  uint16_t advertised_port = 0;
};

struct ClusterNode {
  std::string name;
  Role role = Role::kHost;
  std::map<std::string, NodePort> ports;  // By service: "rpc", "metrics", "data", "peer" or "dashboard".
};

// The description of a local cluster, stored in its directory.
struct ClusterManifest {
  ClusterOptions options;
  // A random address in 127.0.0.0/8 on which all nodes listen. So its ports collide neither with another
  // cluster's, even while one of them is stopped, nor with the ephemeral ports of 127.0.0.1.
  std::string ip_address;
  std::vector<std::string> settings;  // Every --set so far, for nodes that are added later.
  std::vector<ClusterNode> nodes;

  // Appends a node with the next name of `role` and unused ports.
  absl::StatusOr<ClusterNode> AddNode(Role role);
  absl::StatusOr<std::vector<ClusterNode>> FindNodes(const std::vector<std::string>& names) const;
  std::vector<ClusterNode> GetNodesWithRole(Role role) const;

  std::string GetListenAddress(const ClusterNode& node, const std::string& service) const;
  std::string GetAdvertisedAddress(const ClusterNode& node, const std::string& service) const;
};

// The layout of a local cluster's directory.
class ClusterPaths {
 public:
  explicit ClusterPaths(const std::filesystem::path& directory);

  const std::filesystem::path& root() const { return root_; }
  std::filesystem::path GetManifestFile() const { return root_ / "cluster.json"; }
  std::filesystem::path GetAuthorityDirectory() const { return root_ / "ca"; }
  std::filesystem::path GetAdminDirectory() const { return root_ / "admin"; }
  std::filesystem::path GetAdminConfigFile() const { return GetAdminDirectory() / "admin.toml"; }
  std::filesystem::path GetRelayDirectory() const { return root_ / "relay"; }
  std::filesystem::path GetNodeDirectory(const ClusterNode& node) const { return root_ / node.name; }
  std::filesystem::path GetDataDirectory(const ClusterNode& node) const { return root_ / node.name / "data"; }
  std::filesystem::path GetRunDirectory(const ClusterNode& node) const { return root_ / node.name / "run"; }
  // Returns NODE/ROLE<extension>.
  std::filesystem::path GetNodeFile(const ClusterNode& node, const std::string& extension) const {
    return root_ / node.name / (GetRoleName(node.role) + extension);
  }

 private:
  std::filesystem::path root_;
};

absl::StatusOr<ClusterManifest> CreateManifest(const ClusterOptions& options);
// Fails unless the directory holds a cluster.
absl::Status RequireCluster(const ClusterPaths& paths);
absl::StatusOr<ClusterManifest> LoadManifest(const ClusterPaths& paths);
absl::Status SaveManifest(const ClusterPaths& paths, const ClusterManifest& manifest);

}  // namespace sidewinder
