#include "cli/cluster/relay.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <algorithm>
#include <atomic>
#include <fstream>
#include <mutex>
#include <thread>

#include "base/status_macros.h"
#include "base/thread_start.h"
#include "base/types.h"
#include "cli/cluster/loopback_socket.h"
#include "cli/cluster/process.h"
#include "service/files.h"

namespace sidewinder {
namespace {

constexpr int kPollMilliseconds = 20;
// The source of connections from processes that are not nodes. It is never blocked.
constexpr char kExternalSource[] = "external";
// On a limited link: the most that a connection sends per turn, and its receive buffer. The kernel's default
// buffer would queue megabytes, far more than a switch does.
constexpr size_t kLimitedTurnSize = 16 * kKiB;
constexpr int kLimitedBufferSize = 128 * kKiB;

// A direction is blocked while SOURCE/DESTINATION exists in this directory.
std::filesystem::path GetBlockDirectory(const ClusterPaths& paths) {
  return paths.GetRelayDirectory() / "blocked";
}

bool IsBlocked(const std::filesystem::path& marker) { return access(marker.c_str(), F_OK) == 0; }

// The file NODE in this directory holds the bytes per second of that node's link.
std::filesystem::path GetLimitDirectory(const ClusterPaths& paths) {
  return paths.GetRelayDirectory() / "limits";
}

// One direction of a node's link, on which its connections take turns. Thread-safe.
class LinkDirection {
 public:
  // 0 is unlimited.
  void SetRate(uint64_t bytes_per_second) { bytes_per_second_ = bytes_per_second; }
  bool IsLimited() const { return bytes_per_second_ != 0; }

  // Returns the time at which the last of `byte_count` bytes has passed.
  MonotonicTime ReserveTransfer(uint64_t byte_count) {
    const uint64_t bytes_per_second = bytes_per_second_;
    if (bytes_per_second == 0) return {};
    const std::lock_guard lock(mutex_);
    queue_end_time_ = std::max(queue_end_time_, MonotonicTime::clock::now() - kWakeUpTolerance) +
                      Duration(byte_count * std::nano::den / bytes_per_second);
    return queue_end_time_;
  }

 private:
  // A thread that wakes up this late loses no bandwidth.
  static constexpr Duration kWakeUpTolerance = 5ms;

  std::atomic<uint64_t> bytes_per_second_ = 0;
  std::mutex mutex_;
  MonotonicTime queue_end_time_;
};

struct NodeLink {
  LinkDirection outgoing;
  LinkDirection incoming;
};

// By node name, and for kExternalSource.
using NodeLinks = std::map<std::string, std::shared_ptr<NodeLink>>;

// Finds the node that has a socket. One scan of every node's descriptors serves all connections that wait for
// it, since a scan for each would starve the relay when a partition makes hundreds reconnect. Thread-safe.
class SocketOwnerIndex {
 public:
  std::optional<std::string> FindOwner(const ClusterPaths& paths, const ClusterManifest& manifest,
                                       uint32_t inode) {
    const MonotonicTime request_time = MonotonicTime::clock::now();
    const std::lock_guard lock(mutex_);
    if (!owners_.contains(inode) && scan_start_time_ <= request_time) ScanNodes(paths, manifest);
    const auto owner = owners_.find(inode);
    return owner == owners_.end() ? std::nullopt : std::optional(owner->second);
  }

 private:
  void ScanNodes(const ClusterPaths& paths, const ClusterManifest& manifest) {
    scan_start_time_ = MonotonicTime::clock::now();
    owners_.clear();
    for (const ClusterNode& node : manifest.nodes) {
      const std::optional<DaemonProcess> process = DaemonProcess::Find(paths.GetNodeFile(node, ".pid"));
      if (!process) continue;
      for (const uint32_t inode : process->ListSocketInodes()) owners_.emplace(inode, node.name);
    }
  }

