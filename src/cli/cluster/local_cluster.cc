#include "cli/cluster/local_cluster.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>
#include <deque>
#include <fstream>

#include "base/status_macros.h"
#include "base/units.h"
#include "cli/cluster/loopback_socket.h"
#include "cli/cluster/node_files.h"
#include "cli/cluster/relay.h"
#include "cli/polling.h"
#include "service/daemon.h"

namespace sidewinder {
namespace {

constexpr Duration kStartTimeout = 60s;
constexpr Duration kSignalTimeout = 30s;
constexpr Duration kGracefulStopTimeout = 2s;
constexpr size_t kQuotedLogLineCount = 5;

std::string ReadLogTail(const std::filesystem::path& log_file) {
  std::deque<std::string> lines;
  std::ifstream input(log_file);
  for (std::string line; std::getline(input, line);) {
    lines.push_back(line);
    if (lines.size() > kQuotedLogLineCount) lines.pop_front();
  }
  return fmt::format("  {}", fmt::join(lines, "\n  "));
}

}  // namespace

absl::StatusOr<LocalCluster> LocalCluster::Open(const ClusterPaths& paths) {
  SW_RETURN_IF_ERROR(RaiseOpenFileLimit());  // For one pidfd per node.
  SW_ASSIGN_OR_RETURN(ClusterManifest manifest, LoadManifest(paths));
  return LocalCluster(paths, std::move(manifest));
}

LocalCluster::LocalCluster(ClusterPaths paths, ClusterManifest manifest)
    : paths_(std::move(paths)), manifest_(std::move(manifest)) {}

std::optional<DaemonProcess> LocalCluster::FindProcess(const ClusterNode& node) const {
  return DaemonProcess::Find(paths_.GetNodeFile(node, ".pid"));
}

bool LocalCluster::IsAnyRunning(const std::vector<ClusterNode>& nodes) const {
  return std::ranges::any_of(nodes, [&](const ClusterNode& node) { return FindProcess(node).has_value(); });
}

absl::Status LocalCluster::StartNodes(const std::vector<ClusterNode>& nodes) const {
  SW_RETURN_IF_ERROR(SpawnProcesses(nodes));
  for (const ClusterNode& node : nodes) {
    const uint16_t port = node.ports.at("metrics").listen_port;
    const bool has_result = WaitUntil(kStartTimeout, 5ms, [&] {
      const std::optional<DaemonProcess> process = FindProcess(node);
      return !process || process->IsPaused() || ConnectTcpSocket(manifest_.ip_address, port).ok();
    });
    SW_RETURN_IF_ERROR(RequireRunning(node));
    if (!has_result) {
      return absl::DeadlineExceededError(fmt::format("{} does not listen after {}; see {}", node.name,
                                                     FormatDuration(kStartTimeout),
                                                     paths_.GetNodeFile(node, ".log").string()));
    }
  }
  return absl::OkStatus();
}

absl::Status LocalCluster::RequireRunning(const ClusterNode& node) const {
  if (FindProcess(node)) return absl::OkStatus();
  const std::filesystem::path log_file = paths_.GetNodeFile(node, ".log");
  return absl::FailedPreconditionError(
      fmt::format("{} has exited; {} ends with:\n{}", node.name, log_file.string(), ReadLogTail(log_file)));
}

absl::Status LocalCluster::StopNodes(const std::vector<ClusterNode>& nodes, int signal_number) const {
  const std::vector<std::string> running_names = SignalAndWait(nodes, signal_number, kSignalTimeout);
  if (running_names.empty()) return absl::OkStatus();
  return absl::DeadlineExceededError(fmt::format(
      "{} did not exit within {} of signal {}; {}", fmt::join(running_names, ", "),
      FormatDuration(kSignalTimeout), signal_number,
      signal_number == SIGKILL ? "check for a frozen file system" : "use `sidewinder cluster kill`"));
}

absl::Status LocalCluster::PauseNodes(const std::vector<ClusterNode>& nodes) const {
  for (const ClusterNode& node : nodes) {
    if (const auto process = FindProcess(node)) process->SendSignal(SIGSTOP);
  }
  for (const ClusterNode& node : nodes) {
    const bool is_paused = WaitUntil(kSignalTimeout, 1ms, [&] {
      const std::optional<DaemonProcess> process = FindProcess(node);
      return !process || process->IsPaused();
    });
    if (!is_paused) return absl::DeadlineExceededError(node.name + " is still not paused");
  }
  return absl::OkStatus();
}

absl::Status LocalCluster::ResumeNodes(const std::vector<ClusterNode>& nodes) const {
  for (const ClusterNode& node : nodes) {
    if (const auto process = FindProcess(node)) process->SendSignal(SIGCONT);
  }
  return absl::OkStatus();
}

absl::Status LocalCluster::SimulatePowerLoss(const std::vector<ClusterNode>& nodes) const {
  if (!manifest_.options.enable_power_loss &&
      std::ranges::count(nodes, Role::kServer, &ClusterNode::role) > 0) {
    return absl::FailedPreconditionError(
        "the servers of this cluster cannot drop unsynced writes; create it with `cluster up "
        "--enable-power-loss`");
  }
  SW_RETURN_IF_ERROR(StopNodes(nodes, SIGKILL));
  for (const ClusterNode& node : nodes) {
    std::filesystem::create_directory(paths_.GetRunDirectory(node));
    for (const auto& entry : std::filesystem::directory_iterator(paths_.GetRunDirectory(node))) {
      std::filesystem::remove_all(entry);
    }
  }
  return absl::OkStatus();
}

absl::Status LocalCluster::StopAllProcesses() const {
  SW_ASSIGN_OR_RETURN(const FileDescriptor lock, LockCluster(paths_));
  absl::Status status;
  // Hosts stop before servers, so that they eject nothing.
  for (const Role role : {Role::kHost, Role::kController, Role::kServer}) {
    const std::vector<ClusterNode> nodes = manifest_.GetNodesWithRole(role);
    SignalAndWait(nodes, SIGTERM, kGracefulStopTimeout);
    status.Update(StopNodes(nodes, SIGKILL));
  }
  // On SIGTERM, an etcd leader would spend seconds trying to transfer its leadership.
  status.Update(StopNodes(manifest_.GetNodesWithRole(Role::kEtcd), SIGKILL));
  if (const auto relay = DaemonProcess::Find(GetRelayPidFile())) {
    relay->SendSignal(SIGKILL);
    relay->WaitForExit(std::chrono::steady_clock::now() + kSignalTimeout);
  }
  HealNetwork(paths_);
  if (const std::filesystem::path link = GetShortLinkPath(paths_, manifest_); !link.empty())
    unlink(link.c_str());
  return status;
}

absl::Status LocalCluster::SpawnProcesses(const std::vector<ClusterNode>& nodes) const {
  SW_ASSIGN_OR_RETURN(const FileDescriptor lock, LockCluster(paths_));
  SW_RETURN_IF_ERROR(CreateShortLink());
  if (manifest_.options.enable_partitions && !DaemonProcess::Find(GetRelayPidFile())) {
    std::filesystem::create_directory(paths_.GetRelayDirectory());
    SW_RETURN_IF_ERROR(
        DaemonProcess::Start({GetOwnExecutable(), "cluster", "relay", "--cluster", paths_.root()},
                             GetRelayPidFile(), paths_.GetRelayDirectory() / "relay.log"));
  }
  for (const ClusterNode& node : nodes) {
    if (FindProcess(node)) continue;
    mkdir(paths_.GetDataDirectory(node).c_str(), 0700);
    std::filesystem::create_directory(paths_.GetRunDirectory(node));
    SW_RETURN_IF_ERROR(UpgradeNodeConfig(paths_, node));
    SW_ASSIGN_OR_RETURN(const std::vector<std::string> arguments, GetNodeCommandLine(paths_, node));
    const absl::Status status =
        DaemonProcess::Start(arguments, paths_.GetNodeFile(node, ".pid"), paths_.GetNodeFile(node, ".log"));
    if (node.role == Role::kEtcd && absl::IsNotFound(status))
      return absl::NotFoundError(std::string(status.message()) + "; install the package etcd-server");
    SW_RETURN_IF_ERROR(status);
  }
  return absl::OkStatus();
}

absl::Status LocalCluster::CreateShortLink() const {
  const std::filesystem::path link = GetShortLinkPath(paths_, manifest_);
  if (link.empty() || symlink(paths_.root().c_str(), link.c_str()) == 0) return absl::OkStatus();
  const absl::Status error = absl::ErrnoToStatus(errno, "cannot create the symbolic link " + link.string());
  struct stat status;
  const bool is_own_link =
      lstat(link.c_str(), &status) == 0 && S_ISLNK(status.st_mode) && status.st_uid == geteuid();
  return is_own_link && std::filesystem::read_symlink(link) == paths_.root() ? absl::OkStatus() : error;
}

std::vector<std::string> LocalCluster::SignalAndWait(const std::vector<ClusterNode>& nodes, int signal_number,
                                                     Duration timeout) const {
  std::map<std::string, DaemonProcess> processes;
  for (const ClusterNode& node : nodes) {
    if (auto process = FindProcess(node)) processes.emplace(node.name, *std::move(process));
  }
  for (const auto& [name, process] : processes) {
    process.SendSignal(signal_number);
    process.SendSignal(SIGCONT);  // A paused process handles SIGTERM only when it runs.
  }
  const MonotonicTime deadline = std::chrono::steady_clock::now() + timeout;
  std::vector<std::string> running_names;
  for (const auto& [name, process] : processes) {
    if (!process.WaitForExit(deadline)) running_names.push_back(name);
  }
  return running_names;
}

absl::StatusOr<FileDescriptor> LockCluster(const ClusterPaths& paths) {
  FileDescriptor directory(open(paths.root().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.IsOpen() || flock(directory.get(), LOCK_EX) != 0) {
    return absl::ErrnoToStatus(errno, "cannot lock " + paths.root().string());
  }
  return directory;
}

}  // namespace sidewinder
