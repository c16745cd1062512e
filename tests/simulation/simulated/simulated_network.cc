#include "tests/simulation/simulated/simulated_network.h"

#include "base/check.h"
#include "tests/simulation/simulated/simulated_link.h"

namespace sidewinder {

std::pair<std::unique_ptr<Connection>, std::unique_ptr<Connection>> SimulatedNetwork::CreateConnectionPair(
    SimulatedLoop& client_loop, SimulatedLoop& server_loop) {
  const std::shared_ptr<SimulatedLink> link = CreateLink("client", "server");
  return {link->CreateConnection(SimulatedLink::kClientSide, client_loop),
          link->CreateConnection(SimulatedLink::kServerSide, server_loop)};
}

void SimulatedNetwork::SetBlocked(const std::string& source, const std::string& destination,
                                  bool is_blocked) {
  if (is_blocked) {
    blocked_paths_.emplace(source, destination);
  } else if (blocked_paths_.erase({source, destination}) != 0) {
    RetryLinks();
  }
}

void SimulatedNetwork::ResetConnections(const std::string& first_node, const std::string& second_node,
                                        double probability) {
  for (const auto& link : ListLinks()) {
    if (link->Joins(first_node, second_node) && scheduler_.random().DrawBool(probability))
      link->Reset("connection reset");
  }
}

void SimulatedNetwork::ExpireConnections(const std::string& first_node, const std::string& second_node) {
  for (const auto& link : ListLinks()) {
    if (link->Joins(first_node, second_node)) link->Expire();
  }
}

void SimulatedNetwork::SilenceConnection(const std::string& first_node, const std::string& second_node,
                                         size_t index) {
  auto links = ListLinks();
  std::erase_if(links,
                [&](const auto& link) { return !link->IsOpen() || !link->Joins(first_node, second_node); });
  links.at(index)->DropAllSegments();
}

MonotonicTime SimulatedNetwork::QueueSegment(const std::string& source, const std::string& destination,
                                             size_t byte_count, MonotonicTime time) {
  const auto pass_queue = [&](const std::string& node, MonotonicTime NodeLimit::*end_time) {
    const auto entry = node_limits_.find(node);
    if (entry == node_limits_.end()) return;
    NodeLimit& limit = entry->second;
    time = std::max(time, limit.*end_time) + Duration(1s) * byte_count / limit.bytes_per_second;
    limit.*end_time = time;
  };
  pass_queue(source, &NodeLimit::send_end_time);
  pass_queue(destination, &NodeLimit::receive_end_time);
  return time;
}

std::shared_ptr<SimulatedLink> SimulatedNetwork::CreateLink(const std::string& client,
                                                            const std::string& server) {
  if (links_.size() == links_.capacity())
    std::erase_if(links_, [](const auto& link) { return link.expired(); });
  auto link = std::make_shared<SimulatedLink>(*this, client, server);
  links_.push_back(link);
  return link;
}

std::vector<std::shared_ptr<SimulatedLink>> SimulatedNetwork::ListLinks() {
  std::vector<std::shared_ptr<SimulatedLink>> links;
  for (const auto& link : links_) {
    if (!link.expired()) links.push_back(link.lock());
  }
  return links;
}

void SimulatedNetwork::RetryLinks() {
  for (const auto& link : ListLinks()) link->Retry();
}

bool SimulatedNetwork::IsReachable(const std::string& source, const std::string& destination) const {
  return !unpowered_nodes_.contains(destination) &&
         (blocked_paths_.empty() || !blocked_paths_.contains({source, destination}));
}

NetworkNode::NetworkNode(SimulatedNetwork& network, SimulatedLoop& loop, std::string name)
    : network_(network), loop_(loop), name_(std::move(name)) {
  SW_CHECK(!network_.nodes_.contains(name_));
  network_.nodes_[name_] = this;
  if (network_.unpowered_nodes_.erase(name_) != 0) network_.RetryLinks();
}

NetworkNode::~NetworkNode() { network_.nodes_.erase(name_); }

std::unique_ptr<Connection> NetworkNode::Connect(const DiskEndpoint& endpoint) {
  const auto link = network_.CreateLink(name_, endpoint.address.substr(0, endpoint.address.find(':')));
  std::unique_ptr<Connection> connection = link->CreateConnection(SimulatedLink::kClientSide, loop_);
  link->StartHandshake(endpoint.disk_id);
  return connection;
}

void NetworkNode::LosePower() {
  network_.unpowered_nodes_.insert(name_);
  for (const auto& link : network_.ListLinks()) link->LosePower(name_);
}

}  // namespace sidewinder
