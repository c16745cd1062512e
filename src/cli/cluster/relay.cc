#include "cli/cluster/relay.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <algorithm>
#include <thread>

#include "base/status_macros.h"
#include "base/types.h"
#include "cli/cluster/loopback_socket.h"
#include "cli/cluster/process.h"

namespace sidewinder {
namespace {

constexpr int kPollMilliseconds = 20;
// The source of connections from processes that are not nodes. It is never blocked.
constexpr char kExternalSource[] = "external";

// A direction is blocked while SOURCE/DESTINATION exists in this directory.
std::filesystem::path GetBlockDirectory(const ClusterPaths& paths) {
  return paths.GetRelayDirectory() / "blocked";
}

bool IsBlocked(const std::filesystem::path& marker) { return access(marker.c_str(), F_OK) == 0; }

// Returns nullopt if the other end has closed, since its owner is then unknown.
std::optional<std::string> IdentifySource(const ClusterPaths& paths, const ClusterManifest& manifest,
                                          const FileDescriptor& connection) {
  const std::optional<uint32_t> inode = FindPeerSocketInode(connection);
  if (!inode) return std::nullopt;
  for (const ClusterNode& node : manifest.nodes) {
    const std::optional<DaemonProcess> process = DaemonProcess::Find(paths.GetNodeFile(node, ".pid"));
    if (process && process->HasSocket(*inode)) return node.name;
  }
  return FindPeerSocketInode(connection) ? std::optional<std::string>(kExternalSource) : std::nullopt;
}

void ForwardBytes(int source, int destination, const std::filesystem::path& marker) {
  const int enabled = 1;
  setsockopt(destination, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  char buffer[64 * kKiB];
  ssize_t byte_count = 0;
  do {
    byte_count = recv(source, buffer, sizeof(buffer), 0);
    while (IsBlocked(marker)) std::this_thread::sleep_for(kPollMilliseconds * 1ms);
  } while (byte_count > 0 && send(destination, buffer, byte_count, MSG_NOSIGNAL) == byte_count);
  shutdown(destination, SHUT_WR);
}

void RelayConnection(const ClusterPaths& paths, const ClusterManifest& manifest, const FileDescriptor& client,
                     const std::string& destination, uint16_t destination_port) {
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
  const std::jthread reverse_thread([&] { ForwardBytes(server->get(), client.get(), reverse_marker); });
  ForwardBytes(client.get(), server->get(), forward_marker);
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
      for (const auto& [service, port] : node.ports) {
        if (port.advertised_port != port.listen_port) SW_RETURN_IF_ERROR(AddRoute(node, port));
      }
    }
    return absl::OkStatus();
  }

  void AcceptConnections() {
    std::vector<pollfd> requests;
    for (const Route& route : routes_) requests.push_back({.fd = route.listener.get(), .events = POLLIN});
    poll(requests.data(), requests.size(), kPollMilliseconds);
    for (size_t index = 0; index < routes_.size(); ++index) {
      if (requests[index].revents == 0) continue;
      FileDescriptor client(accept(requests[index].fd, nullptr, nullptr));
      if (!client.IsOpen()) continue;
      std::thread([paths = paths_, manifest = manifest_, client = std::move(client),
                   destination = routes_[index].destination, port = routes_[index].destination_port] {
        RelayConnection(paths, *manifest, client, destination, port);
      }).detach();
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
};

}  // namespace

absl::Status RunRelay(const ClusterPaths& paths) {
  Relay relay(paths);
  while (true) {
    SW_RETURN_IF_ERROR(relay.ReloadManifest());
    relay.AcceptConnections();
  }
}

void BlockTraffic(const ClusterPaths& paths, const ClusterNode& source, const ClusterNode& destination) {
  std::filesystem::create_directories(GetBlockDirectory(paths) / source.name / destination.name);
}

void UnblockAllTraffic(const ClusterPaths& paths) { std::filesystem::remove_all(GetBlockDirectory(paths)); }

}  // namespace sidewinder
