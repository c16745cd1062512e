#pragma once

#include "controller/node_transport.h"
#include "tests/simulation/control_plane/simulated_environment.h"
#include "tests/simulation/world/simulated_node.h"

namespace sidewinder {

// Delivers the controller's calls to the simulated hosts and servers.
class SimulatedNodeTransport final : public NodeTransport {
 public:
  SimulatedNodeTransport(World& world, SimulatedEnvironment& environment)
      : world_(world), environment_(environment) {}

  absl::Status SendCall(const NodeCall& call) override;
  bool IsSecure() const override;
  bool IsConnected(const Identity& /*node*/) override { return true; }

 private:
  // `method` takes the request and a callback for the result.
  template <typename Node, typename Request, typename Result>
  absl::Status CallMethod(const NodeCall& call, Node& node,
                          void (Node::*method)(const Request&, absl::AnyInvocable<void(Result)>));

  World& world_;
  SimulatedEnvironment& environment_;
};

}  // namespace sidewinder
