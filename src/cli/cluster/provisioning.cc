#include "cli/cluster/provisioning.h"

#include <csignal>

#include "base/status_macros.h"
#include "cli/cluster/node_files.h"
#include "cli/cluster/readiness.h"
#include "service/files.h"

namespace sidewinder {
namespace {

// Records changes to the cluster's directory, so that a failed command can undo them.
class UndoLog {
 public:
  absl::Status RecordNewPath(const std::filesystem::path& path) {
    if (std::filesystem::exists(std::filesystem::symlink_status(path))) {
      return absl::AlreadyExistsError(path.string() + " already exists; remove it or use another --cluster");
    }
    new_paths_.push_back(path);
    return absl::OkStatus();
  }

  absl::Status RecordContent(const std::filesystem::path& path) {
    SW_ASSIGN_OR_RETURN(old_contents_[path], ReadFile(path));
    return absl::OkStatus();
  }

  void UndoChanges() const {
    for (const auto& [path, content] : old_contents_) ReplaceFile(path, content).IgnoreError();
    for (const std::filesystem::path& path : new_paths_) std::filesystem::remove_all(path);
  }

 private:
  std::vector<std::filesystem::path> new_paths_;
  std::map<std::filesystem::path, std::string> old_contents_;
};

absl::Status CreateClusterFiles(const ClusterPaths& paths, const ClusterOptions& options, UndoLog& undo_log) {
  SW_ASSIGN_OR_RETURN(const ClusterManifest manifest, CreateManifest(options));
  for (const std::filesystem::path& path : {paths.GetManifestFile(), paths.GetAuthorityDirectory(),
                                            paths.GetAdminDirectory(), paths.GetRelayDirectory()}) {
    SW_RETURN_IF_ERROR(undo_log.RecordNewPath(path));
  }
  SW_RETURN_IF_ERROR(WriteAdminFiles(paths, manifest));
  for (const ClusterNode& node : manifest.nodes) {
    SW_RETURN_IF_ERROR(undo_log.RecordNewPath(paths.GetNodeDirectory(node)));
    SW_RETURN_IF_ERROR(WriteNodeFiles(paths, manifest, node));
  }
  return SaveManifest(paths, manifest);
}

absl::Status AddSettings(const ClusterPaths& paths, ClusterManifest manifest,
                         const std::vector<std::string>& settings, UndoLog& undo_log) {
  if (settings.empty()) return absl::OkStatus();
  SW_RETURN_IF_ERROR(undo_log.RecordContent(paths.GetManifestFile()));
  for (const ClusterNode& node : manifest.nodes) {
    if (DaemonProcess::Find(paths.GetNodeFile(node, ".pid")) && settings != manifest.settings) {
      return absl::FailedPreconditionError(
          "--set needs a stopped cluster; run `sidewinder cluster down` first");
    }
    SW_RETURN_IF_ERROR(undo_log.RecordContent(paths.GetNodeFile(node, ".toml")));
  }
  SW_RETURN_IF_ERROR(ApplySettings(paths, manifest, settings));
  for (const std::string& setting : settings) {
    std::erase(manifest.settings, setting);
    manifest.settings.push_back(setting);
  }
  return SaveManifest(paths, manifest);
}

absl::StatusOr<ClusterNode> CreateNodeFiles(const ClusterPaths& paths, Role role) {
  SW_ASSIGN_OR_RETURN(const FileDescriptor lock, LockCluster(paths));
  SW_ASSIGN_OR_RETURN(ClusterManifest manifest, LoadManifest(paths));
  SW_ASSIGN_OR_RETURN(ClusterNode node, manifest.AddNode(role));
  SW_RETURN_IF_ERROR(WriteNodeFiles(paths, manifest, node));
  SW_RETURN_IF_ERROR(SaveManifest(paths, manifest));
  return node;
}

// Each role starts once those that it registers with answer, which avoids their retry delays.
absl::Status StartAllNodes(const LocalCluster& cluster) {
  const ClusterManifest& manifest = cluster.manifest();
  SW_RETURN_IF_ERROR(cluster.StartNodes(manifest.GetNodesWithRole(Role::kEtcd)));
  SW_RETURN_IF_ERROR(cluster.StartNodes(manifest.GetNodesWithRole(Role::kController)));
  SW_RETURN_IF_ERROR(WaitUntilNodesReady(cluster, manifest.GetNodesWithRole(Role::kController)));
  SW_RETURN_IF_ERROR(cluster.StartNodes(manifest.GetNodesWithRole(Role::kServer)));
  // A host that restarts before a disk is mounted would eject its replicas.
  SW_RETURN_IF_ERROR(WaitUntilNodesReady(cluster, manifest.GetNodesWithRole(Role::kServer)));
  SW_RETURN_IF_ERROR(cluster.StartNodes(manifest.GetNodesWithRole(Role::kHost)));
  return WaitUntilNodesReady(cluster, manifest.nodes);
}

}  // namespace

absl::StatusOr<LocalCluster> StartCluster(
    const ClusterPaths& paths, const ClusterOptions& options, const std::vector<std::string>& settings,
    absl::FunctionRef<absl::Status(const ClusterOptions&)> check_existing_options) {
  const bool is_new_directory = std::filesystem::create_directories(paths.root());
  UndoLog undo_log;
  absl::StatusOr<LocalCluster> cluster = [&]() -> absl::StatusOr<LocalCluster> {
    SW_ASSIGN_OR_RETURN(const FileDescriptor lock, LockCluster(paths));
    if (!RequireCluster(paths).ok()) SW_RETURN_IF_ERROR(CreateClusterFiles(paths, options, undo_log));
    SW_ASSIGN_OR_RETURN(const ClusterManifest manifest, LoadManifest(paths));
    SW_RETURN_IF_ERROR(check_existing_options(manifest.options));
    SW_RETURN_IF_ERROR(AddSettings(paths, manifest, settings, undo_log));
    return LocalCluster::Open(paths);
  }();
  const bool was_stopped = cluster.ok() && !cluster->IsAnyRunning(cluster->manifest().nodes);
  const absl::Status status = cluster.ok() ? StartAllNodes(*cluster) : cluster.status();
  if (status.ok()) return cluster;
  // After a timeout the nodes keep running, so that their state and logs can be examined.
  if (absl::IsDeadlineExceeded(status)) return status;
  if (was_stopped) SW_RETURN_IF_ERROR(cluster->StopAllProcesses());
  undo_log.UndoChanges();
  if (is_new_directory) rmdir(paths.root().c_str());
  return status;
}

absl::StatusOr<std::string> AddClusterNode(const ClusterPaths& paths, Role role) {
  SW_ASSIGN_OR_RETURN(const ClusterNode node, CreateNodeFiles(paths, role));
  SW_ASSIGN_OR_RETURN(const LocalCluster cluster, LocalCluster::Open(paths));
  SW_RETURN_IF_ERROR(cluster.StartNodes({node}));
  SW_RETURN_IF_ERROR(WaitUntilNodesReady(cluster, {node}));
  return node.name;
}

absl::StatusOr<size_t> AddClusterDisk(const LocalCluster& cluster, const ClusterNode& server) {
  SW_ASSIGN_OR_RETURN(FileDescriptor lock, LockCluster(cluster.paths()));
  SW_ASSIGN_OR_RETURN(const size_t disk_index, AppendServerDisk(cluster.paths(), server));
  lock = FileDescriptor();
  if (!cluster.FindProcess(server)) return disk_index;
  SW_RETURN_IF_ERROR(cluster.StopNodes({server}, SIGTERM));
  SW_RETURN_IF_ERROR(cluster.StartNodes({server}));
  SW_RETURN_IF_ERROR(WaitUntilNodesReady(cluster, {server}));
  return disk_index;
}

}  // namespace sidewinder
