#pragma once

#include "absl/functional/function_ref.h"
#include "cli/cluster/local_cluster.h"

// Creates and extends local clusters.
namespace sidewinder {

// Creates the cluster from `options` unless it exists, applies `settings` (see ApplySettings), starts it and
// waits until it is ready. `check_existing_options` may refuse an existing cluster. If a node of a new
// cluster does not start, removes that cluster again; an existing one gets its previous configuration back.
absl::StatusOr<LocalCluster> StartCluster(
    const ClusterPaths& paths, const ClusterOptions& options, const std::vector<std::string>& settings,
    absl::FunctionRef<absl::Status(const ClusterOptions&)> check_existing_options);

// Adds and starts a host or a server, waits until it has registered, and returns its name.
absl::StatusOr<std::string> AddClusterNode(const ClusterPaths& paths, Role role);

// Adds a disk and returns its index. Restarts the server if it is running.
absl::StatusOr<size_t> AddClusterDisk(const LocalCluster& cluster, const ClusterNode& server);

}  // namespace sidewinder
