#include "controller/grpc_node_transport.h"

#include <grpcpp/channel.h>

#include "proto/access.grpc.pb.h"
#include "proto/host.grpc.pb.h"
#include "proto/server.grpc.pb.h"
#include "service/cluster_binding.h"

namespace sidewinder {
namespace {

grpc::Status InvokeMethod(const std::shared_ptr<grpc::Channel>& channel, grpc::ClientContext& context,
                          const NodeCall& call) {
  const auto call_stub = [&]<typename Stub, typename Request, typename Reply>(
                             grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&, Reply*)) {
    return (Stub(channel).*method)(&context, dynamic_cast<const Request&>(call.request),
                                   &dynamic_cast<Reply&>(call.reply));
  };
  switch (call.method) {
    case NodeMethod::kGetInstance:
      return call_stub(&pb::InstanceService::Stub::GetInstance);
    case NodeMethod::kApplyGrants:
      return call_stub(&pb::GrantService::Stub::ApplyGrants);
    case NodeMethod::kGetHostStatus:
      return call_stub(&pb::HostService::Stub::GetHostStatus);
    case NodeMethod::kApplyAssignment:
      return call_stub(&pb::HostService::Stub::ApplyAssignment);
    case NodeMethod::kRemoveAssignment:
      return call_stub(&pb::HostService::Stub::RemoveAssignment);
    case NodeMethod::kScrubAttachment:
      return call_stub(&pb::HostService::Stub::ScrubAttachment);
    case NodeMethod::kCreateSnapshot:
      return call_stub(&pb::HostService::Stub::CreateSnapshot);
    case NodeMethod::kCreateSnapshotGroup:
      return call_stub(&pb::HostService::Stub::CreateSnapshotGroup);
    case NodeMethod::kRevertAttachment:
      return call_stub(&pb::HostService::Stub::RevertAttachment);
    case NodeMethod::kStoreExportChanges:
      return call_stub(&pb::HostService::Stub::StoreExportChanges);
    case NodeMethod::kCompareSnapshots:
      return call_stub(&pb::ServerService::Stub::CompareSnapshots);
    case NodeMethod::kDeleteSnapshot:
      return call_stub(&pb::ServerService::Stub::DeleteSnapshot);
    case NodeMethod::kGetServerReport:
      return call_stub(&pb::ServerService::Stub::GetServerReport);
    case NodeMethod::kListReplicas:
      return call_stub(&pb::ServerService::Stub::ListReplicas);
    case NodeMethod::kCreateReplica:
      return call_stub(&pb::ServerService::Stub::CreateReplica);
    case NodeMethod::kSetReplicaLabel:
      return call_stub(&pb::ServerService::Stub::SetReplicaLabel);
    case NodeMethod::kCopyReplica:
      return call_stub(&pb::ServerService::Stub::CopyReplica);
    case NodeMethod::kDeleteReplica:
      return call_stub(&pb::ServerService::Stub::DeleteReplica);
    case NodeMethod::kSetBackgroundLimit:
      return call_stub(&pb::ServerService::Stub::SetBackgroundLimit);
    case NodeMethod::kSetDiskFault:
      return call_stub(&pb::ServerService::Stub::SetDiskFault);
  }
  std::abort();
}

}  // namespace

std::shared_ptr<grpc::Channel> GrpcNodeTransport::GetChannel(const Identity& node,
                                                             const std::string& address) {
  const std::pair key(node.role, node.name);
  if (const std::lock_guard lock(mutex_); connections_[key].address == address) {
    // A channel in back-off would fail the call without trying a node that has just restarted.
    const std::shared_ptr<grpc::Channel>& channel = connections_[key].channel;
    if (channel->GetState(/*try_to_connect=*/false) != GRPC_CHANNEL_TRANSIENT_FAILURE) return channel;
  }
  std::shared_ptr<grpc::Channel> channel = transport_.CreateChannel(address, node.name);
  const std::lock_guard lock(mutex_);
  connections_[key] = {address, channel};
  return channel;
}

absl::Status GrpcNodeTransport::SendCall(const NodeCall& call) {
  const std::shared_ptr<grpc::Channel> channel = GetChannel(call.node, call.address);
  grpc::ClientContext context;
  BindClusterId(call.cluster_id);
  AddCallerClusterId(context, GetClusterId());
  context.set_deadline(std::chrono::system_clock::now() + call.timeout);
  std::unique_lock lock(mutex_);
  if (is_cancelled_) return absl::CancelledError("the controller is stopping");
  active_contexts_.insert(&context);
  lock.unlock();
  absl::Status status = FromGrpcStatus(InvokeMethod(channel, context, call));
  if (status.ok()) status = CheckResponder(context, /*expected_name=*/"");
  lock.lock();
  active_contexts_.erase(&context);
  return status;
}

bool GrpcNodeTransport::IsConnected(const Identity& node) {
  const std::lock_guard lock(mutex_);
  const std::shared_ptr<grpc::Channel>& channel = connections_[{node.role, node.name}].channel;
  return channel && channel->GetState(/*try_to_connect=*/false) == GRPC_CHANNEL_READY;
}

void GrpcNodeTransport::CancelCalls() {
  const std::lock_guard lock(mutex_);
  is_cancelled_ = true;
  for (grpc::ClientContext* context : active_contexts_) context->TryCancel();
}

}  // namespace sidewinder
