#include "controller/connectivity_monitor.h"

#include "absl/algorithm/container.h"
#include "service/parallel.h"

namespace sidewinder {
namespace {

constexpr Duration kEtcdCheckInterval = 250ms;
constexpr Duration kNodeCheckInterval = 1s;
constexpr Duration kCheckIntervalPerNode = 1ms;
constexpr int kNodeSampleSize = 8;
// Outlasts the presence key of a node that has died, even together with its controller.
constexpr int kMaxFailedCheckCount = 15;
// The time that controllers get to publish their presence keys once etcd has space again.
constexpr Duration kLocalPresenceLifetime = 3s;

void AddNodeSample(const absl::flat_hash_map<std::string, int>& presence_counts, Role role,
                   std::vector<Identity>& nodes) {
  std::vector<std::pair<std::string, int>> sample;
  std::ranges::sample(presence_counts, std::back_inserter(sample), kNodeSampleSize, GetThreadRandom());
  for (const auto& [name, count] : sample) nodes.push_back({name, role});
}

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
  const bool is_reachable = is_only_controller || CheckSample();
  failed_check_count_ = is_reachable ? 0 : failed_check_count_ + 1;
  if (is_only_controller) failed_check_counts_by_server_.clear();
  controller_.session().SetNodeAccess(
      failed_check_count_ > kMaxFailedCheckCount,
      std::ranges::any_of(failed_check_counts_by_server_,
                          [](const auto& entry) { return entry.second > kMaxFailedCheckCount; }));
  return kNodeCheckInterval + kCheckIntervalPerNode * std::ssize(locally_present_nodes_) -
         (GetMonotonicTime() - start_time);
}

bool ConnectivityMonitor::CheckSample() {
  std::vector<Identity> sample;
  std::vector<Identity> nodes;
  controller_.cache().ReadIndex([&](const FleetIndex& index) {
    AddNodeSample(index.topology().server_presence_counts, Role::kServer, sample);
    AddNodeSample(index.topology().host_presence_counts, Role::kHost, sample);
    nodes = sample;
    for (const auto& [name, count] : failed_check_counts_by_server_) {
      const Identity server{name, Role::kServer};
      if (index.topology().IsServerUp(name) && !absl::c_linear_search(sample, server))
        nodes.push_back(server);
    }
  });
  const std::vector<Identity> answering_nodes = SelectAnsweringNodes(nodes);
  auto previous_counts = std::exchange(failed_check_counts_by_server_, {});
  for (const Identity& node : nodes) {
    if (node.role == Role::kServer && !absl::c_linear_search(answering_nodes, node))
      failed_check_counts_by_server_[node.name] = previous_counts[node.name] + 1;
  }
  return std::ranges::all_of(std::array{Role::kServer, Role::kHost}, [&](Role role) {
    const auto sample_size = std::ranges::count(sample, role, &Identity::role);
    return sample_size == 0 || 2 * std::ranges::count(answering_nodes, role, &Identity::role) > sample_size;
  });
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
    if (!controller_.context().nodes.GetInstance(nodes[index]).ok()) return;
    const std::lock_guard lock(mutex);
    answering_nodes.push_back(nodes[index]);
  });
  return answering_nodes;
}

}  // namespace sidewinder
