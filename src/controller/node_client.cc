#include "controller/node_client.h"

#include <fmt/format.h>
#include <grpcpp/channel.h>

#include "base/status_macros.h"
#include "controller/access_authority.h"
#include "proto/access.grpc.pb.h"
#include "proto/host.grpc.pb.h"
#include "proto/server.grpc.pb.h"
#include "service/rpc.h"

namespace sidewinder {
namespace {

using HostStub = pb::HostService::Stub;
using ServerStub = pb::ServerService::Stub;

// For calls that read a whole volume. Keepalive pings end them if the node stops.
constexpr Duration kBulkTimeout = 30 * 24h;

pb::ReplicaRequest MakeReplicaRequest(const pb::ReplicaLocation& replica) {
  pb::ReplicaRequest request;
  request.set_disk_id(replica.disk_id());
  request.set_replica_id(replica.replica_id());
  return request;
}

}  // namespace

std::string NodeClient::GetAddress(const Identity& node) const {
  return cache_.ReadIndex([&](const FleetIndex& index) -> std::string {
    if (node.role == Role::kHost) {
      const pb::HostRegistration* host = index.topology().FindHost(node.name);
      return host == nullptr ? "" : host->control_address();
    }
    const pb::ServerRecord* server = index.topology().FindServer(node.name);
    return server == nullptr ? "" : server->registration().control_address();
  });
}

absl::StatusOr<std::shared_ptr<grpc::Channel>> NodeClient::GetChannel(const Identity& node) {
  const std::string address = GetAddress(node);
  if (address.empty()) return MakeNotFoundError(GetRoleName(node.role), node.name);
  const std::pair key(node.role, node.name);
  if (const std::lock_guard lock(mutex_); connections_[key].address == address) {
    // A channel in back-off would fail the call without trying a node that has just restarted.
    const std::shared_ptr<grpc::Channel>& channel = connections_[key].channel;
    if (channel->GetState(/*try_to_connect=*/false) != GRPC_CHANNEL_TRANSIENT_FAILURE) return channel;
  }
  const std::shared_ptr<grpc::Channel> channel = transport_.CreateChannel(address, node.name);
  const std::lock_guard lock(mutex_);
  connections_[key] = {address, channel};
  return channel;
}

template <typename Status, typename Stub, typename Request, typename Reply>
absl::StatusOr<Reply> NodeClient::CallNode(Role role, const std::string& name,
                                           Status (Stub::*method)(grpc::ClientContext*, const Request&,
                                                                  Reply*),
                                           const Request& request, Duration timeout) {
  SW_ASSIGN_OR_RETURN(const auto channel, GetChannel({name, role}));
  grpc::ClientContext context;
  context.set_deadline(std::chrono::system_clock::now() + timeout);
  std::unique_lock lock(mutex_);
  if (is_cancelled_) return absl::CancelledError("the controller is stopping");
  active_contexts_.insert(&context);
  lock.unlock();
  Reply reply;
  absl::Status status = FromGrpcStatus((Stub(channel).*method)(&context, request, &reply));
  if (status.ok()) status = CheckResponder(context, /*expected_name=*/"");
  lock.lock();
  active_contexts_.erase(&context);
  lock.unlock();
  if (status.ok()) return reply;
  return absl::Status(status.code(), fmt::format("{} {}{}: {}", GetRoleName(role), name,
                                                 IsOutcomeUnknown(status) ? " does not answer" : "",
                                                 std::string(status.message())));
}

template <typename Method, typename Stub, typename Request>
auto NodeClient::CallNode(const std::string& name, Method Stub::*method, const Request& request,
                          Duration timeout) {
  return CallNode(std::is_same_v<Stub, HostStub> ? Role::kHost : Role::kServer, name, method, request,
                  timeout);
}

absl::StatusOr<pb::Instance> NodeClient::GetInstance(const Identity& node) {
  return CallNode(node.role, node.name, &pb::InstanceService::Stub::GetInstance, pb::GetInstanceRequest(),
                  kQueryTimeout);
}

void NodeClient::SendGrant(const std::string& server, const pb::VolumeRecord& volume) {
  constexpr Duration kTimeout = 250ms;  // A takeover waits for this call.
  if (!transport_.IsSecure() || volume.generation() == 0) return;
  pb::AccessGrantList request;
  *request.add_grants() = MakeAccessGrant(volume);
  CallNode(Role::kServer, server, &pb::GrantService::Stub::ApplyGrants, request, kTimeout).IgnoreError();
}

absl::StatusOr<pb::HostStatus> NodeClient::GetHostStatusWithGrants(const std::string& host) {
  pb::GetHostStatusRequest request;
  request.set_includes_grants(true);
  return CallNode(host, &HostStub::GetHostStatus, request, kCommandTimeout);
}

bool NodeClient::IsHostConnected(const std::string& host) {
  const std::lock_guard lock(mutex_);
  const std::shared_ptr<grpc::Channel>& channel = connections_[{Role::kHost, host}].channel;
  return channel && channel->GetState(/*try_to_connect=*/false) == GRPC_CHANNEL_READY;
}

bool NodeClient::ConnectToNextHost() {
  if (unchecked_hosts_.empty()) {
    cache_.ReadIndex([&](const FleetIndex& index) {
      for (const auto& [host, count] : index.topology().host_presence_counts) {
        unchecked_hosts_.push_back(host);
      }
    });
  }
  while (!unchecked_hosts_.empty()) {
    const std::string host = std::move(unchecked_hosts_.back());
    unchecked_hosts_.pop_back();
    if (IsHostConnected(host)) continue;
    GetHostStatus(host, {}, kQueryTimeout).IgnoreError();
    return true;
  }
  return false;
}

void NodeClient::CancelCalls() {
  const std::lock_guard lock(mutex_);
  is_cancelled_ = true;
  for (grpc::ClientContext* context : active_contexts_) context->TryCancel();
}

absl::StatusOr<pb::HostStatus> NodeClient::GetHostStatus(const std::string& host,
                                                         const std::vector<VolumeId>& volume_ids,
                                                         Duration timeout) {
  pb::GetHostStatusRequest request;
  request.mutable_volume_ids()->Add(volume_ids.begin(), volume_ids.end());
  return CallNode(host, &HostStub::GetHostStatus, request, timeout);
}

absl::StatusOr<pb::AttachmentStatus> NodeClient::ApplyAssignment(const std::string& host,
                                                                 pb::Assignment assignment,
                                                                 Duration wait_time) {
  assignment.set_peer_address(GetAddress({assignment.peer_host(), Role::kHost}));
  pb::ApplyAssignmentRequest request;
  *request.mutable_assignment() = std::move(assignment);
  request.set_wait_milliseconds(wait_time / 1ms);
  return CallNode(host, &HostStub::ApplyAssignment, request, wait_time + kCommandTimeout);
}

absl::Status NodeClient::RemoveAssignment(const std::string& host, VolumeId volume_id, uint64_t sequence,
                                          Duration timeout) {
  pb::RemoveAssignmentRequest request;
  request.set_volume_id(volume_id);
  request.set_sequence(sequence);
  return CallNode(host, &HostStub::RemoveAssignment, request, timeout).status();
}

absl::StatusOr<pb::ScrubAttachmentReply> NodeClient::ScrubAttachment(const std::string& host,
                                                                     VolumeId volume_id,
                                                                     ReplicaId kept_replica_id) {
  pb::ScrubAttachmentRequest request;
  request.set_kept_replica_id(kept_replica_id);
  request.set_volume_id(volume_id);
  return CallNode(host, &HostStub::ScrubAttachment, request, kBulkTimeout);
}

absl::StatusOr<pb::ServerReport> NodeClient::GetServerReport(const std::string& server) {
  return CallNode(server, &ServerStub::GetServerReport, pb::GetServerReportRequest(), kQueryTimeout);
}

absl::StatusOr<ServerInventory> NodeClient::ListReplicas(const std::string& server) {
  ServerInventory inventory;
  SW_ASSIGN_OR_RETURN(inventory.report, GetServerReport(server));
  SW_ASSIGN_OR_RETURN(inventory.replicas, CallNode(server, &ServerStub::ListReplicas,
                                                   pb::ListReplicasRequest(), kCommandTimeout));
  SW_ASSIGN_OR_RETURN(const pb::ServerReport later_report, GetServerReport(server));
  const auto get_mount_id = [](const pb::DiskReport& disk) { return disk.mark().mount_id(); };
  if (!std::ranges::equal(inventory.report.disks(), later_report.disks(), {}, get_mount_id, get_mount_id)) {
    return absl::AbortedError(fmt::format("server {} mounted a disk while listing its replicas", server));
  }
  return inventory;
}

pb::ReplicaRequest NodeClient::MakeLabelledRequest(const pb::VolumeLayout& layout,
                                                   const pb::ReplicaLocation& replica) const {
  const uint64_t restore_id = cache_.GetRestoreId();
  pb::ReplicaRequest request = MakeReplicaRequest(replica);
  request.set_volume_id(layout.volume_id());
  request.set_label(MakeReplicaLabel(layout, restore_id));
  return request;
}

absl::Status NodeClient::CreateReplica(const pb::VolumeLayout& layout, const pb::ReplicaLocation& replica,
                                       bool is_replacement) {
  pb::ReplicaRequest request = MakeLabelledRequest(layout, replica);
  request.set_is_replacement(is_replacement);
  SW_RETURN_IF_ERROR(
      CallNode(replica.server(), &ServerStub::CreateReplica, request, kCommandTimeout).status());
  if (const SharedVolume volume = cache_.FindVolumeById(layout.volume_id()))
    SendGrant(replica.server(), *volume);
  return absl::OkStatus();
}

absl::Status NodeClient::SetReplicaLabel(const pb::VolumeLayout& layout, const pb::ReplicaLocation& replica) {
  return CallNode(replica.server(), &ServerStub::SetReplicaLabel, MakeLabelledRequest(layout, replica),
                  kCommandTimeout)
      .status();
}

absl::Status NodeClient::CopyReplica(ReplicaId source_replica_id, const pb::ReplicaLocation& target) {
  pb::CopyReplicaRequest request;
  request.set_source_replica_id(source_replica_id);
  *request.mutable_target() = MakeReplicaRequest(target);
  return CallNode(target.server(), &ServerStub::CopyReplica, request, kBulkTimeout).status();
}

absl::Status NodeClient::DeleteReplica(const pb::ReplicaLocation& replica,
                                       const pb::MembershipRecord& membership) {
  pb::ReplicaRequest request = MakeReplicaRequest(replica);
  *request.mutable_membership() = membership;
  return CallNode(replica.server(), &ServerStub::DeleteReplica, request, kCommandTimeout).status();
}

absl::Status NodeClient::SetBackgroundLimit(const std::string& server, double background_fraction) {
  pb::BackgroundLimitRequest request;
  request.set_background_fraction(background_fraction);
  return CallNode(server, &ServerStub::SetBackgroundLimit, request, kCommandTimeout).status();
}

absl::Status NodeClient::SetDiskFault(const std::string& server, const pb::DiskFaultRequest& fault) {
  return CallNode(server, &ServerStub::SetDiskFault, fault, kCommandTimeout).status();
}

}  // namespace sidewinder
