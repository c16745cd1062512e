#include "tests/simulation/world/simulated_node_transport.h"

#include "tests/simulation/world/world.h"

namespace sidewinder {

template <typename Node, typename Request, typename Result>
absl::Status SimulatedNodeTransport::CallMethod(const NodeCall& call, Node& node,
                                                void (Node::*method)(const Request&,
                                                                     absl::AnyInvocable<void(Result)>)) {
  auto result = environment_.AwaitResult<Result>([&](auto callback) {
    world_.controller().CallNode<Result>(
        node, std::bind_front(method, &node, dynamic_cast<const Request&>(call.request)), std::move(callback),
        call.timeout);
  });
  if constexpr (std::is_same_v<Result, absl::Status>) {
    return result;
  } else {
    if (result.ok()) call.reply.CopyFrom(*result);
    return result.status();
  }
}

absl::Status SimulatedNodeTransport::SendCall(const NodeCall& call) {
  const auto call_host = [&](auto method) {
    return CallMethod(call, world_.FindHost(call.node.name), method);
  };
  const auto call_server = [&](auto method) {
    return CallMethod(call, world_.FindServer(call.node.name), method);
  };
  switch (call.method) {
    case NodeMethod::kGetHostStatus:
      return call_host(&SimulatedHost::ServeStatus);
    case NodeMethod::kApplyAssignment:
      return call_host(&SimulatedHost::ServeAssignment);
    case NodeMethod::kRemoveAssignment:
      return call_host(&SimulatedHost::ServeRemoval);
    case NodeMethod::kScrubAttachment:
      return call_host(&SimulatedHost::ServeScrub);
    case NodeMethod::kCreateSnapshot:
      return call_host(&SimulatedHost::ServeSnapshot);
    case NodeMethod::kRevertAttachment:
      return call_host(&SimulatedHost::ServeRevert);
    case NodeMethod::kDeleteSnapshot:
      return call_server(&SimulatedServer::DeleteSnapshot);
    case NodeMethod::kApplyGrants:
      return call_server(&SimulatedServer::ServeGrants);
    case NodeMethod::kGetServerReport:
      return call_server(&SimulatedServer::ServeReport);
    case NodeMethod::kListReplicas:
      return call_server(&SimulatedServer::ServeListing);
    case NodeMethod::kCreateReplica:
      return call_server(&SimulatedServer::CreateReplica);
    case NodeMethod::kSetReplicaLabel:
      return call_server(&SimulatedServer::SetReplicaLabel);
    case NodeMethod::kDeleteReplica:
      return call_server(&SimulatedServer::DeleteReplica);
    default:
      return absl::UnimplementedError("the simulator does not model this call");
  }
}

bool SimulatedNodeTransport::IsSecure() const { return world_.config().uses_grants; }

}  // namespace sidewinder
