#pragma once

#include "controller/operations/node_requests.h"
#include "tests/simulation/control_plane/simulated_etcd_client.h"
#include "tests/simulation/world/simulated_node_transport.h"

namespace sidewinder {

// The shipped controller, wired as in RunController. Destroying it is a crash.
class ControllerProcess {
 public:
  ControllerProcess(World& world, const std::string& name, SimulatedEtcd& etcd_server);
  ~ControllerProcess();

  SimulatedLoop& loop() { return loop_; }
  SimulatedEnvironment& environment() { return environment_; }
  SimulatedEtcdClient& etcd_client() { return etcd_client_; }
  const ControllerContext& context() const { return controller_->context(); }
  NodeRequestHandler& request_handler() { return *request_handler_; }

 private:
  SimulatedLoop loop_;
  SimulatedEnvironment environment_{loop_};
  SimulatedEtcdClient etcd_client_;
  SimulatedNodeTransport transport_;
  std::optional<Controller> controller_;
  std::optional<NodeRequestHandler> request_handler_;
};

}  // namespace sidewinder
