#pragma once

#include "cli/cluster/manifest.h"
#include "cli/cluster/process.h"

namespace sidewinder {

// The processes of a cluster on this machine. No method needs the control plane. Several commands may use one
// cluster at the same time. Stopping a stopped node and starting a running one succeed and do nothing.
class LocalCluster {
 public:
  static absl::StatusOr<LocalCluster> Open(const ClusterPaths& paths);

  const ClusterPaths& paths() const { return paths_; }
  const ClusterManifest& manifest() const { return manifest_; }
  std::optional<DaemonProcess> FindProcess(const ClusterNode& node) const;
  bool IsAnyRunning(const std::vector<ClusterNode>& nodes) const;

  // Returns once each node listens, without waiting for other nodes. The error quotes the log of one that
  // exits.
  absl::Status StartNodes(const std::vector<ClusterNode>& nodes) const;
  // Fails, and quotes its log, if `node` is not running.
  absl::Status RequireRunning(const ClusterNode& node) const;

  // These return once the signal has taken effect.
  absl::Status StopNodes(const std::vector<ClusterNode>& nodes, int signal_number) const;
  absl::Status PauseNodes(const std::vector<ClusterNode>& nodes) const;
  absl::Status ResumeNodes(const std::vector<ClusterNode>& nodes) const;
  absl::Status SimulatePowerLoss(const std::vector<ClusterNode>& nodes) const;

  // Stops every process, with SIGKILL if necessary, and ends any partition.
  absl::Status StopAllProcesses() const;

 private:
  LocalCluster(ClusterPaths paths, ClusterManifest manifest);

  std::filesystem::path GetRelayPidFile() const { return paths_.GetRelayDirectory() / "relay.pid"; }
  absl::Status SpawnProcesses(const std::vector<ClusterNode>& nodes) const;
  absl::Status CreateShortLink() const;
  // Returns the names of the nodes that still run after `timeout`.
  std::vector<std::string> SignalAndWait(const std::vector<ClusterNode>& nodes, int signal_number,
                                         Duration timeout) const;

  ClusterPaths paths_;
  ClusterManifest manifest_;
};

// Excludes other commands from changing the cluster's files or starting its processes, until it is closed.
absl::StatusOr<FileDescriptor> LockCluster(const ClusterPaths& paths);

}  // namespace sidewinder
