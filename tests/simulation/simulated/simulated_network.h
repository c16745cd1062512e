#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/network.h"
#include "tests/simulation/simulated/scheduler.h"

namespace sidewinder {

struct SimulatedNetworkOptions {
  // One way.
  Duration min_latency = 20us;
  Duration max_latency = 200us;
  // The most that one direction of a connection holds between the sender's queue and the receiver.
  size_t window_bytes = kMiB;
  // Of each direction of each connection. 0 means unlimited.
  uint64_t bytes_per_second = 0;
  // The probability that a segment is lost. It is sent again after 200 ms, doubling with each further loss.
  double loss_probability = 0;
  std::string lossy_node;  // If set, only its links lose segments.
  // Optional. Gets the two nodes and the latency of each segment, retransmissions included.
  std::function<void(const std::string&, const std::string&, Duration)> observe_latency;
  // The probability that a delivery is split at a random byte, applied again to the remainder.
  double split_probability = 0.2;
  // Each connection reports that handshakes with its server keep finishing, as behind an endless backlog.
  bool has_handshake_backlog = false;
};

class NetworkNode;
class SimulatedLink;

// In-memory TCP between named nodes. Must outlive its nodes and connections.
class SimulatedNetwork {
 public:
  static constexpr Duration kMaxDelay = 3s;  // Of one segment, retransmissions included.

  explicit SimulatedNetwork(Scheduler& scheduler, SimulatedNetworkOptions options = {})
      : scheduler_(scheduler), options_(options) {}

  // May be changed at any time.
  SimulatedNetworkOptions& options() { return options_; }

  // Returns both ends of an established connection between the nodes named "client" and "server".
  std::pair<std::unique_ptr<Connection>, std::unique_ptr<Connection>> CreateConnectionPair(
      SimulatedLoop& client_loop, SimulatedLoop& server_loop);

  // While blocked, nothing that `source` sends reaches `destination`, and no connection between them is
  // established or refused. It all arrives afterwards, even if the sending process has crashed.
  void SetBlocked(const std::string& source, const std::string& destination, bool is_blocked);
  bool IsReachable(const std::string& source, const std::string& destination) const;

  // All that `node` sends shares one FIFO queue of this rate, and all that it receives shares another.
  void LimitNode(const std::string& node, uint64_t bytes_per_second) {
    node_limits_[node].bytes_per_second = bytes_per_second;
  }

  // Discards the undelivered bytes of each connection between the two nodes, with probability `probability`,
  // and closes both of its ends.
  void ResetConnections(const std::string& first_node, const std::string& second_node,
                        double probability = 1);
  // The same for all of them, and even while the path is blocked, as at the end of the keepalive timeout.
  void ExpireConnections(const std::string& first_node, const std::string& second_node);
  // One open connection between the two nodes delivers nothing from now on. `index` counts from the oldest.
  void SilenceConnection(const std::string& first_node, const std::string& second_node, size_t index);

 private:
  friend class NetworkNode;
  friend class SimulatedLink;

  struct NodeLimit {
    uint64_t bytes_per_second = 0;
    MonotonicTime send_end_time;
    MonotonicTime receive_end_time;
  };

  // Returns when a segment that is ready at `time` has passed the limits of both nodes.
  MonotonicTime QueueSegment(const std::string& source, const std::string& destination, size_t byte_count,
                             MonotonicTime time);
  std::shared_ptr<SimulatedLink> CreateLink(const std::string& client, const std::string& server);
  std::vector<std::shared_ptr<SimulatedLink>> ListLinks();
  void RetryLinks();

  Scheduler& scheduler_;
  SimulatedNetworkOptions options_;
  std::map<std::string, NetworkNode*> nodes_;
  std::set<std::pair<std::string, std::string>> blocked_paths_;
  std::map<std::string, NodeLimit> node_limits_;
  std::set<std::string> unpowered_nodes_;
  std::vector<std::weak_ptr<SimulatedLink>> links_;
};

// One process's access to the network. It is reached at the address `name` or `name`:PORT. While no node of
// that name listens, connections are refused.
class NetworkNode final : public Network {
 public:
  using AcceptHandler = absl::AnyInvocable<void(DiskId, std::unique_ptr<Connection>)>;

  NetworkNode(SimulatedNetwork& network, SimulatedLoop& loop, std::string name);
  ~NetworkNode() override;

  std::unique_ptr<Connection> Connect(const DiskEndpoint& endpoint) override;
  void Listen(AcceptHandler handler) { accept_handler_ = std::move(handler); }

  // Call before destroying the process. Its peers get no close and no refusal. Once a new node has this name,
  // a peer that sends on an old connection gets a reset; an idle one gets it with its next keepalive.
  void LosePower();

 private:
  friend class SimulatedLink;

  SimulatedNetwork& network_;
  SimulatedLoop& loop_;
  const std::string name_;
  AcceptHandler accept_handler_;
  CallbackScope scope_;
};

}  // namespace sidewinder
