#pragma once

#include "controller/node_transport.h"
#include "controller/storage/fleet_cache.h"
#include "policy/clone_parents.h"
#include "service/call_outcome.h"
#include "service/identity.h"

namespace sidewinder {

// The replicas of the disks that `report` shows as mounted.
struct ServerInventory {
  pb::ServerReport report;
  pb::ListReplicasReply replicas;
};

// Blocking calls to hosts and servers, by name. Errors name the node. Thread-safe.
class NodeClient {
 public:
  // How many nodes one request calls at a time.
  static constexpr size_t kFanOut = 128;
  static constexpr Duration kQueryTimeout = 1s;
  static constexpr Duration kCommandTimeout = 4s;

  NodeClient(NodeTransport& transport, const FleetCache& cache) : transport_(transport), cache_(cache) {}

  // An empty `address` means the registered one. Unavailable if another node answers there.
  absl::StatusOr<pb::Instance> GetInstance(const Identity& node, const std::string& address = "");

  // `volume_ids` empty means all.
  absl::StatusOr<pb::HostStatus> GetHostStatus(const std::string& host,
                                               const std::vector<VolumeId>& volume_ids,
                                               Duration timeout = kCommandTimeout);
  absl::StatusOr<pb::HostStatus> GetHostStatusWithGrants(const std::string& host);
  // See GetHostStatusRequest.checks_devices.
  absl::StatusOr<pb::HostStatus> GetHostStatusWithDevices(const std::string& host, VolumeId volume_id);
  // See GetHostStatusRequest.prepares_detach.
  absl::StatusOr<pb::HostStatus> PrepareDetach(const std::string& host, VolumeId volume_id, bool maps_device);
  // Fills `peer_address`. See ApplyAssignmentRequest for `wait_time`.
  absl::StatusOr<pb::AttachmentStatus> ApplyAssignment(const std::string& host, pb::Assignment assignment,
                                                       Duration wait_time);
  absl::Status RemoveAssignment(const std::string& host, VolumeId volume_id, uint64_t sequence,
                                Duration timeout);
  absl::StatusOr<pb::ScrubAttachmentReply> ScrubAttachment(const std::string& host,
                                                           const pb::ScrubAttachmentRequest& request);
  absl::StatusOr<pb::CreateSnapshotReply> CreateSnapshot(const std::string& host,
                                                         const pb::CreateSnapshotRequest& request,
                                                         Duration timeout);
  absl::StatusOr<pb::CreateSnapshotGroupReply> CreateSnapshotGroup(
      const std::string& host, const pb::CreateSnapshotGroupRequest& request);
  absl::Status RevertAttachment(const std::string& host, const pb::RevertAttachmentRequest& request,
                                Duration timeout);
  absl::Status StoreExportChanges(const std::string& host, const pb::StoreExportChangesRequest& request);

  absl::StatusOr<pb::ServerReport> GetServerReport(const std::string& server,
                                                   const pb::GetServerReportRequest& request = {});
  absl::StatusOr<ServerInventory> ListReplicas(const std::string& server);
  // NotFound unless a mounted disk has the replica.
  absl::StatusOr<pb::StoredReplica> GetStoredReplica(VolumeId volume_id, const pb::ReplicaLocation& replica);
  // Tells `server` the owner of `volume`. If that fails, its next heartbeat does.
  void SendGrant(const std::string& server, const pb::VolumeRecord& volume);
  // With a `parent`, which must be on the same disk, the replica starts as its clone.
  absl::Status CreateReplica(const pb::VolumeLayout& layout, const pb::ReplicaLocation& replica,
                             bool is_replacement = false, const CloneParent& parent = {},
                             Duration timeout = kCommandTimeout);
  absl::Status DeleteSnapshot(VolumeId volume_id, const pb::ReplicaLocation& replica, SnapshotId snapshot_id);
  absl::StatusOr<pb::RangeList> CompareSnapshots(const pb::ReplicaLocation& replica,
                                                 const pb::ExportSource& source, uint64_t offset);
  absl::Status SetReplicaLabel(const pb::VolumeLayout& layout, const pb::ReplicaLocation& replica);
  // `source_replica_id` is on the disk of `target`.
  absl::Status CopyReplica(ReplicaId source_replica_id, const pb::ReplicaLocation& target);
  absl::Status DeleteReplica(const pb::Tombstone& tombstone, const pb::MembershipRecord& membership);
  absl::Status SetBackgroundLimit(const std::string& server, double background_fraction);
  absl::Status SetDiskFault(const std::string& server, const pb::DiskFaultRequest& fault);

  // Connects to one host that is up and not connected, taking them in turn, and returns whether there was
  // one.
  // Thousands of TLS handshakes would not fit into one volume list. Only one thread may call it.
  bool ConnectToNextHost();

 private:
  template <typename Reply>
  absl::StatusOr<Reply> CallNode(const Identity& node, NodeMethod method,
                                 const google::protobuf::Message& request, Duration timeout,
                                 std::string address = "");
  absl::Status ChangeReplica(const std::string& server, NodeMethod method,
                             const google::protobuf::Message& request, Duration timeout = kCommandTimeout);
  // Returns "" for an unknown node.
  std::string GetAddress(const Identity& node) const;
  pb::ReplicaRequest MakeLabelledRequest(const pb::VolumeLayout& layout,
                                         const pb::ReplicaLocation& replica) const;

  NodeTransport& transport_;
  const FleetCache& cache_;
  std::vector<std::string> unchecked_hosts_;  // Belongs to the caller of ConnectToNextHost.
};

}  // namespace sidewinder
