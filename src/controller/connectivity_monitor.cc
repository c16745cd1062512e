#include "controller/connectivity_monitor.h"

#include "service/parallel.h"

namespace sidewinder {
namespace {

constexpr Duration kEtcdCheckInterval = 250ms;
constexpr Duration kNodeCheckInterval = 1s;
constexpr Duration kCheckIntervalPerNode = 1ms;
constexpr size_t kNodeSampleSize = 8;
// Outlasts the presence key of a node that has died, even together with its controller.
constexpr int kMaxFailedCheckCount = 15;
// The time that controllers get to publish their presence keys once etcd has space again.
constexpr Duration kLocalPresenceLifetime = 3s;

}  // namespace

ConnectivityMonitor::ConnectivityMonitor(Controller& controller)
    : controller_(controller),
      etcd_thread_([this] { return CheckEtcd(); }),
      node_thread_([this] { return CheckNodes(); }) {}

// Also keeps FleetCache::GetUnsynchronizedDuration current.
Duration ConnectivityMonitor::CheckEtcd() {
  if (absl::IsResourceExhausted(controller_.cache().CheckEtcdWritable()))
    local_presence_deadline_ = GetMonotonicTime() + kLocalPresenceLifetime;
  return kEtcdCheckInterval;
}

Duration ConnectivityMonitor::CheckNodes() {
  const MonotonicTime start_time = GetMonotonicTime();
  UpdateLocalPresence();
  const bool is_only_controller = controller_.cache().ReadIndex([](const FleetIndex& index) {
    return index.controllers().size() == 1;
  }) && controller_.IsLeader();
  const bool is_reachable =
      is_only_controller || (IsRoleReachable(Role::kServer) && IsRoleReachable(Role::kHost));
  failed_check_count_ = is_reachable ? 0 : failed_check_count_ + 1;
  controller_.session().SetNodesUnreachable(failed_check_count_ > kMaxFailedCheckCount);
  return kNodeCheckInterval + kCheckIntervalPerNode * std::ssize(locally_present_nodes_) -
         (GetMonotonicTime() - start_time);
}

bool ConnectivityMonitor::IsRoleReachable(Role role) {
  std::vector<std::pair<std::string, int>> sample;
  controller_.cache().ReadIndex([&](const FleetIndex& index) {
    const Topology& topology = index.topology();
    const auto& counts =
        role == Role::kServer ? topology.server_presence_counts : topology.host_presence_counts;
    std::sample(counts.begin(), counts.end(), std::back_inserter(sample), kNodeSampleSize, GetThreadRandom());
  });
  std::vector<Identity> nodes;
  nodes.reserve(sample.size());
  for (const auto& [name, count] : sample) nodes.push_back({name, role});
  return nodes.empty() || 2 * SelectAnsweringNodes(nodes).size() > nodes.size();
}

void ConnectivityMonitor::UpdateLocalPresence() {
  std::vector<Identity> nodes;
  if (GetMonotonicTime() < local_presence_deadline_.load()) {
    controller_.cache().ReadIndex([&](const FleetIndex& index) {
      const Topology& topology = index.topology();
      for (const Identity& node : locally_present_nodes_) {
        if (node.role == Role::kServer ? topology.IsServerUp(node.name) : topology.IsHostUp(node.name))
          nodes.push_back(node);
      }
      for (const auto& [name, server] : topology.servers) {
        if (!topology.IsServerUp(name)) nodes.push_back({name, Role::kServer});
      }
      for (const auto& [name, host] : topology.hosts) {
        if (!topology.IsHostUp(name)) nodes.push_back({name, Role::kHost});
      }
    });
  }
  locally_present_nodes_ = SelectAnsweringNodes(nodes);
  controller_.cache().SetLocalPresence(locally_present_nodes_);
}

std::vector<Identity> ConnectivityMonitor::SelectAnsweringNodes(const std::vector<Identity>& nodes) {
  std::vector<Identity> answering_nodes;
  std::mutex mutex;
  RunInParallel(nodes.size(), NodeClient::kFanOut, [&](size_t index) {
    const absl::Status status = controller_.context().nodes.GetInstance(nodes[index]).status();
    if (!status.ok() && !absl::IsUnimplemented(status)) return;  // Release 1.0.0 lacks the call.
    const std::lock_guard lock(mutex);
    answering_nodes.push_back(nodes[index]);
  });
  return answering_nodes;
}

}  // namespace sidewinder