  std::mutex mutex_;
  MonotonicTime scan_start_time_;
  std::map<uint32_t, std::string> owners_;
};

// Returns nullopt if the other end has closed, since its owner is then unknown.
std::optional<std::string> IdentifySource(const ClusterPaths& paths, const ClusterManifest& manifest,
                                          const FileDescriptor& connection) {
  const std::optional<uint32_t> inode = FindPeerSocketInode(connection);
  if (!inode) return std::nullopt;
  static SocketOwnerIndex& index = *new SocketOwnerIndex;  // Detached threads use it until the process ends.
  if (std::optional<std::string> owner = index.FindOwner(paths, manifest, *inode)) return owner;
  return FindPeerSocketInode(connection) ? std::optional<std::string>(kExternalSource) : std::nullopt;
}

void ForwardBytes(int source, int destination, const std::filesystem::path& marker, LinkDirection& outgoing,
                  LinkDirection& incoming) {
  const int enabled = 1;
  setsockopt(destination, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  char buffer[64 * kKiB];
  ssize_t byte_count = 0;
  do {
    const bool is_limited = outgoing.IsLimited() || incoming.IsLimited();
    if (is_limited)
      setsockopt(source, SOL_SOCKET, SO_RCVBUF, &kLimitedBufferSize, sizeof(kLimitedBufferSize));
    byte_count = recv(source, buffer, is_limited ? kLimitedTurnSize : sizeof(buffer), 0);
    if (byte_count > 0) {
      std::this_thread::sleep_until(
          std::max(outgoing.ReserveTransfer(byte_count), incoming.ReserveTransfer(byte_count)));
    }
    while (IsBlocked(marker)) std::this_thread::sleep_for(kPollMilliseconds * 1ms);
  } while (byte_count > 0 && send(destination, buffer, byte_count, MSG_NOSIGNAL) == byte_count);
  shutdown(destination, SHUT_WR);
}

void RelayConnection(const ClusterPaths& paths, const ClusterManifest& manifest, const NodeLinks& links,
                     const FileDescriptor& client, const std::string& destination,
                     uint16_t destination_port) {
  const std::optional<std::string> source = IdentifySource(paths, manifest, client);
  if (!source) return;
  const std::filesystem::path forward_marker = GetBlockDirectory(paths) / *source / destination;
  const std::filesystem::path reverse_marker = GetBlockDirectory(paths) / destination / *source;
  // A TCP handshake needs both directions, and an attempt that the client abandons never arrives.
  while (IsBlocked(forward_marker) || IsBlocked(reverse_marker)) {
    pollfd request{.fd = client.get(), .events = POLLRDHUP};
    if (poll(&request, 1, kPollMilliseconds) == 1) return;
  }
  const absl::StatusOr<FileDescriptor> server = ConnectTcpSocket(manifest.ip_address, destination_port);
  if (!server.ok()) return;
  NodeLink& client_link = *links.at(*source);
  NodeLink& server_link = *links.at(destination);
  const std::jthread reverse_thread([&] {
    ForwardBytes(server->get(), client.get(), reverse_marker, server_link.outgoing, client_link.incoming);
  });
  ForwardBytes(client.get(), server->get(), forward_marker, client_link.outgoing, server_link.incoming);
}

class Relay {
 public:
  explicit Relay(const ClusterPaths& paths) : paths_(paths) {}

  // Listens for the nodes that were added since the last call.
  absl::Status ReloadManifest() {
    // The manifest only grows, and its modification time may be too coarse to show that.
    const uintmax_t manifest_size = std::filesystem::file_size(paths_.GetManifestFile());
    if (std::exchange(manifest_size_, manifest_size) == manifest_size) return absl::OkStatus();
    SW_ASSIGN_OR_RETURN(ClusterManifest manifest, LoadManifest(paths_));
    manifest_ = std::make_shared<const ClusterManifest>(std::move(manifest));
    for (const ClusterNode& node : manifest_->nodes) {
      links_.try_emplace(node.name, std::make_shared<NodeLink>());
      for (const auto& [service, port] : node.ports) {
        if (port.advertised_port != port.listen_port) SW_RETURN_IF_ERROR(AddRoute(node, port));
      }
    }
    return absl::OkStatus();
  }

  void ReloadLinkLimits() {
    for (const auto& [name, link] : links_) {
      uint64_t bytes_per_second = 0;
      std::ifstream(GetLimitDirectory(paths_) / name) >> bytes_per_second;
      link->outgoing.SetRate(bytes_per_second);
      link->incoming.SetRate(bytes_per_second);
    }
  }

  void AcceptConnections() {
    std::vector<pollfd> requests;
    for (const Route& route : routes_) requests.push_back({.fd = route.listener.get(), .events = POLLIN});
    poll(requests.data(), requests.size(), kPollMilliseconds);
    for (size_t index = 0; index < routes_.size(); ++index) {
      if (requests[index].revents == 0) continue;
      FileDescriptor client(accept(requests[index].fd, nullptr, nullptr));
      if (!client.IsOpen()) continue;
      TryStartDetachedThread([paths = paths_, manifest = manifest_, links = links_,
                              client = std::move(client), destination = routes_[index].destination,
                              port = routes_[index].destination_port] {
        RelayConnection(paths, *manifest, links, client, destination, port);
      }).IgnoreError();  // The connection is closed.
    }
  }

 private:
  struct Route {
    FileDescriptor listener;
    std::string destination;
    uint16_t destination_port = 0;
  };

  absl::Status AddRoute(const ClusterNode& node, NodePort port) {
    if (std::ranges::count(routes_, port.listen_port, &Route::destination_port) > 0) return absl::OkStatus();
    SW_ASSIGN_OR_RETURN(FileDescriptor listener, BindTcpSocket(manifest_->ip_address, port.advertised_port));
    if (listen(listener.get(), SOMAXCONN) != 0)
      return absl::ErrnoToStatus(errno, "cannot listen for " + node.name);
    routes_.push_back({std::move(listener), node.name, port.listen_port});
    return absl::OkStatus();
  }

  const ClusterPaths paths_;
  uintmax_t manifest_size_ = 0;
  std::shared_ptr<const ClusterManifest> manifest_;
  std::vector<Route> routes_;
  NodeLinks links_ = {{kExternalSource, std::make_shared<NodeLink>()}};
};

}  // namespace

absl::Status RunRelay(const ClusterPaths& paths) {
  Relay relay(paths);
  while (true) {
    SW_RETURN_IF_ERROR(relay.ReloadManifest());
    relay.ReloadLinkLimits();
    relay.AcceptConnections();
  }
}

void BlockTraffic(const ClusterPaths& paths, const ClusterNode& source, const ClusterNode& destination) {
  std::filesystem::create_directories(GetBlockDirectory(paths) / source.name / destination.name);
}

absl::Status LimitLink(const ClusterPaths& paths, const ClusterNode& node, uint64_t bytes_per_second) {
  std::filesystem::create_directories(GetLimitDirectory(paths));
  return ReplaceFile(GetLimitDirectory(paths) / node.name, std::to_string(bytes_per_second));
}

void HealNetwork(const ClusterPaths& paths) {
  std::filesystem::remove_all(GetBlockDirectory(paths));
  std::filesystem::remove_all(GetLimitDirectory(paths));
}

}  // namespace sidewinder
