#pragma once

#include "policy/repair_planner.h"
#include "policy/restore.h"
#include "tests/simulation/world/simulated_node.h"

namespace sidewinder {

class SimulatedHost;
class SimulatedServer;

// Everything in etcd. A copy is a snapshot.
struct EtcdContent {
  int64_t revision = 1;  // Counts only terms and heartbeats.
  pb::ClusterRecord cluster;
  std::map<VolumeId, pb::VolumeRecord> volumes;
  std::map<std::string, pb::ServerRecord> servers;
  std::map<ReplicaId, pb::Tombstone> tombstones;
};

// All controllers and etcd as one node. Every decision is made by src/policy; this class stands for the
// calls and transactions of src/controller.
class SimulatedController final : public SimulatedNode {
 public:
  static constexpr Duration kHeartbeatInterval = 1s;
  // After an outage, a host needs up to one call timeout and one retry delay to reach etcd.
  static constexpr Duration kRecoveryDuration = 4s;

  using SimulatedNode::SimulatedNode;
  ~SimulatedController() override { Crash(); }

  EtcdContent& etcd() { return etcd_; }
  bool IsVerified(const pb::VolumeRecord& volume) const {
    return volume.restore_id() >= etcd_.cluster.restore_id();
  }

  bool AreVolumesVerified() const {
    return std::ranges::all_of(etcd_.volumes, [this](const auto& entry) { return IsVerified(entry.second); });
  }

  pb::HeartbeatReply HandleServerHeartbeat(const pb::ServerHeartbeat& heartbeat);
  void HandleHostHeartbeat(SimulatedHost& host, const pb::HostStatus& status);

  // One transaction, followed by the calls to hosts that it requires. `update` also gets the Unix time in
  // milliseconds. Does nothing while the controller is down or the volume is not verified.
  void UpdateVolume(VolumeId volume_id, absl::FunctionRef<void(pb::VolumeRecord&, uint64_t)> update);

  // Admin calls that take several steps. A step that fails ends the call.
  void CreateVolume(const pb::VolumeLayout& layout);
  void MoveReplica(VolumeId volume_id, ReplicaId replica_id);
  void ResizeVolume(VolumeId volume_id, uint64_t size_bytes);
  void DeclareServerLost(const SimulatedServer& server, bool allows_data_loss);

  void SetServerLost(const std::string& server) {
    etcd_.servers[server].set_lost(true);
    etcd_.servers[server].set_lost_restore_id(etcd_.cluster.restore_id());
  }

  // Stands for a change to a controller whose wall clock differs.
  void SetClockOffset(Duration offset) { clock_offset_ = offset; }

  // Restarts from `snapshot`, and declares the restore.
  void RestoreEtcd(EtcdContent snapshot);

 private:
  using ServerMethod = void (SimulatedServer::*)(const pb::ReplicaRequest&, StatusCallback);

  void CreateProcess() override;
  void DestroyProcess() override { planner_.reset(); }

  Topology BuildTopology() const;
  uint64_t GetUnixMilliseconds() const;
  bool IsAnswering(const SimulatedNode& node) const;
  void HandleAttachmentStatus(SimulatedHost& host, const pb::AttachmentStatus& status);
  // Sends `host` its assignment or a removal, and ends a transition that waited for that.
  void SendAssignment(SimulatedHost& host, const pb::VolumeRecord& volume);
  void CallServer(ServerMethod method, const pb::VolumeLayout& layout, const pb::ReplicaLocation& replica,
                  StatusCallback callback);
  // `callback` gets the replicas that have stored the label.
  void WriteLabels(const LabelUpdate& update, const std::function<void(const IdList&)>& callback = nullptr);
  void StartTerm(bool is_restore);
  // Stands for the detection of a restore by the leader's audit.
  void AuditServer(SimulatedServer& server);
  void RunRepairs();
  void ApplyStep(const RepairStep& step);
  void CollectInventory();
  void VerifyVolumes(const FleetInventory& inventory);

  EtcdContent etcd_;
  Duration clock_offset_{};
  bool is_restore_declared_ = false;  // For the next start.
  std::map<std::string, MonotonicTime> heartbeat_times_;
  std::optional<RepairPlanner> planner_;
};

}  // namespace sidewinder
