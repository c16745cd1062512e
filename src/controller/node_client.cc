#include "controller/node_client.h"

#include <fmt/format.h>

#include "base/cluster_id.h"
#include "base/revocation_list.h"
#include "base/status_macros.h"
#include "controller/access_authority.h"
#include "controller/storage/stored_format.h"
#include "policy/etcd_history.h"
#include "policy/node_claims.h"
#include "policy/replica_labels.h"
#include "proto/access.pb.h"
#include "proto/host.pb.h"
#include "proto/server.pb.h"

namespace sidewinder {
namespace {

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

template <typename Reply>
absl::StatusOr<Reply> NodeClient::CallNode(const Identity& node, NodeMethod method,
                                           const google::protobuf::Message& request, Duration timeout,
                                           std::string address) {
  if (address.empty()) address = GetAddress(node);
  if (address.empty()) return MakeNotFoundError(GetRoleName(node.role), node.name);
  Reply reply;
  NodeCall call{node, address, method, request, reply, timeout, cache_.GetClusterId()};
  absl::Status status = transport_.SendCall(call);
  // The cluster may have got its id just now, and the node before this controller.
  if (call.cluster_id == 0 && IsClusterMismatch(status) && cache_.SynchronizeWithEtcd()) {
    call.cluster_id = cache_.GetClusterId();
    if (call.cluster_id != 0) status = transport_.SendCall(call);
  }
  SanitizeMessage(reply);  // Parts of it may be stored or printed.
  if (status.ok()) return reply;
  return absl::Status(status.code(), fmt::format("{} {}{}: {}", GetRoleName(node.role), node.name,
                                                 IsOutcomeUnknown(status) ? " does not answer" : "",
                                                 ReplaceControlCharacters(std::string(status.message()))));
}

absl::Status NodeClient::ChangeReplica(const std::string& server, NodeMethod method,
                                       const google::protobuf::Message& request, Duration timeout) {
  return CallNode<pb::ReplicaReply>({server, Role::kServer}, method, request, timeout).status();
}

absl::StatusOr<pb::Instance> NodeClient::GetInstance(const Identity& node, const std::string& address) {
  SW_ASSIGN_OR_RETURN(pb::Instance instance,
                      CallNode<pb::Instance>(node, NodeMethod::kGetInstance, pb::GetInstanceRequest(),
                                             kQueryTimeout, address));
  // In plaintext, no certificate shows that another node has taken the address.
  const std::string subject = MakeNodeSubject(GetRoleName(node.role), node.name);
  if (instance.subject().empty() || instance.subject() == subject) return instance;
  return absl::UnavailableError(fmt::format("another node answers at the address of {}", subject));
}

void NodeClient::SendGrant(const std::string& server, const pb::VolumeRecord& volume) {
  constexpr Duration kTimeout = 250ms;  // A takeover waits for this call.
  if (!transport_.IsSecure() || volume.generation() == 0) return;
  pb::AccessGrantList request;
  *request.add_grants() = MakeAccessGrant(volume);
  CallNode<pb::ApplyGrantsReply>({server, Role::kServer}, NodeMethod::kApplyGrants, request, kTimeout)
      .IgnoreError();
}

absl::StatusOr<pb::HostStatus> NodeClient::GetHostStatusWithDevices(const std::string& host,
                                                                    VolumeId volume_id) {
  pb::GetHostStatusRequest request;
  request.add_volume_ids(volume_id);
  request.set_checks_devices(true);
  return CallNode<pb::HostStatus>({host, Role::kHost}, NodeMethod::kGetHostStatus, request, kCommandTimeout);
}

absl::StatusOr<pb::HostStatus> NodeClient::PrepareDetach(const std::string& host, VolumeId volume_id,
                                                         bool maps_device) {
  pb::GetHostStatusRequest request;
  request.add_volume_ids(volume_id);
  request.set_prepares_detach(true);
  request.set_checks_devices(maps_device);  // Only a host of release 3.0.0 reads it.
  return CallNode<pb::HostStatus>({host, Role::kHost}, NodeMethod::kGetHostStatus, request, kCommandTimeout);
}

absl::StatusOr<pb::HostStatus> NodeClient::GetHostStatusWithGrants(const std::string& host) {
  pb::GetHostStatusRequest request;
  request.set_includes_grants(true);
  return CallNode<pb::HostStatus>({host, Role::kHost}, NodeMethod::kGetHostStatus, request, kCommandTimeout);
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
    if (transport_.IsConnected({host, Role::kHost})) continue;
    GetHostStatus(host, {}, kQueryTimeout).IgnoreError();
    return true;
  }
  return false;
}

absl::StatusOr<pb::HostStatus> NodeClient::GetHostStatus(const std::string& host,
                                                         const std::vector<VolumeId>& volume_ids,
                                                         Duration timeout) {
  pb::GetHostStatusRequest request;
  request.mutable_volume_ids()->Add(volume_ids.begin(), volume_ids.end());
  return CallNode<pb::HostStatus>({host, Role::kHost}, NodeMethod::kGetHostStatus, request, timeout);
}

absl::StatusOr<pb::AttachmentStatus> NodeClient::ApplyAssignment(const std::string& host,
                                                                 pb::Assignment assignment,
                                                                 Duration wait_time) {
  assignment.set_peer_address(GetAddress({assignment.peer_host(), Role::kHost}));
  pb::ApplyAssignmentRequest request;
  *request.mutable_assignment() = std::move(assignment);
  request.set_wait_milliseconds(wait_time / 1ms);
  return CallNode<pb::AttachmentStatus>({host, Role::kHost}, NodeMethod::kApplyAssignment, request,
                                        wait_time + kCommandTimeout);
}

absl::Status NodeClient::RemoveAssignment(const std::string& host, VolumeId volume_id, uint64_t sequence,
                                          Duration timeout) {
  pb::RemoveAssignmentRequest request;
  request.set_volume_id(volume_id);
  request.set_sequence(sequence);
  return CallNode<pb::RemoveAssignmentReply>({host, Role::kHost}, NodeMethod::kRemoveAssignment, request,
                                             timeout)
      .status();
}

absl::StatusOr<pb::ScrubAttachmentReply> NodeClient::ScrubAttachment(
    const std::string& host, const pb::ScrubAttachmentRequest& request) {
  return CallNode<pb::ScrubAttachmentReply>({host, Role::kHost}, NodeMethod::kScrubAttachment, request,
                                            kBulkTimeout);
}

absl::StatusOr<pb::CreateSnapshotReply> NodeClient::CreateSnapshot(const std::string& host,
                                                                   const pb::CreateSnapshotRequest& request,
                                                                   Duration timeout) {
  return CallNode<pb::CreateSnapshotReply>({host, Role::kHost}, NodeMethod::kCreateSnapshot, request,
                                           timeout);
}

absl::StatusOr<pb::CreateSnapshotGroupReply> NodeClient::CreateSnapshotGroup(
    const std::string& host, const pb::CreateSnapshotGroupRequest& request) {
  return CallNode<pb::CreateSnapshotGroupReply>({host, Role::kHost}, NodeMethod::kCreateSnapshotGroup,
                                                request, 2 * kCommandTimeout);
}

absl::Status NodeClient::RevertAttachment(const std::string& host, const pb::RevertAttachmentRequest& request,
                                          Duration timeout) {
  return CallNode<pb::RevertAttachmentReply>({host, Role::kHost}, NodeMethod::kRevertAttachment, request,
                                             timeout)
      .status();
}

absl::Status NodeClient::StoreExportChanges(const std::string& host,
                                            const pb::StoreExportChangesRequest& request) {
  return CallNode<pb::StoreExportChangesReply>({host, Role::kHost}, NodeMethod::kStoreExportChanges, request,
                                               kCommandTimeout)
      .status();
}

absl::StatusOr<pb::ServerReport> NodeClient::GetServerReport(const std::string& server,
                                                             const pb::GetServerReportRequest& request) {
  return CallNode<pb::ServerReport>({server, Role::kServer}, NodeMethod::kGetServerReport, request,
                                    kQueryTimeout * (request.probed_disk_ids().empty() ? 1 : 2));
}

absl::StatusOr<ServerInventory> NodeClient::ListReplicas(const std::string& server) {
  ServerInventory inventory;
  SW_ASSIGN_OR_RETURN(inventory.report, GetServerReport(server));
  SW_ASSIGN_OR_RETURN(inventory.replicas,
                      CallNode<pb::ListReplicasReply>({server, Role::kServer}, NodeMethod::kListReplicas,
                                                      pb::ListReplicasRequest(), kCommandTimeout));
  SW_ASSIGN_OR_RETURN(const pb::ServerReport later_report, GetServerReport(server));
  const auto get_mount_id = [](const pb::DiskReport& disk) { return disk.mark().mount_id(); };
  if (!std::ranges::equal(inventory.report.disks(), later_report.disks(), {}, get_mount_id, get_mount_id)) {
    return absl::AbortedError(fmt::format("server {} mounted a disk while listing its replicas", server));
  }
  return inventory;
}

absl::StatusOr<pb::StoredReplica> NodeClient::GetStoredReplica(VolumeId volume_id,
                                                               const pb::ReplicaLocation& replica) {
  pb::ListReplicasRequest request;
  request.add_volume_ids(volume_id);
  SW_ASSIGN_OR_RETURN(const pb::ListReplicasReply reply,
                      CallNode<pb::ListReplicasReply>({replica.server(), Role::kServer},
                                                      NodeMethod::kListReplicas, request, kQueryTimeout));
  for (const pb::StoredReplica& stored : reply.replicas()) {
    if (stored.replica_id() == replica.replica_id() && stored.volume_id() == volume_id) return stored;
  }
  return absl::NotFoundError(
      fmt::format("server {} does not list replica_id={:016x}", replica.server(), replica.replica_id()));
}

pb::ReplicaRequest NodeClient::MakeLabelledRequest(const pb::VolumeLayout& layout,
                                                   const pb::ReplicaLocation& replica) const {
  const pb::ReplicaLabel label = cache_.ReadIndex([&](const FleetIndex& index) {
    const SharedVolume volume = index.FindVolumeById(layout.volume_id());
    if (!volume) return MakeReplicaLabel(layout, {});
    const int64_t revision = index.GetEntry(MakeVolumeKey(volume->layout().name())).mod_revision();
    return MakeReplicaLabel(layout, *volume, MakeEtcdPosition(index.topology().cluster, revision));
  });
  pb::ReplicaRequest request = MakeReplicaRequest(replica);
  request.set_volume_id(layout.volume_id());
  request.set_label(label.SerializeAsString());
  return request;
}

absl::Status NodeClient::CreateReplica(const pb::VolumeLayout& layout, const pb::ReplicaLocation& replica,
                                       bool is_replacement, const CloneParent& parent, Duration timeout) {
  pb::ReplicaRequest request = MakeLabelledRequest(layout, replica);
  request.set_is_replacement(is_replacement);
  // A server of an earlier release would ignore the parent, but it cannot mount a disk with snapshots.
  request.set_parent_replica_id(parent.replica.replica_id());
  request.set_parent_snapshot_id(parent.snapshot_id);
  request.set_origin_snapshot_id(parent.origin_snapshot_id);
  SW_RETURN_IF_ERROR(ChangeReplica(replica.server(), NodeMethod::kCreateReplica, request, timeout));
  if (const SharedVolume volume = cache_.FindVolumeById(layout.volume_id()))
    SendGrant(replica.server(), *volume);
  return absl::OkStatus();
}

absl::Status NodeClient::DeleteSnapshot(VolumeId volume_id, const pb::ReplicaLocation& replica,
                                        SnapshotId snapshot_id) {
  pb::DeleteSnapshotRequest request;
  request.set_disk_id(replica.disk_id());
  request.set_replica_id(replica.replica_id());
  request.set_volume_id(volume_id);
  request.set_snapshot_id(snapshot_id);
  return ChangeReplica(replica.server(), NodeMethod::kDeleteSnapshot, request);
}

absl::StatusOr<pb::RangeList> NodeClient::CompareSnapshots(const pb::ReplicaLocation& replica,
                                                           const pb::ExportSource& source, uint64_t offset) {
  pb::CompareSnapshotsRequest request;
  request.set_disk_id(replica.disk_id());
  request.set_replica_id(replica.replica_id());
  request.set_snapshot_id(source.snapshot_id());
  request.set_base_snapshot_id(source.base_snapshot_id());
  request.set_offset(offset);
  return CallNode<pb::RangeList>({replica.server(), Role::kServer}, NodeMethod::kCompareSnapshots, request,
                                 kQueryTimeout);
}

absl::Status NodeClient::SetReplicaLabel(const pb::VolumeLayout& layout, const pb::ReplicaLocation& replica) {
  return ChangeReplica(replica.server(), NodeMethod::kSetReplicaLabel, MakeLabelledRequest(layout, replica));
}

absl::Status NodeClient::CopyReplica(ReplicaId source_replica_id, const pb::ReplicaLocation& target) {
  pb::CopyReplicaRequest request;
  request.set_source_replica_id(source_replica_id);
  *request.mutable_target() = MakeReplicaRequest(target);
  return ChangeReplica(target.server(), NodeMethod::kCopyReplica, request, kBulkTimeout);
}

absl::Status NodeClient::DeleteReplica(const pb::Tombstone& tombstone,
                                       const pb::MembershipRecord& membership) {
  const pb::ReplicaLocation& replica = tombstone.replica();
  pb::ReplicaRequest request = MakeReplicaRequest(replica);
  request.set_volume_id(tombstone.volume_id());
  request.set_is_volume_deleted(tombstone.is_volume_deleted());
  *request.mutable_membership() = membership;
  return ChangeReplica(replica.server(), NodeMethod::kDeleteReplica, request);
}

absl::Status NodeClient::SetBackgroundLimit(const std::string& server, double background_fraction) {
  pb::BackgroundLimitRequest request;
  request.set_background_fraction(background_fraction);
  return CallNode<pb::BackgroundLimitReply>({server, Role::kServer}, NodeMethod::kSetBackgroundLimit, request,
                                            kCommandTimeout)
      .status();
}

absl::Status NodeClient::SetDiskFault(const std::string& server, const pb::DiskFaultRequest& fault) {
  return CallNode<pb::DiskFaultReply>({server, Role::kServer}, NodeMethod::kSetDiskFault, fault,
                                      kCommandTimeout)
      .status();
}

}  // namespace sidewinder
